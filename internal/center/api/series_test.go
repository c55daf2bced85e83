package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestFleetSeriesSumsPowerOverOrderedScope(t *testing.T) {
	cluster, operator := startFleet(t, 2)
	cluster.ReportSite(0, 400_000, 30_000)
	cluster.ReportSite(1, 400_000, 5_000)
	for _, test := range []struct {
		order             *client.OrderRequest
		expectedOrdered   *client.Watts
		expectedDelivered client.Watts
	}{
		{nil, nil, 35_000},
		{&client.OrderRequest{Power: 9, Start: apitest.StartTime.Add(time.Hour)}, nil, 35_000},
		{&client.OrderRequest{Power: 31_000, Region: "north"}, new(client.Watts(31_000)), 30_000},
		{&client.OrderRequest{Power: 6_000, Region: "south"}, new(client.Watts(37_000)), 35_000},
		{&client.OrderRequest{Power: 50_000}, new(client.Watts(50_000)), 35_000},
	} {
		if test.order != nil {
			requireValue(operator.PlaceOrder(t.Context(), *test.order))(t)
		}
		cluster.RecordSamples(t)
		samples := requireValue(operator.GetFleetSeries(t.Context(), time.Time{}))(t).Samples
		require.Len(t, samples, 1, "a sample replaces one with the same time")
		require.Equal(t, test.expectedOrdered, samples[0].Ordered)
		require.Equal(t, test.expectedDelivered, samples[0].Delivered)
	}
}

func TestFleetSeriesIsBoundedAndAscending(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	listSamples := func(afterOffset time.Duration) []client.FleetSample {
		return requireValue(operator.GetFleetSeries(t.Context(), apitest.StartTime.Add(afterOffset)))(t).Samples
	}
	for range 2_000 {
		cluster.AdvanceTime(time.Second)
		cluster.RecordSamples(t)
	}
	require.Len(t, listSamples(0), 1_800)
	require.Len(t, listSamples(1_997*time.Second), 3)

	cluster.UpdateView(func(view *round.View) { view.Time = view.Time.Add(-100 * time.Second) })
	cluster.RecordSamples(t)
	require.Len(t, listSamples(0), 1_700)

	cluster.SetLeader(0)
	cluster.AdvanceTime(time.Second)
	cluster.RecordSamples(t)
	cluster.SetLeader(1)
	require.Empty(t, listSamples(1_900*time.Second), "a voter without a quorum must record nothing")
}

func TestUnconfirmedPowerIncludesSitesInFallback(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 40_000, -50_000)
	// The site is below its floor, so it keeps recharging after its lease ends.
	cluster.UpdateView(func(view *round.View) {
		view.Records[0].Status.Statement.Power.Initial = -50_000
	})
	requireValue(operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 10_000}))(t)
	cluster.AdvanceTime(time.Minute)
	delivery := requireValue(operator.GetOrder(t.Context(), 1))(t).Delivery
	require.Equal(
		t,
		[]client.Watts{-50_000, -50_000, 0},
		[]client.Watts{delivery.Unconfirmed, delivery.UnconfirmedMin, delivery.UnconfirmedMax},
	)
}

func TestAssumedRechargeOfAnUnreachableInverterIsUnconfirmed(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 40_000, -50_000)
	requireValue(operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 10_000}))(t)
	for faults, expected := range map[wire.Faults][]client.Watts{
		0: {-50_000, 0, 0, 0}, wire.FaultUnreachable: {0, -50_000, -200_000, 0},
	} {
		cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Faults = faults })
		delivery := requireValue(operator.GetOrder(t.Context(), 1))(t).Delivery
		require.Equal(t, expected, []client.Watts{
			delivery.Delivered, delivery.Unconfirmed, delivery.UnconfirmedMin, delivery.UnconfirmedMax,
		})
		require.True(t, delivery.IsMissed)
	}
}

// The sum of power omits the site, and the fleet has no field for unconfirmed power.
func TestCoverageExcludesASiteWhoseRechargeIsAssumed(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 40_000, -50_000)
	cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Faults = wire.FaultUnreachable })
	status := requireValue(operator.GetFleetStatus(t.Context()))(t)
	require.EqualValues(t, -50_000*status.Coverage.ReportingCount, status.Power, "fleet power")
}
