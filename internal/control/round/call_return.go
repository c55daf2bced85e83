package round

import (
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// getReturnHeadroom returns the energy by which a site's share can rise if the calls end now.
func (s *callSupply) getReturnHeadroom(index int) units.WattHours {
	ledger := &s.view.State.Ledger
	row := &ledger.Rows[index]
	limit := row.GetShareLimit(ledger.Policy.Accounting)
	if limit > 0 { // The buffer of a full battery suspends no trade.
		limit += row.Capacity - escrow.GetUsableCapacity(row.Capacity) - s.view.GetErrorMargin(units.SiteIndex(index))
	}
	return max(row.Delivery.ComputeReserve(limit)-row.GetReserve()+s.sites[index].released, 0)
}

// keepsReleaseReturnable reports whether shares could take back the calls' undelivered release if the calls ended now,
// after trades have taken traded. Charge beyond a site's share limit can serve a call, but cannot replace that (D5).
func (s *callSupply) keepsReleaseReturnable(traded units.WattHours) bool {
	var free, returnable, restMargins units.WattHours
	for index := range s.sites {
		row, site := &s.view.State.Ledger.Rows[index], &s.sites[index]
		free, returnable = free+site.free, returnable+min(s.getReturnHeadroom(index), site.free)
		restMargins += min(row.Capacity/restMarginDivisor, site.free) // No raised share takes it.
	}
	return returnable == free ||
		returnable-min(restMargins, free-returnable) >= s.view.State.SumUndeliveredRelease()+traded
}

// regionSupply compares the discharge of the own trades of a region or a group with the sustained power of its zone.
type regionSupply struct {
	tradedPower, sustainedPower units.Watts
	hasClaim                    bool
	// spendsReturnableCharge is set if a site lacks the charge beyond its share limit to discharge for the margin.
	spendsReturnableCharge bool
}

// canTradeBesideRelease reports whether the trades take none of the calls' release for a further margin. That holds
// in a region whose sites discharge only what no share can take. It also holds while every site stays within its
// sustained power, because the returnable charge then falls no faster than the calls' remaining energy.
func (s *callSupply) canTradeBesideRelease(margin time.Duration) bool {
	state := s.view.State
	claims := state.ListActiveClaims(s.now)
	zones := scopetree.Partition{RegionCount: len(state.Regions)}.Add(position.Position{Claims: claims}.ListScopes()...)
	regions := make([]regionSupply, zones.Len())
	for index, sustained := range s.listSustainedPowers() {
		site, region := &s.sites[index], &regions[zones.FindZone(state.GetSiteScope(units.SiteIndex(index)))]
		region.sustainedPower += min(sustained, site.power)
		if max(site.free-site.power.For(margin), 0) < min(s.getReturnHeadroom(index), site.free) {
			region.spendsReturnableCharge = true
		}
	}
	var fleetPower, orderPower units.Watts
	for _, claim := range claims {
		switch power := max(claim.Power, 0); {
		case claim.Kind == position.KindCall || !zones.Has(claim.Scope):
		case claim.Scope != dispatch.FleetRegion:
			region := &regions[zones.FindZone(claim.Scope)]
			region.tradedPower, region.hasClaim = region.tradedPower+power, true
		case claim.Kind == position.KindOrder:
			fleetPower, orderPower = fleetPower+power, orderPower+power
		default:
			fleetPower += power
		}
	}
	needsSparePower, sparePower := false, -s.power-fleetPower
	for _, region := range regions {
		needsSparePower = needsSparePower || fleetPower > 0 && region.spendsReturnableCharge
		if region.tradedPower > 0 && region.spendsReturnableCharge {
			if region.tradedPower > region.sustainedPower {
				return false
			}
			needsSparePower = true
		}
		sparePower += max(region.sustainedPower-region.tradedPower, 0)
		if !region.hasClaim { // The fleet's order lands only on such regions.
			orderPower -= region.sustainedPower
		}
	}
	return !needsSparePower || sparePower >= 0 && orderPower <= 0
}
