package position

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// FindDisplacer returns the element of active that keeps claim from being delivered, or nil. active lists the claims
// that apply at one time.
//
// An order displaces the schedules of its scope (D4). A call displaces every trade while it is exclusive (D1). In a
// scope whose lower trades would charge, and so cancel its power at the grid, it displaces the signal, and also the order
// or the schedules if those charge. It displaces the awards of a scope if their sum with the remaining trades charges.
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
		if call.IsExclusive || isDisplacedAsCharge(active, claim, call) {
			return call
		}
	}
	return nil
}

// isDisplacedAsCharge reports whether call displaces claim because the trades of its scope charge.
func isDisplacedAsCharge(active []Claim, claim, call *Claim) bool {
	base, signal, awarded := sumTrades(active, claim.Scope)
	if call.SumsAwardsWithSignal {
		signal += awarded
	} else if claim.Kind == KindAward {
		if base+signal < 0 {
			base, signal = max(base, 0), 0
		}
		return base+signal+awarded < 0
	}
	return base+signal < 0 && (base < 0 || claim.Kind.addsToBase() || call.DisplacesWholeScope)
}

// addsToBase reports whether claims of this kind add to the order of their scope, and otherwise to its schedules.
func (k Kind) addsToBase() bool { return k == KindSignal || k == KindAward }

func findClaim(active []Claim, kind Kind, scope int) *Claim {
	for index := range active {
		if claim := &active[index]; claim.Kind == kind && claim.Scope == scope {
			return claim
		}
	}
	return nil
}

// sumTrades returns the order of scope, or else the sum of its schedules, its signal, and the power of its awards.
func sumTrades(active []Claim, scope int) (base, signal, awarded units.Watts) {
	baseKind := KindSchedule
	if findClaim(active, KindOrder, scope) != nil {
		baseKind = KindOrder
	}
	for _, claim := range active {
		switch {
		case claim.Scope != scope:
		case claim.Kind == baseKind:
			base += claim.Power
		case claim.Kind == KindSignal:
			signal += claim.Power
		case claim.Kind == KindAward:
			awarded += claim.Power
		}
	}
	return base, signal, awarded
}

// listServed returns the claims of active that set a target, by rank and with the inner scopes first. The power of an
// order is reduced to what it adds, because it includes the targets inside its scope (D4).
func listServed(active []Claim) []Claim {
	return listDue(active, func(index int) units.Watts { return active[index].Power })
}

// ListAddedPowers returns, by ID, what each served order of active adds to the targets inside its scope.
func ListAddedPowers(active []Claim) map[uint64]units.Watts {
	added := map[uint64]units.Watts{}
	for _, claim := range listServed(active) {
		if claim.Kind == KindOrder {
			added[claim.ID] = claim.Power
		}
	}
	return added
}

// listDue is listServed with getDue in place of each Power. An energy is due like the power that gives it in an hour.
func listDue[T ~int64](active []Claim, getDue func(index int) T) []Claim {
	served := make([]Claim, 0, len(active))
	hasCall := findClaim(active, KindCall, scopetree.Fleet) != nil
	for index, claim := range active {
		mayBeDisplaced := hasCall || claim.Kind == KindSchedule
		if claim.Kind.HasPower() && (!mayBeDisplaced || FindDisplacer(active, &active[index]) == nil) {
			claim.Power = units.Watts(getDue(index))
			served = append(served, claim)
		}
	}
	served = sortClaims(served, func(x, y *Claim) int { return cmp.Compare(y.Scope, x.Scope) })
	innerPowers := map[int]units.Watts{}
	for index := range served {
		claim := &served[index]
		if claim.Kind == KindOrder {
			claim.Power -= innerPowers[claim.Scope]
		}
		for scope := claim.Scope; scope != scopetree.Fleet; {
			scope = scopetree.GetParent(scope)
			innerPowers[scope] += claim.Power
		}
	}
	return sortClaims(served, func(x, y *Claim) int { return cmp.Compare(x.Kind, y.Kind) })
}

// sortClaims returns claims in the stable order of compare. It moves each of many claims only once, as they are large.
func sortClaims(claims []Claim, compare func(x, y *Claim) int) []Claim {
	isSorted := true
	for index := 1; index < len(claims) && isSorted; index++ {
		isSorted = compare(&claims[index-1], &claims[index]) <= 0
	}
	if isSorted {
		return claims
	}
	indexes := make([]int, len(claims))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(x, y int) int { return cmp.Or(compare(&claims[x], &claims[y]), x-y) })
	sorted := make([]Claim, len(claims))
	for position, index := range indexes {
		sorted[position] = claims[index]
	}
	return sorted
}

// ComputeTargets returns the target of each scope that has one under the claims that apply at one time, in the order of
// scopetree.CompareInnerFirst. Schedules, signals and calls add up, and come on top of the inner targets (D4).
func ComputeTargets(active []Claim) (targets []dispatch.Target) {
	served := listServed(active)
	served = sortClaims(served, func(x, y *Claim) int { return scopetree.CompareInnerFirst(x.Scope, y.Scope) })
	for index := range served {
		claim := &served[index]
		if index == 0 || claim.Scope != served[index-1].Scope {
			targets = append(targets, dispatch.Target{Region: claim.Scope, AddsToRegions: true, IsIdle: true})
		}
		target := &targets[len(targets)-1]
		target.IsIdle = target.IsIdle && claim.Kind == KindAward && !claim.Capacity.HasSignal &&
			claim.Capacity.Restoration >= 0
		addClaim(target, claim)
		if claim.Kind == KindOrder {
			target.CoversRegions, target.AddsToRegions = claim.IsFirm(), false
		} else {
			target.OnTop += claim.Power
		}
	}
	hasInner := make([]bool, len(targets))
	for index, parent := range dispatch.ListParents(targets) {
		target := &targets[index]
		if !hasInner[index] && target.Region != scopetree.Fleet {
			target.OnTop, target.CoversRegions = 0, false
		}
		target.AddsToRegions = target.AddsToRegions && hasInner[index]
		hasKind := func(kinds ...Kind) bool {
			return slices.ContainsFunc(served, func(claim Claim) bool {
				return claim.Scope == target.Region && slices.Contains(kinds, claim.Kind)
			})
		}
		target.LacksPromise = target.AddsToRegions && hasKind(KindAward) && !hasKind(KindSchedule, KindCall)
		target.IsIdle = target.IsIdle && !slices.ContainsFunc(targets[index+1:], func(outer dispatch.Target) bool {
			return outer.OnTop < 0 && !outer.IsIdle && scopetree.Contains(outer.Region, target.Region)
		})
		if parent != dispatch.NoParent {
			hasInner[parent] = true
			targets[parent].Power += target.Power
			targets[parent].Optional += target.Optional
		}
	}
	return targets
}

func addClaim(target *dispatch.Target, claim *Claim) {
	target.Power += claim.Power
	if claim.Capacity.LimitsCarried {
		target.LimitsCarried, target.MaxCarried = true, claim.Capacity.MaxCarried
	}
	if !claim.IsFirm() {
		target.Optional += claim.Power
	} else if claim.Capacity.IsExhausted {
		target.Optional += claim.Capacity.Signal
	}
}
