package openadr_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/lease"
)

// recordRecovery records that a backup from backupTime has just been restored.
func (f *fixture) recordRecovery(backupTime time.Time) {
	f.cluster.UpdateView(func(view *round.View) {
		now := fleet.UnixMilli(view.Time.UnixMilli())
		view.State.Version.Epoch, view.State.RecoveredAt = lease.FirstEpoch+1, now
		view.State.LostPeriods = []fleet.LostPeriod{
			{Start: fleet.UnixMilli(backupTime.UnixMilli()), End: now.Add(lease.Duration)},
		}
	})
}

// recoverDuringCall returns the event's problem after a recovery in the middle of its call, and then the reports.
func recoverDuringCall(t *testing.T, losesEvent bool) (problem, reports string) {
	f := startFixture(t)
	f.SetCall("a", apitest.StartTime.Add(time.Minute).Format(time.RFC3339), "PT10M", 5)
	f.pollAfter(0)
	f.pollAfter(5 * time.Minute)
	f.recordRecovery(apitest.StartTime)
	if losesEvent {
		f.cluster.UpdateView(func(view *round.View) { view.State.Calls, view.State.OpenADR.Progress.Events = nil, nil })
	}
	f.pollAfter(time.Minute)
	problem = f.pollAfter(time.Minute).Events[0].Problem
	f.pollAfter(time.Hour)
	require.Len(t, f.ListReports(), 1)
	return problem, fmt.Sprintf("%s", f.ListReports())
}

func TestReportIsEstimatedIfARecoveryMayHaveLostAPartOfItsCall(t *testing.T) {
	problem, reports := recoverDuringCall(t, false)
	require.Empty(t, problem)
	require.NotContains(t, reports, "ESTIMATED")
	problem, reports = recoverDuringCall(t, true)
	require.Contains(t, reports, "ESTIMATED")
	require.Contains(t, problem, "the recovery may have lost")
}

// recoverAfterModification has a backup in the first of an event's intervals of 2 minutes, and a recovery 5 minutes
// after their start. Only the server has the intervals after the first. It returns the problem and the reports.
func recoverAfterModification(t *testing.T, powersKW ...int) (problem, reports string) {
	f, start := startFixture(t), apitest.StartTime.Add(time.Minute)
	setIntervals := func(powersKW []int) {
		var intervals []string
		for id, powerKW := range powersKW {
			intervals = append(intervals,
				fmt.Sprintf(`{"id":%d,"payloads":[{"type":"DISPATCH_SETPOINT","values":[%d]}]}`, id, -powerKW))
		}
		f.SetEvent("a", fmt.Sprintf(`"intervalPeriod":{"start":%q,"duration":"PT2M"},"targets":["batteries"],
			"reportDescriptors":[{"payloadType":"DELTA_USAGE"}],"intervals":[%s]`,
			start.Format(time.RFC3339), strings.Join(intervals, ",")))
	}
	setIntervals(powersKW[:1])
	f.pollAfter(0)
	f.pollAfter(2 * time.Minute)
	setIntervals(powersKW)
	f.advanceTime(4 * time.Minute)
	f.recordRecovery(start.Add(time.Minute))
	f.pollAfter(time.Second)
	f.pollAfter(10 * time.Minute)
	problem = f.pollAfter(time.Hour).Events[0].Problem
	require.Len(t, f.ListReports(), 1)
	return problem, fmt.Sprintf("%s", f.ListReports())
}

func TestReportIsEstimatedIfARecoveryHasLostAModificationThatRan(t *testing.T) {
	for name, powersKW := range map[string][]int{
		"extension": {5, 5, 5}, "ended extension": {5, 5}, "whole interval": {5, 6, 0, 7}, "last interval": {5, 6},
	} {
		problem, reports := recoverAfterModification(t, powersKW...)
		require.Contains(t, reports, "ESTIMATED", name)
		require.Contains(t, problem, "the recovery may have lost", name)
	}
}

func TestReportIsExactIfTheLostModificationHadYetToRun(t *testing.T) {
	problem, reports := recoverAfterModification(t, 5, 0, 0, 7)
	require.Empty(t, problem)
	require.NotContains(t, reports, "ESTIMATED")
}

func TestKnownIssueReportOmitsTheEnergyOfACallThatARecoveryHasLost(t *testing.T) {
	start := apitest.StartTime.Add(time.Minute).Format("2006-01-02T15:04:05")
	_, reports := recoverDuringCall(t, false)
	require.Contains(t, reports, start)
	_, reports = recoverDuringCall(t, true)
	expectedfailure.Run(t, "start of the reported time", func(t require.TestingT) {
		require.Contains(t, reports, start, "start of the reported time")
	})
}

func TestReportIsEstimatedIfARecoveryHasLostAChangeOfItsPower(t *testing.T) {
	f, start := startFixture(t), apitest.StartTime.Add(time.Minute)
	f.SetCall("a", start.Format(time.RFC3339), "PT3M", 5)
	f.pollAfter(0)
	f.pollAfter(2 * time.Minute)
	f.SetCall("a", start.Format(time.RFC3339), "PT3M", 20)
	f.advanceTime(4 * time.Minute)
	f.recordRecovery(start.Add(time.Minute))
	f.pollAfter(time.Second)
	f.pollAfter(10 * time.Minute)
	require.Contains(t, f.pollAfter(time.Hour).Events[0].Problem, "the recovery may have lost")
	require.Contains(t, fmt.Sprintf("%s", f.ListReports()), "ESTIMATED")
}
