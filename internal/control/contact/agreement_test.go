package contact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestDivergenceIsReportedOnceWhicheverHashArrivesFirst(t *testing.T) {
	var agreement Agreement
	receiveHash := func(from units.NodeID, index, value uint64) []Divergence {
		return agreement.HandleBatch(from, &Batch{Incarnation: 1, StateHash: StateHash{index, value}})
	}
	require.Empty(t, receiveHash(2, 7, 71))
	require.Empty(t, receiveHash(3, 7, 70))
	require.Empty(t, agreement.AddOwnHash(StateHash{6, 60}))
	require.Equal(t, []Divergence{{2, 7}}, agreement.AddOwnHash(StateHash{7, 70}))
	require.Empty(t, agreement.AddOwnHash(StateHash{8, 80}))
	require.Equal(t, []Divergence{{3, 8}}, receiveHash(3, 8, 81))
	require.Empty(t, receiveHash(2, 8, 80))
	require.Len(t, agreement.Divergences, 2, "an equal sample does not show that the other parts are equal")

	agreement.HandleBatch(2, &Batch{Incarnation: 2})
	require.Equal(t, []Divergence{{3, 8}}, agreement.Divergences)
}
