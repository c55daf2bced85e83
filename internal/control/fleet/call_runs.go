package fleet

import (
	"slices"
	"time"
)

// CallRun is a period of calendar time in which a call ran, and no clock step was accepted.
type CallRun struct{ Start, End UnixMilli }

// ListRuns returns the periods in which the call ran or will run, in the order of elapsed time. Each is dated like the
// readings that were taken in it. Their lengths add up to the time from Start to End.
func (c *Call) ListRuns() []CallRun {
	last := CallRun{c.Start, c.End}
	for _, run := range c.EarlierRuns {
		last.Start += run.End - run.Start
	}
	return append(slices.Clone(c.EarlierRuns), last)
}

// GetExtent returns the shortest period that contains all runs of the call.
func (c *Call) GetExtent() CallRun {
	runs := c.ListRuns()
	extent := runs[0]
	for _, run := range runs[1:] {
		extent = CallRun{min(extent.Start, run.Start), max(extent.End, run.End)}
	}
	return extent
}

// shiftCalls moves the active calls and the refill with a step of calendar time, as both last an elapsed time (R6).
// steppedAt is the last calendar time before the step.
func (s *State) shiftCalls(steppedAt UnixMilli, step time.Duration) {
	shift := func(times ...*UnixMilli) {
		for _, at := range times {
			if *at != 0 {
				*at = at.Add(step)
			}
		}
	}
	active := s.Calls.ListActive()
	for index := range active {
		call := &active[index]
		runs := call.ListRuns()
		last := &runs[len(runs)-1]
		last.End = max(min(last.End, steppedAt), last.Start)
		call.EarlierRuns = runs
		shift(&call.Start, &call.End, &call.Run.SampledUntil)
	}
	shift(&s.Refill.OverridesAt, &s.Refill.FullPowerAt, &s.Refill.Deadline)
	for index := range s.Refill.Earlier {
		part := &s.Refill.Earlier[index]
		shift(&part.OverridesAt, &part.FullPowerAt, &part.Deadline)
	}
}
