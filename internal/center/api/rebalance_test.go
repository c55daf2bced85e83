package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func TestRebalanceStatusNeedsNoPassOverTheFleet(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	cluster.UpdateView(func(view *round.View) {
		view.State.Rebalance = fleet.Rebalance{Running: true, SavedCount: 1, TotalCount: 2}
	})
	expected := client.RebalanceStatus{Active: true, SavedChangeCount: 1, TotalChangeCount: 2}
	readCount := cluster.FleetReadCount.Load()
	require.Equal(t, expected, requireValue(operator.GetRebalanceStatus(t.Context()))(t))
	require.Equal(t, readCount, cluster.FleetReadCount.Load())
	require.Equal(t, expected, requireValue(operator.GetFleetStatus(t.Context()))(t).Rebalance)
	require.Equal(t, readCount+1, cluster.FleetReadCount.Load())
}
