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

// The mean delays before a spare connection is opened. Each varies by half of its value.
const (
	spareFirstDelay = 2 * time.Second
	spareRetryDelay = time.Second
	spareFullDelay  = 5 * time.Minute
)

// spareKeepAlive keeps an idle connection in NAT tables, and finds a node that has lost power.
var spareKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 10 * time.Second, Count: 3}

var errTakeover = errors.New("the spare node reports that the cluster has lost this node")

// startSpare keeps an idle connection to one of nodeIndexes until the call of takeSpare, which returns
// that connection, or nil. A Takeover aborts primary. See journal/site-standby.md.
func (r *runner) startSpare(ctx context.Context, primary *connection, nodeIndexes []int) (takeSpare func() *connection) {
	if len(nodeIndexes) == 0 || !r.mayOpenSpare {
		return func() *connection { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan *connection)
	go func() { result <- r.maintainSpare(ctx, primary, nodeIndexes) }()
	return func() *connection {
		cancel()
		return <-result
	}
}

func (r *runner) maintainSpare(ctx context.Context, primary *connection, nodeIndexes []int) *connection {
	for attemptCount, delay := 0, spareFirstDelay; ; attemptCount++ {
		delay = max(delay, primary.welcome.SpareDelay)
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return nil
		}
		delay = spareRetryDelay
		spare, err := r.openSpare(ctx, nodeIndexes[attemptCount%len(nodeIndexes)], &wire.Spare{Primary: primary.welcome.Node})
		if err != nil {
			continue
		}
		message, err := spare.readUntilDone(ctx)
		if _, isTakeover := message.(*wire.Takeover); isTakeover {
			_ = wire.WriteFrame(primary.stream, &wire.Goodbye{})
			primary.Abort(errTakeover)
			return spare
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return spare
		}
		if refusal, ok := message.(*wire.Refusal); ok && refusal.Reason == wire.ReasonSpareFull {
			delay = spareFullDelay
		}
		spare.Abort(err)
	}
}

func (r *runner) openSpare(ctx context.Context, nodeIndex int, request *wire.Spare) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, controller.HandshakeTimeout)
	defer cancel()
	spare, err := r.dialNode(ctx, nodeIndex)
	if err != nil {
		return nil, err
	}
	defer spare.abortWhenDone(ctx)()
	// The first write runs the handshake. Its own goroutine keeps the caller's long-lived stack small.
	written := make(chan error)
	go func() { written <- wire.WriteFrame(spare.stream, request) }()
	if err := errors.Join(spare.socket.SetKeepAliveConfig(spareKeepAlive), <-written); err != nil {
		spare.Abort(err)
		return nil, err
	}
	return spare, nil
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
