package round

import (
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// openEndedOrderHorizon is the time for which an order without a duration claims energy.
const openEndedOrderHorizon = time.Hour

// addClaims sets the charge of each site that outranks restoring a contingency (D1): what its plan needs for its
// demand limit, its part of the energy of the open orders, and under any order the headroom that keeps its power.
func (l *leader) addClaims(view *View, sites []allocator.Site) {
	for index := range min(len(sites), len(l.schedules.bySite)) {
		sites[index].Claimed = l.schedules.bySite[index].PeakEnergy
	}
	energies := view.sumOrderedEnergy()
	_, hasFleetOrder := energies[dispatch.FleetRegion]
	hasOrder := make([]bool, len(view.State.Regions))
	for region := range hasOrder {
		_, hasOrder[region] = energies[region]
	}
	for index := range sites {
		if site := &sites[index]; hasFleetOrder || hasOrder[site.Region] {
			site.Claimed += max(site.Limit, 0) / allocator.HeadroomDivisor
		}
	}
	for scope := len(hasOrder) - 1; scope >= dispatch.FleetRegion; scope-- {
		view.claimEnergy(sites, scope, energies[scope])
	}
}

// sumOrderedEnergy returns the energy that open orders have yet to discharge, for each scope that has such an order.
func (v *View) sumOrderedEnergy() map[int]units.WattHours {
	energies := map[int]units.WattHours{}
	for index := range v.State.Orders.Open {
		order, remaining := &v.State.Orders.Open[index], openEndedOrderHorizon
		if order.Duration != 0 {
			remaining = min(order.Duration, max(order.GetEnd().Time().Sub(v.Time), 0))
		}
		energies[order.Scope] += max(order.Power, 0).For(remaining)
	}
	if call := v.State.Calls.GetActive(); call != nil {
		energies[dispatch.FleetRegion] += call.GetRemainingEnergy(fleet.UnixMilli(v.Time.UnixMilli()))
	}
	return energies
}

// claimEnergy divides energy among the active sites of scope as dispatch would: in proportion to rated power, until
// a site has no unclaimed charge left.
func (v *View) claimEnergy(sites []allocator.Site, scope int, energy units.WattHours) {
	getRoom := func(site *allocator.Site) units.WattHours {
		if site.State != allocator.Active || scope != dispatch.FleetRegion && scope != site.Region {
			return 0
		}
		return max(site.Present-site.Granted-site.Claimed, 0)
	}
	for energy > 0 {
		var power units.Watts
		for index := range sites {
			if getRoom(&sites[index]) > 0 {
				power += v.State.Sites[index].RatedPower
			}
		}
		if power == 0 {
			return
		}
		hours := float64(energy) / float64(power)
		for index := range sites {
			claim := min(getRoom(&sites[index]), units.WattHours(hours*float64(v.State.Sites[index].RatedPower))+1)
			sites[index].Claimed += claim
			energy -= claim
		}
	}
}
