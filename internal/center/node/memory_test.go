package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapMayGrowByThreeSecondsOfAllocationsWithinBounds(t *testing.T) {
	for allocatedBytes, expected := range map[uint64]int{0: 20, 99: 20, 100: 30, 134: 40, 5000: 40} {
		require.Equal(t, expected, selectGCPercent(allocatedBytes, 1000), "%d bytes a second", allocatedBytes)
	}
	require.Equal(t, maxGCPercent, selectGCPercent(250<<20, 6<<30), "the leader of a million sites")
	require.Equal(t, maxGCPercent, selectGCPercent(1, 0), "before the first collection")
}
