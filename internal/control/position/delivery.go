package position

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// ComputeOwnPowers is ComputeOwnParts for the power of each region.
func ComputeOwnPowers(active []Claim, regionPower []units.Watts) []units.Watts {
	return ComputeOwnParts(active, func(index int) units.Watts { return active[index].Power }, regionPower)
}

// ComputeOwnParts returns the part of each region's delivered power or energy that serves the region's own claims.
// getDue returns what an element of active asks for, in the same unit.
//
// The fleet's claims can land on any site. As far as they lack it, they get what a region delivers beyond its claims.
// The fleet's calls and schedules then also get that of the regions' orders and signals, which they outrank (D1).
func ComputeOwnParts[T ~int64](active []Claim, getDue func(index int) T, delivered []T) []T {
	own, due, sold := make([]T, len(delivered)), make([]T, len(delivered)), make([]T, len(delivered))
	var fleetDue, fleetSold, fleetOnTop, regionalDue T
	for index, claim := range active {
		if !claim.Kind.HasPower() || claim.Scope >= len(delivered) || FindDisplacer(active, &active[index]) != nil {
			continue
		}
		dueSum, soldSum := &fleetDue, &fleetSold
		if region := claim.Scope; region != dispatch.FleetRegion {
			own[region], dueSum, soldSum = delivered[region], &due[region], &sold[region]
			regionalDue += getDue(index)
		} else if claim.Kind != KindOrder {
			fleetOnTop += getDue(index)
		}
		*dueSum += getDue(index)
		if claim.Kind <= KindSchedule {
			*soldSum += getDue(index)
		}
	}
	requested := fleetDue
	if order := findClaim(
		active,
		KindOrder,
		dispatch.FleetRegion,
	); order != nil &&
		FindDisplacer(active, order) == nil {
		fleetDue -= regionalDue // A fleet order includes the regions' targets (D4).
		// The order itself lands only on regions without a claim, so it explains no region's shortfall.
		var unclaimed T
		for region := range own {
			unclaimed += delivered[region] - own[region]
		}
		requested = unclaimed + units.LimitAmount(fleetDue-unclaimed, fleetOnTop)
		if requested*T(cmp.Compare(fleetOnTop, 0)) <= 0 {
			requested = 0
		}
	}
	yieldToFleet(own, delivered, due, requested)
	yieldToFleet(own, delivered, sold, units.LimitAmount(fleetDue, fleetSold))
	return own
}

// ComputeSaleShortfalls returns the power that each element of active lacks if it is a sale, with the sale's sign.
// A scope's shortfall comes first out of its orders and signals, and a call's out of the fleet's sales (D1).
func ComputeSaleShortfalls(active []Claim, regionPower []units.Watts) []units.Watts {
	own, served := ComputeOwnPowers(active, regionPower), listServed(active)
	// The fleet's elements come first.
	missing, unsold := make([]units.Watts, 1+len(own)), make([]units.Watts, 1+len(own))
	for region, power := range own {
		missing[0] -= regionPower[region] - power
		missing[1+region] -= power
	}
	for _, claim := range served {
		if index := claim.Scope - dispatch.FleetRegion; index < len(missing) {
			missing[index] += claim.Power
			if claim.Kind > KindSchedule {
				unsold[index] += claim.Power
			}
		}
	}
	shortfalls := make([]units.Watts, len(active))
	for position, claim := range active {
		if index := claim.Scope - dispatch.FleetRegion; index < len(missing) && claim.IsSale() &&
			slices.Contains(served, claim) {
			missingSold := missing[index] - units.LimitAmount(missing[index], unsold[index])
			shortfalls[position] = units.LimitAmount(missingSold, claim.Power)
		}
	}
	return shortfalls
}

// yieldToFleet moves each element of own toward that of kept, until the rest of delivered covers fleetDue.
func yieldToFleet[T ~int64](own, delivered, kept []T, fleetDue T) {
	sign, surpluses := T(cmp.Compare(fleetDue, 0)), make([]T, len(own))
	for region := range own {
		fleetDue -= delivered[region] - own[region]
		surpluses[region] = max(sign*(own[region]-kept[region]), 0)
	}
	units.ReduceProportionally(surpluses, sign*fleetDue)
	for region, surplus := range surpluses {
		own[region] -= sign * surplus
	}
}
