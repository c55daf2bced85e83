package dispatch

import (
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
)

// TargetChange is the difference between two lists of targets in the order of scopetree.CompareInnerFirst.
type TargetChange struct {
	previous, next []Target
	// Scopes holds the scopes whose target starts, ends or changes, and those around them, in ascending order.
	Scopes []int
}

// CompareTargets returns the change from previous to next.
func CompareTargets(previous, next []Target) TargetChange {
	change := TargetChange{previous: previous, next: next}
	if len(previous) == len(next) && (len(next) == 0 || &previous[0] == &next[0]) {
		return change
	}
	for len(previous)+len(next) > 0 {
		var scope int
		switch {
		case len(previous) > 0 && len(next) > 0 && previous[0] == next[0]:
			previous, next = previous[1:], next[1:]
			continue
		case len(next) == 0 || len(previous) > 0 && scopetree.CompareInnerFirst(previous[0].Region, next[0].Region) < 0:
			scope, previous = previous[0].Region, previous[1:]
		default:
			scope, next = next[0].Region, next[1:]
		}
		for ; scope != scopetree.Fleet; scope = scopetree.GetParent(scope) {
			change.Scopes = append(change.Scopes, scope)
		}
		change.Scopes = append(change.Scopes, scopetree.Fleet)
	}
	slices.Sort(change.Scopes)
	change.Scopes = slices.Compact(change.Scopes)
	return change
}

// IsEmpty reports whether both lists are equal.
func (c *TargetChange) IsEmpty() bool { return len(c.Scopes) == 0 }

// AppendNextScopes appends those of Scopes that have a next target.
func (c *TargetChange) AppendNextScopes(scopes []int) []int {
	for _, scope := range c.Scopes {
		if findSortedTarget(c.next, scope) != nil {
			scopes = append(scopes, scope)
		}
	}
	return scopes
}

// AffectsScope reports whether the sites that lie in scope, and under no target inside it, have another share of the
// next targets than of the previous ones.
func (c *TargetChange) AffectsScope(scope int) bool {
	for ; ; scope = scopetree.GetParent(scope) {
		if _, isChanged := slices.BinarySearch(c.Scopes, scope); isChanged {
			if findSortedTarget(c.previous, scope) != nil || findSortedTarget(c.next, scope) != nil {
				return true
			}
		} else if findSortedTarget(c.next, scope) != nil {
			return false
		}
		if scope == scopetree.Fleet {
			return false
		}
	}
}
