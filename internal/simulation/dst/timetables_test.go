package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func runStepScript(t *testing.T, regionCount int, script func(*stepRun)) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 1, nil, func(s *simulation) {
		s.regionCount = regionCount
		script(startStepRun(s))
	})
	require.NoError(t, err)
}

func (r *stepRun) assertPower(t *testing.T, expected units.Watts) {
	t.Helper()
	require.InDelta(t, int64(expected), int64(r.sumPower()), float64(r.ratedPower/1000), "at %v", time.Duration(r.now))
}

func TestDenseScheduleRunsThroughAStall(t *testing.T) {
	runStepScript(t, 1, func(r *stepRun) {
		r.submitChange(fleet.Change{CancelOrder: r.requests[len(r.requests)-1].result.Order})
		start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(2 * time.Second)
		request := &fleet.ScheduleRequest{Reference: "dense"}
		for index := range units.Watts(30) {
			end := start.Add(time.Second)
			interval := fleet.ScheduleInterval{Start: start, End: end, Power: (1 + index%3) * r.ratedPower / 20}
			request.Intervals, start = append(request.Intervals, interval), end
		}
		r.submitChange(fleet.Change{SetSchedule: request})
		r.scheduleStall(time.Second)
		r.runFor(2500 * time.Millisecond)
		for _, interval := range request.Intervals {
			r.assertPower(t, interval.Power)
			r.runFor(time.Second)
		}
	})
}

func TestEverySignalTimesOutDuringAStall(t *testing.T) {
	runStepScript(t, 8, func(r *stepRun) {
		r.submitChange(fleet.Change{CancelOrder: r.requests[len(r.requests)-1].result.Order})
		regions := r.findLeader().control.State.Regions
		require.GreaterOrEqual(t, len(regions), 5)
		for _, region := range regions {
			value := &fleet.SignalValue{Region: region, Power: r.ratedPower / 200, Timeout: 5 * time.Second}
			r.submitChange(fleet.Change{SetSignal: value})
			r.runFor(200 * time.Millisecond)
		}
		r.scheduleStall(time.Second)
		r.runFor(time.Second)
		require.Greater(t, r.sumPower(), r.ratedPower/100)
		r.runFor(4500 * time.Millisecond)
		r.assertPower(t, 0)
	})
}

func TestNewSplitKeepsAHeldOrderWithinItsTolerance(t *testing.T) {
	runStepScript(t, 1, func(r *stepRun) {
		// The return of killed controllers leaves their power with the other sites, until the next split.
		r.killControllers()
		r.runFor(6 * time.Second)
		for _, h := range r.affected {
			h.startController()
		}
		r.runFor(10 * time.Second)
		require.Zero(t, r.affected[0].battery.ComputeState().Power)
		for range time.Minute / (20 * time.Millisecond) {
			r.runFor(20 * time.Millisecond)
			require.InEpsilon(t, int64(r.order), int64(r.sumPower()), 0.01, "at %v", time.Duration(r.now))
		}
		require.Positive(t, r.affected[0].battery.ComputeState().Power)
	})
}

func TestRechargeIsCompensatedWithoutARoundTrip(t *testing.T) {
	runStepScript(t, 1, func(r *stepRun) {
		var updates []fleet.ReserveUpdate
		for _, h := range r.affected[:2] {
			h.setChargePercent(50)
			deficit := units.WattHours(float64(h.definition.RatedPower) * (10 * time.Second).Hours())
			reserve := &fleet.Amount{Energy: h.definition.Capacity/2 + deficit}
			updates = append(updates, fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: reserve})
		}
		r.runFor(10 * time.Second)
		r.submitChange(fleet.Change{SetReserves: updates})
		_, maxMiss := r.measureSettling(30 * time.Second)
		require.Less(t, maxMiss, 2*sweepDelay)
	})
}
