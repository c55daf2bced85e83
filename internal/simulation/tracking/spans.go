package tracking

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
)

const (
	// limitsInterval is the longest time off target that one evaluation of the limits covers. Power itself is exact.
	limitsInterval = 100 * time.Millisecond
	// maxSpanDuration is the longest span on target. A window takes a proportional part of a span's error.
	maxSpanDuration = time.Second
)

// period is the time for which one target applies.
type period struct {
	Interval
	target Target
}

// span is a part of a period in which the power stays on target, off target, or importing against the target.
type span struct {
	Interval
	period             *period
	isOff, isImporting bool
	// power is the power at Start.
	power, lowestPower, highestPower, overshoot units.Watts
	errorWattSeconds                            float64
	isInfeasible, hasHiddenStop                 bool
	// excuse is the reason for which being off target is no violation, and importExcuse that for importing.
	excuse, importExcuse Reason
	// skipsExcuses is true if no verdict reads excuse and importExcuse, which then stay empty.
	skipsExcuses bool
}

// spanGroup is a sequence of adjacent spans.
type spanGroup []span

func (g spanGroup) getInterval() Interval { return Interval{g[0].Start, g[len(g)-1].End} }

// groupSpans returns the longest sequences of adjacent spans that isIncluded accepts.
func groupSpans(spans []span, isIncluded func(*span) bool) (groups []spanGroup) {
	for index := range spans {
		switch last := len(groups) - 1; {
		case !isIncluded(&spans[index]):
		case last >= 0 && groups[last].getInterval().End == spans[index].Start:
			groups[last] = spans[index-len(groups[last]) : index+1]
		default:
			groups = append(groups, spans[index:index+1])
		}
	}
	return groups
}

// listPeriods returns the periods of the scope's targets, and of the endings that can be judged.
func (f *Fleet) listPeriods(scope *Scope) (periods []period) {
	for index, target := range scope.Targets {
		next := period{Interval{target.Start, f.End}, target}
		if index+1 < len(scope.Targets) {
			next.End = min(f.End, scope.Targets[index+1].Start)
		}
		switch {
		case next.End <= next.Start:
		case target.Kind == Active:
			periods = append(periods, next)
		case target.Kind == Ending:
			ended := scope.Targets[index-1].Power
			next.End = min(next.End, f.findOtherClaim(scope, next.Start))
			next.End = scope.findStop(next.Interval, ended)
			if next.End != Never && (ended >= 0 || f.NeedsCharge == nil || !f.NeedsCharge(next.Start)) {
				periods = append(periods, next)
			}
		}
	}
	return periods
}

// findOtherClaim returns the first time from t at which a plan or another scope's target applies to sites of scope,
// or at which they may charge or make room for a future order (D4).
func (f *Fleet) findOtherClaim(scope *Scope, t units.Instant) units.Instant {
	if f.HasPlans {
		return t
	}
	first := Never
	for _, claim := range f.claims {
		if end := min(claim.Start.End, claim.getEnd()); end > max(t, claim.Request.Start) {
			first = min(first, max(claim.Request.Start, t))
		}
	}
	for _, other := range f.Scopes {
		if other == scope || !scope.overlaps(other.Region) {
			continue
		}
		if other.FindTarget(t).Kind == Active {
			return t
		}
		first = min(first, other.findNextChange(t))
	}
	return first
}

// findStop returns the first time in window at which no power is left in the direction of ended, or else its end. It
// returns Never if there is nothing to judge: window is empty, or a charge order gives way to other charging, which a
// scope without a target is free to do.
func (s *Scope) findStop(window Interval, ended units.Watts) units.Instant {
	tolerance, hasChanged := s.getTolerance(ended), false
	for part, power := range s.IteratePower(window) {
		if newPoint(0).include(ended).clamp(power).Abs() <= tolerance {
			return part.Start
		}
		hasChanged = hasChanged || (power-ended).Abs() > tolerance && part.Start.Sub(window.Start) < MaxOffTarget
		if ended < 0 && hasChanged && part.End.Sub(window.Start) > MaxOffTarget {
			return Never
		}
	}
	if window.End <= window.Start {
		return Never
	}
	return window.End
}

func (f *Fleet) measureSpans(scope *Scope, periods []period) []span {
	periodSpans := make([][]span, len(periods))
	parallel.RunEach(len(periods), func(index int) { periodSpans[index] = f.listPeriodSpans(scope, &periods[index]) })
	spans := slices.Concat(periodSpans...)
	setOvershoots(spans)
	f.markUnneededExcuses(scope, spans)
	f.prepareSpans(scope, spans)
	parallel.RunEach(len(spans), func(index int) {
		if spans[index].isOff {
			f.classifySpan(scope, &spans[index])
		}
	})
	return spans
}

func (f *Fleet) listPeriodSpans(scope *Scope, p *period) (spans []span) {
	tolerance := scope.getTolerance(p.target.Power)
	for part, power := range scope.IteratePower(p.Interval) {
		due := f.computeDuePower(scope, p.target, part.Start, false)
		spans = appendSpans(spans, span{
			Interval: part, period: p, power: power, lowestPower: power, highestPower: power,
			isOff:       max(p.target.getRange().getDistance(power), due.getDistance(power)) > tolerance,
			isImporting: min(p.target.getRange().Low, due.Low) > 0 && power < -scope.getTolerance(0),
		})
	}
	return spans
}

func setOvershoots(spans []span) {
	// expected covers zero, the last target that was met, and every target since.
	var expected PowerRange
	for index := range spans {
		s := &spans[index]
		switch last := index - 1; {
		case last >= 0 && spans[last].period == s.period:
		case last < 0 || spans[last].End < s.period.Start:
			expected = newPoint(0).include(s.power)
		case !spans[last].isOff:
			expected = spans[last].period.target.getRange().include(0)
		}
		expected = expected.cover(s.period.target.getRange())
		s.overshoot = max(expected.getDistance(s.lowestPower), expected.getDistance(s.highestPower))
	}
}

// markUnneededExcuses sets skipsExcuses in each excursion that checkExcursion accepts without an excuse, unless the
// check of a sale or an award reads the spans of scope. An excuse can cost a pass over all sites of the fleet.
func (f *Fleet) markUnneededExcuses(scope *Scope, spans []span) {
	readsSpans := func(c Claim) bool { return c.Kind == Sale && (c.Region == scope.Region || scope.index == fleetIndex) }
	if len(f.Awards) > 0 || slices.ContainsFunc(f.claims, readsSpans) {
		return
	}
	for _, excursion := range listExcursions(spans) {
		isImporting := slices.ContainsFunc(excursion, func(s span) bool { return s.isImporting })
		for index := range excursion {
			excursion[index].skipsExcuses = !isImporting && excursion.getInterval().getDuration() <= MaxOffTarget
		}
	}
}

// appendSpans adds next, a time of constant power, to the last span as far as possible, and to new spans after that.
func appendSpans(spans []span, next span) []span {
	maxDuration := maxSpanDuration
	if next.isOff {
		maxDuration = limitsInterval
	}
	canExtend := func(last *span) bool {
		return last.isOff == next.isOff && last.isImporting == next.isImporting && last.getDuration() < maxDuration
	}
	for next.Start < next.End {
		if len(spans) == 0 || !canExtend(&spans[len(spans)-1]) {
			spans = append(spans, next)
		}
		last := &spans[len(spans)-1]
		last.End = min(next.End, last.Start.Add(maxDuration))
		last.lowestPower = min(last.lowestPower, next.power)
		last.highestPower = max(last.highestPower, next.power)
		powerError := next.period.target.getRange().getDistance(next.power)
		last.errorWattSeconds += float64(powerError) * last.End.Sub(next.Start).Seconds()
		next.Start = last.End
	}
	return spans
}
