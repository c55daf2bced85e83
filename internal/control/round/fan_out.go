package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// smallChangeDivisor is the ratio of a scope's rated power to the largest order change that moves only the sites
	// that it needs. A larger change is split anew, so that it goes to the cheapest sites that can sustain it.
	smallChangeDivisor = 400
	// minFanOutInterval and fanOutIntervalPerSetpoint give the least mean time between the rounds of large changes.
	// After fanOutBurst quicker rounds, orders wait and share a round. See journal/order-fan-out.md.
	minFanOutInterval         = 50 * time.Millisecond
	fanOutIntervalPerSetpoint = time.Microsecond
	fanOutBurst               = 4
)

// fanOutLimit limits the rate of the rounds of large changes.
type fanOutLimit struct {
	// end is the time at which the rounds so far would be complete, and ordersDueAt the earliest time for the next.
	end, ordersDueAt units.Instant
}

func (f *fanOutLimit) recordRound(now units.Instant, setpointCount int) {
	interval := minFanOutInterval + fanOutIntervalPerSetpoint*time.Duration(setpointCount)
	f.end = max(f.end, now).Add(interval)
	f.ordersDueAt = f.end.Add(-(fanOutBurst - 1) * interval)
}

// isSmallChange reports whether the round only changes the power of one target of previous, and by little.
func (s *dispatchState) isSmallChange(previous []fleet.TargetInterval) bool {
	if len(s.intervals) > 1 || len(previous) > 1 {
		return false
	}
	before, after := previous[0].Targets, s.intervals[0].Targets
	removed := slices.DeleteFunc(
		slices.Clone(before),
		func(t dispatch.Target) bool { return slices.Contains(after, t) },
	)
	added := slices.DeleteFunc(slices.Clone(after), func(t dispatch.Target) bool { return slices.Contains(before, t) })
	if len(removed) != 1 || len(added) != 1 || removed[0].Region != added[0].Region {
		return false
	}
	return (added[0].Power - removed[0].Power).Abs() <= s.sumRatedPower(added[0].Region)/smallChangeDivisor
}
