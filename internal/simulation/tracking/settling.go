package tracking

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// settling is the settling time of one feasible change of target.
type settling struct {
	target   Target
	duration time.Duration
	scope    *Scope
	// end is that of the target's period.
	end units.Instant
}

// Settling describes the settling of one feasible change of target.
type Settling struct {
	Scope             *Scope
	Target, Tolerance units.Watts
	// NextAt is the next change of the scope's target, or the end of the run.
	Start, NextAt units.Instant
	Duration      time.Duration
}

// ListSettlings returns the samples of Figures.Settling, in no order.
func (r *Result) ListSettlings() (settlings []Settling) {
	for _, s := range r.settlings {
		settlings = append(settlings, Settling{
			Scope: s.scope, Target: s.target.Power, Tolerance: s.scope.getTolerance(s.target.Power),
			Start: s.target.Start, NextAt: s.end, Duration: s.duration,
		})
	}
	return settlings
}

// boundary is an event, or a change of the scope's own target.
type boundary struct {
	time             units.Instant
	isKnownInAdvance bool
}

func (f *Fleet) listBoundaries(scope *Scope) []boundary {
	boundaries := []boundary{{time: f.End}}
	for _, t := range f.Events {
		boundaries = append(boundaries, boundary{time: t})
	}
	for _, target := range scope.Targets {
		if !target.isContinuation {
			boundaries = append(boundaries, boundary{target.Start, target.isKnownInAdvance})
		}
	}
	slices.SortFunc(boundaries, func(x, y boundary) int { return cmp.Compare(x.time, y.time) })
	return boundaries
}

// findLastGroup returns the interval of the last group that starts before t, or the zero value.
func findLastGroup(groups []spanGroup, t units.Instant) Interval {
	count := sort.Search(len(groups), func(index int) bool { return groups[index][0].Start >= t })
	if count == 0 {
		return Interval{}
	}
	return groups[count-1].getInterval()
}

// findDeparture returns the time at which power left its target for b. That precedes b if sites began a change known in
// advance early.
func (b boundary) findDeparture(offTarget []spanGroup) units.Instant {
	if last := findLastGroup(offTarget, b.time); b.isKnownInAdvance && last.End >= b.time &&
		b.time.Sub(last.Start) < transitionTime {
		return last.Start
	}
	return b.time
}

// findSettlingTime returns the time in p from which power stays on target until a boundary, or Never.
func (p *period) findSettlingTime(offTarget []spanGroup, boundaries []boundary) units.Instant {
	first := sort.Search(len(boundaries), func(index int) bool { return boundaries[index].time > p.Start })
	for _, next := range boundaries[first:] {
		if next.time > p.End {
			break
		}
		end := next.findDeparture(offTarget)
		if settledAt := max(findLastGroup(offTarget, end).End, p.Start); settledAt < end {
			return settledAt
		}
	}
	return Never
}

// joinContinuations returns one period for each change of target.
func joinContinuations(periods []period) (joined []period) {
	for _, p := range periods {
		if p.target.isContinuation {
			joined[len(joined)-1].End = p.End
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

// measureSettling visits the periods newest first, because an unsettled change runs on until its successor is met.
func (f *Fleet) measureSettling(scope *Scope, periods []period, offTarget []spanGroup) (settlings []settling) {
	boundaries := f.listBoundaries(scope)
	periods = joinContinuations(periods)
	starts := make([]units.Instant, len(periods))
	for index, p := range periods {
		starts[index] = p.Start
	}
	f.PrepareFeasiblePower(scope, starts)
	var settledAt units.Instant
	for index, p := range slices.Backward(periods) {
		if index+1 == len(periods) || periods[index+1].Start > p.End {
			settledAt = p.End
		}
		settledAt = min(settledAt, p.findSettlingTime(offTarget, boundaries))
		feasibleAt := p.Start
		isStartingCall := func(c Claim) bool { return c.Kind == Call && c.Start.Start == p.Start }
		if slices.ContainsFunc(f.claims, isStartingCall) { // A standby call becomes feasible by lowering floors.
			feasibleAt = min(p.Start.Add(MaxOffTarget), p.End)
		}
		shortfall := f.ComputeFeasiblePower(scope, feasibleAt, p.target.Power) - p.target.Power
		if shortfall.Abs() <= scope.getTolerance(p.target.Power) {
			departure := boundary{p.Start, p.target.isKnownInAdvance}.findDeparture(offTarget)
			duration := max(settledAt.Sub(p.Start), p.Start.Sub(departure))
			settlings = append(settlings, settling{p.target, duration, scope, p.End})
		}
	}
	return settlings
}
