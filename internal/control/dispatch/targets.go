package dispatch

import (
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Target is an order for the summed battery power of a scope. The targets inside that scope are its inner targets, and
// count toward it: the sites under none of them make up the rest (D4, G1). Of several targets for one scope the last
// applies.
type Target struct {
	// Region is a scope index: that of a region or a group, or FleetRegion.
	Region int
	Power  units.Watts
	// OnTop is the part of Power that the sites under inner targets may deliver beyond those, as far as the other sites
	// cannot. It and the two flags are zero for a region or a group without inner targets.
	OnTop units.Watts
	// CallPower is the part of OnTop of the standby calls. It is zero without inner targets.
	CallPower units.Watts
	// Optional is the part of Power that must not spend sold energy. The caller restricts the sites for it.
	Optional units.Watts
	// CoversRegions is set if a firm order of the scope may spend sold energy on power that an inner target lacks.
	CoversRegions bool
	// AddsToRegions is set if Power is only OnTop plus the inner targets. No other site then delivers what one of those
	// lacks, because no claim asks for that power elsewhere.
	AddsToRegions bool
	// LacksPromise is set with AddsToRegions if the scope has an award, and neither a sale nor a call.
	LacksPromise bool
	// IsIdle is set if the sites under the target owe only the base of awards without a value or a charge to restore. The
	// caller keeps them within their demand limits.
	IsIdle bool
	// DefersCarrying is set for the scope of an award if only signals come on top of it. It carries them only after the
	// other sites have used the power that they cannot sustain, or it would offset each opposite value of the award (C1).
	DefersCarrying bool
	// With LimitsCarried, the scope delivers only MaxCarried of the OnTop of the targets around it. It contains zero.
	LimitsCarried bool
	MaxCarried    lease.PowerRange
	// FixedCarried is the part of Power that has been moved here from the OnTop of a target around the scope.
	FixedCarried units.Watts
	// Compensation is set for an order that may replace only a part of what the inner targets lack.
	Compensation CompensationBound
}

// ExcusesInnerShortfall reports whether the other sites may leave unreplaced what an inner target lacks.
func (t *Target) ExcusesInnerShortfall() bool { return t.AddsToRegions || t.Compensation.IsSet }

// NoParent is the result of ListParents for an outermost target.
const NoParent = -1

// FindTarget returns the element of targets for scope, or nil.
func FindTarget(targets []Target, scope int) *Target {
	for index := range targets {
		if targets[index].Region == scope {
			return &targets[index]
		}
	}
	return nil
}

// maxScannedTargetCount is the length up to which a scan of targets is faster than a binary search.
const maxScannedTargetCount = 16

// findSortedTarget is FindTarget for targets in the order of scopetree.CompareInnerFirst.
func findSortedTarget(targets []Target, scope int) *Target {
	if position, exists := searchSortedTargets(targets, scope); exists {
		return &targets[position]
	}
	return nil
}

func searchSortedTargets(targets []Target, scope int) (position int, exists bool) {
	for first, end := 0, len(targets); first < end; { // slices.BinarySearchFunc would copy each Target.
		middle := (first + end) / 2
		switch order := scopetree.CompareInnerFirst(targets[middle].Region, scope); {
		case order == 0:
			return middle, true
		case order < 0:
			first = middle + 1
		default:
			end = middle
		}
	}
	return 0, false
}

// FindSteeringTarget returns the innermost of targets that contains scope, or nil. targets must be in the order of
// scopetree.CompareInnerFirst.
func FindSteeringTarget(targets []Target, scope int) (found *Target) {
	for ; len(targets) > maxScannedTargetCount; scope = scopetree.GetParent(scope) {
		if found = findSortedTarget(targets, scope); found != nil || scope == FleetRegion {
			return found
		}
	}
	for index := range targets {
		target := &targets[index]
		if scopetree.Contains(target.Region, scope) && (found == nil || target.Region > found.Region) {
			found = target
		}
	}
	return found
}

// HasTarget reports whether FindSteeringTarget has a result.
func HasTarget(targets []Target, scope int) bool {
	return len(targets) > 0 && // The widest scope comes last.
		(targets[len(targets)-1].Region == FleetRegion || FindSteeringTarget(targets, scope) != nil)
}

// IndexTargets returns the position of each target by its scope, for scopetree.FindEnclosing.
func IndexTargets(targets []Target) map[int]int {
	positions := make(map[int]int, len(targets))
	for position := range targets {
		positions[targets[position].Region] = position
	}
	return positions
}

// ListParents returns, for each of targets, the position of the innermost other one that contains it, or NoParent.
func ListParents(targets []Target) []int {
	parents, isSorted := make([]int, len(targets)), true
	for position := 1; position < len(targets) && isSorted; position++ {
		isSorted = scopetree.CompareInnerFirst(targets[position-1].Region, targets[position].Region) < 0
	}
	var positions map[int]int
	if !isSorted {
		positions = IndexTargets(targets)
	}
	findPosition := func(scope int) (position int, exists bool) {
		if isSorted {
			return searchSortedTargets(targets, scope)
		}
		position, exists = positions[scope]
		return position, exists
	}
	for position := range targets {
		scope := scopetree.GetParent(targets[position].Region)
		parent, exists := findPosition(scope)
		for !exists && scope != FleetRegion {
			scope = scopetree.GetParent(scope)
			parent, exists = findPosition(scope)
		}
		if parents[position] = parent; !exists || parent == position {
			parents[position] = NoParent
		}
	}
	return parents
}

// ListChildren returns the inner targets of scope that no other inner target contains.
func ListChildren(targets []Target, scope int) []Target {
	var inner []Target
	for position := range targets {
		if region := targets[position].Region; region != scope && scopetree.Contains(scope, region) {
			inner = append(inner, targets[position])
		}
	}
	children := inner[:0]
	for position, parent := range ListParents(inner) {
		if parent == NoParent {
			children = append(children, inner[position])
		}
	}
	return children
}

// SumPower returns the summed Power of targets.
func SumPower(targets []Target) (sum units.Watts) {
	for index := range targets {
		sum += targets[index].Power
	}
	return sum
}
