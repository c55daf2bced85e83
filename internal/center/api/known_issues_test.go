package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/wire"
)

// The sum of power omits the site, but the coverage counts it, and the fleet has no field for unconfirmed power.
func TestKnownIssueFleetPowerOmitsTheRechargeOfAnUnreachableInverter(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 40_000, -50_000)
	cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Faults = wire.FaultUnreachable })
	status := requireValue(operator.GetFleetStatus(t.Context()))(t)
	expectedfailure.Run(t, "fleet power", func(t require.TestingT) {
		require.EqualValues(t, -50_000*status.Coverage.ReportingCount, status.Power, "fleet power")
	})
}
