package dst

import (
	"math/rand/v2"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// event is a call at a true time. If owner is set, the call is subject to that process's crash and pauses.
type event struct {
	at    units.Instant
	owner *process
	run   func()
}

// scheduler holds the true time, the event queue and the only source of randomness.
type scheduler struct {
	random *rand.Rand
	now    units.Instant
	// events is sorted by descending time. Most new events are due soon, so insertion scans from the end.
	events     []event
	eventCount int
}

// scheduleAt queues run. Events with equal times run in the order in which they were queued.
func (s *scheduler) scheduleAt(owner *process, at units.Instant, run func()) {
	at = max(at, s.now)
	index := len(s.events)
	for index > 0 && s.events[index-1].at <= at {
		index--
	}
	s.events = slices.Insert(s.events, index, event{at: at, owner: owner, run: run})
}

func (s *scheduler) scheduleAfter(owner *process, delay time.Duration, run func()) {
	s.scheduleAt(owner, s.now.Add(delay), run)
}

func (s *scheduler) runUntil(end units.Instant) {
	for len(s.events) > 0 && s.events[len(s.events)-1].at <= end {
		next := s.events[len(s.events)-1]
		s.now, s.events = next.at, s.events[:len(s.events)-1]
		switch owner := next.owner; {
		case owner != nil && owner.isStopped:
		case owner != nil && owner.isPaused:
			owner.deferred = append(owner.deferred, next.run)
		default:
			s.eventCount++
			next.run()
		}
	}
	s.now = end
}

func (s *scheduler) drawBool(probability float64) bool { return s.random.Float64() < probability }

func (s *scheduler) drawFloat(low, high float64) float64 { return low + (high-low)*s.random.Float64() }

// drawDuration returns a uniform duration up to one of limits, which is itself drawn uniformly.
func (s *scheduler) drawDuration(limits ...time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(drawElement(s.random, limits...))))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
