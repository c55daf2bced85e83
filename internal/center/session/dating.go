package session

import (
	"errors"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxDatingError is small enough that a periodic reading is never dated before its predecessor.
const maxDatingError = lease.ReportInterval / 2

// slowLinkDuration is the time for which every round trip must exceed maxDatingError before the link counts as slow.
// A node that admits many sites at once delays their first few.
const slowLinkDuration = 3 * lease.ReportInterval

var errClockUncertain = errors.New("the site's clock is not yet known well enough to date its readings")

// siteClock relates a site's monotonic clock to this node's, for the readings of one connection. A reading is
// dated at the earliest time at which it can have been sampled, so its age is never understated (T4). One status
// gives a bound that is early by the delay of the message that it echoes, so siteClock keeps the best bound of all.
type siteClock struct {
	// bound pairs the newest status's sample time on the site's clock with its lower bound on this node's.
	bound lease.Echo
	// firstStatusAt is the arrival time of the connection's first status.
	firstStatusAt units.Instant
	// isKnown is set once the bound is within maxDatingError, or the link has been slow for slowLinkDuration.
	// Until then the site keeps its readings, and sends them again as a backlog.
	isKnown bool
}

func (c *siteClock) addRecord(record *contact.StatusRecord) {
	sampledAt := record.SampledAt
	if c.firstStatusAt == 0 {
		c.firstStatusAt = record.ReceivedAt
	} else {
		earlierBound := c.bound.ComputeEarliest(record.Status.SampledAt)
		sampledAt = max(sampledAt, min(earlierBound, record.ReceivedAt))
	}
	c.bound = lease.Echo{Stamp: sampledAt, ReceivedAt: record.Status.SampledAt}
	c.isKnown = c.isKnown || record.ReceivedAt.Sub(sampledAt) <= maxDatingError ||
		record.ContactAt.Sub(c.firstStatusAt) >= slowLinkDuration
}
