package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// callAccess says whether a standby call can spend a site's share.
type callAccess uint8

const (
	accessNone callAccess = iota
	accessDirect
	// accessAfterDeferral is that of a site that charges for a pending floor. See escrow.Deferral.
	accessAfterDeferral
)

// findCallAccess returns the access to a site's share, and the floors under which the site serves a call.
func (v *View) findCallAccess(site units.SiteIndex) (callAccess, lease.Floors) {
	row, floors := &v.State.Ledger.Rows[site], v.State.Ledger.GetCallFloors(site)
	switch {
	case !row.Counted || row.Service == escrow.OutOfService || !v.canHoldShare(site) || row.MakerMinimum > row.ActiveBase:
		return accessNone, floors
	case floors == v.State.GetFloors(site):
		return accessDirect, floors
	case v.State.DefersFloorsForCalls():
		return accessAfterDeferral, floors
	}
	return accessNone, floors
}

// GetCallableReserve returns the part of a site's reserve that a standby call can spend: that above its active base.
func (v *View) GetCallableReserve(site units.SiteIndex) units.WattHours {
	access, floors := v.findCallAccess(site)
	if access == accessNone {
		return 0
	}
	stored := max(v.State.Ledger.Rows[site].Confirmed-floors.Accounting.GetOverlap(floors.Base()), 0)
	return v.State.Ledger.Rows[site].Delivery.ComputeReserve(stored)
}

// computeDeferredShares is computePresentShares under a deferral. The share rises only to its value before the calls,
// because any further charge is due to the pending floor.
func (v *View) computeDeferredShares(
	site units.SiteIndex, row escrow.Row, rampTime time.Duration,
) (present, confirmable units.WattHours) {
	floors, limit := v.State.GetFloors(site), max(v.State.Sites[site].ShareBeforeCalls, row.Granted)
	limit = min(limit, row.GetShareLimit(v.State.Ledger.Policy.Accounting))
	row.ClientReserve = floors.ClientReserve
	present, confirmable = v.computePresentShares(site, &row, floors.Accounting, rampTime)
	return min(present, limit), min(confirmable, limit)
}

// excludeRestMargin returns the held energy to acknowledge for a site. While the site charges for a pending base, that
// leaves out the charge that it needs to rest at the floor reached so far, which a deferral would take from a call.
func (v *View) excludeRestMargin(site units.SiteIndex, held units.WattHours) units.WattHours {
	row, accounting := &v.State.Ledger.Rows[site], v.State.Ledger.ActiveAccounting
	if !row.HasPendingBase() || held >= row.GetFloors(accounting).Total() {
		return held
	}
	active := lease.Floors{ClientReserve: row.ActiveBase, Share: row.Granted, Accounting: accounting}
	return min(held, max(active.Total(), held-v.getGuardMargin(site)))
}

// addPendingSites makes the sites that charge for a pending floor sources of the calls, unless the other sites can
// serve the calls and that charging together. A client's raise then goes on.
func (s *callSupply) addPendingSites(pending []units.SiteIndex) {
	if len(pending) == 0 {
		return
	}
	view, sparePower := s.view, -s.power
	spareEnergy := min(s.getRelease(), s.sumEnergy(s.getUsefulRelease)) + s.sumUsableEnergy(s.horizon) -
		s.getEnergyWithin(s.horizon)
	for index := range s.sites {
		sparePower += s.sites[index].power
	}
	for _, index := range pending {
		power := -view.getRechargePower(index)
		missing := max(view.predictRestLevel(index)-view.Records[index].Status.Charge, 0)
		sparePower -= power
		spareEnergy -= min(view.State.GetDelivery(index).AddLoss(missing), power.For(s.horizon))
	}
	if sparePower >= 0 && spareEnergy >= 0 {
		return
	}
	for _, index := range pending {
		s.addSource(index)
	}
	s.deferrals = pending
	s.selectHorizon()
}

// excludeDeferredModes returns the supply without the sites that have, or are about to get, a deferral of the
// accounting mode. The charge that they have reached for that mode is then free, but only a call may spend it (D1).
// A site with charge above its saved floors stays in the supply with that charge.
func (s *callSupply) excludeDeferredModes() *callSupply {
	ledger := &s.view.State.Ledger
	if ledger.ActiveAccounting == ledger.Policy.Accounting {
		return s
	}
	others := *s
	others.sites = slices.Clone(s.sites)
	for index := range units.SiteIndex(len(s.sites)) {
		if _, isNew := slices.BinarySearch(s.deferrals, index); isNew || ledger.DefersAccounting(index) {
			if energy := s.view.getEnergyAboveSavedFloors(index); energy > 0 {
				others.sites[index].free = min(s.sites[index].free, energy)
				continue
			}
			others.maxPower -= s.sites[index].power
			others.sites[index] = callSource{}
		}
	}
	return &others
}

// excludeForcedFloors returns the supply without the free energy that raises may force under the sites' floors before
// the calls end. A trade that spent the rest would leave the calls short (D1).
func (s *callSupply) excludeForcedFloors() *callSupply {
	view, others := s.view, *s
	if len(view.State.Raises.Open) == 0 {
		return s
	}
	others.sites = slices.Clone(s.sites)
	for index := range units.SiteIndex(len(s.sites)) {
		site := &others.sites[index]
		var forced units.WattHours
		for raise := range view.State.Raises.ListActive(index) {
			target := view.getRaiseTarget(raise, index)
			if site.restLevel > 0 && target > view.State.Ledger.Rows[index].ClientReserve {
				remaining := raise.ReadyBy.Time().Sub(view.Time) - s.longestTime - fleet.ForcedChargeMargin
				chargeable := float64(view.getMaxChargePower(index).For(max(remaining, 0))) / fleet.ForcedChargeFactor
				stored := view.State.GetDelivery(index).SubtractLoss(units.WattHours(chargeable))
				restLevel := view.computeRaisedFloor(index, target) + view.GetErrorMargin(index)
				forced = max(forced, restLevel-stored-site.restLevel)
			}
		}
		site.free -= units.LimitAmount(view.State.GetDelivery(index).SubtractLoss(forced), site.free)
	}
	return &others
}

// sumReadyPower returns the discharge that the sites' free energy permits now.
func (s *callSupply) sumReadyPower() (power units.Watts) {
	for index := range s.sites {
		power += min(s.sites[index].power, s.sites[index].free.Over(commandHorizon))
	}
	return power
}

// getEnergyAboveSavedFloors returns what a site can deliver above the floors that it has after its deferral. The site
// does not enforce those, so the result leaves out two leases of rated power, which cover a loss of contact.
func (v *View) getEnergyAboveSavedFloors(site units.SiteIndex) units.WattHours {
	floor := v.State.Ledger.Rows[site].GetFloors(v.State.Ledger.Policy.Accounting).Total()
	stored := max(v.estimateCharge(site)-floor, 0)
	return max(v.State.GetDelivery(site).SubtractLoss(stored)-v.State.Sites[site].RatedPower.For(2*lease.Duration), 0)
}

// claimsChargeBy reports whether raise claims a part of its target at site by the time end.
func (v *View) claimsChargeBy(raise *fleet.Raise, site units.SiteIndex, end fleet.UnixMilli) bool {
	return v.getRaiseTarget(raise, site) >
		fleet.ComputeRaiseSlack((raise.ReadyBy-end).GetOffset(), v.getMaxChargePower(site))
}

// hasRaiseBeside reports whether a temporary raise claims charge before one of calls ends.
func (v *View) hasRaiseBeside(calls fleet.CallLog) bool {
	var end fleet.UnixMilli
	for index := range calls {
		end = max(end, calls[index].End)
	}
	return slices.ContainsFunc(v.State.Raises.Open, func(raise fleet.Raise) bool {
		return slices.ContainsFunc(raise.Sites, func(site units.SiteIndex) bool {
			return int(site) < len(v.Records) && v.claimsChargeBy(&raise, site, end)
		})
	})
}

// ListOutrankedCalls returns the active calls whose released energy lies under the floors that result raises (D1).
func (v *View) ListOutrankedCalls(result *fleet.Result) (ids []fleet.CallID) {
	state, raise := v.State, v.State.Raises.Find(result.Raise)
	var sites []units.SiteIndex
	if result.Operation == fleet.OperationSetReserves && len(result.Sites) > result.LoweredCount {
		sites = result.Sites
	} else if raise != nil && !raise.HasEnded {
		sites = raise.Sites
	}
	for _, call := range state.Calls.ListActive() {
		takesRelease := func(site units.SiteIndex) bool {
			if state.Sites[site].ShareBeforeCalls == 0 || state.Ledger.Rows[site].Deferral.IsActive {
				return false
			}
			return raise == nil || v.claimsChargeBy(raise, site, call.End)
		}
		if slices.ContainsFunc(sites, takesRelease) {
			ids = append(ids, call.ID)
		}
	}
	return ids
}
