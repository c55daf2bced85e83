package position

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// FindDisplacer returns the element of active that keeps claim from being delivered, or nil. active lists the claims
// that apply at one time.
//
// An order displaces the schedules of its scope (D4). A call displaces every trade while it is exclusive (D1). In a
// scope whose sum would charge, and so cancel its power at the grid, it displaces the signal, and also the order or the
// schedules if those charge.
func FindDisplacer(active []Claim, claim *Claim) *Claim {
	if !claim.Kind.HasPower() || claim.Kind == KindCall {
		return nil
	}
	if order := findClaim(active, KindOrder, claim.Scope); order != nil && claim.Kind == KindSchedule {
		return order
	}
	for index := range active {
		call := &active[index]
		if call.Kind != KindCall {
			continue
		}
		base, signal := sumTrades(active, claim.Scope)
		if call.IsExclusive || base+signal < 0 && (base < 0 || claim.Kind == KindSignal || call.DisplacesWholeScope) {
			return call
		}
	}
	return nil
}

func findClaim(active []Claim, kind Kind, scope int) *Claim {
	for index := range active {
		if claim := &active[index]; claim.Kind == kind && claim.Scope == scope {
			return claim
		}
	}
	return nil
}

// sumTrades returns the order of scope, or else the sum of its schedules, and its signal.
func sumTrades(active []Claim, scope int) (base, signal units.Watts) {
	baseKind := KindSchedule
	if findClaim(active, KindOrder, scope) != nil {
		baseKind = KindOrder
	}
	for _, claim := range active {
		if claim.Scope == scope && claim.Kind == baseKind {
			base += claim.Power
		} else if claim.Scope == scope && claim.Kind == KindSignal {
			signal += claim.Power
		}
	}
	return base, signal
}

// listServed returns the claims of active that set a target, by rank and with the regions' before the fleet's.
// The power of a fleet order is reduced to what it adds, because it includes the regions' targets (D4).
func listServed(active []Claim) []Claim {
	return listDue(active, func(index int) units.Watts { return active[index].Power })
}

// listDue is listServed with getDue in place of each Power. An energy is due like the power that gives it in an hour.
func listDue[T ~int64](active []Claim, getDue func(index int) T) []Claim {
	served := make([]Claim, 0, len(active))
	var regionalPower units.Watts
	for index, claim := range active {
		if claim.Kind.HasPower() && FindDisplacer(active, &active[index]) == nil {
			claim.Power = units.Watts(getDue(index))
			served = append(served, claim)
			if claim.Scope != dispatch.FleetRegion {
				regionalPower += claim.Power
			}
		}
	}
	if order := findClaim(served, KindOrder, dispatch.FleetRegion); order != nil {
		order.Power -= regionalPower
	}
	slices.SortStableFunc(served, func(x, y Claim) int {
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(y.Scope, x.Scope))
	})
	return served
}

// ComputeTargets returns the target of each scope that has one under the claims that apply at one time. The regions'
// come first. Schedules, signals and calls add up, and the fleet's come on top of the regions' targets (D4).
func ComputeTargets(active []Claim) (targets []dispatch.Target) {
	fleet, hasFleetTarget := dispatch.Target{Region: dispatch.FleetRegion}, false
	served := listServed(active)
	for _, claim := range served {
		addClaim(&fleet, &claim)
		if claim.Scope == dispatch.FleetRegion {
			hasFleetTarget = true
			if claim.Kind != KindOrder {
				fleet.OnTop += claim.Power
			} else {
				fleet.CoversRegions = claim.IsFirm()
			}
			continue
		}
		if dispatch.FindTarget(targets, claim.Scope) == nil {
			targets = append(targets, dispatch.Target{Region: claim.Scope})
		}
		addClaim(dispatch.FindTarget(targets, claim.Scope), &claim)
	}
	slices.SortFunc(targets, func(x, y dispatch.Target) int { return cmp.Compare(x.Region, y.Region) })
	if hasFleetTarget {
		fleet.AddsToRegions = len(targets) > 0 && findClaim(served, KindOrder, dispatch.FleetRegion) == nil
		targets = append(targets, fleet)
	}
	return targets
}

func addClaim(target *dispatch.Target, claim *Claim) {
	target.Power += claim.Power
	if !claim.IsFirm() {
		target.Optional += claim.Power
	}
}
