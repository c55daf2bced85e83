package position

import (
	"cmp"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// ComputeOwnPowers is ComputeSettledPowers with the rule that log entries of cluster version 5 are applied
// with: a region keeps the fleet's signal while the regions without a claim run against that.
func ComputeOwnPowers(active []Claim, regionPower []units.Watts) []units.Watts {
	return computeOwnParts(active, func(index int) units.Watts { return active[index].Power }, regionPower, true)
}

// ComputeSettledPowers is ComputeOwnParts for the power of each region.
func ComputeSettledPowers(active []Claim, regionPower []units.Watts) []units.Watts {
	return ComputeOwnParts(active, func(index int) units.Watts { return active[index].Power }, regionPower)
}

// ComputeOwnParts returns the part of each region's delivered power or energy that serves the region's own claims.
// getDue returns what an element of active asks for, in the same unit.
//
// The fleet's claims can land on any site. As far as they lack it, they get what a region delivers beyond its claims.
// The fleet's calls and schedules then also get that of the regions' orders and signals, which they outrank (D1).
func ComputeOwnParts[T ~int64](active []Claim, getDue func(index int) T, delivered []T) []T {
	return computeOwnParts(active, getDue, delivered, false)
}

func computeOwnParts[T ~int64](active []Claim, getDue func(index int) T, delivered []T, keepsOpposedSignal bool) []T {
	served := listDue(active, getDue)
	fleet, regions := sumByScope[T](served, len(delivered))
	own := make([]T, len(delivered))
	order, onTop := findClaim(served, KindOrder, dispatch.FleetRegion), fleet.due
	if order != nil {
		onTop -= T(order.Power)
	}
	sign, requested := T(cmp.Compare(onTop, 0)), fleet.due
	var unclaimed T
	for region, amount := range delivered {
		if regions[region].hasClaims {
			// The fleet makes up for what a region lacks, and no other region's claims get that.
			own[region], requested = amount, requested+sign*max(sign*(regions[region].due-amount), 0)
		} else {
			unclaimed += amount
		}
	}
	if order != nil {
		// The order itself lands only on regions without a claim, so it explains no region's shortfall.
		requested = unclaimed + units.LimitAmount(requested-unclaimed, onTop)
		if requested*sign <= 0 && (keepsOpposedSignal || fleet.sold != 0) { // Settlement moves a call's energy itself.
			sign = 0
		}
	}
	yieldToFleet(own, delivered, func(region int) T { return regions[region].due }, requested, sign)
	sold := units.LimitAmount(fleet.due, fleet.sold)
	yieldToFleet(own, delivered, func(region int) T { return regions[region].sold }, sold, T(cmp.Compare(sold, 0)))
	return own
}

// ComputeSignalPower returns the part of power that serves the signal of scope, where power serves that signal and the
// scope's order. As in settlement, both share a difference in proportion to their size.
func ComputeSignalPower(active []Claim, scope int, power units.Watts) units.Watts {
	order, signal := findClaim(active, KindOrder, scope), findClaim(active, KindSignal, scope)
	if order == nil || signal == nil || signal.Power == 0 || FindDisplacer(active, signal) != nil {
		return 0
	}
	fraction := float64(signal.Power.Abs()) / float64(signal.Power.Abs()+order.Power.Abs())
	return signal.Power + units.Watts(fraction*float64(power-order.Power-signal.Power))
}

// scopeSum holds the sums of the served claims of one scope. sold is that of its calls and schedules.
type scopeSum[T ~int64] struct {
	due, sold T
	hasClaims bool
}

func sumByScope[T ~int64](served []Claim, regionCount int) (fleet scopeSum[T], regions []scopeSum[T]) {
	regions = make([]scopeSum[T], regionCount)
	for _, claim := range served {
		sum := &fleet
		if claim.Scope >= regionCount {
			continue
		} else if claim.Scope != dispatch.FleetRegion {
			sum = &regions[claim.Scope]
		}
		sum.due, sum.hasClaims = sum.due+T(claim.Power), true
		if claim.Kind <= KindSchedule {
			sum.sold += T(claim.Power)
		}
	}
	return fleet, regions
}

// ComputeSaleShortfalls returns the power that each element of active lacks if it is a sale, with the sale's sign.
// A scope's shortfall comes first out of its orders and signals, and a call's out of the fleet's sales (D1).
func ComputeSaleShortfalls(active []Claim, regionPower []units.Watts) []units.Watts {
	own, shortfalls := ComputeOwnPowers(active, regionPower), make([]units.Watts, len(active))
	fleet, regions := sumByScope[units.Watts](listServed(active), len(own))
	var fleetPower, onTop units.Watts
	if target := dispatch.FindTarget(ComputeTargets(active), dispatch.FleetRegion); target != nil {
		onTop = target.OnTop
	}
	for region, power := range own {
		fleetPower += regionPower[region] - power
		// A region carries at most the fleet's OnTop. The rest is its own error, even if other regions offset it.
		own[region] = regionPower[region] - units.LimitAmount(regionPower[region]-power, onTop)
	}
	for index, claim := range active {
		if !claim.IsSale() || claim.Scope >= len(own) || FindDisplacer(active, &claim) != nil {
			continue
		}
		sum, power := fleet, fleetPower
		if claim.Scope != dispatch.FleetRegion {
			sum, power = regions[claim.Scope], own[claim.Scope]
		}
		missing := sum.due - power
		shortfalls[index] = units.LimitAmount(missing-units.LimitAmount(missing, sum.due-sum.sold), claim.Power)
	}
	return shortfalls
}

// yieldToFleet moves each element of own toward getKept, until the rest of delivered reaches fleetDue in the
// direction of sign.
func yieldToFleet[T ~int64](own, delivered []T, getKept func(region int) T, fleetDue, sign T) {
	surpluses := make([]T, len(own))
	for region := range own {
		fleetDue -= delivered[region] - own[region]
		surpluses[region] = max(sign*(own[region]-getKept(region)), 0)
	}
	units.ReduceProportionally(surpluses, sign*fleetDue)
	for region, surplus := range surpluses {
		own[region] -= sign * surplus
	}
}
