package round

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// findShortCall returns the newest active call that a silent site's statement can outlast, or nil. If that site is
// frozen, such a call lacks its power from start to end. A longer call counts the statement (D3), and makes up the energy.
func (v *View) findShortCall() *fleet.Call {
	active := v.State.Calls.ListActive()
	for index := range slices.Backward(active) {
		if active[index].Duration <= lease.ContactDuration {
			return &active[index]
		}
	}
	return nil
}

// isSilentSinceBeforeShortCall reports whether the site's newest status precedes the start of findShortCall's result.
// A site with an offline part is left out, because no other site may deliver that part again (F1).
func (v *View) isSilentSinceBeforeShortCall(site units.SiteIndex) bool {
	call, record, saved := v.findShortCall(), &v.Records[site], &v.State.Sites[site]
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

// needsUnprovenPower reports whether a short call would lack more energy than it may run on for, if the sites that have
// been silent since before it had stopped. A frozen controller looks like a cut, and an excess is then the lesser error
// for the utility (D5).
func (l *leader) needsUnprovenPower(view *View) bool {
	state, call, calledPower := &l.dispatch, view.findShortCall(), l.State.Calls.GetActivePower()
	target := dispatch.FindTarget(state.intervals[0].Targets, dispatch.FleetRegion)
	if call == nil || target == nil {
		return false
	}
	var unprovenPower units.Watts
	for index := range state.regions {
		unprovenPower += state.regions[index].unprovenPower
	}
	return target.Power-unprovenPower < calledPower &&
		unprovenPower.For(call.Duration) > call.Power.For(call.GetMaxRunOn())
}
