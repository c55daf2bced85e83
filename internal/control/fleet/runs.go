package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// RunPeriod is a period of calendar time in which a call or an order ran, and no clock step moved its start.
type RunPeriod struct{ Start, End UnixMilli }

// EarlierRuns holds the period before each accepted clock step that moved the start of a call or an order (R6).
// Each is dated like the readings that were taken in it.
type EarlierRuns []RunPeriod

// listRuns returns all runs in the order of elapsed time. Their lengths add up to that of moved, which is the period
// from the moved start to the end.
func (r EarlierRuns) listRuns(moved RunPeriod) []RunPeriod {
	for _, run := range r {
		moved.Start += run.End - run.Start
	}
	return append(slices.Clone(r), moved)
}

// cutLastRun ends the last of runs at steppedAt, which is the last calendar time before a step.
func cutLastRun(runs []RunPeriod, steppedAt UnixMilli) EarlierRuns {
	last := &runs[len(runs)-1]
	last.End = max(min(last.End, steppedAt), last.Start)
	return runs
}

// ListRuns returns the periods in which the order ran or will run. Without an end, the last one is unbounded.
func (o *Order) ListRuns() []RunPeriod {
	start := o.GetRunStart().Add(o.SkippedTime)
	return o.EarlierRuns.listRuns(RunPeriod{start, o.limitToEnd(cmp.Or(o.ClosedAt, math.MaxInt64))})
}

// ListRuns returns the periods in which the call ran or will run.
func (c *Call) ListRuns() []RunPeriod { return c.EarlierRuns.listRuns(RunPeriod{c.Start, c.End}) }

// GetExtent returns the shortest period that contains all runs of the call.
func (c *Call) GetExtent() RunPeriod {
	runs := c.ListRuns()
	extent := runs[0]
	for _, run := range runs[1:] {
		extent = RunPeriod{min(extent.Start, run.Start), max(extent.End, run.End)}
	}
	return extent
}

// shiftCalls moves the active calls and the refill with a step of calendar time, as both last an elapsed time (R6).
// steppedAt is the last calendar time before the step.
func (s *State) shiftCalls(steppedAt UnixMilli, step time.Duration) {
	active := s.Calls.ListActive()
	for index := range active {
		call := &active[index]
		call.EarlierRuns = cutLastRun(call.ListRuns(), steppedAt)
		if s.RecordsClockSteps() {
			call.StepCount++
		}
		shiftTimes(step, &call.Start, &call.End, &call.Run.SampledUntil)
	}
	for index := range s.Calls {
		shiftTimes(step, &s.Calls[index].RefillDeadline)
	}
	shiftTimes(step, &s.Refill.OverridesAt, &s.Refill.FullPowerAt, &s.Refill.Deadline, &s.Refill.DefersUntil)
	shiftTimes(step, &s.PendingCommitment.OverridesAt)
	for index := range s.Refill.Earlier {
		part := &s.Refill.Earlier[index]
		shiftTimes(step, &part.OverridesAt, &part.FullPowerAt, &part.Deadline)
	}
}
