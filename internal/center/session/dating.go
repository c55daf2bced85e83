package session

import (
	"cmp"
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
	// echo is the one that gives the best bound.
	echo lease.Echo
	// firstStatusAt is the arrival time of the connection's first status.
	firstStatusAt units.Instant
	// isKnown is set once the bound is within maxDatingError, or the link has been slow for slowLinkDuration.
	// Until then no reading is shown or stored. The site keeps its readings, and sends them again as a backlog.
	isKnown bool
}

// dateRecord sets the record's SampledAt to the best bound.
func (c *siteClock) dateRecord(record *contact.StatusRecord) {
	status := &record.Status
	c.firstStatusAt = cmp.Or(c.firstStatusAt, record.ReceivedAt)
	c.echo = contact.SelectTighterEcho(c.echo, status.Echo, status.SampledAt, record.ReceivedAt)
	sampledAt := c.echo.ComputeEarliest(status.SampledAt)
	record.SampledAt, record.EchoDelay = sampledAt, sampledAt.Sub(record.SampledAt)
	c.isKnown = c.isKnown || record.ReceivedAt.Sub(record.SampledAt) <= maxDatingError ||
		record.ContactAt.Sub(c.firstStatusAt) >= slowLinkDuration
	record.IsUndated = !c.isKnown
}
