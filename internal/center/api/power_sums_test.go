package api_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Each range is in percent of the rated power.
func TestSiteWithoutAValidMeasurementLeavesTheSumAndAddsARange(t *testing.T) {
	const unreachable, minute = wire.FaultUnreachable, time.Minute
	for name, test := range map[string]struct {
		faults                               wire.Faults
		timeout                              time.Duration
		powerPercent, minPercent, maxPercent units.Watts
	}{
		"recharge that may have stopped or risen": {unreachable, minute, -20, -100, 0},
		"recharge that no sample has shown":       {unreachable, minute, 0, -100, 0},
		"setpoint before its timeout":             {unreachable, time.Second, 0, -100, 100},
		"unreachable inverter after the timeout":  {unreachable, 0, 0, 0, 0},
		"inverter without a power value":          {wire.FaultPowerUnknown, 0, 0, -100, 100},
		"power above the rating":                  {0, 0, 192, 110, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, operator := startFleet(t, 1)
			cluster.ReportSite(0, 40_000, 0)
			requireValue(operator.PlaceOrder(t.Context(), client.OrderRequest{Power: 1000}))(t)
			var rated, expectedMax units.Watts
			cluster.UpdateView(func(view *round.View) {
				status := &view.Records[0].Status
				rated = view.State.Sites[0].RatedPower
				status.Faults, status.Statement.CommandTimeout = test.faults, test.timeout
				status.Power, expectedMax = rated*test.powerPercent/100, rated*test.maxPercent/100
				if status.Power > rated {
					expectedMax = max(rated, view.State.Ledger.Rows[0].Capacity.Over(10*time.Minute)) * 11 / 10
					require.Less(t, status.Power, expectedMax)
				}
				session.LimitRelayedPowers(status, rated)
			})
			status := requireValue(operator.GetFleetStatus(t.Context()))(t)
			require.Zero(t, status.Coverage.ReportingCount)
			var fields map[string]any
			require.NoError(t, json.Unmarshal(requireValue(json.Marshal(status))(t), &fields))
			require.Nil(t, fields["power_w"], "fleet power")
			require.Equal(t, rated*test.minPercent/100, status.Orders[0].Delivery.UnconfirmedMin)
			require.Equal(t, expectedMax, status.Orders[0].Delivery.UnconfirmedMax)
		})
	}
}
