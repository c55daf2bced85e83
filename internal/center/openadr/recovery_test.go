package openadr_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/openadr/openadrtest"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/platform/expectedfailure"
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

func TestKnownIssueRecoveryRepeatsAnUnreportedEvent(t *testing.T) {
	f := startFixture(t)
	f.runAndLoseEvent()
	f.UpdateState(func(state *openadrtest.State) { state.Reports = nil })
	f.pollAfter(time.Second)
	expectedfailure.Run(t, "the event ran again", func(t require.TestingT) {
		require.Empty(t, f.listCalls(), "the event ran again")
	})
}

// The server and the recovered state are those of TestKnownIssueRecoveryRepeatsAnUnreportedEvent.
func TestRecoveryRunsAnEventThatArrivedDuringTheOutage(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1M", 5)
	f.advanceTime(time.Hour)
	f.cluster.UpdateView(func(view *round.View) { view.State.Version.Epoch = lease.FirstEpoch + 1 })
	f.requireCallsAfter(time.Second, "active 5kW 60s")
}
