package fleet

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// signalSpanLength is the longest time over which past values of a signal are summed. It divides PriceInterval.
	signalSpanLength = UnixMilli(10 * time.Second / time.Millisecond)
	// maxSignalSpanCount is a day of one signal. Settlement copies the spans within minutes.
	maxSignalSpanCount = 8_640
	// minSignalRetention covers that copy. Spans end at other trades' changes only while they are kept this long.
	minSignalRetention = 15 * time.Minute
)

// SignalSpan sums the values that one scope's signal had within one signalSpanLength.
type SignalSpan struct {
	Scope            int
	Start, End       UnixMilli
	WattMilliseconds int64
	// StepCount is that of the Calendar by which the span is dated.
	StepCount int
	// AwardID is that of the signal.
	AwardID AwardID
}

// GetMeanPower returns the mean of the signal from Start to End.
func (s SignalSpan) GetMeanPower() units.Watts {
	return units.Watts(s.WattMilliseconds / int64(s.End-s.Start))
}

// SignalHistory holds the newest spans of replaced signal values.
// Those of one Scope, AwardID and StepCount ascend and do not overlap.
type SignalHistory []SignalSpan

// addValue records the time from start until now for which the value of signal has applied. No span continues past
// an element of boundaries, which ascend.
func (h *SignalHistory) addValue(signal *Signal, start, now UnixMilli, boundaries []UnixMilli, stepCount int) {
	spans, end := *h, min(signal.GetExpiry(), now)
	last := len(spans) - 1
	for last >= 0 && (spans[last].Scope != signal.Scope || spans[last].AwardID != signal.AwardID) {
		last--
	}
	if last >= 0 && spans[last].StepCount == stepCount {
		start = max(start, spans[last].End) // Calendar time follows a small step back without acceptance.
	} else {
		last = -1
	}
	for start < end {
		spanStart := start - start%signalSpanLength
		spanEnd := min(end, spanStart+signalSpanLength)
		next, _ := slices.BinarySearch(boundaries, start+1)
		if next > 0 {
			spanStart = max(spanStart, boundaries[next-1])
		}
		if next < len(boundaries) {
			spanEnd = min(spanEnd, boundaries[next])
		}
		if last < 0 || spans[last].Start < spanStart {
			last = len(spans)
			spans = append(spans, SignalSpan{
				Scope: signal.Scope, Start: start, StepCount: stepCount, AwardID: signal.AwardID,
			})
		}
		spans[last].End = spanEnd
		spans[last].WattMilliseconds += int64(signal.Power) * int64(spanEnd-start)
		start = spanEnd
	}
	*h = spans
}

// evictSignalSpans bounds history before cluster version 4. From then on, only a SettlementUpdate does.
func (s *State) evictSignalSpans(history SignalHistory) SignalHistory {
	if s.DefersEviction() {
		return history
	}
	return history[max(len(history)-maxSignalSpanCount, 0):]
}

// isFillingFast reports whether half of the history's capacity was used within minSignalRetention.
func (h SignalHistory) isFillingFast(now UnixMilli) bool {
	first := len(h) - maxSignalSpanCount/2
	return first >= 0 && h[first].End.Add(minSignalRetention) > now
}

// CopySignalHistory returns the history up to now, with the newest value of each signal.
func (s *State) CopySignalHistory(now UnixMilli) SignalHistory {
	return s.appendSignalValues(slices.Clone(s.SignalHistory), now)
}

// recordSignals adds the time until now to the history, before the value of replaced changes.
func (t *transaction) recordSignals(replaced *Signal, now UnixMilli) {
	if !t.RecordsSignalsTogether() {
		t.SignalHistory.addValue(replaced, replaced.SavedAt, now, nil, 0)
		t.SignalHistory = t.evictSignalSpans(t.SignalHistory)
		return
	}
	t.SignalHistory, t.SignalsRecordedUntil = t.appendSignalValues(t.SignalHistory, now), now
}

// splitSignals adds the time before an accepted step to the history, which then continues after the step.
// A step back moves the expired values with it, so that the repeated time does not record them again.
func (s *State) splitSignals(steppedAt UnixMilli, step time.Duration) {
	now := steppedAt.Add(step)
	s.SignalHistory = s.appendSignalValues(s.SignalHistory, steppedAt)
	s.SignalsRecordedUntil = now
	for index := range s.Signals {
		if signal := &s.Signals[index]; step < 0 && signal.IsExpired && signal.GetExpiry() > now {
			signal.StartedAt, signal.SavedAt = signal.StartedAt.Add(step), signal.SavedAt.Add(step)
		}
	}
}

// appendSignalValues adds the values of all signals to history. Their spans end wherever another trade changes, so a
// span's mean gives its exact energy in each period that settlement divides among the trades.
func (s *State) appendSignalValues(history SignalHistory, now UnixMilli) SignalHistory {
	for index := range s.Signals {
		signal := &s.Signals[index]
		period := RunPeriod{max(signal.SavedAt, s.SignalsRecordedUntil), min(signal.GetExpiry(), now)}
		if period.Start >= period.End {
			continue
		}
		var boundaries []UnixMilli
		if s.RecordsSignalsTogether() && !history.isFillingFast(now) {
			boundaries = s.listTradeBoundaries(period)
		}
		history.addValue(signal, period.Start, now, boundaries, s.Calendar.StepCount)
		history = s.evictSignalSpans(history)
	}
	return history
}

// listTradeBoundaries returns the ascending times in period at which a trade starts, ends or changes its power.
// Of a signal's values, only those count that change a direction.
func (s *State) listTradeBoundaries(period RunPeriod) (times []UnixMilli) {
	addRuns := func(runs ...RunPeriod) {
		for _, run := range runs {
			for _, at := range [...]UnixMilli{run.Start, run.End} {
				if period.Start <= at && at < period.End {
					times = append(times, at)
				}
			}
		}
	}
	for _, signal := range s.Signals {
		addRuns(RunPeriod{signal.DirectionsChangedAt, signal.GetExpiry()})
	}
	closedOrders := selectSuffix(s.Orders.Closed, func(order *Order) bool { return order.ClosedAt >= period.Start })
	for _, order := range slices.Concat(closedOrders, s.Orders.Open) {
		addRuns(order.ListRuns()...)
	}
	for _, call := range s.Calls {
		if call.End >= period.Start {
			addRuns(append(call.ListRuns(), RunPeriod{call.Start, min(call.GetDueEnd(), call.End)})...)
		}
	}
	for _, schedules := range [][]Schedule{s.Schedules.Closed, s.Schedules.Open} {
		for index := range schedules {
			for _, interval := range schedules[index].ListRemaining(period.Start - 1) {
				if interval.Start >= period.End {
					break
				}
				addRuns(RunPeriod{interval.Start, interval.End})
			}
		}
	}
	for index := range s.Awards.Open {
		for _, base := range s.Awards.Open[index].ListBases(period.Start-1, period.End) {
			addRuns(RunPeriod{base.Start, base.End})
		}
	}
	slices.Sort(times)
	return times
}

// listDirections returns the signs on which the division of energy among the active trades depends: that of each claim
// unless it is displaced, and those of what a scope adds to its inner ones. A single trade has only its own energy.
func (s *State) listDirections(now UnixMilli) (signs []int) {
	claims := s.ListActiveClaims(now)
	if len(claims) == 1 {
		return []int{0}
	}
	for index, claim := range claims {
		if position.FindDisplacer(claims, &claims[index]) != nil {
			claim.Power = 0
		}
		signs = append(signs, cmp.Compare(claim.Power, 0))
	}
	targets := position.ComputeTargets(claims)
	innerPowers, hasInner := make([]units.Watts, len(targets)), make([]bool, len(targets))
	for index, parent := range dispatch.ListParents(targets) {
		target := &targets[index]
		if hasInner[index] || target.Region == dispatch.FleetRegion {
			signs = append(signs, cmp.Compare(target.Power, innerPowers[index]), cmp.Compare(target.OnTop, 0))
		}
		if parent != dispatch.NoParent {
			innerPowers[parent], hasInner[parent] = innerPowers[parent]+target.Power, true
		}
	}
	return signs
}
