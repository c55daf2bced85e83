package round

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// assignFixedCarried gives what the schedules of scope would lose of excess to the awards under an order inside it, and
// returns the assigned power (D4). That order offsets their values, so any part that dispatch chose would absorb those.
func (l *leader) assignFixedCarried(active []position.Claim, scope int, excess units.Watts) (assigned units.Watts) {
	if excess == 0 || (position.Position{Claims: active}).Has(position.KindCall) {
		return 0
	}
	tree := newTargetTree(active)
	outer := dispatch.FindTarget(tree.targets, scope)
	if outer == nil || !outer.AddsToRegions {
		return 0
	}
	var signal units.Watts
	for index := range active {
		if claim := &active[index]; claim.Kind == position.KindSignal && claim.Scope == scope {
			signal += claim.Power
		}
	}
	yielded := units.LimitAmount(excess, signal)
	lacking := units.LimitAmount(excess-yielded, outer.OnTop-yielded)
	for index, parent := range dispatch.ListParents(tree.targets) {
		target := &tree.targets[index]
		if _, isKnown := l.awards.reaches[target.Region]; !isKnown || assigned == lacking ||
			parent == dispatch.NoParent || tree.targets[parent].AddsToRegions || target.FixedCarried != 0 ||
			!scopetree.Contains(scope, tree.targets[parent].Region) ||
			slices.ContainsFunc(tree.awardScopes, func(other int) bool {
				return other != target.Region && scopetree.Contains(other, target.Region)
			}) {
			continue
		}
		award := slices.IndexFunc(active, func(claim position.Claim) bool {
			return claim.Kind == position.KindAward && claim.Scope == target.Region
		})
		if award < 0 {
			continue
		}
		spare := l.computeSparePower(tree, target).getTotal()
		power := units.LimitAmount(lacking-assigned, max(spare.Max, 0)) +
			units.LimitAmount(lacking-assigned, min(spare.Min, 0))
		active[award].Capacity.FixedCarried, active[award].Capacity.FixedCarriedScope = power, scope
		assigned += power
	}
	return assigned
}
