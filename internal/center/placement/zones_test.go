package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func createZonedStatuses(zones ...string) []NodeStatus {
	nodes := createStatuses(make([]int, len(zones))...)
	for index, zone := range zones {
		nodes[index].Zone = zone
	}
	return nodes
}

func TestWatchersAreInAnotherZoneIfThereIsOne(t *testing.T) {
	nodes := createZonedStatuses("a", "a", "b", "")
	require.Equal(t, nodes[2:], preferOtherZones(&nodes[0], nodes[1:]))
	require.Equal(t, nodes[1:2], preferOtherZones(&nodes[0], nodes[1:2]))
	nodes = createZonedStatuses("", "", "b")
	require.Equal(t, nodes[1:], preferOtherZones(&nodes[0], nodes[1:]), "nodes without a zone share none")
}

func TestSparesAreRefusedOnlyWhileAnotherZoneServes(t *testing.T) {
	nodes := createZonedStatuses("a", "a", "b", "a")
	require.Equal(t, []units.NodeID{2, 4}, listZoneNeighbors(&nodes[0], nodes))
	nodes[2].IsServing = false
	require.Empty(t, listZoneNeighbors(&nodes[0], nodes))
	nodes = createZonedStatuses("", "", "b")
	require.Empty(t, listZoneNeighbors(&nodes[0], nodes))
}

func TestSiteThatKnowsNoOtherZoneKeepsItsSecondSpare(t *testing.T) {
	refusals, neighbors := spareRefusals{}, []units.NodeID{2, 4}
	require.False(t, refusals.decideRefusal(spareRefusal{7, 3}, neighbors, 1), "the session is in another zone")
	require.True(t, refusals.decideRefusal(spareRefusal{7, 2}, neighbors, 1))
	require.False(t, refusals.decideRefusal(spareRefusal{7, 2}, neighbors, 100))
	require.True(t, refusals.decideRefusal(spareRefusal{7, 4}, neighbors, 100), "the session has moved")
	refusals.removeExpired(2 + spareRefusalTickCount)
	require.True(t, refusals.decideRefusal(spareRefusal{7, 2}, neighbors, 2+spareRefusalTickCount))
}
