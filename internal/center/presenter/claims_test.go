package presenter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRiskIsConditionalWhileACallDurationIsPending(t *testing.T) {
	state, risks := fleet.NewState(), []fleet.ScheduleRisk{{Schedule: 1, Shortfall: units.Megawatt}}
	state.Standby.ActiveCallDuration = fleet.DefaultCallDuration
	require.Contains(t, DescribeRisks(state, risks)[0], "is expected to fall 1.000 MW short")
	state.Standby.CallDuration = 13 * time.Minute
	require.Contains(t, DescribeRisks(state, risks)[0], "may fall up to 1.000 MW short")
}

func TestForecastOfAnAnnouncedCallSaysWhetherItCountsCharging(t *testing.T) {
	call := &fleet.Call{State: fleet.CallScheduled}
	forecast := round.CallForecast{Shortfall: units.KilowattHour, MaxShortfall: units.KilowattHour}
	require.Contains(t, DescribeForecast(call, forecast), "at the fleet's present charge")
	forecast.IncludesCharging = true
	require.Contains(t, DescribeForecast(call, forecast), "although the sites charge for it")
}

func TestUncertainShortfallOfACallIsARange(t *testing.T) {
	call, forecast := &fleet.Call{State: fleet.CallActive}, round.CallForecast{MaxShortfall: 2 * units.KilowattHour}
	require.Contains(t, DescribeForecast(call, forecast), "will be 0.000 to 2.000 kWh short")
}

func TestShortfallOfACallNamesAStop(t *testing.T) {
	forecast := round.CallForecast{MaxShortfall: units.KilowattHour, HasStop: true}
	require.Contains(t, DescribeForecast(&fleet.Call{State: fleet.CallActive}, forecast), "a stop")
}
