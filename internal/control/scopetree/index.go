package scopetree

import (
	"math/bits"
	"slices"
)

// A scope index is an int that identifies the fleet, a region or a group. It is part of the stored formats.
//
// The index of a region is its position in the list of regions. That of a group is its parent's, extended by the group's
// number in the next numberBits. So containment needs no table, and a group has a higher index than its ancestors.
const (
	// Fleet is the scope index of the fleet.
	Fleet = -1
	// MaxRegionCount and MaxGroupCount include the regions and groups that no longer have a site.
	MaxRegionCount = 1 << regionBits
	MaxGroupCount  = 1<<numberBits - 1

	regionBits, numberBits = 8, 16
)

// GroupNumber numbers all groups from 1. Zero means no group.
type GroupNumber uint16

// countBits returns the number of bits that a region or a group fixes in the indexes of its descendants.
func countBits(scope int) int {
	return regionBits + (bits.Len64(uint64(scope>>regionBits))+numberBits-1)/numberBits*numberBits
}

// NewGroup returns the index of a group directly inside parent, which is above the level MaxDepth and is not Fleet.
func NewGroup(parent int, number GroupNumber) int { return parent | int(number)<<countBits(parent) }

// IsGroup reports whether scope is neither the fleet nor a region.
func IsGroup(scope int) bool { return scope >= MaxRegionCount }

// GetGroupNumber returns zero unless scope is a group.
func GetGroupNumber(scope int) GroupNumber {
	if !IsGroup(scope) {
		return 0
	}
	return GroupNumber(scope >> (countBits(scope) - numberBits))
}

// GetRegion returns the region that contains scope, or Fleet for the fleet.
func GetRegion(scope int) int {
	if !IsGroup(scope) {
		return scope
	}
	return scope % MaxRegionCount
}

// GetParent returns the scope directly around scope. It returns Fleet for the fleet.
func GetParent(scope int) int {
	if !IsGroup(scope) {
		return Fleet
	}
	return scope & (1<<(countBits(scope)-numberBits) - 1)
}

// Contains reports whether inner is outer or lies inside it.
func Contains(outer, inner int) bool {
	return outer == Fleet || outer == inner || inner > outer && inner&(1<<countBits(outer)-1) == outer
}

// Overlaps reports whether one of two scopes contains the other.
func Overlaps(x, y int) bool { return Contains(min(x, y), max(x, y)) }

// Partition divides the fleet into zones: first every region, and then some groups. A zone holds the sites of its scope
// that no zone inside it holds. So a sum by zone does no work for the other groups. A Partition is immutable.
type Partition struct {
	RegionCount int
	// Groups holds ascending scope indexes.
	Groups []int
}

// Add returns the partition with a zone for each group among scopes.
func (p Partition) Add(scopes ...int) Partition {
	added := slices.DeleteFunc(slices.Clone(scopes), func(scope int) bool {
		_, exists := slices.BinarySearch(p.Groups, scope)
		return exists || !IsGroup(scope)
	})
	if len(added) > 0 {
		added = append(added, p.Groups...)
		slices.Sort(added)
		p.Groups = slices.Compact(added)
	}
	return p
}

// Len returns the number of zones.
func (p Partition) Len() int { return p.RegionCount + len(p.Groups) }

// GetScope returns the scope index of a zone.
func (p Partition) GetScope(zone int) int {
	if zone < p.RegionCount {
		return zone
	}
	return p.Groups[zone-p.RegionCount]
}

// FindZone returns the innermost zone whose scope contains scope, which is not Fleet.
func (p Partition) FindZone(scope int) int {
	for ; IsGroup(scope); scope = GetParent(scope) {
		if position, exists := slices.BinarySearch(p.Groups, scope); exists {
			return p.RegionCount + position
		}
	}
	return scope
}

// Sum returns the sum of the elements of byZone that lie in scope.
func Sum[T ~int64](p Partition, byZone []T, scope int) (sum T) {
	for zone, value := range byZone {
		if Contains(scope, p.GetScope(zone)) {
			sum += value
		}
	}
	return sum
}
