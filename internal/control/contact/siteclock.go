package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// usualDriftDivisor is the inverse of the drift that an estimate of a site's clock allows for without measuring it.
// It is the fastest rate at which NTP slews a clock.
const usualDriftDivisor = 2000

// clockOffset bounds the difference between two clocks. In a StatusRecord it is the local monotonic clock less the
// site's, which times timetables; no safety rule uses it.
type clockOffset struct{ min, max time.Duration }

func (o clockOffset) getMidpoint() time.Duration { return o.min + (o.max-o.min)/2 }

// siteClock is the estimate of a site's clock at its newest status.
type siteClock struct {
	offset clockOffset
	// baseOffset is the offset at baseAt, the earliest instant of the site's clock since which it has made no step.
	baseOffset clockOffset
	baseAt     units.Instant
}

// estimateDrift returns the change of the offset during elapsed, at the mean rate from baseAt to now. It is zero unless
// the bounds prove more than the usual drift, because jitter would otherwise pass for a rate.
func (c *siteClock) estimateDrift(now units.Instant, elapsed time.Duration) time.Duration {
	span := now.Sub(c.baseAt)
	if span <= 0 || max(c.offset.min-c.baseOffset.max, c.baseOffset.min-c.offset.max) <= span/usualDriftDivisor {
		return 0
	}
	change, limit := c.offset.getMidpoint()-c.baseOffset.getMidpoint(), lease.BoundDrift(span)
	return time.Duration(float64(min(max(change, -limit), limit)) * float64(elapsed) / float64(span))
}

// estimateClock intersects the bounds of one status with those of earlier ones, so that a message that was
// delayed in transit does not move the estimate.
func (r *StatusRecord) estimateClock(previous *StatusRecord) siteClock {
	siteInstant := r.Status.SampledAt.Add(-r.driftMargin)
	// SampledAt allows for the largest drift since the echo, which would date every periodic report 20 ms early.
	earliest := r.SampledAt.Add(-r.EchoDelay)
	earliest = min(earliest.Add(lease.BoundDrift(earliest.Sub(r.ContactAt))), r.ReceivedAt)
	offset := clockOffset{min: earliest.Sub(siteInstant), max: r.ReceivedAt.Sub(siteInstant)}
	clock, elapsed := previous.clock, r.Status.SampledAt.Sub(previous.Status.SampledAt)
	hasStepped := max(offset.min-clock.offset.max, clock.offset.min-offset.max) > 2*lease.BoundDrift(elapsed)
	if !previous.IsKnown() || previous.Status.Anchor.BootID != r.Status.Anchor.BootID || hasStepped {
		return siteClock{offset: offset, baseOffset: offset, baseAt: r.Status.SampledAt}
	}
	drift, margin := clock.estimateDrift(previous.Status.SampledAt, elapsed), elapsed.Abs()/usualDriftDivisor
	clock.offset = clockOffset{
		min: max(offset.min, clock.offset.min+drift-margin), max: min(offset.max, clock.offset.max+drift+margin),
	}
	if clock.offset.min > clock.offset.max {
		clock.offset = offset
	}
	if clock.offset.max-clock.offset.min < (clock.baseOffset.max-clock.baseOffset.min)/2 {
		clock.baseOffset, clock.baseAt = clock.offset, r.Status.SampledAt // The earlier base was a delayed status.
	}
	return clock
}

// ConvertSiteInstant estimates the local time of an instant on the site's clock. It needs a record from a Table.
func (r *StatusRecord) ConvertSiteInstant(instant units.Instant) units.Instant {
	return instant.Add(r.clock.offset.getMidpoint())
}

// EstimateAnchorTime returns the local time of the status's anchor, for a timetable that is accurate at the local time
// usedAt although the site's clock drifts. It needs a record from a Table.
func (r *StatusRecord) EstimateAnchorTime(usedAt units.Instant) units.Instant {
	sampledAt := r.ConvertSiteInstant(r.Status.SampledAt)
	return sampledAt.Add(r.clock.estimateDrift(r.Status.SampledAt, usedAt.Sub(sampledAt)) - r.Status.AnchorAge)
}

// SelectTighterEcho returns the echo that gives the later lower bound for remote, an instant of a message that arrived
// at receivedAt. A delayed message only lowers the bound of its own echo, so the earlier one then stays in use (T4).
func SelectTighterEcho(earlier, newest lease.Echo, remote, receivedAt units.Instant) lease.Echo {
	bound := earlier.ComputeEarliest(remote)
	if earlier.Stamp != 0 && bound > newest.ComputeEarliest(remote) && bound <= receivedAt {
		return earlier
	}
	return newest
}
