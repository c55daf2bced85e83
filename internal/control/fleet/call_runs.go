package fleet

import "time"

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
		call.EarlierRuns = cutLastRun(call.ListRuns(), steppedAt)
		shift(&call.Start, &call.End, &call.Run.SampledUntil)
	}
	shift(&s.Refill.OverridesAt, &s.Refill.FullPowerAt, &s.Refill.Deadline)
	for index := range s.Refill.Earlier {
		part := &s.Refill.Earlier[index]
		shift(&part.OverridesAt, &part.FullPowerAt, &part.Deadline)
	}
}
