package dialer

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// linkOutageTime is the length of a search without a TCP connection from which the site's own link, and not its node,
	// is taken to have failed.
	linkOutageTime = 2 * time.Second
	// maxReturnTimeout is below the 8 s for which a node queues a handshake.
	maxReturnTimeout = 7 * time.Second
)

// previousNode is the node of the newest session. A site returns there after an outage of its link: that node can
// resume its TLS session, still has its state, and has room for it. See journal/returning-sites.md.
type previousNode struct {
	index int
	// spareDelay is that of the Welcome, which grows with the node's sites. A return waits as long in that node's queue,
	// up to maxReturnTimeout.
	spareDelay time.Duration
	// lostAt is the end of the session. It is 0 while the session lasts, and once a later attempt has connected.
	lostAt units.Instant
	// endedAt is the end or the suspension of the session, or 0.
	endedAt units.Instant
	// link is the attempt that the site has started in order to return, until it connects.
	link *Link
}

// recordSessionLoss starts linkOutageTime, unless the TCP connection of a move shows that the site's link works.
func (d *Dialer) recordSessionLoss(now units.Instant) {
	d.previous.lostAt, d.previous.endedAt = now, now
	if slices.ContainsFunc(d.attempts, func(attempt *Link) bool { return attempt.isAssigned && attempt.isConnected }) {
		d.previous.lostAt = 0
		d.congestion.recordConnect(now)
	}
}

func (d *Dialer) mayHaveLease(now units.Instant) bool {
	return d.previous.endedAt != 0 && now.Sub(d.previous.endedAt) < lease.ContactDuration
}

// getQueueTimeout returns the time for which an attempt at the node that should have the site is the only one.
func (p *previousNode) getQueueTimeout() time.Duration { return min(p.spareDelay, maxReturnTimeout) }

// returnToPreviousNode takes an attempt of a search that has just connected.
func (d *Dialer) returnToPreviousNode(now units.Instant, link *Link) {
	previous := &d.previous
	isReturn := link == previous.link || previous.lostAt != 0 && now.Sub(previous.lostAt) >= linkOutageTime
	previous.lostAt, previous.link = 0, nil
	if !isReturn {
		return
	}
	if link.NodeIndex == previous.index {
		d.cancelAttempts(func(attempt *Link) bool { return attempt != link })
		d.nextAttemptAt = max(d.nextAttemptAt, now.Add(previous.getQueueTimeout()))
		return
	}
	d.cancelAttempts(func(*Link) bool { return true })
	d.dialNode(now, previous.index)
	previous.link = d.attempts[0]
	// If that node is down, the next attempt goes at once to the one that has answered.
	d.schedule.setNextAttempt(now, link.NodeIndex)
}
