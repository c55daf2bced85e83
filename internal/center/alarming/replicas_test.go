package alarming

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

func TestDeadVoterIsReportedUntilItsReplacementHasJoined(t *testing.T) {
	_, scope := findInactiveReplicas(nil, []replica.MemberProgress{
		{Member: replica.Member{ID: 1}, IsActive: true},
		{Member: replica.Member{ID: 3, IsLeaving: true}},
		{Member: replica.Member{ID: 4, IsLearner: true}},
	})
	require.Equal(t, []units.NodeID{3}, scope.Nodes)
}
