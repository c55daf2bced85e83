package openadr_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
)

// stepClock accepts a step, and reconciles before the next entry applies it to the calls.
func (f *fixture) stepClock(step time.Duration) {
	f.cluster.UpdateView(func(view *round.View) {
		view.Time, view.State.Calendar.Steps.Accepted = view.Time.Add(step), -step
	})
	require.NoError(f.t, f.poller.ReconcileCalls(f.t.Context()))
}

func TestRunningCallKeepsItsDurationAcrossAClockStep(t *testing.T) {
	for _, start := range []string{startNow, formatOffset(time.Second)} {
		for _, step := range []time.Duration{-45 * time.Minute, 45 * time.Minute} {
			f := startFixture(t)
			f.SetCall("a", start, "PT1H", 5)
			f.pollAfter(0)
			f.pollAfter(time.Second)
			f.pollAfter(30 * time.Minute)
			f.stepClock(step)
			f.requireCallsAfter(0, "active 5kW 3600s")
			f.requireCallsAfter(29*time.Minute, "active 5kW 3600s")
			f.requireCallsAfter(3*time.Minute, "completed 5kW 3600s")
			f.requireCallsAfter(time.Hour, "completed 5kW 3600s")
			require.Len(t, f.ListReports(), 1)
		}
	}
}

func TestIntervalsFromNowFollowEachOtherAcrossClockSteps(t *testing.T) {
	for _, step := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
		f := startFixture(t)
		f.setTwoIntervals(startNow, "PT1H")
		f.pollAfter(0)
		f.stepClock(step)
		f.requireCallsAfter(time.Minute, "scheduled 2kW 7200s", "active 4kW 3600s")
		f.requireCallsAfter(59*time.Minute, "active 2kW 7200s", "completed 4kW 3600s")
		f.stepClock(step)
		f.pollAfter(0)
		f.requireCallsAfter(2*time.Hour+time.Second, "completed 2kW 7200s", "completed 4kW 3600s")
		require.Equal(t, 2, strings.Count(string(f.ListReports()[0]), "intervalPeriod"))
	}
}

func TestEndedCallStaysEndedAcrossAClockStep(t *testing.T) {
	f := startFixture(t)
	f.SetCall("a", startNow, "PT1H", 5)
	f.pollAfter(0)
	f.pollAfter(time.Minute)
	_, err := f.operator.EndStandbyCall(t.Context(), 1)
	require.NoError(t, err)
	f.stepClock(-2 * time.Hour)
	f.requireCallsAfter(time.Minute, "ended_early 5kW 3600s")
}
