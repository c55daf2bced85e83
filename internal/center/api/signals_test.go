package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

func TestSignalAnswerSaysWhenSoldEnergyCurtailsIt(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.runSeconds(1)
	start := apitest.StartTime.Add(time.Minute)
	query := client.CapabilityQuery{From: start, To: start.Add(12 * time.Hour)}
	power := requireValue(f.operator.GetCapability(t.Context(), query))(t).Block.Up.Power
	listWarnings := func(takesSoldEnergy bool) []string {
		value := client.SignalValue{Power: 400_000, TimeoutMS: 30_000, TakesSoldEnergy: takesSoldEnergy}
		return requireValue(f.operator.SendSignal(t.Context(), value))(t).Warnings
	}
	newRequest := func(power client.Watts) client.ScheduleRequest {
		intervals := []client.ScheduleInterval{{Start: query.From, End: query.To, Power: power}}
		return client.ScheduleRequest{Reference: "DA", Intervals: intervals}
	}
	id := requireValue(f.operator.SubmitSchedule(t.Context(), newRequest(power*995/1000)))(t).ScheduleID
	warnings := listWarnings(false)
	require.Len(t, warnings, 1)
	require.Regexp(t, `^the value will be curtailed after \d+s, because open schedules .* need`, warnings[0])
	require.Empty(t, listWarnings(true))
	listWarnings(false)
	requireValue(f.operator.AmendSchedule(t.Context(), id, newRequest(power/2)))(t)
	require.Empty(t, listWarnings(false), "half of the energy is unsold")
}
