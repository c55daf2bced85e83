package settling

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestReportedPowerDoesNotOutrankTheMeters(t *testing.T) {
	call := fleet.Call{State: fleet.CallCompleted, End: 3_600_000, Run: fleet.OrderRun{WattSeconds: 4_100 * 3_600}}
	call.Power, call.Duration = 4_000, time.Hour
	call.Metering = convertRow(&call, &client.SettlementRow{Metered: 3_200, MissingSiteCount: 1})
	call.Metering.Count = 1
	require.Equal(t, []units.WattHours{3_200, 800, 900},
		[]units.WattHours{call.GetDeliveredEnergy(), call.GetFinalShortfall(), call.Metering.Uncertainty})
}

func TestProvisionalMeteringOfACallIsRepeatedOnce(t *testing.T) {
	call := fleet.Call{State: fleet.CallCompleted, End: 20_000, Metering: fleet.CallMetering{At: 26_000, Count: 1}}
	call.Duration = 20 * time.Second
	require.False(t, isMeteringDue(&call, 30_000))
	require.True(t, isMeteringDue(&call, 37_000))
	call.Metering.At = 42_000
	require.False(t, isMeteringDue(&call, 39_000))
}

func TestRetentionHoldFollowsSettlement(t *testing.T) {
	const hour = 3_600_000
	state := fleet.NewState()
	require.Equal(t, telemetry.HoldAll(), GetRetentionHold(state))
	state.ClusterVersion, state.Calendar.Time = 3, 9*hour
	require.Equal(t, telemetry.TimeRange{FromUnixMilli: 9*hour - 1_200_000, ToUnixMilli: math.MaxInt64},
		GetRetentionHold(state).Unsettled, "retention continues during an upgrade")
	state.ClusterVersion = 4
	require.Equal(t, telemetry.HoldAll(), GetRetentionHold(state))
	state.Settlement = fleet.SettlementProgress{
		StoredUntil: 8 * hour,
		Awaited:     fleet.RunPeriod{Start: hour, End: 2 * hour},
	}
	state.ClosedMonths = commercial.ClosedMonths{{MonthClosure: commercial.MonthClosure{Month: "1970-01"}}}
	require.Equal(t, telemetry.RetentionHold{
		ClosedMonths: []telemetry.TimeRange{{ToUnixMilli: 31 * 24 * hour}},
		Unsettled:    telemetry.TimeRange{FromUnixMilli: 8*hour - 900_000, ToUnixMilli: 9*hour + 300_000},
		Awaited:      telemetry.TimeRange{FromUnixMilli: hour - 900_000, ToUnixMilli: 2*hour + 300_000},
	}, GetRetentionHold(state))
}

// The call asks for 100 Wh a second.
func TestEnergyAroundAClockStepIsUncertainAndNoShortfall(t *testing.T) {
	for _, test := range []struct{ reported, metered, shortfall units.WattHours }{
		{3_100, 2_900, 0}, {3_100, 2_000, 800}, {2_000, 2_000, 1_000},
	} {
		call := fleet.Call{State: fleet.CallCompleted, End: 30_000, EarlierRuns: fleet.EarlierRuns{{End: 3_000}}}
		call.Power, call.Duration = 360_000, 30*time.Second
		call.Run = fleet.OrderRun{WattSeconds: int64(test.reported) * 3_600, Observed: call.Duration}
		call.Metering = fleet.CallMetering{Energy: test.metered, Count: 1}
		require.Equal(t, []units.WattHours{test.metered, 200, test.shortfall},
			[]units.WattHours{call.GetDeliveredEnergy(), call.GetUncertainty(), call.GetFinalShortfall()})
	}
}

// A site charges above 110% of its rating under local control, so its readings are invalid and Metered omits it.
// The row's uncertainty has the site's 100 kW in both directions.
func TestMissingSiteThatChargesMakesACallUncertain(t *testing.T) {
	call := fleet.Call{State: fleet.CallCompleted, End: 20_000}
	call.Power, call.Duration = 100_000, 20*time.Second
	call.Run = fleet.OrderRun{WattSeconds: 64 * 3_600, Observed: call.Duration}
	call.Metering = convertRow(&call, &client.SettlementRow{Metered: 699, MissingSiteCount: 1, Uncertainty: 612})
	call.Metering.Count = 1
	require.EqualValues(t, 612, call.GetUncertainty())
	require.False(t, call.IsMetered())
}
