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
