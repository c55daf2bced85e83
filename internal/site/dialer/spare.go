package dialer

import (
	"errors"
	"fmt"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// The mean delays before a spare connection is opened. Each varies by half of its value.
const (
	spareFirstDelay = 2 * time.Second
	spareRetryDelay = time.Second
	spareFullDelay  = 5 * time.Minute
)

var errTakeover = errors.New("the spare node reports that the cluster has lost this node")

// spareState is the idle connection to a second node that accompanies a session.
type spareState struct {
	// primary and minDelay are from the session's Welcome.
	primary  units.NodeID
	minDelay time.Duration
	// link is nil between attempts.
	link         *Link
	attemptCount int
	// deadline is the time of the next attempt, or the timeout of the handshake of link, or zero.
	deadline units.Instant
}

func (d *Dialer) scheduleSpare(now units.Instant, meanDelay time.Duration) {
	if d.config.HasSpare && d.config.NodeCount > 1 {
		meanDelay = max(meanDelay, d.spare.minDelay)
		d.spare.deadline = now.Add(meanDelay/2 + time.Duration(d.schedule.random.Int64N(int64(meanDelay))))
	}
}

func (d *Dialer) handleSpareTimer(now units.Instant) {
	if d.spare.link != nil {
		d.closeSpare(now, errHandshakeTimeout, spareRetryDelay)
		return
	}
	nodeIndexes := d.schedule.listOtherNodes()
	link := d.openLink(&Link{NodeIndex: nodeIndexes[d.spare.attemptCount%len(nodeIndexes)], IsSpare: true})
	d.spare.link, d.spare.deadline = link, now.Add(HandshakeTimeout)
	d.spare.attemptCount++
}

func (d *Dialer) handleSpareMessage(now units.Instant, message wire.Message) {
	if _, isTakeover := message.(*wire.Takeover); isTakeover {
		d.session.Send(&wire.CloseNotice{})
		d.session.Abort(errTakeover)
		return
	}
	retryDelay := spareRetryDelay
	if refusal, isRefusal := message.(*wire.Refusal); isRefusal && refusal.IsSpareLimit {
		retryDelay = spareFullDelay
	}
	d.closeSpare(now, fmt.Errorf("received %T on the spare connection", message), retryDelay)
}

func (d *Dialer) closeSpare(now units.Instant, reason error, retryDelay time.Duration) {
	d.spare.link.Abort(reason)
	d.spare.link = nil
	d.scheduleSpare(now, retryDelay)
}

// disableSpare closes the spare connection, if there is one, and opens no other in this session.
func (d *Dialer) disableSpare(reason error) {
	if link := d.spare.link; link != nil {
		if link.isAuthenticated {
			link.Send(&wire.CloseNotice{})
		}
		link.Abort(reason)
	}
	d.spare = spareState{}
}
