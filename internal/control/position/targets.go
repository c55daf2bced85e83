package position

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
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
	due := listDueByScope(active, getDue)
	slices.SortStableFunc(due, func(x, y dueClaim) int { return cmp.Compare(x.Kind, y.Kind) })
	served := make([]Claim, len(due))
	for index, claim := range due {
		served[index] = active[claim.index]
		served[index].Power = claim.Power
	}
	return served
}

// dueClaim stands for the element at index of a list of claims, which is too large to sort in every interval.
type dueClaim struct {
	index, Scope int
	Kind         Kind
	Power        units.Watts
}

// listDueByScope returns the claims of listDue in descending order of their scopes, and then in the order of active.
func listDueByScope[T ~int64](active []Claim, getDue func(index int) T) []dueClaim {
	due := make([]dueClaim, 0, len(active))
	hasCall := findClaim(active, KindCall, scopetree.Fleet) != nil
	for index := len(active) - 1; index >= 0; index-- { // Scopes tend to ascend in active.
		claim := &active[index]
		mayBeDisplaced := hasCall || claim.Kind == KindSchedule
		if claim.Kind.HasPower() && (!mayBeDisplaced || FindDisplacer(active, claim) == nil) {
			due = append(due, dueClaim{index, claim.Scope, claim.Kind, units.Watts(getDue(index))})
		}
	}
	slices.SortFunc(due, func(x, y dueClaim) int {
		if x.Scope != y.Scope {
			return cmp.Compare(y.Scope, x.Scope)
		}
		return x.index - y.index
	})
	innerPowers := map[int]units.Watts{}
	for index := range due {
		claim := &due[index]
		if claim.Kind == KindOrder {
			claim.Power -= innerPowers[claim.Scope]
		}
		for scope := claim.Scope; scope != scopetree.Fleet; {
			scope = scopetree.GetParent(scope)
			innerPowers[scope] += claim.Power
		}
	}
	return due
}

// ComputeTargets returns the target of each scope that has one under the claims that apply at one time, in the order of
// scopetree.CompareInnerFirst. Schedules, signals and calls add up, and come on top of the inner targets (D4).
func ComputeTargets(active []Claim) (targets []dispatch.Target) {
	served := listDueByScope(active, func(index int) units.Watts { return active[index].Power })
	if len(served) == 0 {
		return nil
	}
	slices.SortFunc(served, func(x, y dueClaim) int {
		if x.Scope != y.Scope {
			return scopetree.CompareInnerFirst(x.Scope, y.Scope)
		}
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), x.index-y.index)
	})
	targets = make([]dispatch.Target, 0, len(served))
	for index, due := range served {
		claim := &active[due.index]
		if index == 0 || claim.Scope != served[index-1].Scope {
			targets = append(targets, dispatch.Target{Region: claim.Scope, AddsToRegions: true, IsIdle: true})
		}
		target := &targets[len(targets)-1]
		target.DefersCarrying = target.DefersCarrying ||
			claim.Kind == KindAward && isOnlyUnderSignals(served, claim.Scope)
		target.IsIdle = target.IsIdle && claim.Kind == KindAward && !claim.Capacity.HasSignal &&
			claim.Capacity.Restoration >= 0
		addClaim(target, claim, due.Power)
		if claim.Kind == KindOrder {
			target.CoversRegions, target.AddsToRegions = claim.IsFirm(), false
			target.Compensation = claim.Offset.getCompensation(due.Power)
		} else {
			target.OnTop += due.Power
		}
		if claim.Kind == KindCall && len(targets) > 1 {
			target.CallPower += due.Power
		}
	}
	hasInner, parents := make([]bool, len(targets)), dispatch.ListParents(targets)
	for index, parent := range parents {
		target := &targets[index]
		if !hasInner[index] && target.Region != scopetree.Fleet {
			target.OnTop, target.CoversRegions = 0, false
		}
		target.AddsToRegions = target.AddsToRegions && hasInner[index]
		hasKind := func(kinds ...Kind) bool {
			return slices.ContainsFunc(served, func(claim dueClaim) bool {
				return claim.Scope == target.Region && slices.Contains(kinds, claim.Kind)
			})
		}
		target.LacksPromise = target.AddsToRegions && hasKind(KindAward) && !hasKind(KindSchedule, KindCall)
		for outer := parent; target.IsIdle && outer != dispatch.NoParent; outer = parents[outer] {
			target.IsIdle = targets[outer].OnTop >= 0 || targets[outer].IsIdle
		}
		if parent != dispatch.NoParent {
			hasInner[parent] = true
			targets[parent].Power += target.Power
			targets[parent].Optional += target.Optional
		}
	}
	for _, due := range served {
		if claim := &active[due.index]; claim.Capacity.FixedCarried != 0 {
			moveFixedCarried(targets, claim)
		}
	}
	return targets
}

// moveFixedCarried moves the FixedCarried of award from the OnTop that it serves into the targets down to its scope.
func moveFixedCarried(targets []dispatch.Target, award *Claim) {
	outer := dispatch.FindTarget(targets, award.Capacity.FixedCarriedScope)
	if outer == nil {
		return
	}
	power := units.LimitAmount(award.Capacity.FixedCarried, outer.OnTop)
	outer.OnTop -= power
	for index := range targets {
		target := &targets[index]
		if target == outer || !scopetree.Contains(outer.Region, target.Region) ||
			!scopetree.Contains(target.Region, award.Scope) {
			continue
		}
		target.Power, target.FixedCarried, target.IsIdle = target.Power+power, target.FixedCarried+power, false
		if target.Region == award.Scope && len(dispatch.ListChildren(targets, award.Scope)) > 0 {
			target.OnTop += power
		}
	}
}

// isOnlyUnderSignals reports whether served has a signal around scope, and no other claim that scope may carry.
func isOnlyUnderSignals(served []dueClaim, scope int) (hasSignal bool) {
	for _, claim := range served {
		if claim.Scope != scope && scopetree.Contains(claim.Scope, scope) {
			if claim.Kind < KindOrder {
				return false
			}
			hasSignal = hasSignal || claim.Kind == KindSignal
		}
	}
	return hasSignal
}

// getCompensation returns what b leaves to an order that adds the given power to the inner targets. b may be nil.
func (b *OffsetBound) getCompensation(added units.Watts) dispatch.CompensationBound {
	if b == nil {
		return dispatch.CompensationBound{}
	}
	remaining := lease.PowerRange{Min: b.Range.Min - added, Max: b.Range.Max - added}
	return dispatch.CompensationBound{IsSet: true, Excess: b.Excess, Range: remaining.Extend(0)}
}

func addClaim(target *dispatch.Target, claim *Claim, power units.Watts) {
	target.Power += power
	if claim.Capacity.LimitsCarried {
		target.LimitsCarried, target.MaxCarried = true, claim.Capacity.MaxCarried
	}
	if !claim.IsFirm() {
		target.Optional += power
	} else if claim.Capacity.IsExhausted {
		target.Optional += claim.Capacity.Signal
	}
}
