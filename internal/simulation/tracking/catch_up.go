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
	return dueWh - f.getCallEnergy(call, run, t)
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
