package round

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// limitNode is a limit, or the fleet, in the tree of the limits that contain each other.
type limitNode struct {
	// parent is nil for the fleet.
	parent *limitNode
	// innerPower is the discharge that the node's sites and children can give, and value is its limit.
	innerPower, value units.Watts
}

// update adds power to innerPower and sets value. It passes the resulting change to the outer nodes.
func (n *limitNode) update(power, value units.Watts) {
	previous := min(n.innerPower, n.value)
	n.innerPower, n.value = n.innerPower+power, value
	if n.parent != nil {
		n.parent.update(min(n.innerPower, n.value)-previous, n.parent.value)
	}
}

// limitStepEvent sets the value of node, or else adds power to that of the calls.
type limitStepEvent struct {
	at    fleet.UnixMilli
	node  *limitNode
	power units.Watts
}

// computeStepShortfall returns the energy for which the steps of the limits leave the calls no power. A call cannot make
// up for a lower step in a higher one, so the limits' means do not show that.
func (s *callSupply) computeStepShortfall() units.WattHours {
	book := &s.view.State.Limits
	hasSteps := false
	for index := range book.Limits {
		hasSteps = hasSteps || book.Limits[index].HasSteps(allowance.Discharge)
	}
	if !hasSteps {
		return 0
	}
	root, nodes := s.buildLimitTree()
	var events []limitStepEvent
	var missing units.WattHours
	at, end := allowance.Never, s.now
	for _, claim := range s.claims {
		claimEnd := max(s.view.State.Calls.ListOpen().Find(fleet.CallID(claim.ID)).GetLatestEnd(), claim.Start)
		events = append(
			events,
			limitStepEvent{claim.Start, nil, claim.Power},
			limitStepEvent{claimEnd, nil, -claim.Power},
		)
		at, end, missing = min(at, claim.Start), max(end, claimEnd), missing+claim.Energy
	}
	for index := range nodes {
		for _, step := range book.Limits[index].ListGuardedSteps(at, end) {
			events = append(events, limitStepEvent{step.Start, &nodes[index], step.Power[allowance.Discharge]})
		}
	}
	slices.SortFunc(events, func(a, b limitStepEvent) int { return cmp.Compare(a.at, b.at) })
	var calledPower units.Watts
	var deliveredWh float64
	for _, event := range events {
		deliveredWh += float64(min(calledPower, root.innerPower)) * (event.at - at).GetOffset().Hours()
		if at = event.at; event.node == nil {
			calledPower += event.power
		} else {
			event.node.update(0, event.power)
		}
	}
	return max(missing-units.WattHours(deliveredWh), 0)
}

// buildLimitTree returns the fleet's node, and one for each limit with the value zero.
func (s *callSupply) buildLimitTree() (root *limitNode, nodes []limitNode) {
	book := &s.view.State.Limits
	root, nodes = &limitNode{}, make([]limitNode, len(book.Limits))
	for index := range units.SiteIndex(len(s.sites)) {
		node, power := root, s.sites[index].power
		if s.sites[index].unlimitedPower > 0 {
			power = s.sites[index].unlimitedPower
			for _, limit := range slices.Backward(book.ListNextLimits(index)) {
				nodes[limit].parent, node = node, &nodes[limit]
			}
		}
		node.update(power, node.value)
	}
	return root, nodes
}
