package siteruntime

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/auth"
	"zephra.example/zephra/internal/clock"
	"zephra.example/zephra/internal/site"
	"zephra.example/zephra/internal/units"
)

// failureLogInterval is the least time between two log records of one site about one node.
const failureLogInterval = time.Minute

// dialer finds a node for one site.
type dialer struct {
	*runner
	schedule *site.DialSchedule
	// hasSlowAttempt is true while the site holds one of Process.slowDialSlots.
	hasSlowAttempt atomic.Bool
	loggedAt       map[string]units.Instant
}

// dialedSocket is an established TCP connection to address.
type dialedSocket struct {
	net.Conn
	address string
}

// maintainConnection runs one session after another until ctx ends.
func (r *runner) maintainConnection(ctx context.Context) {
	d := &dialer{runner: r, schedule: site.NewDialSchedule(r.settings.ID, len(r.process.config.Nodes)), loggedAt: map[string]units.Instant{}}
	var delay time.Duration
	for {
		socket, err := d.dialAnyNode(ctx, delay)
		if err != nil {
			return
		}
		if err := r.runSession(ctx, socket.Conn); ctx.Err() == nil {
			d.logFailure(socket.address, err)
		}
		delay = d.schedule.EndAttempt(clock.Now(), true)
	}
}

// dialAnyNode starts attempts, the first after delay, until one succeeds or ctx ends.
func (d *dialer) dialAnyNode(ctx context.Context, delay time.Duration) (dialedSocket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sockets, nextAttempt := make(chan dialedSocket), time.NewTimer(delay)
	// address and failure belong to the newest attempt.
	var address string
	var failure chan error
	for ctx.Err() == nil {
		select {
		case <-nextAttempt.C:
			address, failure = d.process.config.Nodes[d.schedule.StartAttempt(clock.Now())], make(chan error, 1)
			go d.runAttempt(ctx, address, sockets, failure)
			nextAttempt.Reset(site.DialInterval)
		case err := <-failure:
			d.logFailure(address, err)
			nextAttempt.Reset(d.schedule.EndAttempt(clock.Now(), false))
		case socket := <-sockets:
			return socket, nil
		case <-ctx.Done():
		}
	}
	return dialedSocket{}, ctx.Err()
}

// runAttempt dials address. One attempt at a time may outlast site.DialInterval, so that a link with a
// longer round trip connects too.
func (d *dialer) runAttempt(ctx context.Context, address string, sockets chan<- dialedSocket, failure chan<- error) {
	timeout := site.DialInterval
	if d.hasSlowAttempt.CompareAndSwap(false, true) {
		defer d.hasSlowAttempt.Store(false)
		select {
		case d.process.slowDialSlots <- struct{}{}:
			defer func() { <-d.process.slowDialSlots }()
			timeout = site.HandshakeTimeout
		default:
		}
	}
	dialContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	socket, err := auth.DialTCP(dialContext, address, d.settings.Proxy, d.settings.ID)
	if err != nil {
		failure <- err
		return
	}
	select {
	case sockets <- dialedSocket{socket, address}:
	case <-ctx.Done():
		_ = socket.Close()
	}
}

func (d *dialer) logFailure(address string, err error) {
	if now, last := clock.Now(), d.loggedAt[address]; last == 0 || now.Sub(last) >= failureLogInterval {
		d.loggedAt[address] = now
		d.logger.Warn("connection failed", "node", address, "error", err)
	}
}
