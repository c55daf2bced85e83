package api_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/wire"
)

// The coverage excludes the only site, but ReachableCount decides whether the sum of power is null.
func TestKnownIssuePowerOverNoReadingIsZeroDuringAnAssumedRecharge(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ReportSite(0, 40_000, -50_000)
	cluster.UpdateView(func(view *round.View) { view.Records[0].Status.Faults = wire.FaultUnreachable })
	status := requireValue(operator.GetFleetStatus(t.Context()))(t)
	require.Zero(t, status.Coverage.ReportingCount)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(requireValue(json.Marshal(status))(t), &fields))
	expectedfailure.Run(t, "fleet power", func(t require.TestingT) {
		require.Nil(t, fields["power_w"], "fleet power")
	})
}
