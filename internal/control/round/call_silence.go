package round

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// maxShortCallDuration covers the longest statement of a site that may be frozen, and a catch-up of the same length.
const maxShortCallDuration = 2 * lease.ContactDuration

// findShortCall returns the newest active call of at most maxShortCallDuration, or nil. A longer call counts a silent
// site at its statement (D3), and has the time to make up that energy.
func (v *View) findShortCall() *fleet.Call {
	active := v.State.Calls.ListActive()
	for index := range slices.Backward(active) {
		if active[index].Duration <= maxShortCallDuration {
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
	isElectedBeforeCall := v.leader != nil && v.leader.allocation.electedAt < startedAt
	return saved.AnchorTime < call.Start && (saved.Statement != nil || isElectedBeforeCall)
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
	for _, zone := range state.zones {
		unprovenPower += zone.unprovenPower
	}
	return target.Power-unprovenPower < calledPower && exceedsRunOn(call, unprovenPower)
}

// exceedsRunOn reports whether call cannot run on for the energy that it loses without power.
func exceedsRunOn(call *fleet.Call, power units.Watts) bool {
	return power.For(call.Duration) > call.Power.For(call.GetMaxRunOn())
}

// SumUnprovenPower returns the discharge of silent sites that the other sites may deliver again for the call with the
// given ID. It is zero unless that is the result of findShortCall.
func (v *View) SumUnprovenPower(id fleet.CallID) (power units.Watts) {
	call := v.findShortCall()
	if call == nil || call.ID != id {
		return 0
	}
	for site := range units.SiteIndex(len(v.Records)) {
		if v.isSilentSinceBeforeShortCall(site) {
			power += max(v.GetStatedPower(site, 0).Expected, 0)
		}
	}
	if !exceedsRunOn(call, power) {
		return 0
	}
	return power
}
