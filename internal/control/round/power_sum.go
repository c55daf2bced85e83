package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// powerSum is the sum of timetables that have one origin.
type powerSum struct {
	initial units.Watts
	// steps ascend by offset. No difference is zero.
	steps []powerStep
}

type powerStep struct {
	offset     time.Duration
	difference units.Watts
}

// add adds timetable to the sum if sign is 1, and removes it if sign is -1.
func (s *powerSum) add(timetable *lease.Timetable, sign units.Watts) {
	s.initial += sign * timetable.Initial
	previous := timetable.Initial
	for _, change := range timetable.Changes {
		position, exists := s.findStep(change.Offset)
		if !exists {
			s.steps = slices.Insert(s.steps, position, powerStep{offset: change.Offset})
		}
		s.steps[position].difference += sign * (change.Power - previous)
		if s.steps[position].difference == 0 {
			s.steps = slices.Delete(s.steps, position, position+1)
		}
		previous = change.Power
	}
}

// replace removes previous from the sum and adds next. It skips their common start.
func (s *powerSum) replace(previous, next lease.Timetable) {
	for previous.Initial == next.Initial && len(previous.Changes) > 0 && len(next.Changes) > 0 &&
		previous.Changes[0] == next.Changes[0] {
		previous.Initial, next.Initial = next.Changes[0].Power, next.Changes[0].Power
		previous.Changes, next.Changes = previous.Changes[1:], next.Changes[1:]
	}
	s.add(&previous, -1)
	s.add(&next, 1)
}

func (s *powerSum) findStep(offset time.Duration) (position int, exists bool) {
	return slices.BinarySearchFunc(s.steps, offset, func(step powerStep, offset time.Duration) int {
		return cmp.Compare(step.offset, offset)
	})
}

func (s *powerSum) getPower(offset time.Duration) units.Watts {
	power := s.initial
	for _, step := range s.steps {
		if step.offset > offset {
			break
		}
		power += step.difference
	}
	return power
}

// getNextChange returns the offset of the first change after offset, or lease.Never.
func (s *powerSum) getNextChange(offset time.Duration) time.Duration {
	if position, _ := s.findStep(offset + 1); position < len(s.steps) {
		return s.steps[position].offset
	}
	return lease.Never
}
