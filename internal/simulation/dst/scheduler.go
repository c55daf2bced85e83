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
	// random is the stream from which run draws.
	random *rand.Rand
	run    func()
}

// scheduler holds the true time, the event queue and the only source of randomness.
type scheduler struct {
	// random is the stream of the running event, or else of the script.
	random *rand.Rand
	// hasSeparateStreams gives the bursts, and each action, request, process and link, a stream of its own. A change of
	// the product then moves no fault or request of a seed.
	hasSeparateStreams bool
	now                units.Instant
	// events is sorted by descending time. Most new events are due soon, so insertion scans from the end.
	events     []event
	eventCount int
}

// forkStream returns a new stream that costs the present one a single draw. Without hasSeparateStreams, it returns the
// present one.
func (s *scheduler) forkStream() *rand.Rand {
	if !s.hasSeparateStreams {
		return s.random
	}
	return rand.New(rand.NewPCG(s.random.Uint64(), 0))
}

// useStream makes random the present stream, and returns a function that restores the previous one.
func (s *scheduler) useStream(random *rand.Rand) (restore func()) {
	previous := s.random
	s.random = random
	return func() { s.random = previous }
}

// scheduleAt queues run. Events with equal times run in the order in which they were queued. run draws from the stream
// of owner, or else from the present one.
func (s *scheduler) scheduleAt(owner *process, at units.Instant, run func()) {
	at = max(at, s.now)
	index := len(s.events)
	for index > 0 && s.events[index-1].at <= at {
		index--
	}
	random := s.random
	if owner != nil {
		random = owner.random
	}
	s.events = slices.Insert(s.events, index, event{at: at, owner: owner, random: random, run: run})
}

func (s *scheduler) scheduleAfter(owner *process, delay time.Duration, run func()) {
	s.scheduleAt(owner, s.now.Add(delay), run)
}

func (s *scheduler) runUntil(end units.Instant) {
	defer s.useStream(s.random)()
	for len(s.events) > 0 && s.events[len(s.events)-1].at <= end {
		next := s.events[len(s.events)-1]
		s.now, s.events = next.at, s.events[:len(s.events)-1]
		switch owner := next.owner; {
		case owner != nil && owner.isStopped:
		case owner != nil && owner.isPaused:
			owner.deferred = append(owner.deferred, next.run)
		default:
			s.eventCount++
			s.random = next.random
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
