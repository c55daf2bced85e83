package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// sliceInterval lets the envelopes of one slice of a new split arrive before those of the next.
	sliceInterval = 200 * time.Millisecond
	// splitDuration is the longest time in which the slices reach a new split.
	splitDuration = 10 * time.Second
)

// splitState paces the new division of a target that is held. Changing all setpoints at once would leave the tolerance
// while the envelopes are in transit.
type splitState struct {
	// nextAt is the time of the next slice. endAt is that of the last one, or zero between two splits.
	nextAt, endAt units.Instant
}

// startSlice returns the number of slices that the split may still take, or 0 if no slice is due.
func (s *splitState) startSlice(now units.Instant, needsSplit bool) (maxSliceCount int) {
	if s.endAt == 0 && (needsSplit || now >= s.nextAt) {
		s.nextAt, s.endAt = now, now.Add(splitDuration)
	}
	if now < s.nextAt {
		return 0
	}
	s.nextAt = now.Add(sliceInterval)
	return max(int(s.endAt.Sub(now)/sliceInterval), 1)
}

// finish schedules the next split for the time at which the sustained ranges behind this one are outdated.
func (s *splitState) finish(now units.Instant) { *s = splitState{nextAt: now.Add(sustainHorizon)} }

// intervalPlan says how one round divides its intervals.
type intervalPlan struct {
	// savedUntil is the start of the last interval whose division is kept. Later ones are split anew.
	savedUntil fleet.UnixMilli
	// maxSliceCount is not zero if the kept divisions move by one slice toward a new split.
	maxSliceCount int
	// isExact removes errors within the deadband too.
	isExact bool
}

// divideIntervals fills dispatchState.setpoints. A region whose target stays the same keeps its setpoints, so that a
// change in one scope neither moves the sites of another nor takes room in their timetables.
func (l *leader) divideIntervals(view *View, intervals []fleet.TargetInterval, plan intervalPlan) {
	state := &l.dispatch
	state.setpoints = append(state.setpoints, make([][]units.Watts, max(len(intervals)-len(state.setpoints), 0))...)
	previousTargets, isAffected := state.targets, make([]bool, len(l.State.Regions))
	isSplitComplete := true
	for position, interval := range intervals {
		for region := range isAffected {
			isAffected[region] = dispatch.IsRegionAffected(region, previousTargets, interval.Targets)
		}
		previousTargets = interval.Targets
		targets := l.describeInterval(view, intervals, position, isAffected)
		setpoints := slices.Grow(state.setpoints[position][:0], len(state.sites))[:len(state.sites)]
		state.setpoints[position] = setpoints

		needsSplit := interval.Start > plan.savedUntil && slices.Contains(isAffected, true)
		if needsSplit || plan.maxSliceCount > 0 {
			dispatch.Split(state.sites, targets, setpoints)
		}
		if needsSplit && !slices.Contains(isAffected, false) {
			l.clearForcedCharges(targets, setpoints)
			if position == 0 {
				state.split.finish(view.Now)
			}
			continue
		}
		for index := 0; needsSplit && index < len(setpoints); index++ {
			if site := &state.sites[index]; isAffected[site.Region] {
				site.Current = setpoints[index]
			}
		}
		if plan.maxSliceCount > 0 {
			isComplete := dispatch.MoveCurrent(state.sites, targets, setpoints, plan.maxSliceCount)
			isSplitComplete = isSplitComplete && isComplete
		}
		if plan.isExact {
			dispatch.AdjustExactly(state.sites, targets, setpoints)
		} else {
			dispatch.Adjust(state.sites, targets, setpoints)
		}
		l.clearForcedCharges(targets, setpoints)
	}
	if plan.maxSliceCount > 0 && isSplitComplete {
		state.split.finish(view.Now)
	}
	state.targets, state.intervalCount = intervals[0].Targets, len(intervals)
	state.plannedUntil = intervals[len(intervals)-1].Start
}
