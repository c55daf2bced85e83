package openadr_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

// recoverDuringCall returns the event's problem after a recovery in the middle of its call, and then the reports.
func recoverDuringCall(t *testing.T, losesEvent bool) (problem, reports string) {
	f := startFixture(t)
	f.SetCall("a", apitest.StartTime.Add(time.Minute).Format(time.RFC3339), "PT10M", 5)
	f.pollAfter(0)
	f.pollAfter(5 * time.Minute)
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Version.Epoch, view.State.RecoveredAt = lease.FirstEpoch+1, fleet.UnixMilli(view.Time.UnixMilli())
		if losesEvent {
			view.State.Calls, view.State.OpenADR.Progress.Events = nil, nil
		}
	})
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
