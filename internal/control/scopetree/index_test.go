package scopetree

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestScopeIndexesAgreeWithTheirPaths(t *testing.T) {
	node, lastNode := NewGroup(0, 1), NewGroup(MaxRegionCount-1, MaxGroupCount)
	feeder := NewGroup(node, 256)
	byPath := map[string]int{
		"": Fleet, "a": 0, "b": 1, "z": MaxRegionCount - 1, "a/n": node, "a/m": NewGroup(0, 257), "b/n": NewGroup(1, 2),
		"a/n/f": feeder, "a/n/f/t": NewGroup(feeder, MaxGroupCount-1), "z/n": lastNode, "z/n/f": NewGroup(lastNode, 3),
	}
	for outerPath, outer := range byPath {
		for innerPath, inner := range byPath {
			expected := Scope{Path: outerPath}.ContainsPath(innerPath)
			assert.Equal(t, expected, Contains(outer, inner), "%q contains %q", outerPath, innerPath)
			assert.Equal(t, expected || Contains(inner, outer), Overlaps(outer, inner))
		}
		if enclosing := ListEnclosing(outerPath); outer != Fleet {
			assert.Equal(t, byPath[enclosing[1].Path], GetParent(outer), "parent of %q", outerPath)
			assert.Equal(t, byPath[enclosing[len(enclosing)-2].Path], GetRegion(outer), "region of %q", outerPath)
		}
	}
	assert.Equal(t, GroupNumber(256), GetGroupNumber(feeder))
	assert.Equal(t, GroupNumber(MaxGroupCount), GetGroupNumber(lastNode))
}

func TestPartitionGivesASiteToTheInnermostZone(t *testing.T) {
	node := NewGroup(1, 1)
	feeder, other := NewGroup(node, 2), NewGroup(node, 3)
	zones := Partition{RegionCount: 2}.Add(feeder, Fleet, 1, node, feeder)
	assert.Equal(t, []int{node, feeder}, zones.Groups)
	for scope, expected := range map[int]int{0: 0, NewGroup(1, 4): 1, other: node, NewGroup(feeder, 5): feeder} {
		assert.Equal(t, expected, zones.GetScope(zones.FindZone(scope)))
	}
	assert.Equal(t, int64(1110), Amounts[int64]{zones, []int64{1, 10, 100, 1000}}.Sum(1))
}
