package dispatch

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// ComputeMaxOnTop returns the most that the regions with a target deliver beyond it, for the fleet's target, which is
// the last of targets. That is its OnTop. For a sale or a call, regions that have only orders and signals also offset
// the net recharge that floors force on the other sites (D1).
func ComputeMaxOnTop(sites []Site, targets []Target) units.Watts {
	fleet, regional := &targets[len(targets)-1], targets[:len(targets)-1]
	isFirm := func(target Target) bool { return target.Power != target.Optional }
	if !fleet.AddsToRegions || fleet.OnTop <= 0 || fleet.Power <= fleet.Optional ||
		slices.ContainsFunc(regional, isFirm) {
		return fleet.OnTop
	}
	var highest units.Watts
	for index := range sites {
		if !HasTarget(regional, sites[index].Region) {
			highest += sites[index].Available.Max
		}
	}
	return fleet.OnTop + max(-highest, 0)
}

// getCarriedOnTop returns the part of the fleet's OnTop that region delivers. A miss of the region's own target that
// its sites cannot avoid is no such part.
func (s *scope) getCarriedOnTop(region *scope) units.Watts {
	reachable := region.reach.Clamp(region.target.Power)
	return units.LimitAmount(region.target.Power-region.shortfall-reachable, s.target.OnTop)
}

// removeUnreachablePower removes what region cannot reach of its target from the fleet's shortfall. Its sold power stays
// as far as an opposite OnTop cancels it, because the region then delivers both without that power. A failed region
// delivers neither.
func (s *scope) removeUnreachablePower(region *scope) {
	target := &region.target
	unreachable := target.Power - region.reach.Clamp(target.Power)
	missing := units.LimitAmount(unreachable, target.Power)
	lapsed := units.LimitAmount(missing, target.Optional)
	if target.Power < 0 && region.reach.Min > 0 {
		lapsed = 0 // Silent sites discharge for OnTop, less the charge that the order asks for.
	}
	netted := units.LimitAmount(unreachable-lapsed, -s.target.OnTop-s.nettedPower)
	if region.isFailed {
		netted = 0
	}
	s.nettedPower += netted
	s.shortfall -= units.LimitAmount(unreachable-netted, missing)
}

// getUnusedOnTop returns the part of the fleet's OnTop that the regions with a target do not deliver.
func (s *scope) getUnusedOnTop() units.Watts {
	unused := s.target.OnTop
	for _, region := range s.regions {
		unused -= s.getCarriedOnTop(region)
	}
	return units.LimitAmount(unused, s.target.OnTop)
}

// keepOnTop reports whether all that region delivers beyond its target counts as a part of the fleet's OnTop.
func (s *scope) keepOnTop(region *scope) bool {
	carried := s.getCarriedOnTop(region)
	return region.shortfall != 0 && units.LimitAmount(-region.shortfall, s.target.OnTop) == -region.shortfall &&
		units.LimitAmount(carried, s.getUnusedOnTop()) == carried
}

// returnOnTop takes an excess of the fleet from the regions that are beyond their targets, before any other site.
//
// A region that gives up more than its own target returns every site toward its preferred power. Reversing a few sites
// instead would leave them running against the rest, and the slices that undo that would cost a part of the target.
func (s *scope) returnOnTop(selectHeadrooms selectFunc) {
	if s.target.Region != FleetRegion && s.shortfall.Abs() > s.target.Power.Abs() {
		s.useTier(func(site *Site) lease.PowerRange {
			preferred := site.getSustained().Clamp(site.Preferred)
			return lease.PowerRange{Min: preferred, Max: preferred}
		}, make([]units.Watts, len(s.members)), selectProportionally)
	}
	for _, region := range s.regions {
		amount := units.LimitAmount(s.shortfall, units.LimitAmount(region.shortfall, -s.target.OnTop))
		if amount != 0 {
			s.moveShortfall(region, amount, func() { region.removeShortfall(selectHeadrooms) })
		}
	}
}

// useRegions moves as much of the fleet's shortfall to the regions with a target as the tier allows. They share OnTop,
// and none departs from its target by more than that.
func (s *scope) useRegions(getRange func(*Site) lease.PowerRange, selectHeadrooms selectFunc) {
	for _, region := range s.regions {
		allowed := s.target.OnTop - units.LimitAmount(-region.shortfall, s.target.OnTop)
		amount := units.LimitAmount(s.shortfall, units.LimitAmount(s.getUnusedOnTop(), allowed))
		if amount == 0 {
			continue
		}
		s.moveShortfall(region, amount, func() {
			region.useTier(getRange, make([]units.Watts, len(region.members)), selectHeadrooms)
		})
	}
}

// moveShortfall lets solve remove amount of the fleet's shortfall in region.
func (s *scope) moveShortfall(region *scope, amount units.Watts, solve func()) {
	remainder := region.shortfall - amount
	region.shortfall = amount
	solve()
	s.shortfall -= amount - region.shortfall
	region.shortfall += remainder
}

// restoreSustainedRanges gives the fleet's OnTop first to those sites of the regions that it returns toward their
// sustained ranges. A region's sale may count on that charge.
func (s *scope) restoreSustainedRanges(selectHeadrooms selectFunc) {
	s.useRegions(func(site *Site) lease.PowerRange {
		limit := site.getSustained().Min
		if s.shortfall < 0 {
			limit = site.getSustained().Max
		}
		return lease.PowerRange{Min: limit, Max: limit}
	}, selectHeadrooms)
}
