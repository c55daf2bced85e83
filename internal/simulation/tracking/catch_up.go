package tracking

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// isCallCatchingUp reports whether a call may exceed the target at t, for energy that it lacks or that the center
// cannot know it to have.
func (f *Fleet) isCallCatchingUp(t units.Instant) bool {
	measureShortfall := func(call *Claim) float64 { return f.measureCallLack(call, t) }
	measureEvidentLack := func(call *Claim) float64 { return measureShortfall(call) + f.sumUnobservedEnergy(call, t) }
	calls := f.listOpenCalls(t)
	return hasShortfall(calls, t, measureShortfall) || hasShortfall(calls, t, measureEvidentLack)
}

// hasShortfall reports whether one of calls lacks energy at t. The calls that may run on are credited with all excess
// power, so what they have got beyond their energy counts against the lack of a running call.
func hasShortfall(calls []*Claim, t units.Instant, measureShortfall func(*Claim) float64) bool {
	var surplusWh float64
	for _, call := range calls {
		if t >= call.End.Start {
			lackWh := measureShortfall(call)
			if lackWh > 0 {
				return true
			}
			surplusWh -= lackWh
		}
	}
	return slices.ContainsFunc(calls, func(call *Claim) bool { return measureShortfall(call) > surplusWh })
}

// measureCallLack returns the energy that is due to call by t, less what it has had. The center learns of the delivered
// energy only with the sites' next reports, so that of ResponseTime is due early.
func (f *Fleet) measureCallLack(call *Claim, t units.Instant) (energyWh float64) {
	run := Interval{call.Start.Start, call.End.Start}
	dueWh := float64(call.Power) * (min(run.End, t).Sub(run.Start) + f.ResponseTime).Hours()
	return dueWh - f.getCallEnergy(call, run, t) + f.sumSharedEnergy(call, t)
}

// sumSharedEnergy returns the part of getCallEnergy that belongs to earlier calls. While one runs on for energy that it
// truly lacks, and the fleet cannot serve both, the calls share its power in proportion, as in their settlement.
func (f *Fleet) sumSharedEnergy(call *Claim, t units.Instant) (energyWh float64) {
	var countedUntil units.Instant
	for _, overrun := range f.listOverruns(Interval{call.Start.Start, min(t, call.End.Start)}) {
		for at := max(overrun.Start, countedUntil); at < overrun.End; at = at.Add(limitsInterval) {
			var runningPower, behindPower float64
			for _, other := range f.listOpenCalls(at) {
				if at < other.End.Start {
					runningPower += float64(other.Power)
				} else if f.isCallBehind(other, at) {
					behindPower += float64(other.Power)
				}
			}
			if actual := float64(f.Scopes[fleetIndex].getPower(at)); actual > 0 && runningPower > 0 {
				lostFraction := min(actual/runningPower, 1) - min(actual/(runningPower+behindPower), 1)
				energyWh += lostFraction * float64(call.Power) * min(limitsInterval, overrun.End.Sub(at)).Hours()
			}
		}
		countedUntil = max(countedUntil, overrun.End)
	}
	return energyWh
}

// listOverruns returns the parts of window in which a call may run on, by start.
func (f *Fleet) listOverruns(window Interval) (overruns []Interval) {
	for index := range f.claims {
		call := &f.claims[index]
		if call.Kind != Call || call.End.Start >= window.End {
			continue
		}
		latestEnd := call.End.End.Add(GetMaxCallOverrun(call.End.Start.Sub(call.Start.Start)))
		overruns = append(overruns, Interval{max(call.End.Start, window.Start), min(latestEnd, window.End)})
	}
	slices.SortFunc(overruns, func(x, y Interval) int { return cmp.Compare(x.Start, y.Start) })
	return overruns
}

// sumUnobservedEnergy bounds the discharge since the start of call that the sites still silent at t have not shown.
func (f *Fleet) sumUnobservedEnergy(call *Claim, t units.Instant) (energyWh float64) {
	for _, site := range f.Sites {
		// The center has MaxOffTarget to act on the meter of a site that has returned.
		silentSince := cmp.Or(site.GetState(t.Add(-MaxOffTarget)).SilentSince, site.GetState(t).SilentSince, t)
		for at := max(silentSince, call.Start.Start); at < t; at = at.Add(limitsInterval) {
			energyWh += float64(site.GetState(at).UnobservedError.High) * limitsInterval.Hours()
		}
	}
	return energyWh
}
