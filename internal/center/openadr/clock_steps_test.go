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

func TestEndedCallStaysEndedAfterAClockStepAndAModification(t *testing.T) {
	for _, step := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		for _, modifiedStart := range []string{startNow, formatOffset(step)} {
			f := startFixture(t)
			f.SetCall("a", startNow, "PT1H", 5)
			f.pollAfter(0)
			f.pollAfter(time.Minute)
			_, err := f.operator.EndStandbyCall(t.Context(), 1)
			require.NoError(t, err)
			f.stepClock(step)
			f.pollAfter(0)
			f.SetCall("a", modifiedStart, "PT1H", 4)
			f.requireCallsAfter(time.Minute, "ended_early 5kW 3600s")
		}
	}
}

func TestEndedCallBlocksNoLaterIntervalAfterAStepBack(t *testing.T) {
	f := startFixture(t)
	f.setTwoIntervals(startNow, "PT1H")
	f.pollAfter(0)
	_, err := f.operator.EndStandbyCall(t.Context(), 1)
	require.NoError(t, err)
	f.stepClock(-2 * time.Hour)
	f.pollAfter(0)
	require.Empty(t, f.pollAfter(61 * time.Minute).Events[0].Problem)
}

// startSteppedCall accepts step in the middle of a call of 5 kW for one hour, from the returned fixed start.
func startSteppedCall(t *testing.T, step time.Duration) (f *fixture, start string) {
	f, start = startFixture(t), formatOffset(0)
	f.SetCall("a", start, "PT1H", 5)
	f.pollAfter(0)
	f.pollAfter(30 * time.Minute)
	f.stepClock(step)
	f.pollAfter(0)
	return f, start
}

func TestModifiedCallKeepsItsRemainingDurationAfterAClockStep(t *testing.T) {
	for _, step := range []time.Duration{-2 * time.Hour, -10 * time.Minute, 10 * time.Minute, 2 * time.Hour} {
		f, start := startSteppedCall(t, step)
		f.SetCall("a", start, "PT1H", 4)
		f.requireCallsAfter(time.Minute, "active 4kW 1740s", "ended_early 5kW 3600s")
		f.requireCallsAfter(28*time.Minute, "active 4kW 1740s", "ended_early 5kW 3600s")
		f.pollAfter(3 * time.Minute)
		f.SetCall("a", start, "PT1H", 3)
		f.requireCallsAfter(time.Minute, "completed 4kW 1740s", "ended_early 5kW 3600s")
	}
}

func TestShortenedIntervalDoesNotRunAgainAfterAStepBack(t *testing.T) {
	f, start := startSteppedCall(t, -45*time.Minute)
	f.SetCall("a", start, "PT20M", 5)
	f.pollAfter(time.Minute)
	f.requireCallsAfter(time.Minute, "ended_early 5kW 3600s")
}

// The interval has run for its whole hour, so an extension by one minute must not run for over 40.
func TestExtensionRepeatsNoCompletedIntervalAfterAStepBack(t *testing.T) {
	f, start := startSteppedCall(t, -45*time.Minute)
	f.requireCallsAfter(32*time.Minute, "completed 5kW 3600s")
	f.SetCall("a", start, "PT61M", 5)
	f.requireCallsAfter(time.Minute, "scheduled 5kW 60s", "completed 5kW 3600s")
	f.requireCallsAfter(42*time.Minute, "active 5kW 60s", "completed 5kW 3600s")
	f.requireCallsAfter(2*time.Minute, "completed 5kW 60s", "completed 5kW 3600s")
}

func TestExtensionRepeatsNoIntervalThatCompletedBeforeAStepBack(t *testing.T) {
	f, start := startFixture(t), formatOffset(0)
	f.SetCall("a", start, "PT1H", 5)
	f.pollAfter(0)
	f.pollAfter(61 * time.Minute)
	f.stepClock(-45 * time.Minute)
	f.pollAfter(0)
	f.SetCall("a", start, "PT70M", 5)
	f.requireCallsAfter(time.Minute, "scheduled 5kW 600s", "completed 5kW 3600s")
}

// No ReconcileCalls runs at the start of the second interval, as when the cluster has no leader then.
func TestConsecutiveCallsDoNotOverlapAfterAStepForward(t *testing.T) {
	f := startFixture(t)
	f.setTwoIntervals(formatOffset(0), "PT1H")
	f.pollAfter(0)
	f.pollAfter(30 * time.Minute)
	f.stepClock(10 * time.Minute)
	f.pollAfter(0)
	f.pollAfter(19 * time.Minute)
	require.EqualValues(t, 4000, f.listCalls().GetActivePower())
	f.advanceTime(time.Minute + time.Second)
	require.EqualValues(t, 2000, f.listCalls().GetActivePower())
	f.requireCallsAfter(time.Second, "completed 4kW 1200s", "active 2kW 7200s", "ended_early 4kW 3600s")
}
