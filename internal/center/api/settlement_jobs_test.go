package api_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// startUnmeteredCall returns a fleet whose store refuses settlements. Its call of 3 Wh a second has just completed after
// 60 s, of which a leader observed 20 s. The meters count 2 Wh a second.
func startUnmeteredCall(t *testing.T) alarmFixture {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.cluster.SetSettlementError(errors.New("the disk is full"))
	f.cluster.AdvanceTime(time.Minute)
	f.cluster.UpdateView(func(view *round.View) {
		call := fleet.Call{ID: 1, State: fleet.CallCompleted, End: fleet.UnixMilli(view.Time.UnixMilli())}
		call.Power, call.Start, call.Duration = 10_800, call.End.Add(-time.Minute), time.Minute
		call.Run = fleet.OrderRun{Observed: 20 * time.Second, WattSeconds: 20 * 10_800}
		view.State.Calls = fleet.CallLog{call}
	})
	return f
}

func (f alarmFixture) getFirstCall() client.StandbyCall {
	return requireValue(f.operator.ListStandbyCalls(f.t.Context()))(f.t).Calls[0]
}

func TestUnmeteredCallStatesTheEnergyOfItsUnobservedTime(t *testing.T) {
	call := startUnmeteredCall(t).getFirstCall()
	require.Equal(
		t,
		[]client.WattHours{60, 0, 120},
		[]client.WattHours{call.Delivered, call.Shortfall, call.Uncertainty},
	)
}

func TestCallIsMeteredWhileSettlementFails(t *testing.T) {
	f := startUnmeteredCall(t)
	leader, follower := f.cluster.NewSettlementRecorder(1), f.cluster.NewSettlementRecorder(2)
	require.NoError(t, leader.MeterCalls(t.Context()))
	require.False(t, f.getFirstCall().IsMetered, "the last readings may be in flight")
	f.cluster.AdvanceTime(5 * time.Minute)
	require.ErrorContains(t, leader.RecordSettlement(t.Context()), "the disk is full")
	require.NoError(t, follower.MeterCalls(t.Context()))
	require.False(t, f.getFirstCall().IsMetered, "only the leader meters")
	for range 2 {
		require.NoError(t, leader.MeterCalls(t.Context()))
		f.cluster.AdvanceTime(time.Minute)
	}
	call := f.getFirstCall()
	require.True(t, call.IsMetered)
	require.Equal(
		t,
		[]client.WattHours{120, 60, 0},
		[]client.WattHours{call.Delivered, call.Shortfall, call.Uncertainty},
	)
	f.cluster.UpdateView(func(view *round.View) { require.Equal(t, 1, view.State.Calls[0].Metering.Count) })
}

func TestFailingSettlementRaisesAnAlarm(t *testing.T) {
	f := startUnmeteredCall(t)
	f.cluster.AdvanceTime(5 * time.Minute)
	require.Error(t, f.cluster.NewSettlementRecorder(1).RecordSettlement(t.Context()))
	f.runSeconds(60)
	require.Empty(t, f.searchHistory("settlement_failing"))
	f.runSeconds(1)
	alarm := f.searchHistory("settlement_failing")[0]
	require.Contains(t, alarm.Message, apitest.StartTime.Format(time.RFC3339)+": the disk is full")
	require.Contains(t, f.listActive(), formatAlarms([]client.Alarm{alarm})[0])

	f.cluster.SetLeader(2)
	f.runSeconds(30)
	require.Equal(t, []client.Alarm{alarm}, f.searchHistory("settlement_failing"), "the new leader has no result yet")
	f.cluster.SetSettlementError(nil)
	require.NoError(t, f.cluster.NewSettlementRecorder(2).RecordSettlement(t.Context()))
	f.runSeconds(11)
	require.NotZero(t, f.searchHistory("settlement_failing")[0].End)
}
