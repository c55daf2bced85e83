package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func (f *testFleet) stepClock(step time.Duration, isAccepted bool) {
	f.wallOffset += step
	f.advanceTime(time.Second)
	if isAccepted {
		f.assertOutcome(fleet.Change{AcceptClockStep: &step}, "")
	}
}

func TestHeldStepEndsNoRaiseScheduleOrCall(t *testing.T) {
	f := newTestFleet(t)
	start := f.getTime().Wall
	f.assertOutcome(newRaiseChange(25, start, time.Hour), "")
	f.assertOutcome(newBlockSale("a", start, time.Minute, testRatedPower), "")
	f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: testRatedPower, Duration: time.Minute}}, "")
	f.stepClock(48*time.Hour, false)
	f.advanceTime(10 * time.Second)
	require.Equal(t, 48*time.Hour, f.GetView(f.getTime()).HeldStep)
	require.NotZero(t, f.State.Sites[0].RaiseTarget)
	require.Len(t, f.State.Schedules.Open, 1)
	require.NotNil(t, f.State.Calls.GetActive())

	f.assertOutcome(fleet.Change{AcceptClockStep: new(47 * time.Hour)}, fleet.RefusedConflict)
	f.assertOutcome(fleet.Change{AcceptClockStep: new(48 * time.Hour)}, "")
	f.assertOutcome(fleet.Change{AcceptClockStep: new(48 * time.Hour)}, fleet.RefusedConflict)
	f.advanceTime(10 * time.Second)
	require.WithinDuration(t, f.getTime().Wall, f.GetView(f.getTime()).Time, time.Millisecond)
	require.Zero(t, f.State.Sites[0].RaiseTarget)
	require.Empty(t, f.State.Schedules.Open)
	require.NotNil(t, f.State.Calls.GetActive(), "a call's duration is elapsed time")
}

func TestScheduleDeliversNoTimeTwiceAfterAStepBack(t *testing.T) {
	const power = 4 * testRatedPower
	f := newTestFleet(t)
	f.assertOutcome(newBlockSale("a", f.getTime().Wall, time.Minute, power), "")
	f.advanceTime(39 * time.Second)
	f.stepClock(-20*time.Second, true)
	f.advanceTime(10 * time.Second)
	f.assertPower(len(f.sites), 0)
	f.advanceTime(15 * time.Second)
	f.assertPower(len(f.sites), power)
	f.advanceTime(20 * time.Second)
	f.assertPower(len(f.sites), 0)
}

func TestOrderKeepsItsDurationAfterAStepBack(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(
		fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt, Duration: 20 * time.Second}},
		"",
	)
	f.stepClock(-time.Hour, true)
	f.advanceTime(15 * time.Second)
	f.assertPower(len(f.sites), units.Megawatt)
	f.advanceTime(6 * time.Second)
	f.assertPower(len(f.sites), 0)
}

func TestOrderKeepsTheDatesOfItsRunBeforeAStepBack(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt, Duration: time.Minute}}, "")
	start := f.State.Orders.Open[0].Start
	f.advanceTime(19 * time.Second)
	f.stepClock(-time.Hour, true)
	acceptedAt := f.getTime().Wall.Add(time.Hour)
	for _, elapsed := range []time.Duration{10 * time.Second, time.Minute} {
		f.advanceTime(elapsed)
		runs := f.State.Orders.Find(1).ListRuns()
		steppedAt := runs[0].End
		require.WithinDuration(t, acceptedAt, steppedAt.Time(), fleet.PowerSampleInterval)
		require.Equal(t, []fleet.RunPeriod{
			{Start: start, End: steppedAt}, {Start: steppedAt.Add(-time.Hour), End: start.Add(time.Minute - time.Hour)},
		}, runs)
	}
}

func TestStepBackIsRememberedAfterAStepForward(t *testing.T) {
	f := newTestFleet(t)
	f.stepClock(time.Hour, true)
	f.advanceTime(time.Second)
	timestamp := fleet.UnixMilli(f.GetView(f.getTime()).Time.UnixMilli())
	require.Zero(t, f.State.Calendar.BoundRepeatedTime(timestamp))
	f.stepClock(-time.Hour, true)
	require.InDelta(t, time.Hour, f.State.Calendar.BoundRepeatedTime(timestamp), float64(time.Second))
	require.Zero(t, f.State.Calendar.BoundRepeatedTime(timestamp.Add(2*time.Minute)))
}

func TestSavedStatementEndsOnTimeAfterAnAcceptedStep(t *testing.T) {
	for _, step := range []time.Duration{-36 * time.Hour, 36 * time.Hour} {
		f := newTestFleet(t)
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
		f.advanceTime(5 * time.Second)
		stated := f.State.Sites[0].Setpoint
		f.setCut(1, true)
		f.advanceTime(5 * time.Second)
		f.stepClock(step, true)
		f.advanceTime(2 * time.Second)
		f.restartCenter()
		require.Equal(t, stated, f.GetView(f.getTime()).GetStatedPower(0, 0).Expected, "after a step of %v", step)
		require.Zero(t, f.GetView(f.getTime()).GetStatedPower(0, lease.Duration).Expected, "after a step of %v", step)
	}
}
