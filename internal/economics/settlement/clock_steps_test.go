package settlement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

// stepFixture settles the trades of a control state. The sites discharge 2 Wh in each second of a trade.
type stepFixture struct {
	fixture
	state *fleet.State
	now   fleet.UnixMilli
	// tradedSeconds holds the start of each such second.
	tradedSeconds []fleet.UnixMilli
}

func newStepFixture(t *testing.T, startOffset time.Duration) *stepFixture {
	return newStepFixtureAtVersion(t, startOffset, 4)
}

func newStepFixtureAtVersion(t *testing.T, startOffset time.Duration, version fleet.ClusterVersion) *stepFixture {
	start := tradeStart.Add(startOffset)
	f := &stepFixture{newFixture(t), fleet.NewState(), start, nil}
	f.state.Apply(1, 1, &fleet.Command{ClusterVersion: version, Time: start})
	f.editValue = func(_ units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue) {
		value.Net = 0
		for _, second := range f.tradedSeconds {
			if second < at {
				value.Net++
			}
		}
	}
	return f
}

func (f *stepFixture) applyChanges(heldStep time.Duration, changes ...fleet.Change) {
	command := fleet.Command{Kind: fleet.KindDispatch, Time: f.now}
	command.ClockSteps = fleet.ClockSteps{Accepted: f.state.Calendar.AcceptedSteps, Held: heldStep}
	for _, change := range changes {
		change.Key = fmt.Sprint(f.state.Version.Index)
		command.Requests = append(command.Requests, fleet.Request{Change: change})
	}
	f.state.Apply(f.state.Version.Index+1, 1, &command)
}

func (f *stepFixture) stepClocks(step time.Duration) {
	f.applyChanges(step, fleet.Change{AcceptClockStep: &step})
	f.now = f.now.Add(step)
	f.applyChanges(0)
}

// runSeconds applies changes at the start of each second, and stores the ended intervals after the last.
func (f *stepFixture) runSeconds(count int, changes ...fleet.Change) {
	for range count {
		f.applyChanges(0, changes...)
		if len(f.state.ListActiveClaims(f.now)) > 0 {
			f.tradedSeconds = append(f.tradedSeconds, f.now)
		}
		f.now += 1000
	}
	copied := CopyInputs(f.state, f.now)
	f.inputs.Trades, f.inputs.Horizon, f.inputs.RepeatedUntil = copied.Trades, copied.Horizon, copied.RepeatedUntil
	f.inputs.NewestStepBack = copied.NewestStepBack
	f.service.ObserveStepCount(f.state.Calendar.StepCount)
	f.recordIntervals()
}

// requireStored compares the requested and the metered energy of a trade, before and after the state drops it.
func (f *stepFixture) requireStored(name string, expected ...units.WattHours) {
	f.t.Helper()
	f.runSeconds(1_200)
	for range 2 {
		row := f.listRows()[name]
		require.Equal(f.t, expected, []units.WattHours{row.Requested, row.Metered})
		f.inputs.Trades = nil
	}
}

func TestOrderIsSettledInBothPassesOfAStoredInterval(t *testing.T) {
	for _, startOffset := range []time.Duration{200 * time.Second, 288 * time.Second} {
		f := newStepFixture(t, startOffset)
		f.applyChanges(0, fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 7_200, Duration: 400 * time.Second}})
		for range 2 {
			f.runSeconds(120)
			f.stepClocks(-115 * time.Second)
		}
		f.requireStored("order-1", 800, 800)
	}
}

func TestCallIsSettledInBothPassesOfAStoredInterval(t *testing.T) {
	f := newStepFixture(t, 288*time.Second)
	f.applyChanges(0, fleet.Change{PlaceCall: &fleet.CallRequest{Power: 7_200, Duration: time.Hour}})
	f.runSeconds(30)
	f.stepClocks(-65 * time.Second)
	f.runSeconds(50)
	f.applyChanges(0, fleet.Change{EndCall: 1})
	f.requireStored("call-1", 160, 160)
}

func TestSignalIsSettledInRepeatedTime(t *testing.T) {
	value := fleet.Change{SetSignal: &fleet.SignalValue{Power: 7_200, Timeout: 5 * time.Second}}
	for _, startOffset := range []time.Duration{time.Minute, 280 * time.Second} {
		f := newStepFixture(t, startOffset)
		f.runSeconds(30, value)
		f.stepClocks(-35 * time.Second)
		f.runSeconds(16, value)
		f.requireStored("signal", 100, 100)
	}

	f := newStepFixture(t, time.Minute)
	f.runSeconds(1, value)
	f.runSeconds(10)
	f.stepClocks(-35 * time.Second)
	f.runSeconds(60)
	require.EqualValues(t, 10, f.listRows()["signal"].Requested, "an expired value does not apply again")
}

func TestOrderRequestsNothingInSkippedTime(t *testing.T) {
	for duration, expected := range map[time.Duration]units.WattHours{0: 50, time.Minute: 20, 2 * time.Hour: 50} {
		f := newStepFixture(t, 0)
		f.applyChanges(0, fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 7_200, Duration: duration}})
		f.runSeconds(10)
		f.stepClocks(time.Hour)
		f.runSeconds(10)
		f.stepClocks(-time.Minute)
		f.runSeconds(5)
		f.applyChanges(0, fleet.Change{CancelOrder: 1})
		f.requireStored("order-1", expected, expected)
	}
}

func TestNoIntervalIsStoredWithInputsFromBeforeItsEnd(t *testing.T) {
	f := newFixture(t)
	horizon := f.inputs.Horizon
	f.inputs.Horizon = tradeStart.Add(time.Minute)
	progress, err := f.service.RecordIntervals(t.Context(), horizon, f.copyInputs)
	require.NoError(t, err)
	require.Zero(t, progress)
	require.Empty(t, f.records)
}

// Each pass has 2,000 spans of 1 Wh, which need continuations. The first attempt to store the second one fails.
func TestFailedSaveOfAPassLeavesTheStoredLineWhole(t *testing.T) {
	f := newFixture(t)
	signal := Trade{Kind: KindSignal, Scope: fleetScope}
	for index := range fleet.UnixMilli(2_000) {
		start := tradeStart + 100*index
		signal.Spans = append(signal.Spans, Span{Period: Period{start, start + 100}, Power: 36_000})
	}
	f.inputs.Trades = []Trade{signal}
	f.recordIntervals()
	f.inputs.Trades[0].Pass, f.refusedKey = 1, f.records[recordstore.Settlement][0].Key.WithPart(0)
	period := signal.getExtent().Align()
	require.Error(t, f.service.RecordPeriod(t.Context(), f.inputs, period))
	f.refusedKey = recordstore.Key{}
	require.NoError(t, f.service.RecordPeriod(t.Context(), f.inputs, period))
	lines, err := f.service.ListLines(t.Context(), f.inputs, period)
	require.NoError(t, err)
	require.EqualValues(t, 4_000, lines[0].Requested)
	require.EqualValues(t, 72_000, lines[0].Spans[0].Power)
}

func TestOrderIsSettledInBothPassesDuringAnUpgrade(t *testing.T) {
	f := newStepFixtureAtVersion(t, 288*time.Second, 3)
	f.applyChanges(0, fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 7_200, Duration: 80 * time.Second}})
	f.runSeconds(30)
	f.stepClocks(-65 * time.Second)
	f.runSeconds(10)
	f.requireStored("order-1", 160, 160)
}

func TestLineOfAnEarlierReleaseGetsNoRunAgain(t *testing.T) {
	f := newFixture(t)
	f.recordIntervals()
	f.inputs.Trades[0].RunNumber = 2
	require.EqualValues(t, 8_000, f.listRows()["order-1"].Requested)
}

func TestOrderInRepeatedTimeDisplacesNoStoredSchedule(t *testing.T) {
	f := newFixture(t)
	order := f.inputs.Trades[0]
	order.Spans[0].Power = 0
	spans := []Span{{Period: order.getExtent(), Power: 7_200}}
	f.inputs.Trades = []Trade{{Kind: KindSchedule, ID: 1, Scope: fleetScope, Spans: spans}}
	f.recordIntervals()
	f.inputs.Trades = append(f.inputs.Trades, order)
	f.service.ObserveStepCount(1)
	f.recordIntervals()
	require.EqualValues(t, 7_200, f.listRows()["schedule-1"].Metered)
}

// The sites are cut off before the step, so no reading shows that the second pass of the order is missing.
func TestBacklogOfRepeatedTimeUpdatesAnExactLine(t *testing.T) {
	f := newStepFixture(t, time.Minute)
	f.applyChanges(0, fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 7_200, Duration: 30 * time.Second}})
	f.runSeconds(10)
	f.stepClocks(-40 * time.Second)
	f.runSeconds(30)
	all := f.tradedSeconds
	f.tradedSeconds = all[:10]
	f.runSeconds(600)
	require.EqualValues(t, 20, f.listRows()["order-1"].Metered)
	f.tradedSeconds, f.backlogCount = all, 20
	f.runSeconds(10)
	require.EqualValues(t, 60, f.listRows()["order-1"].Metered)
}

// A schedule sells 60 Wh. Before its interval is stored, calendar time steps back and an order runs in its time.
func TestOrderInRepeatedTimeDisplacesNoUnstoredSchedule(t *testing.T) {
	// The key is the second before the step at which the order starts. With 40 it starts after the step.
	for orderSecond, expectedDisplaced := range map[int]int{40: 0, 35: 0, 20: 20} {
		f := newStepFixture(t, time.Minute)
		intervals := []fleet.ScheduleInterval{{Start: f.now, End: f.now.Add(30 * time.Second), Power: 7_200}}
		f.state.Schedules.Open = []fleet.Schedule{{ID: 1, Scope: fleetScope, Intervals: intervals}}
		f.state.Schedules.LastID = 1
		order := fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 7_200, Duration: 30 * time.Second}}
		f.runSeconds(orderSecond)
		if orderSecond < 40 {
			f.applyChanges(0, order)
			f.runSeconds(40 - orderSecond)
		}
		f.stepClocks(-40 * time.Second)
		if orderSecond == 40 {
			f.applyChanges(0, order)
		}
		f.runSeconds(600)
		rows := f.listRows()
		require.EqualValues(t, expectedDisplaced, rows["schedule-1"].Displaced, "order at %d s", orderSecond)
		require.EqualValues(t, 60-expectedDisplaced, rows["schedule-1"].Metered, "order at %d s", orderSecond)
		require.EqualValues(t, 60, rows["order-1"].Metered, "order at %d s", orderSecond)
	}
}
