package dialer

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// The sites of a large fleet can dial faster than the center and its network can even refuse them. So once a search has
// had a TCP connection, the time between its attempts grows with the time since. A gateway's 12,000 sites then offer
// about the 600 handshakes a second that it can do. See journal/reconnect-storms.md.
const (
	maxCongestedInterval = 24 * time.Second
	// minSuspendedInterval applies beside a suspended session. A second late node shows that the whole center is late.
	minSuspendedInterval = 8 * time.Second
	// maxFreeDialCount lets a site with a lease pass the nodes of a lost zone. Such a dial costs no running node anything.
	maxFreeDialCount = 3
	// The limit of that time is intervalPerGateway for each configured node beyond maxVoterCount. It is at least the part
	// of the newest Welcome.SpareDelay above smallNodeSpareDelay, which is that of 5,000 sites.
	intervalPerGateway  = 1250 * time.Millisecond
	maxVoterCount       = 7
	smallNodeSpareDelay = 12500 * time.Millisecond
	// congestionTimeout is the time without a TCP connection from which the site's own link is taken to have failed.
	congestionTimeout = 2 * maxCongestedInterval
)

// congestion is the evidence that a search fails although the site's link works. Each Welcome resets it.
type congestion struct {
	// firstConnectAt and lastConnectAt are the times of the search's TCP connections, or 0.
	firstConnectAt, lastConnectAt units.Instant
	// earliestAttemptAt overrides an earlier Dialer.nextAttemptAt.
	earliestAttemptAt units.Instant
	// postponedAttemptAt becomes earliestAttemptAt once the newest dial connects. freeDialCount is the number of further
	// dials without a connection that cause no delay.
	postponedAttemptAt units.Instant
	freeDialCount      int
}

func (c *congestion) recordConnect(now units.Instant) {
	if !c.isRecent(now) {
		c.firstConnectAt = now
	}
	c.lastConnectAt, c.freeDialCount = now, maxFreeDialCount
	c.earliestAttemptAt = max(c.earliestAttemptAt, c.postponedAttemptAt)
}

func (c *congestion) isRecent(now units.Instant) bool {
	return c.lastConnectAt != 0 && now.Sub(c.lastConnectAt) < congestionTimeout
}

// delayNextAttempt follows each attempt that a search starts by its schedule.
func (d *Dialer) delayNextAttempt(now units.Instant) {
	limit := max(
		intervalPerGateway*time.Duration(d.config.NodeCount-maxVoterCount), d.previous.spareDelay-smallNodeSpareDelay)
	interval := 2 * now.Sub(d.congestion.firstConnectAt)
	if d.suspension.link != nil {
		interval = max(interval, minSuspendedInterval)
	}
	interval = min(interval, limit, maxCongestedInterval)
	state := &d.congestion
	if !state.isRecent(now) || interval <= DialInterval {
		return
	}
	state.postponedAttemptAt = now.Add(d.schedule.drawDelay(interval))
	if state.freeDialCount > 0 && d.mayHaveLease(now) {
		state.freeDialCount--
	} else {
		state.earliestAttemptAt = state.postponedAttemptAt
	}
}

func (d *Dialer) getNextAttemptTime() units.Instant {
	return max(d.nextAttemptAt, d.congestion.earliestAttemptAt, d.suspension.outage.earliestAttemptAt)
}
