package round

import (
	"slices"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// maxSplitLoss is the fraction of a schedule's energy that a split in slices may cost. The margin covers that.
const maxSplitLoss = 0.01

// allowanceCheck records that the setpoints of the intervals up to lastStart have been compared with reservation.
type allowanceCheck struct {
	reservation *capability.Reservation
	lastStart   fleet.UnixMilli
}

// needsImmediateSplit reports whether the sites of a region's or a group's schedule would exceed their allowances by
// more than maxSplitLoss of its energy before slices could move them. previous holds the previous round's intervals.
func (l *leader) needsImmediateSplit(previous []fleet.TargetInterval) bool {
	state := &l.dispatch
	isInner := func(schedule fleet.Schedule) bool { return schedule.Scope != scopetree.Fleet }
	// The error of one large step would enter the power samples from which a call's energy is counted.
	if len(state.allowances.byInterval) == 0 || state.policy.hasCall ||
		!slices.ContainsFunc(l.State.Schedules.Open, isInner) {
		return false
	}
	excessByZone := state.sumUncheckedExcess(previous[len(previous)-1].Start)
	return excessByZone != nil && slices.ContainsFunc(l.State.Schedules.Open, func(schedule fleet.Schedule) bool {
		var excess, sold units.WattHours
		for index, zone := range state.zones {
			if isInner(schedule) && scopetree.Contains(schedule.Scope, zone.scope) {
				excess += excessByZone[index]
			}
		}
		for index := 0; excess > 0 && index < len(schedule.Intervals); index++ {
			energy := schedule.Intervals[index].GetEnergy()
			sold += max(energy, -energy)
		}
		return float64(excess) > maxSplitLoss*float64(sold)
	})
}

// sumUncheckedExcess returns, by zone, the energy by which the setpoints exceed the allowances until a split in slices
// or the next reservation would end that. It returns nil if no interval needs a check.
//
// A new reservation needs one of every interval. A new interval needs one only if it has inner targets, whose sites keep
// their setpoints when an outer target changes. The timetables hold the intervals up to plannedUntil.
func (s *dispatchState) sumUncheckedExcess(plannedUntil fleet.UnixMilli) (excessByZone []units.WattHours) {
	checked := s.allowanceCheck
	s.allowanceCheck = allowanceCheck{s.allowances.reservation, plannedUntil}
	for position, interval := range s.intervals {
		isNew := position > 0 && interval.Start > checked.lastStart && len(interval.Targets) > 1
		if len(interval.Targets) == 0 || position > 0 && interval.Start > plannedUntil ||
			checked.reservation == s.allowances.reservation && !isNew {
			continue
		}
		duration := min(getIntervalEnd(s.intervals, position)-interval.Start.GetOffset(), maxReservationInterval)
		if position == 0 {
			duration = min(duration, splitDuration)
		}
		if excessByZone == nil {
			excessByZone = make([]units.WattHours, len(s.zones))
		}
		for index, zone := range s.zones {
			var excess units.Watts
			for _, site := range zone.sites {
				power, _ := s.measureExcess(site, position, interval.Start)
				excess += power
			}
			excessByZone[index] += excess.For(duration)
		}
	}
	return excessByZone
}

// measureExcess returns how far the setpoint of a responsive site lies beyond its allowance at the time at, which is in
// the interval at position.
func (s *dispatchState) measureExcess(
	site units.SiteIndex, position int, at fleet.UnixMilli,
) (_ units.Watts, exists bool) {
	input := &s.inputs[site]
	allowance, exists := s.allowances.find(site, position)
	if !exists || !input.isResponsive {
		return 0, false
	}
	setpoint := input.timetable.GetPower(at.GetOffset())
	return (setpoint - input.reach.Clamp(allowance.Power.Clamp(setpoint))).Abs(), true
}
