package openadr_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
)

// runAndLoseEvent completes an event that starts on receipt, and then recovers a state from before it.
func (f *fixture) runAndLoseEvent() {
	f.SetCall("a", startNow, "PT1M", 5)
	f.pollAfter(0)
	f.pollAfter(time.Hour)
	f.requireReports("[-1]")
	f.cluster.UpdateView(func(view *round.View) {
		view.State.Version.Epoch, view.State.Calls, view.State.OpenADR.Progress.Events = lease.FirstEpoch+1, nil, nil
	})
}

func (f *fixture) listCalls() (calls fleet.CallLog) {
	f.cluster.UpdateView(func(view *round.View) { calls = append(calls, view.State.Calls...) })
	return calls
}

func TestRecoveryRepeatsNoReportedEvent(t *testing.T) {
	f := startFixture(t)
	f.runAndLoseEvent()
	require.Empty(t, f.pollAfter(time.Second).Events[0].Problem)
	require.Empty(t, f.listCalls())
	f.SetCall("b", startNow, "PT1M", 6)
	f.requireCallsAfter(time.Second, "active 6kW 60s")
}

func TestEventThatMayRepeatAfterARecoveryRunsWithAWarning(t *testing.T) {
	f := startFixture(t)
	f.runAndLoseEvent()
	f.UpdateState(func(state *openadrtest.State) { state.Reports = nil })
	f.requireCallsAfter(time.Second, "active 5kW 60s")
	f.requireProblem("a", "may repeat one from before the recovery")
	f.pollAfter(2 * time.Minute)
	f.SetCall("b", startNow, "PT1M", 6)
	require.NotContains(t, fmt.Sprint(f.pollAfter(time.Second).Events), "may repeat", "an ended and a later event")
}

func TestClusterVersion5SavesNoHistoryOfEvents(t *testing.T) {
	f := startFixture(t)
	f.cluster.UpdateView(func(view *round.View) {
		view.State.ClusterVersion, view.State.Version.Epoch = 5, lease.FirstEpoch+1
	})
	f.SetCall("a", startNow, "PT1M", 1)
	f.setValue("high", setpoint, 0, "PT10M", -5, 0)
	f.setValue("low", setpoint, 0, "PT1M", -4, 5)
	for _, elapsed := range []time.Duration{0, 2 * time.Minute} {
		f.pollAfter(elapsed)
		f.cluster.UpdateView(func(view *round.View) {
			require.Zero(t, view.State.OpenADR.Progress.ListedEpoch)
			require.Len(t, view.State.OpenADR.Progress.Events, 3)
			for _, event := range view.State.OpenADR.Progress.Events {
				require.False(t, event.MayRepeat || event.OutrankedUntil != 0, event.ID)
			}
		})
	}
}

// The server and the recovered state are those of TestEventThatMayRepeatAfterARecoveryRunsWithAWarning.
func TestRecoveryRunsAnEventThatArrivedDuringTheOutage(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1M", 5)
	f.advanceTime(time.Hour)
	f.cluster.UpdateView(func(view *round.View) { view.State.Version.Epoch = lease.FirstEpoch + 1 })
	f.requireCallsAfter(time.Second, "active 5kW 60s")
}
