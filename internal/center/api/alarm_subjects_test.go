package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
)

// findAlarmAfter lets both sites report power for secondCount seconds, and returns the active alarm with name.
func (f alarmFixture) findAlarmAfter(secondCount int, power client.Watts, name string) client.Alarm {
	for range secondCount {
		f.cluster.ReportSite(0, 400_000, power)
		f.cluster.ReportSite(1, 400_000, power)
		for _, recorder := range f.cluster.AlarmRecorders {
			require.NoError(f.t, recorder.SaveTransitions(f.t.Context()))
		}
		f.cluster.AdvanceTime(time.Second)
	}
	for _, alarm := range requireValue(f.operator.ListAlarms(f.t.Context()))(f.t).Alarms {
		if alarm.Name == name {
			return alarm
		}
	}
	require.Fail(f.t, "no active alarm", name)
	return client.Alarm{}
}

func TestAcknowledgementHidesNoFurtherLimitOrTarget(t *testing.T) {
	for name, addSubject := range map[string]func(f alarmFixture, index int){
		"limit_exceeded": func(f alarmFixture, index int) {
			request := client.LimitRequest{Scope: "north", LimitPowers: newDischarge(10_000)}
			requireValue(f.operator.SetLimit(t.Context(), []string{"first", "second"}[index], request))(t)
		},
		"order_missed": func(f alarmFixture, index int) {
			request := client.OrderRequest{Power: 400_000, Region: []string{"", "north"}[index]}
			requireValue(f.operator.PlaceOrder(t.Context(), request))(t)
		},
	} {
		f := startAlarmFixture(t)
		f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
		addSubject(f, 0)
		first := f.findAlarmAfter(35, 50_000, name)
		requireValue(f.operator.AcknowledgeAlarm(t.Context(), first.ID, ""))(t)
		require.NotNil(t, f.findAlarmAfter(35, 50_000, name).Acknowledgement)
		addSubject(f, 1)
		second := f.findAlarmAfter(35, 50_000, name)
		require.Nil(t, second.Acknowledgement, "the acknowledgement of %s", name)
		require.Len(t, second.SubjectIDs, 2)
	}
}
