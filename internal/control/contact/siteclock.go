package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// usualDriftDivisor is the inverse of the drift up to which an estimate of a site's clock filters the link's jitter.
// It is the fastest rate at which NTP slews a clock. Beyond it, the estimate is only within a round trip.
const usualDriftDivisor = 2000

// clockOffset bounds the difference between two clocks. In a StatusRecord it is the local monotonic clock less the
// site's, which times timetables; no safety rule uses it.
type clockOffset struct{ min, max time.Duration }

// estimateClockOffset intersects the bounds of one status with those of earlier ones, so that a message that was
// delayed in transit does not move the estimate.
func (r *StatusRecord) estimateClockOffset(previous *StatusRecord) clockOffset {
	siteInstant := r.Status.SampledAt.Add(-r.driftMargin)
	// SampledAt allows for the largest drift since the echo, which would date every periodic report 20 ms early.
	earliest := r.SampledAt.Add(-r.EchoDelay)
	earliest = min(earliest.Add(lease.BoundDrift(earliest.Sub(r.ContactAt))), r.ReceivedAt)
	offset := clockOffset{min: earliest.Sub(siteInstant), max: r.ReceivedAt.Sub(siteInstant)}
	if !previous.IsKnown() || previous.Status.Anchor.BootID != r.Status.Anchor.BootID {
		return offset
	}
	drift := r.Status.SampledAt.Sub(previous.Status.SampledAt).Abs() / usualDriftDivisor
	narrowed := clockOffset{
		min: max(offset.min, previous.clockOffset.min-drift),
		max: min(offset.max, previous.clockOffset.max+drift),
	}
	if narrowed.min > narrowed.max {
		return offset
	}
	return narrowed
}

// ConvertSiteInstant estimates the local time of an instant on the site's clock. It needs a record from a Table.
func (r *StatusRecord) ConvertSiteInstant(instant units.Instant) units.Instant {
	return instant.Add(r.clockOffset.min + (r.clockOffset.max-r.clockOffset.min)/2)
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
