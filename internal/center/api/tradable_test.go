package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestEnergyOfAnIslandedOrFaultedSiteIsNotTradable(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 400_000, 0)
	require.Positive(t, requireValue(operator.GetFleetStatus(t.Context()))(t).Tradable)
	for _, flag := range []wire.Flags{wire.FlagIslanded, wire.FlagDeviceFault} {
		cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Flags = flag })
		require.Zero(t, requireValue(operator.GetFleetStatus(t.Context()))(t).Tradable, "flag %v", flag)
	}
}
