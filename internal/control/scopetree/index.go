package scopetree

import (
	"cmp"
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

// CompareInnerFirst orders scopes so that each precedes those that contain it: the groups, the ascending regions, and the
// fleet.
func CompareInnerFirst(x, y int) int {
	if IsGroup(x) || IsGroup(y) || x == Fleet || y == Fleet {
		return cmp.Compare(y, x)
	}
	return cmp.Compare(x, y)
}

// FindEnclosing returns the element of byScope for the innermost scope that contains scope, which may be scope itself.
func FindEnclosing[V any](byScope map[int]V, scope int) (value V, exists bool) {
	for {
		if value, exists = byScope[scope]; exists || scope == Fleet {
			return value, exists
		}
		scope = GetParent(scope)
	}
}

// Partition divides the fleet into zones: first every region, and then some groups. A zone holds the sites of its scope
// that no zone inside it holds. So a sum by zone does no work for the other groups. A Partition is immutable.
type Partition struct {
	RegionCount int
	// Groups holds ascending scope indexes.
	Groups []int
}

// Add returns the partition with a zone for each group among scopes.
func (p Partition) Add(scopes ...int) Partition {
	added := slices.DeleteFunc(slices.Clone(scopes), func(scope int) bool { return !IsGroup(scope) || p.Has(scope) })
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

// Has reports whether scope is the fleet or has a zone.
func (p Partition) Has(scope int) bool {
	if !IsGroup(scope) {
		return scope < p.RegionCount
	}
	_, exists := slices.BinarySearch(p.Groups, scope)
	return exists
}

// Equal reports whether two partitions have the same zones.
func (p Partition) Equal(other Partition) bool {
	return p.RegionCount == other.RegionCount && slices.Equal(p.Groups, other.Groups)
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

// GetZoneScope returns the scope of the zone that FindZone returns.
func (p Partition) GetZoneScope(scope int) int {
	for IsGroup(scope) && !p.Has(scope) {
		scope = GetParent(scope)
	}
	return scope
}

// Amounts holds a power or an energy for each zone of a partition.
type Amounts[T ~int64] struct {
	Partition
	ByZone []T
}

// NewAmounts returns zero for each zone.
func NewAmounts[T ~int64](zones Partition) Amounts[T] {
	return Amounts[T]{zones, make([]T, zones.Len())}
}

// ByRegion returns the amounts of a partition without groups.
func ByRegion[T ~int64](values []T) Amounts[T] {
	return Amounts[T]{Partition{RegionCount: len(values)}, values}
}

// Sum returns the sum of the zones in scope.
func (a Amounts[T]) Sum(scope int) (sum T) {
	for zone, value := range a.ByZone {
		if Contains(scope, a.GetScope(zone)) {
			sum += value
		}
	}
	return sum
}

// SumRegions returns the sum of each region, with its groups.
func (a Amounts[T]) SumRegions() []T {
	sums := make([]T, a.RegionCount)
	for zone, value := range a.ByZone {
		sums[GetRegion(a.GetScope(zone))] += value
	}
	return sums
}
