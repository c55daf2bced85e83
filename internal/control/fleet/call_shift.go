package fleet

import "time"

// shiftCalls moves the active call by an accepted step of calendar time, because its duration is elapsed time (R6).
func (s *State) shiftCalls(step time.Duration) {
	if call := s.Calls.GetActive(); call != nil {
		call.Start, call.End = call.Start.Add(step), call.End.Add(step)
		call.Run.SampledUntil = max(call.Run.SampledUntil.Add(step), 0)
	}
}
