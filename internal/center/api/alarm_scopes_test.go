package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func (f alarmFixture) searchHistory(search string) []client.Alarm {
	return requireValue(f.operator.ListAlarmHistory(f.t.Context(), client.AlarmQuery{Search: search}))(f.t).Alarms
}

func (f alarmFixture) addMissedCall(version fleet.ClusterVersion, id fleet.CallID) {
	f.cluster.UpdateView(func(view *round.View) {
		now := fleet.UnixMilli(view.Time.UnixMilli())
		call := fleet.Call{ID: id, State: fleet.CallCompleted, End: now}
		call.Power, call.Start, call.Duration = 1_000, now.Add(-time.Hour), time.Hour
		call.Metering = fleet.CallMetering{Energy: 500, At: now, Count: 1}
		view.State.ClusterVersion, view.State.Calls = version, append(view.State.Calls, call)
	})
}

func TestBriefMessageIsInTheAlarmHistory(t *testing.T) {
	f := startAlarmFixture(t)
	f.addMissedCall(fleet.SupportedVersion, 1)
	for _, energy := range []units.WattHours{500, 100, 500} {
		f.cluster.UpdateView(func(view *round.View) { view.State.Calls[0].Metering.Energy = energy })
		f.runSeconds(2)
	}
	alarm := f.searchHistory("standby_call_missed")[0]
	require.Len(t, alarm.Revisions, 2)
	require.Contains(t, alarm.Revisions[0].Message, "0.900 kWh short")
	require.Equal(t, alarm.Start.Add(2*time.Second), alarm.Revisions[0].Time)
	require.Equal(t, alarm.Message, alarm.Revisions[1].Message)
}

func TestNoiseOfAQuantityAddsNoRevision(t *testing.T) {
	f := startAlarmFixture(t)
	f.addMissedCall(fleet.SupportedVersion, 1)
	for step := range units.WattHours(50) {
		f.cluster.UpdateView(func(view *round.View) { view.State.Calls[0].Metering.Energy = 500 - step })
		f.runSeconds(1)
	}
	revisions := f.searchHistory("standby_call_missed")[0].Revisions
	require.Len(t, revisions, 1)
	require.Regexp(t, `0\.53[01] kWh short`, revisions[0].Message)
}

func TestSecondMissedCallRaisesANewAlarmFromVersion4(t *testing.T) {
	for version, expectedCount := range map[fleet.ClusterVersion]int{3: 1, 4: 2} {
		f := startAlarmFixture(t)
		for id := range fleet.CallID(2) {
			f.addMissedCall(version, id+1)
			f.runSeconds(1)
		}
		require.Len(t, f.searchHistory("standby_call_missed"), expectedCount)
	}
}

func TestOtherSiteBeyondTheListedOnesRaisesANewAlarmFromVersion4(t *testing.T) {
	for version, expectedCount := range map[fleet.ClusterVersion]int{3: 1, 4: 2} {
		cluster, operator := startFleet(t, 30)
		for _, healthySite := range []units.SiteIndex{27, 29} {
			for site := range units.SiteIndex(30) {
				cluster.ReportSite(site, 400_000, 0)
				cluster.UpdateView(func(view *round.View) {
					view.State.ClusterVersion, view.Records[site].Status.Flags = version, 0
					if site != healthySite {
						view.Records[site].Status.Flags = wire.FlagDeviceFault
					}
				})
			}
			require.NoError(t, cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
			cluster.AdvanceTime(time.Second)
		}
		require.Len(t, alarmFixture{t, cluster, operator}.searchHistory("device_fault"), expectedCount)
	}
}

func TestDeficitBetweenTwoEvaluationsIsInTheHistory(t *testing.T) {
	f := startAlarmFixture(t)
	f.cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f.cluster.AlarmRecorders[0].ObserveDeficit(68_320)
	f.cluster.AlarmRecorders[0].ObserveDeficit(0)
	f.runSeconds(1)
	f.cluster.AlarmRecorders[0].ObserveDeficit(90_000)
	f.runSeconds(18)
	alarms := f.searchHistory("reserve_deficit")
	require.Len(t, alarms, 1)
	require.Contains(t, alarms[0].Message, "68.320 kWh below")
	require.Contains(t, alarms[0].Revisions[0].Message, "90.000 kWh below")
	require.NotZero(t, alarms[0].End)
}

func TestAlarmBeyondOneRecordIsArchived(t *testing.T) {
	f, start := startAlarmFixture(t), fleet.UnixMilli(apitest.StartTime.UnixMilli())-2
	alarm := alarmlog.Alarm{ID: 1, Start: start, End: start + 1}
	alarm.Name, alarm.Message = "schedule_at_risk", strings.Repeat("<ü>", 3_000)
	for range 20 {
		alarm.Revisions = append(alarm.Revisions, alarmlog.Revision{Time: start, Message: alarm.Message})
	}
	f.cluster.UpdateView(func(view *round.View) { view.State.Alarms.Alarms = []alarmlog.Alarm{alarm} })
	require.NoError(t, f.cluster.AlarmRecorders[0].ArchiveAlarms(t.Context()))
	f.cluster.UpdateView(func(view *round.View) { require.Empty(t, view.State.Alarms.Alarms) })
	require.Len(t, f.searchHistory("schedule_at_risk")[0].Revisions, 20)
}

func TestSearchFindsAnAlarmByASiteBeyondTheListedOnes(t *testing.T) {
	cluster, operator := startFleet(t, 30)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	f := alarmFixture{t, cluster, operator}
	for site := range units.SiteIndex(29) {
		cluster.ReportSite(site, 400_000, 0)
		cluster.UpdateView(func(view *round.View) { view.Records[site].Status.Flags = wire.FlagDeviceFault })
	}
	require.NoError(t, cluster.AlarmRecorders[0].SaveTransitions(t.Context()))
	cluster.UpdateView(func(view *round.View) {
		open := view.State.Alarms.FindOpen("device_fault")
		open.End = open.Start + 1
	})
	cluster.AdvanceTime(time.Second)
	for range 2 {
		alarms := f.searchHistory("SITE-28")
		require.Len(t, alarms, 1)
		require.Equal(t, []string{"site-19", "site-28"}, alarms[0].SiteIDs[19:])
		require.Empty(t, f.searchHistory("site-29"))
		require.Empty(t, f.searchHistory("////"), "the encoded mask is not searched")
		require.NoError(t, cluster.AlarmRecorders[0].ArchiveAlarms(t.Context()))
	}
}

func TestRepeatedMeteringDoesNotRenewAMissedCallFromVersion4(t *testing.T) {
	for version, expectedCount := range map[fleet.ClusterVersion]int{3: 1, 4: 0} {
		f := startAlarmFixture(t)
		f.addMissedCall(version, 1)
		countAlarmsAfter := func(energy units.WattHours) int {
			f.cluster.AdvanceTime(2 * time.Hour)
			update := &fleet.CallMeteringUpdate{ID: 1, CallMetering: fleet.CallMetering{Energy: energy}}
			f.cluster.ApplyCommand(fleet.Command{Requests: []fleet.Request{{Change: fleet.Change{MeterCall: update}}}})
			return strings.Count(fmt.Sprint(f.listActive()), "standby_call_missed")
		}
		require.Equal(t, expectedCount, countAlarmsAfter(500))
		require.Equal(t, expectedCount, countAlarmsAfter(600))
		require.Equal(t, 1, countAlarmsAfter(400), "a late reading has raised the shortfall")
	}
}
