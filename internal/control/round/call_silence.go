package round

import (
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// isSilentSinceBeforeCalls reports whether the site's newest status precedes the start of any active call. A site
// with an offline part is left out, because no other site may deliver that part again (F1).
func (v *View) isSilentSinceBeforeCalls(site units.SiteIndex) bool {
	call, record, saved := v.State.Calls.GetActive(), &v.Records[site], &v.State.Sites[site]
	if call == nil || record.IsReachable(v.Now) || v.State.Offline.FindPart(site) != nil {
		return false
	}
	startedAt := v.Now.Add(call.Start.Time().Sub(v.Time))
	if !v.isRecordOutdated(site) {
		return record.ReceivedAt < startedAt
	}
	// A leader that was elected during the call also lacks the statuses of the sites that are about to reconnect.
	return saved.AnchorTime < call.Start && (saved.Statement != nil || v.leader.allocation.electedAt < startedAt)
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
