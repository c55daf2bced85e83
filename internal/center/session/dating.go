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

// A busy node or site delays a connection's first round trips. Once all have exceeded maxDatingError for these times,
// the link counts as slow. A live reading is soon replaced, but a stored date is final, and its reading can wait.
const (
	maxShowingDelay = 3 * lease.ReportInterval
	maxStoringDelay = 15 * lease.ReportInterval
)

var errClockUncertain = errors.New("the site's clock is not yet known well enough to date its readings")

// siteClock relates a site's monotonic clock to this node's, for the readings of one connection. A reading is
// dated at the earliest time at which it can have been sampled, so its age is never understated (T4). One status
// gives a bound that is early by the delay of the message that it echoes, so siteClock keeps the best bound of all.
type siteClock struct {
	// echo is the one that gives the best bound.
	echo lease.Echo
	// firstStatusAt is the arrival time of the connection's first status.
	firstStatusAt units.Instant
	// isKnown is set once the bound is within maxDatingError, or the link has been slow for maxStoringDelay.
	// Until then no reading is stored. The site keeps its readings, and sends them again as a backlog.
	isKnown bool
	// isShown is the same for live readings and maxShowingDelay.
	isShown bool
}

// dateRecord sets the record's SampledAt to the best bound.
func (c *siteClock) dateRecord(record *contact.StatusRecord) {
	status := &record.Status
	c.firstStatusAt = cmp.Or(c.firstStatusAt, record.ReceivedAt)
	c.echo = contact.SelectTighterEcho(c.echo, status.Echo, status.SampledAt, record.ReceivedAt)
	sampledAt := c.echo.ComputeEarliest(status.SampledAt)
	record.SampledAt, record.EchoDelay = sampledAt, sampledAt.Sub(record.SampledAt)
	waited := record.ContactAt.Sub(c.firstStatusAt)
	c.isKnown = c.isKnown || record.ReceivedAt.Sub(record.SampledAt) <= maxDatingError || waited >= maxStoringDelay
	c.isShown = c.isShown || c.isKnown || waited >= maxShowingDelay
	record.IsUndated = !c.isShown
}
