package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

func TestPositionShowsAWithheldSaleAsDisplaced(t *testing.T) {
	const power = 10_000
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	start := apitest.StartTime.Add(time.Hour)
	callStart := start.Add(time.Hour)
	requireValue(f.operator.SubmitSchedule(t.Context(), client.ScheduleRequest{
		Reference: "sale", Intervals: []client.ScheduleInterval{{Start: start, End: callStart, Power: power}},
	}))(t)
	requireValue(f.operator.PlaceStandbyCall(t.Context(), client.StandbyCallRequest{
		Power: power, Start: callStart, DurationMS: time.Hour.Milliseconds(),
	}))(t)
	f.cluster.ApplyCommand(fleet.Command{SetsRisks: true, Risks: []fleet.ScheduleRisk{{
		Schedule: 1, At: fleet.UnixMilli(callStart.Add(-15 * time.Minute).UnixMilli()), Shortfall: power,
		YieldsTo: position.KindCall, YieldsToID: 1,
	}}})
	query := client.CapabilityQuery{From: start, To: callStart, IntervalMinutes: 30}
	var powers [][2]client.Watts
	for _, interval := range requireValue(f.operator.GetPosition(t.Context(), query))(t).Intervals {
		powers = append(powers, [2]client.Watts{interval.Scheduled, interval.Displaced})
	}
	require.Equal(t, [][2]client.Watts{{power, 0}, {power / 2, power / 2}}, powers, "scheduled and displaced power")
}
