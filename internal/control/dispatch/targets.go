package dispatch

import (
	"slices"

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
	// With LimitsCarried, the scope delivers only MaxCarried of the OnTop of the targets around it. It contains zero.
	LimitsCarried bool
	MaxCarried    lease.PowerRange
}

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

// FindSteeringTarget returns the innermost of targets that contains scope, or nil.
func FindSteeringTarget(targets []Target, scope int) (found *Target) {
	for index := range targets {
		target := &targets[index]
		if scopetree.Contains(target.Region, scope) && (found == nil || target.Region > found.Region) {
			found = target
		}
	}
	return found
}

// HasTarget reports whether one of targets controls the sites of scope.
func HasTarget(targets []Target, scope int) bool {
	for index := len(targets) - 1; index >= 0; index-- { // The widest scopes come last.
		if scopetree.Contains(targets[index].Region, scope) {
			return true
		}
	}
	return false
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
	parents, positions := slices.Repeat([]int{NoParent}, len(targets)), IndexTargets(targets)
	for position := range targets {
		scope := targets[position].Region
		if parent, exists := scopetree.FindEnclosing(
			positions,
			scopetree.GetParent(scope),
		); exists &&
			parent != position {
			parents[position] = parent
		}
	}
	return parents
}

// ListChildren returns the inner targets of scope that no other inner target contains.
func ListChildren(targets []Target, scope int) []Target {
	inner := slices.DeleteFunc(slices.Clone(targets), func(target Target) bool {
		return target.Region == scope || !scopetree.Contains(scope, target.Region)
	})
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

// IsScopeAffected reports whether the sites that lie in scope, and under no target inside it, have another share of
// next than of previous.
func IsScopeAffected(scope int, previous, next []Target) bool {
	before, after := FindSteeringTarget(previous, scope), FindSteeringTarget(next, scope)
	if before == nil || after == nil {
		return before != after
	}
	skipOutside := func(targets []Target) []Target {
		for len(targets) > 0 && !scopetree.Contains(after.Region, targets[0].Region) {
			targets = targets[1:]
		}
		return targets
	}
	for *before == *after {
		if previous, next = skipOutside(previous), skipOutside(next); len(previous) == 0 || len(next) == 0 {
			return len(previous) != len(next)
		}
		if previous[0] != next[0] {
			break
		}
		previous, next = previous[1:], next[1:]
	}
	return true
}
