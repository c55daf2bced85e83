package position

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Powers holds a power for each zone of a partition.
type Powers = scopetree.Amounts[units.Watts]

// ComputeOwnPowers is ComputeSettledPowers with the rules that log entries of cluster version 5 are applied with.
func ComputeOwnPowers(active []Claim, delivered Powers) Powers {
	return computeOwnParts(
		listServed(active),
		delivered,
		divisionRules{keepsOpposedSignal: true, ignoresInnerRanks: true},
	)
}

// ComputeUnrankedPowers is ComputeSettledPowers with the rules that log entries of cluster version 6 are applied with.
func ComputeUnrankedPowers(active []Claim, delivered Powers) Powers {
	return computeOwnParts(listServed(active), delivered, divisionRules{ignoresInnerRanks: true})
}

// divisionRules holds the departures from the rules of settlement.
type divisionRules struct {
	// keepsOpposedSignal leaves a region the fleet's signal while the regions without a claim run against that.
	keepsOpposedSignal bool
	// ignoresInnerRanks divides an opposite claim among the inner scopes without regard to their schedules.
	ignoresInnerRanks bool
}

// ComputeSettledPowers is ComputeOwnParts for the power of each zone.
func ComputeSettledPowers(active []Claim, delivered Powers) Powers {
	return computeOwnParts(listServed(active), delivered, divisionRules{})
}

// ComputeOwnParts returns, for each zone, the part of the delivered power or energy that serves the claims of exactly
// its scope. The rest is the fleet's. getDue returns what an element of active asks for, in the same unit, which is also
// that of each Reach. A claim whose scope has no zone gets nothing.
//
// A scope's claims can land on any of its sites. As far as they lack it, they get what an inner scope delivers beyond
// its claims. Calls and schedules then also get that of the inner orders and signals, which they outrank (D1).
func ComputeOwnParts[T ~int64](
	active []Claim, getDue func(index int) T, delivered scopetree.Amounts[T],
) scopetree.Amounts[T] {
	return computeOwnParts(listDue(active, getDue), delivered, divisionRules{})
}

// claimSum holds the sums of some served claims. sold is that of the calls and schedules.
type claimSum[T ~int64] struct{ due, sold T }

func (s claimSum[T]) add(other claimSum[T]) claimSum[T] {
	return claimSum[T]{s.due + other.due, s.sold + other.sold}
}

// claimNode is the fleet, or a scope with a served claim.
type claimNode[T ~int64] struct {
	scope int
	// own sums the claims of the scope, and total also those inside it. order is the part of own.due of an order.
	own, total claimSum[T]
	order      T
	hasOrder   bool
	reach      Reach
	// isUnreachable is set if removeUnreachable has changed total.due.
	isUnreachable bool
	// delivered includes the children, which ascend by scope.
	delivered T
	children  []*claimNode[T]
}

// buildClaimTree returns the nodes by scope.
func buildClaimTree[T ~int64](served []Claim, delivered scopetree.Amounts[T]) map[int]*claimNode[T] {
	nodes, scopes := map[int]*claimNode[T]{scopetree.Fleet: {scope: scopetree.Fleet}}, []int{}
	for _, claim := range served {
		if !delivered.Has(claim.Scope) {
			continue
		}
		if nodes[claim.Scope] == nil {
			nodes[claim.Scope], scopes = &claimNode[T]{scope: claim.Scope}, append(scopes, claim.Scope)
		}
		node, sum := nodes[claim.Scope], claimSum[T]{due: T(claim.Power)}
		if claim.Kind <= KindSchedule {
			sum.sold = sum.due
		} else if claim.Kind == KindOrder {
			node.order, node.hasOrder = sum.due, true
		}
		node.own, node.total, node.reach = node.own.add(sum), node.total.add(sum), claim.Reach
	}
	for zone, amount := range delivered.ByZone {
		node, _ := scopetree.FindEnclosing(nodes, delivered.GetScope(zone))
		node.delivered += amount
	}
	slices.Sort(scopes)
	for _, scope := range slices.Backward(scopes) {
		node := nodes[scope]
		parent, _ := scopetree.FindEnclosing(nodes, scopetree.GetParent(scope))
		parent.total, parent.delivered = parent.total.add(node.total), parent.delivered+node.delivered
		parent.children = append(parent.children, node)
		slices.Reverse(node.children)
	}
	slices.Reverse(nodes[scopetree.Fleet].children)
	return nodes
}

func computeOwnParts[T ~int64](
	served []Claim, delivered scopetree.Amounts[T], rules divisionRules,
) scopetree.Amounts[T] {
	own := scopetree.NewAmounts[T](delivered.Partition)
	root := buildClaimTree(served, delivered)[scopetree.Fleet]
	root.reach = Reach{}
	root.removeUnreachable()
	root.divide(own, claimSum[T]{}, rules)
	return own
}

// divide sets the parts of the node and of its descendants in own. taken is what its ancestors take of its delivery.
// That comes on top of its children like a claim of its own.
func (n *claimNode[T]) divide(own scopetree.Amounts[T], taken claimSum[T], rules divisionRules) {
	claims, rest := n.own.add(taken), n.delivered-taken.due
	for index, kept := range n.listChildParts(claims, rules) {
		child := n.children[index]
		given := claimSum[T]{due: child.delivered - kept}
		if n.scope != scopetree.Fleet { // LimitCarriedParts does this for the fleet's children.
			given.due = units.LimitAmount(given.due, n.getMaxCarried(claims))
		}
		given.sold = units.LimitAmount(given.due, claims.sold)
		child.divide(own, given, divisionRules{ignoresInnerRanks: rules.ignoresInnerRanks})
		rest -= child.delivered - given.due
	}
	if n.scope != scopetree.Fleet {
		own.ByZone[own.FindZone(n.scope)] = rest
	}
}

// getMaxCarried returns the most that a child delivers for claims, which are those on top of the children. It is the
// counterpart of dispatch.Target.ComputeMaxOnTop for a delivery.
func (n *claimNode[T]) getMaxCarried(claims claimSum[T]) T {
	unclaimed, hasFirmChild := n.delivered, false
	for _, child := range n.children {
		unclaimed, hasFirmChild = unclaimed-child.delivered, hasFirmChild || child.total.sold != 0
	}
	target := dispatch.Target{
		Power: units.Watts(claims.sold), OnTop: units.Watts(claims.due - n.order), AddsToRegions: !n.hasOrder,
	}
	return T(target.ComputeMaxOnTop(units.Watts(unclaimed), hasFirmChild))
}

// ComputeRechargeOffset returns what the fleet's children may deliver beyond its claims, for the net charge of the sites
// without a claim. Its parameters are those of ComputeOwnParts.
func ComputeRechargeOffset[T ~int64](active []Claim, getDue func(index int) T, delivered scopetree.Amounts[T]) T {
	root := buildClaimTree(listDue(active, getDue), delivered)[scopetree.Fleet]
	return root.getMaxCarried(root.own) - (root.own.due - root.order)
}

// listChildParts returns what each child keeps of its delivery beside claims, which are those on top of it.
func (n *claimNode[T]) listChildParts(claims claimSum[T], rules divisionRules) []T {
	kept, onTop := make([]T, len(n.children)), claims.due-n.order
	sign, requested, unclaimed := T(cmp.Compare(onTop, 0)), claims.due, n.delivered
	for index, child := range n.children {
		// The scope makes up for what a child lacks, and no other child's claims get that.
		kept[index], requested = child.delivered, requested+sign*max(sign*(child.total.due-child.delivered), 0)
		unclaimed -= child.delivered
	}
	if n.hasOrder {
		// The order itself lands only on sites without another claim, so it explains no child's shortfall.
		requested = unclaimed + units.LimitAmount(requested-unclaimed, onTop)
		if requested*sign <= 0 &&
			(rules.keepsOpposedSignal || claims.sold != 0) { // Settlement moves a call's energy itself.
			sign = 0
		}
	}
	if !rules.ignoresInnerRanks { // An opposite claim first explains what the children's schedules lack (D1).
		n.takeFromChildren(kept, func(child *claimNode[T]) T {
			if sold := units.LimitAmount(child.total.sold, child.total.due); sign*sold < 0 {
				return sold
			}
			return child.delivered
		}, requested, sign)
	}
	n.takeFromChildren(kept, func(child *claimNode[T]) T { return child.total.due }, requested, sign)
	sold := units.LimitAmount(claims.due, claims.sold)
	n.takeFromChildren(kept, func(child *claimNode[T]) T { return child.total.sold }, sold, T(cmp.Compare(sold, 0)))
	return kept
}

// removeUnreachable reduces the sums of the node and of its descendants to what their batteries are able to deliver, as
// dispatch does. Only an order makes up for what the children cannot. The fleet keeps its claims.
func (n *claimNode[T]) removeUnreachable() {
	requested, missing := n.total.due, T(0)
	for _, child := range n.children {
		missing += child.total.due
		child.removeUnreachable()
		missing -= child.total.due
	}
	if !n.hasOrder {
		n.total.due, missing = n.total.due-missing, 0
	}
	added := T(n.reach.LimitPower(units.Watts(n.total.due))) - n.total.due
	if n.total.due += added; n.hasOrder {
		n.order += missing + added
	}
	if units.LimitAmount(-added, n.own.sold) != 0 && !n.hasOrder { // The inner orders bear what a sale lacks (D1).
		added = units.LimitAmount(added, n.own.sold-n.own.due)
	}
	n.own.due, n.isUnreachable = n.own.due+missing+added, n.total.due != requested
}

// takeFromChildren moves each element of kept toward getMinimum, until the rest of the delivery reaches due in the
// direction of sign. No child gets power against sign that its batteries are unable to deliver.
func (n *claimNode[T]) takeFromChildren(kept []T, getMinimum func(*claimNode[T]) T, due, sign T) {
	surpluses := make([]T, len(kept))
	due -= n.delivered
	for index, child := range n.children {
		due += kept[index]
		minimum := getMinimum(child)
		if sign*minimum < 0 && child.isUnreachable {
			minimum = units.LimitAmount(minimum, child.total.due)
		}
		surpluses[index] = max(sign*(kept[index]-minimum), 0)
	}
	units.ReduceProportionally(surpluses, sign*due)
	for index, surplus := range surpluses {
		kept[index] -= sign * surplus
	}
}

// LimitCarriedParts changes own, a result of ComputeOwnParts, so that no outermost one of scopes gives the fleet more
// than onTop. The rest is its own error, even if other scopes offset it.
func LimitCarriedParts[T ~int64](own, delivered scopetree.Amounts[T], scopes []int, onTop T) {
	given := map[int]T{}
	slices.Sort(scopes)
	for _, scope := range scopes {
		if _, isInner := scopetree.FindEnclosing(given, scope); !isInner && scope != scopetree.Fleet && own.Has(scope) {
			given[scope] = delivered.Sum(scope) - own.Sum(scope)
			own.ByZone[own.FindZone(scope)] += given[scope] - units.LimitAmount(given[scope], onTop)
		}
	}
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

// ComputeSaleShortfalls returns the power that each element of active lacks if it is a sale, with the sale's sign.
// A scope's shortfall comes first out of its orders and signals, and a call's out of the fleet's sales (D1).
func ComputeSaleShortfalls(active []Claim, delivered Powers) []units.Watts {
	served, shortfalls := listServed(active), make([]units.Watts, len(active))
	own, nodes := computeOwnParts(
		served,
		delivered,
		divisionRules{keepsOpposedSignal: true},
	), buildClaimTree(
		served,
		delivered,
	)
	root := nodes[dispatch.FleetRegion]
	fleetPower := root.delivered - own.Sum(dispatch.FleetRegion)
	LimitCarriedParts(own, delivered, Position{Claims: served}.ListScopes(), root.own.due-root.order)
	for index, claim := range active {
		if !claim.IsSale() || !own.Has(claim.Scope) || FindDisplacer(active, &claim) != nil {
			continue
		}
		sum, power := nodes[claim.Scope].own, fleetPower
		if claim.Scope != dispatch.FleetRegion {
			power = own.ByZone[own.FindZone(claim.Scope)]
		}
		missing := sum.due - power
		shortfalls[index] = units.LimitAmount(missing-units.LimitAmount(missing, sum.due-sum.sold), claim.Power)
	}
	return shortfalls
}
