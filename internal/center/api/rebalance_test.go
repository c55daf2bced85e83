package api_test

import (
	"fmt"
	"slices"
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

func TestManyWeightsArePackedFromVersion6AndRepeatedAsSaved(t *testing.T) {
	const siteCount = 1000
	cluster, operator := startFleet(t, siteCount)
	weights := make([]client.SiteWeight, siteCount)
	for index := range weights {
		weights[index] = client.SiteWeight{SiteID: fmt.Sprint("site-", index), Weight: float64(index) / 7}
	}
	rebalance := func(version fleet.ClusterVersion, key string) (_ client.Version, isPacked bool) {
		cluster.UpdateView(func(view *round.View) { view.State.ClusterVersion = version })
		saved := requireValue(operator.Rebalance(client.WithIdempotencyKey(t.Context(), key), weights))(t)
		cluster.UpdateView(func(view *round.View) {
			result := view.State.Results.Find(key)
			change := fleet.Change{Key: key, Actor: result.Actor, Rebalance: &fleet.RebalanceStart{}}
			for _, weight := range weights {
				change.Rebalance.Packed = append(
					change.Rebalance.Packed,
					fleet.SiteWeight{Site: weight.SiteID, Weight: weight.Weight},
				)
			}
			isPacked = requireValue(change.ComputeDigest())(t) == result.Digest
			require.InDelta(t, weights[14].Weight, view.State.Sites[14].Weight, 0)
		})
		return saved.Version, isPacked
	}
	first, isPacked := rebalance(5, "first")
	require.False(t, isPacked)
	repeated, _ := rebalance(6, "first")
	require.Equal(t, first, repeated)

	weights[14].Weight = 3
	second, isPacked := rebalance(6, "second")
	require.True(t, isPacked)
	repeated, _ = rebalance(6, "second")
	require.Equal(t, second, repeated)
	records := requireValue(operator.ListAuditRecords(t.Context(), client.AuditQuery{SiteID: "site-14"}))(t).Records
	index := slices.IndexFunc(records, func(record client.AuditRecord) bool { return record.Key == "second" })
	require.Equal(t, []string{"weight=3", "weight=2"}, []string{records[index].Detail, records[index].Previous})
}
