package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestTradableEnergyExcludesASiteOutOfService(t *testing.T) {
	cluster := apitest.StartCluster(t)
	cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{{Change: fleet.Change{
		Key:      "add",
		AddSites: []fleet.SiteDefinition{{ID: "a", Region: "north", Capacity: 600_000, RatedPower: 100_000}},
	}}}})
	cluster.ReportSite(0, 500_000, 0)
	api := cluster.NewClient(t, 1)
	status, err := api.GetFleetStatus(t.Context())
	require.NoError(t, err)
	require.Positive(t, status.Tradable)

	cluster.UpdateView(func(view *round.View) { view.State.Ledger.Rows[0].Service = escrow.OutOfService })
	status, err = api.GetFleetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 500_000, status.Charge)
	require.Zero(t, status.Tradable)
}

func TestEnergyOfAnIslandedOrFaultedSiteIsNotTradable(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 400_000, 0)
	require.Positive(t, requireValue(operator.GetFleetStatus(t.Context()))(t).Tradable)
	for _, flag := range []wire.Flags{wire.FlagIslanded, wire.FlagDeviceFault} {
		cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Flags = flag })
		require.Zero(t, requireValue(operator.GetFleetStatus(t.Context()))(t).Tradable, "flag %v", flag)
	}
}
