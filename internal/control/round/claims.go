package round

import (
	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// splitHeadroomDivisor replaces allocator.HeadroomDivisor in a split. Client reserves can then only rise, and no share
// can make room for them, so the headroom must also absorb those raises. See journal/charging-for-the-reserve.md.
const splitHeadroomDivisor = 4

// addClaims sets the charge of each site that outranks restoring a contingency (D1): what its plan needs for its
// demand limit, its part of the energy of the open orders, and under any order the headroom that keeps its power.
func (l *leader) addClaims(view *View, sites []allocator.Site, isSplit bool) {
	headroomDivisor := units.WattHours(allocator.HeadroomDivisor)
	if isSplit {
		headroomDivisor = splitHeadroomDivisor
	}
	for index := range min(len(sites), len(l.sitePlans.bySite)) {
		sites[index].Claimed = l.sitePlans.bySite[index].PeakEnergy
	}
	energies := view.sumOrderedEnergy()
	hasEscrow := l.addScheduledEnergy(view, energies)
	_, hasFleetOrder := energies[dispatch.FleetRegion]
	hasOrder := make([]bool, len(view.State.Regions))
	for region := range hasOrder {
		_, hasOrder[region] = energies[region]
	}
	for index := range sites {
		if site := &sites[index]; hasFleetOrder || hasOrder[site.Region] {
			site.Claimed += max(site.Limit, 0) / headroomDivisor
		}
	}
	for scope := len(hasOrder) - 1; scope >= dispatch.FleetRegion; scope-- {
		view.claimEnergy(sites, scope, energies[scope])
	}
	if hasEscrow {
		for _, sold := range l.sales.escrow.Holdings {
			site := &sites[sold.Site]
			maxRaise := view.State.GetDelivery(sold.Site).SubtractLoss(max(sold.MaxFloor-view.getRestLevel(sold.Site), 0))
			site.Claimed = max(site.Claimed+sold.Energy, site.Present-site.Granted-maxRaise)
		}
	}
}

// addScheduledEnergy reports whether an escrow says what each site must keep for the open schedules. Until one does,
// they claim all that they have yet to discharge.
func (l *leader) addScheduledEnergy(view *View, energies map[int]units.WattHours) (hasEscrow bool) {
	book := &l.State.Schedules
	if l.sales.escrow.GetRevision() == book.Revision {
		return len(book.Open) > 0
	}
	for _, schedule := range book.Open {
		for _, interval := range schedule.ListRemaining(fleet.UnixMilli(view.Time.UnixMilli())) {
			energies[schedule.Scope] += max(interval.GetEnergy(), 0)
		}
	}
	return false
}

// sumOrderedEnergy returns the energy that open orders have yet to discharge, for each scope that has such an order.
func (v *View) sumOrderedEnergy() map[int]units.WattHours {
	energies := map[int]units.WattHours{}
	for index := range v.State.Orders.Open {
		order, remaining := &v.State.Orders.Open[index], fleet.OpenEndedOrderHorizon
		if order.Duration != 0 {
			remaining = min(order.Duration, max(order.GetEnd().Time().Sub(v.Time), 0))
		}
		energies[order.Scope] += max(order.Power, 0).For(remaining)
	}
	for _, call := range v.State.Calls.ListActive() {
		energies[dispatch.FleetRegion] += call.GetRemainingEnergy(fleet.UnixMilli(v.Time.UnixMilli()))
	}
	return energies
}

// claimEnergy divides energy among the active sites of scope as dispatch would: in proportion to rated power, until
// a site has no unclaimed charge left.
func (v *View) claimEnergy(sites []allocator.Site, scope int, energy units.WattHours) {
	getUnclaimed := func(site *allocator.Site) units.WattHours {
		if site.State != allocator.Active || scope != dispatch.FleetRegion && scope != site.Region {
			return 0
		}
		return max(site.Present-site.Granted-site.Claimed, 0)
	}
	for energy > 0 {
		var power units.Watts
		for index := range sites {
			if getUnclaimed(&sites[index]) > 0 {
				power += v.State.Sites[index].RatedPower
			}
		}
		if power == 0 {
			return
		}
		hours := float64(energy) / float64(power)
		for index := range sites {
			claim := min(getUnclaimed(&sites[index]), units.WattHours(hours*float64(v.State.Sites[index].RatedPower))+1)
			sites[index].Claimed += claim
			energy -= claim
		}
	}
}
