package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// sliceInterval is the time between two slices of a new split. Each is a pass over its scope.
	sliceInterval = 200 * time.Millisecond
	// largeSliceInterval replaces it once a slice exceeds the tolerance. Each slice then takes the scope off its
	// target, so they are fewer, and far enough apart that their errors cannot join.
	largeSliceInterval = 600 * time.Millisecond
	// splitDuration is the longest time in which the slices reach a new split.
	splitDuration = 10 * time.Second
)

// splitState paces the new division of a target that is held. Changing all setpoints at once would leave the tolerance
// while the envelopes are in transit.
type splitState struct {
	// nextAt is the time of the next slice. endAt is that of the last one, or zero between two splits.
	nextAt, endAt units.Instant
	interval      time.Duration
	// isImmediate makes the next slice the last. It also divides each zone anew where only an outer target changes.
	isImmediate bool
}

func (s *splitState) startImmediate(now units.Instant) {
	*s = splitState{nextAt: now, endAt: now, interval: sliceInterval, isImmediate: true}
}

// startSlice returns the number of slices that the split may still take, or 0 if no slice is due.
func (s *splitState) startSlice(now units.Instant, needsSplit bool) (maxSliceCount int) {
	if s.endAt == 0 && (needsSplit || now >= s.nextAt) {
		*s = splitState{nextAt: now, endAt: now.Add(splitDuration), interval: sliceInterval}
	}
	if now < s.nextAt {
		return 0
	}
	s.nextAt = now.Add(s.interval)
	return max(int(s.endAt.Sub(now)/s.interval), 1)
}

// finish schedules the next split for the time at which the sustained ranges behind this one are outdated.
func (s *splitState) finish(now units.Instant) { *s = splitState{nextAt: now.Add(sustainHorizon)} }

// splitChangedTargets replans each zone from the first time at which its target differs from that of previous, the
// intervals of the previous round. A zone whose target stays the same keeps its setpoints, so that a change in one
// scope neither moves the sites of another nor takes room in their timetables. It reports whether it has split the
// present power of every zone.
func (l *leader) splitChangedTargets(view *View, previous []fleet.TargetInterval) (isComplete bool) {
	state := &l.dispatch
	isReplanned, needsSplit := make([]bool, len(state.zones)), make([]bool, len(state.zones))
	for at, splitCount := state.getNow(), 0; at != lease.Never; {
		position, previousPosition := findInterval(state.intervals, at), findInterval(previous, at)
		if position >= 2*nearIntervalCount && splitCount >= nearIntervalCount &&
			state.visitCount > maxSplitVisitCount && at == state.intervals[position].Start.GetOffset() {
			state.intervals, position = state.intervals[:position], position-1 // The next rounds divide the rest.
		}
		interval := &state.intervals[position]
		change := dispatch.CompareTargets(previous[previousPosition].Targets, interval.Targets)
		isChanged := !change.IsEmpty()
		var isCarrying []bool
		if isChanged && at == interval.Start.GetOffset() {
			isCarrying = state.markCarryingZones(interval.Targets, at)
		}
		for index, zone := range state.zones {
			returnsOnTop := isCarrying != nil && isCarrying[index]
			isFirst := isChanged && !isReplanned[index] && (returnsOnTop || change.AffectsScope(zone.scope))
			isReplanned[index] = isReplanned[index] || isFirst
			needsSplit[index] = isReplanned[index] && at == interval.Start.GetOffset() &&
				(returnsOnTop || state.startsTarget(zone.scope, position))
			if isFirst && !needsSplit[index] { // A change that the timetables hold has been withdrawn.
				for _, site := range zone.sites {
					state.setPower(site, at, state.inputs[site].timetable.GetPower(at-1))
				}
			}
			if !isReplanned[index] && at > state.getNow() && at != interval.Start.GetOffset() {
				state.removeSteps(zone, at)
			}
		}
		if slices.Contains(needsSplit, true) {
			splitCount++
			l.splitZones(view, position, at, needsSplit)
			for member, index := range state.members {
				if needsSplit[state.inputs[index].zone.index] {
					state.setPower(index, at, state.setpoints[member])
				}
				if state.inputs[index].fixedFrom != lease.Never {
					state.changed.add(index) // The end of its recharge may need a ramp under the new target.
				}
			}
			isComplete = isComplete || position == 0 && !slices.Contains(needsSplit, false)
		}
		at = min(getIntervalEnd(state.intervals, position), getIntervalEnd(previous, previousPosition))
	}
	return isComplete
}

// markCarryingZones marks the zones whose inner target departs, at the offset at, in the direction of an OnTop around
// it. They return to their targets as far as the other sites can take a changed OnTop. It returns nil if there is none.
func (s *dispatchState) markCarryingZones(targets []dispatch.Target, at time.Duration) (isCarrying []bool) {
	parents := dispatch.ListParents(targets)
	for position := range targets {
		var onTop lease.PowerRange
		for outer := parents[position]; outer != dispatch.NoParent; outer = parents[outer] {
			onTop = onTop.Extend(targets[outer].OnTop)
		}
		own := &targets[position]
		if onTop == (lease.PowerRange{}) {
			continue
		}
		carried := s.sumCountedPower(own.Region, at) - s.sumReach(own.Region).Clamp(own.Power)
		tolerance := dispatch.ComputeTolerance(own.Power, s.sumRatedPower(own.Region))
		if onTop.Clamp(carried).Abs() <= units.Watts(tolerance) {
			continue
		}
		if isCarrying == nil {
			isCarrying = make([]bool, len(s.zones))
		}
		for index, zone := range s.zones {
			isCarrying[index] = isCarrying[index] || scopetree.Contains(own.Region, zone.scope)
		}
	}
	return isCarrying
}

// removeSteps removes the steps of a zone's sites at the offset at, where no interval starts any longer. They made up
// for silent sites.
func (s *dispatchState) removeSteps(zone *zoneState, at time.Duration) {
	for _, index := range zone.sites {
		s.removeStep(index, at, lease.Never)
	}
}

// removeStep removes the step of a free site at the offset at, and moves its later changes up to end with it.
func (s *dispatchState) removeStep(index units.SiteIndex, at, end time.Duration) {
	input := &s.inputs[index]
	before := input.timetable.GetPower(at - 1)
	if input.isResponsive && at < input.fixedFrom && before != input.timetable.GetPower(at) {
		s.shiftPower(index, at, end, before, input.Available)
	}
}

// getIntervalEnd returns the offset at which the interval at position ends, or lease.Never.
func getIntervalEnd(intervals []fleet.TargetInterval, position int) time.Duration {
	if position+1 < len(intervals) {
		return intervals[position+1].Start.GetOffset()
	}
	return lease.Never
}

// splitZones selects the sites of the marked zones at the offset at, and divides the targets of the interval at
// position anew. It also selects a zone that is below its target, because only its sites show what it cannot reach.
func (l *leader) splitZones(view *View, position int, at time.Duration, isSelected []bool) {
	state, interval := &l.dispatch, &l.dispatch.intervals[position]
	if l.selectBusySites(position, at, isSelected) &&
		dispatch.SplitPooled(state.sites, interval.Targets, state.setpoints, state.sumRatedPower) {
		return
	}
	isBelow, steering := state.listTargetsBelow(interval.Targets, at), state.listSteeringTargets(interval.Targets)
	l.selectSites(view, position, at, func(zone *zoneState) int {
		if isSelected[zone.index] || isBelow[steering[zone.index]] {
			return len(state.inputs)
		}
		return 0
	})
	dispatch.SplitPooled(state.sites, interval.Targets, state.setpoints, state.sumRatedPower)
}

// listTargetsBelow marks the elements of targets that lack more than their tolerance at the offset at, inside a target
// that excuses such a shortfall.
func (s *dispatchState) listTargetsBelow(targets []dispatch.Target, at time.Duration) map[*dispatch.Target]bool {
	isBelow := map[*dispatch.Target]bool{}
	for position, parent := range dispatch.ListParents(targets) {
		if own := &targets[position]; parent != dispatch.NoParent && targets[parent].ExcusesInnerShortfall() {
			missing := units.LimitAmount(own.Power-s.sumCountedPower(own.Region, at), own.Power)
			isBelow[own] = missing.Abs() > units.Watts(
				dispatch.ComputeTolerance(own.Power, s.sumRatedPower(own.Region)),
			)
		}
	}
	return isBelow
}

// moveSlice moves the division of each interval by one slice toward a new split. The slice is timed ahead, so that
// neither the delay of a link nor a lost packet separates its changes.
func (l *leader) moveSlice(view *View, maxSliceCount int) {
	state := &l.dispatch
	// A site times a change from its anchor, which an earlier leader on a failing link may have dated seconds wrong.
	hasOwnAnchorTimes := view.Now.Sub(l.allocation.electedAt) > maxRenewalAge
	isComplete, isSelected := true, make([]bool, len(state.zones))
	for _, position := range state.sliceWindow.takePositions(state.intervals) {
		interval := state.intervals[position]
		for index, zone := range state.zones {
			isSelected[index] = dispatch.HasTarget(interval.Targets, zone.scope) &&
				(state.split.isImmediate || state.startsTarget(zone.scope, position))
		}
		at := max(interval.Start.GetOffset(), state.getNow()+rampLeadTime)
		if !slices.Contains(isSelected, true) {
			continue
		}
		if !hasOwnAnchorTimes || at >= getIntervalEnd(state.intervals, position) {
			at = interval.Start.GetOffset()
		}
		l.splitZones(view, position, at, isSelected)
		// The error of one large step would enter the power samples from which a call's energy is counted.
		if !dispatch.MoveCurrent(state.sites, interval.Targets, state.setpoints, maxSliceCount, !state.policy.hasCall) {
			isComplete = false
		}
		for member := range state.members {
			state.setpoints[member] = state.sites[member].Current
		}
		if position == 0 && state.exceedsTolerance(at) {
			state.split.interval, state.split.nextAt = largeSliceInterval, view.Now.Add(largeSliceInterval)
		}
		state.applySetpoints(position, at)
	}
	if isComplete {
		state.split.finish(view.Now)
	}
}

// exceedsTolerance reports whether the members' setpoints, from the offset at, raise the sites of any scope by more
// than its present tolerance.
func (s *dispatchState) exceedsTolerance(at time.Duration) bool {
	raises := map[*dispatch.Target]units.Watts{}
	for member, index := range s.members {
		input := &s.inputs[index]
		if raise := s.setpoints[member] - input.timetable.GetPower(at); raise > 0 {
			target := s.findRampTarget(input.Region)
			raises[target] += raise
			if raises[target] > units.Watts(s.getTolerance(input.Region)) {
				return true
			}
		}
	}
	return false
}
