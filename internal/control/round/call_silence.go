package round

import (
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// isSilentSinceBeforeCalls reports whether a call is active, and the site's newest status precedes all active calls.
func (v *View) isSilentSinceBeforeCalls(site units.SiteIndex) bool {
	active, record := v.State.Calls.ListActive(), &v.Records[site]
	return len(active) > 0 && !v.isRecordOutdated(site) && !record.IsReachable(v.Now) &&
		v.Now.Sub(record.ReceivedAt) > v.Time.Sub(active[0].Start.Time())
}

// needsUnprovenPower reports whether the active calls would be short if the sites that have been silent since before
// them had stopped. A frozen controller looks like a cut, and too much power is the lesser error for the utility (D5).
func (l *leader) needsUnprovenPower() bool {
	state, calledPower := &l.dispatch, l.State.Calls.GetActivePower()
	target := dispatch.FindTarget(state.intervals[0].Targets, dispatch.FleetRegion)
	if calledPower == 0 || target == nil {
		return false
	}
	var unprovenPower units.Watts
	for index := range state.regions {
		unprovenPower += state.regions[index].unprovenPower
	}
	return unprovenPower > 0 && target.Power-unprovenPower < calledPower
}
