package round

import (
	"maps"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// curtailForPower curtails the lower trades of active until the sites can follow any value of each award (C1). It returns,
// for each scope with an award, the power that the trades outside it have lost in the scopes that only contain awards.
func (f *claimFilter) curtailForPower(saved, active []position.Claim, at fleet.UnixMilli) map[int]units.Watts {
	awardScopes, outerCurtailed := listAwardScopes(active), map[int]units.Watts{}
	enclosing := listEnclosingScopes(awardScopes)
	for _, scope := range slices.Backward(slices.Sorted(maps.Keys(f.awards.banded))) {
		isInside := slices.ContainsFunc(awardScopes, func(outer int) bool { return scopetree.Contains(outer, scope) })
		if isInside && !slices.Contains(enclosing, scope) {
			f.curtailBandedPower(active, scope, at, false)
		}
	}
	for _, scope := range enclosing {
		if !slices.Contains(awardScopes, scope) {
			before := slices.Clone(active)
			f.curtailBandedPower(active, scope, at, true)
			excess := f.computeExcessPower(active, scope)
			position.CurtailOnTop(active, scope, excess-f.assignFixedCarried(active, scope, excess))
			f.curtailForCall(active, scope)
			if slices.Equal(before, active) {
				continue
			}
			curtailed := sumCurtailedPower(before, active, scope)
			for _, inner := range awardScopes {
				if scopetree.Contains(scope, inner) {
					outerCurtailed[inner] += curtailed - sumCurtailedPower(before, active, inner)
				}
			}
			continue
		}
		f.curtailBandedPower(active, scope, at, false)
		position.Curtail(active, scope, f.computeInheritedCurtailment(saved, active, scope), true)
		position.CurtailOrders(active, scope, f.computeUnreachableOrder(active, scope))
		excess, own := f.computeExcessPower(active, scope), f.findSparePower(active, scope).own
		if excess > 0 || own.Min > 0 {
			f.curtailUnreachableTargets(active, scope, 1)
		}
		if excess < 0 || own.Max < 0 {
			f.curtailUnreachableTargets(active, scope, -1)
		}
		position.Curtail(active, scope, f.computeExcessPower(active, scope), true)
	}
	f.limitCarriedPower(active, awardScopes)
	return outerCurtailed
}

// needsAwardPowerForCall reports whether scope has a call, and its target exceeds the power that its awards leave.
func (l *leader) needsAwardPowerForCall(active []position.Claim, scope int) bool {
	isCall := func(claim position.Claim) bool { return claim.Kind == position.KindCall && claim.Scope == scope }
	return slices.ContainsFunc(active, isCall) && l.computeExcessPower(active, scope) > 0
}

// curtailForCall makes a call of scope take the power of every lower trade before that of an award (D1).
func (l *leader) curtailForCall(active []position.Claim, scope int) {
	if l.needsAwardPowerForCall(active, scope) {
		l.curtailUnreachableTargets(active, scope, 1)
		position.Curtail(active, scope, max(l.computeExcessPower(active, scope), 0), true)
	}
}

// limitCarriedPower keeps dispatch from dividing the trades around each of awardScopes so that its sites use the power of
// its awards. A call (D1) or an award around it may use that power if it has no other.
func (l *leader) limitCarriedPower(active []position.Claim, awardScopes []int) {
	if l.needsAwardPowerForCall(active, scopetree.Fleet) {
		return
	}
	tree := newTargetTree(active)
	for index := range active {
		claim := &active[index]
		if _, isKnown := l.awards.reaches[claim.Scope]; claim.Kind != position.KindAward || !isKnown ||
			position.FindDisplacer(active, claim) != nil || slices.ContainsFunc(awardScopes, func(outer int) bool {
			return outer != claim.Scope && scopetree.Contains(outer, claim.Scope) &&
				l.computeExcessPower(active, outer) != 0
		}) {
			continue
		}
		// carried leaves out the power on top of an order, and beyond it, which would offset the award's values.
		var onTop, carried lease.PowerRange
		var isUnderOrder bool
		for element := range tree.targets { // Each precedes the one around it.
			if outer := &tree.targets[element]; outer.Region != claim.Scope &&
				scopetree.Contains(outer.Region, claim.Scope) {
				onTop = onTop.Add(lease.PowerRange{}.Extend(outer.OnTop))
				isUnderOrder = isUnderOrder || !outer.AddsToRegions && !slices.Contains(awardScopes, outer.Region)
				if !isUnderOrder {
					carried = onTop
				}
			}
		}
		var limit lease.PowerRange
		if carried != limit {
			spare := l.computeSparePower(tree, dispatch.FindTarget(tree.targets, claim.Scope)).getTotal()
			limit = lease.PowerRange{Min: min(spare.Min, 0), Max: max(spare.Max, 0)}
			if carried != onTop {
				limit = limit.ClampRange(carried)
			}
		}
		if limit.ClampRange(onTop) != onTop {
			claim.Capacity.LimitsCarried, claim.Capacity.MaxCarried = true, limit
		}
	}
}

// listEnclosingScopes returns scopes and those around them. An inner scope precedes those around it.
func listEnclosingScopes(scopes []int) (enclosing []int) {
	for _, scope := range scopes {
		for ; scope != scopetree.Fleet; scope = scopetree.GetParent(scope) {
			enclosing = append(enclosing, scope)
		}
		enclosing = append(enclosing, scopetree.Fleet)
	}
	slices.Sort(enclosing)
	slices.Reverse(enclosing)
	return slices.Compact(enclosing)
}

// computeInheritedCurtailment returns what active lacks of the curtailment that the previous leader has saved for scope.
// It is zero once this leader has a reservation, and knows the reach of scope.
func (f *claimFilter) computeInheritedCurtailment(saved, active []position.Claim, scope int) units.Watts {
	_, isKnown := f.awards.reaches[scope]
	index := slices.IndexFunc(f.State.Awards.Open, func(award fleet.Award) bool { return award.Scope == scope })
	if isKnown && f.sales.reservation != nil || index < 0 {
		return 0
	}
	curtailed := f.State.Awards.Open[index].GetCurtailedPower()
	return units.LimitAmount(curtailed-sumCurtailedPower(saved, active, scope), curtailed)
}

// curtailUnreachableTargets removes what the targets inside scope ask beyond their reach in the direction of sign. Until
// then, no curtailment of them frees any power, and that part absorbs the opposite power that they must carry.
func (l *leader) curtailUnreachableTargets(active []position.Claim, scope int, sign units.Watts) {
	for _, child := range dispatch.ListChildren(position.ComputeTargets(position.SelectWithin(active, scope)), scope) {
		l.curtailUnreachableTargets(active, child.Region, sign)
		if excess := l.computeExcessPower(active, child.Region); (excess > 0) == (sign > 0) {
			position.Curtail(active, child.Region, excess, true)
		}
	}
}

// computeExcessPower returns the part of the target of scope that its sites cannot deliver beside the power of the awards
// in it.
func (l *leader) computeExcessPower(active []position.Claim, scope int) units.Watts {
	spare := l.findSparePower(active, scope).getTotal()
	return max(-spare.Max, 0) + min(-spare.Min, 0)
}

// sparePower is the power that the sites of a target can add to it under any value of the awards in its scope. An end with
// the wrong sign is power that they lack.
type sparePower struct {
	// own is that of the sites without an inner target, and carried that of the others.
	own, carried lease.PowerRange
}

func (p sparePower) getTotal() lease.PowerRange { return p.own.Add(p.carried) }

// findSparePower is computeSparePower for the target of scope. It is zero without one, and until its reach is known.
func (l *leader) findSparePower(active []position.Claim, scope int) sparePower {
	if _, isKnown := l.awards.reaches[scope]; !isKnown {
		return sparePower{}
	}
	active = position.SelectWithin(active, scope)
	if !position.HasScope(active, scope) {
		return sparePower{}
	}
	tree := newTargetTree(active)
	target := dispatch.FindTarget(tree.targets, scope)
	if target == nil {
		return sparePower{}
	}
	return l.computeSparePower(tree, target)
}

// targetTree holds the claims of one time, and what computeSparePower needs of them for each target.
type targetTree struct {
	active  []position.Claim
	targets []dispatch.Target
	// children holds the result of dispatch.ListChildren for each scope with a target.
	children map[int][]*dispatch.Target
	// awardScopes and enclosingScopes are the results of listAwardScopes and listEnclosingScopes.
	awardScopes, enclosingScopes []int
}

func newTargetTree(active []position.Claim) *targetTree {
	tree := &targetTree{
		active:   active,
		targets:  position.ComputeTargets(active),
		children: map[int][]*dispatch.Target{},
	}
	tree.awardScopes = listAwardScopes(active)
	tree.enclosingScopes = listEnclosingScopes(tree.awardScopes)
	for index, parent := range dispatch.ListParents(tree.targets) {
		if parent != dispatch.NoParent {
			scope := tree.targets[parent].Region
			tree.children[scope] = append(tree.children[scope], &tree.targets[index])
		}
	}
	return tree
}

func (l *leader) computeSparePower(tree *targetTree, target *dispatch.Target) sparePower {
	reach, hasAward := l.awards.reaches[target.Region].PowerRange, slices.Contains(tree.awardScopes, target.Region)
	var held position.Capacity
	if hasAward {
		held = position.SumAwards(tree.active, target.Region)
	}
	// demand is what the target asks beyond its inner targets, and carried what those can deliver of it.
	demand := lease.PowerRange{Min: target.Power - held.Signal - held.Down, Max: target.Power - held.Signal + held.Up}
	var carried lease.PowerRange
	var hasFirmChild bool
	for _, child := range tree.children[target.Region] {
		hasFirmChild = hasFirmChild || child.IsFirm()
		inner, isKnown := l.awards.reaches[child.Region]
		if !isKnown {
			continue
		}
		reach.Min, reach.Max = reach.Min-inner.Min, reach.Max-inner.Max
		spare, width := l.computeSparePower(tree, child).getTotal(), inner.Max-inner.Min
		power := lease.PowerRange{Min: child.Power, Max: child.Power}
		if !target.AddsToRegions {
			// An order offsets the values of an inner award. Any power that the award's sites carried would offset them too.
			if !hasAward && slices.Contains(tree.enclosingScopes, child.Region) {
				values := position.SumAwards(tree.active, child.Region)
				power.Min, power.Max = power.Min-values.Signal-values.Down, power.Max-values.Signal+values.Up
				spare = lease.PowerRange{}
			}
			power = inner.ClampRange(power)
		}
		demand.Min, demand.Max = demand.Min-power.Max, demand.Max-power.Min
		carried.Min += units.LimitAmount(spare.Min, -width)
		carried.Max += units.LimitAmount(spare.Max, width)
	}
	if target.LacksPromise || !hasAward && target.AddsToRegions && !target.CarriesRecharge(hasFirmChild) {
		reach.Max = max(reach.Max, 0) // No inner target offsets a recharge, so no curtailment would replace that power.
	}
	return sparePower{lease.PowerRange{Min: reach.Min - demand.Min, Max: reach.Max - demand.Max}, carried}
}

// computeUnreachableOrder returns what the order of scope asks beyond the reach of the sites without an inner target,
// which alone deliver it (D4). That shortfall would absorb the signal.
func (l *leader) computeUnreachableOrder(active []position.Claim, scope int) units.Watts {
	targets := position.ComputeTargets(position.SelectWithin(active, scope))
	own, children := dispatch.FindTarget(targets, scope), dispatch.ListChildren(targets, scope)
	held, isKnown := l.awards.reaches[scope]
	if !isKnown || own == nil || own.AddsToRegions || len(children) == 0 {
		return 0
	}
	power, reach := own.Power-own.OnTop, held.PowerRange
	for _, child := range children {
		inner, isKnown := l.awards.reaches[child.Region]
		if !isKnown {
			return 0
		}
		power -= inner.Clamp(child.Power)
		reach = lease.PowerRange{Min: reach.Min - inner.Min, Max: reach.Max - inner.Max}
	}
	// The inner targets cancel that power as far as the scope's other claims oppose it under any signal.
	awards := position.SumAwards(active, scope)
	onTop := own.OnTop - awards.Signal
	return max(power-max(reach.Max, reach.Min)+min(onTop+awards.Up, 0), 0) +
		min(power-min(reach.Min, reach.Max)+max(onTop-awards.Down, 0), 0)
}

// computeReference returns the power of scope without the signals of its awards. It leaves out what the scopes inside it
// cannot reach of their own targets, which no other site delivers (D4).
func (l *leader) computeReference(active []position.Claim, scope int) units.Watts {
	targets := position.ComputeTargets(position.SelectWithin(active, scope))
	own := dispatch.FindTarget(targets, scope)
	if own == nil {
		return 0
	}
	reference := own.Power - position.SumAwards(active, scope).Signal
	for _, child := range dispatch.ListChildren(targets, scope) {
		if reach, isKnown := l.awards.reaches[child.Region]; isKnown && own.AddsToRegions {
			reference -= child.Power - reach.Clamp(child.Power)
		}
	}
	return reference
}
