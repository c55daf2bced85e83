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
	// minFanOutInterval and fanOutIntervalPerSite give the least mean time between rounds to all sites. After
	// fanOutBurst quicker rounds, orders wait and share a round. See journal/order-fan-out.md.
	minFanOutInterval     = 50 * time.Millisecond
	fanOutIntervalPerSite = 5 * time.Microsecond
	fanOutBurst           = 4
)

func (l *leader) getFanOutInterval() time.Duration {
	return minFanOutInterval + l.scaleBySiteCount(0, fanOutIntervalPerSite)
}

// getOrdersDueAt returns the earliest time for a round with the queued orders.
func (l *leader) getOrdersDueAt() units.Instant {
	return l.dispatch.fanOutEnd.Add(-(fanOutBurst - 1) * l.getFanOutInterval())
}

// isSmallChange reports whether intervals only change the power of one target, and by little.
func (l *leader) isSmallChange(now fleet.UnixMilli, intervals []fleet.TargetInterval) bool {
	previous, next := l.State.GetTargets(now), intervals[0].Targets
	removed := slices.DeleteFunc(slices.Clone(previous), func(t dispatch.Target) bool { return slices.Contains(next, t) })
	added := slices.DeleteFunc(slices.Clone(next), func(t dispatch.Target) bool { return slices.Contains(previous, t) })
	if len(intervals) > 1 || len(removed) != 1 || len(added) != 1 || removed[0].Region != added[0].Region {
		return false
	}
	var ratedPower units.Watts
	for index := range l.State.Sites {
		if scope := added[0].Region; scope == dispatch.FleetRegion || scope == l.dispatch.sites[index].Region {
			ratedPower += l.State.Sites[index].RatedPower
		}
	}
	return (added[0].Power - removed[0].Power).Abs() <= ratedPower/smallChangeDivisor
}
