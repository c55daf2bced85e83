package round

import (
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
	case !row.Counted || !v.canHoldShare(site) || row.MakerMinimum > row.ActiveBase:
		return accessNone, floors
	case floors == v.State.GetFloors(site):
		return accessDirect, floors
	case v.State.HasVersion4():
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
