package siteruntime

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
)

// The mean delays before a standby connection is opened. Each varies by half of its value.
const (
	standbyFirstDelay = 2 * time.Second
	standbyRetryDelay = time.Second
	standbyFullDelay  = 5 * time.Minute
)

// standbyKeepAlive keeps an idle connection in NAT tables, and finds a node that has lost power.
var standbyKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 10 * time.Second, Count: 3}

var errTakeover = errors.New("the standby node reports that the cluster has lost this node")

// startStandby keeps an idle connection to one of nodeIndexes until the call of takeStandby, which returns
// that connection, or nil. A Takeover aborts primary. See journal/site-standby.md.
func (r *runner) startStandby(ctx context.Context, primary *connection, nodeIndexes []int) (takeStandby func() *connection) {
	if len(nodeIndexes) == 0 || !r.mayOpenStandby {
		return func() *connection { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan *connection)
	go func() { result <- r.maintainStandby(ctx, primary, nodeIndexes) }()
	return func() *connection {
		cancel()
		return <-result
	}
}

func (r *runner) maintainStandby(ctx context.Context, primary *connection, nodeIndexes []int) *connection {
	for attemptCount, delay := 0, standbyFirstDelay; ; attemptCount++ {
		delay = max(delay, primary.welcome.StandbyDelay)
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return nil
		}
		delay = standbyRetryDelay
		standby, err := r.openStandby(ctx, nodeIndexes[attemptCount%len(nodeIndexes)], &wire.Standby{Primary: primary.welcome.Node})
		if err != nil {
			continue
		}
		message, err := standby.readUntilDone(ctx)
		if _, isTakeover := message.(*wire.Takeover); isTakeover {
			primary.Abort(errTakeover)
			return standby
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return standby
		}
		if refusal, ok := message.(*wire.Refusal); ok && refusal.Reason == wire.ReasonStandbyFull {
			delay = standbyFullDelay
		}
		standby.Abort(err)
	}
}

func (r *runner) openStandby(ctx context.Context, nodeIndex int, request *wire.Standby) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, controller.HandshakeTimeout)
	defer cancel()
	standby, err := r.dialNode(ctx, nodeIndex)
	if err != nil {
		return nil, err
	}
	defer standby.abortWhenDone(ctx)()
	// The first write runs the handshake. Its own goroutine keeps the caller's long-lived stack small.
	written := make(chan error)
	go func() { written <- wire.WriteFrame(standby.stream, request) }()
	if err := errors.Join(standby.socket.SetKeepAliveConfig(standbyKeepAlive), <-written); err != nil {
		standby.Abort(err)
		return nil, err
	}
	return standby, nil
}

// readUntilDone reads a message. If ctx ends first, the error is os.ErrDeadlineExceeded and the connection stays usable.
func (c *connection) readUntilDone(ctx context.Context) (wire.Message, error) {
	interrupted := make(chan error)
	stop := context.AfterFunc(ctx, func() { interrupted <- c.socket.SetReadDeadline(time.Unix(1, 0)) })
	message, err := c.reader.ReadFrame(c.stream)
	if !stop() {
		err = errors.Join(err, <-interrupted, c.socket.SetReadDeadline(time.Time{}))
	}
	return message, err
}
