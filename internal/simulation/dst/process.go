package dst

import (
	"math"
	"math/rand/v2"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// maxDrift keeps the rates of any two clocks within 1% of each other.
const maxDrift = 0.0049

// calendarOrigin is the correct wall time at true time zero.
var calendarOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// process is one run of a node or a site controller. Each has a monotonic clock with its own origin and rate.
type process struct {
	scheduler *scheduler
	random    *rand.Rand
	origin    units.Instant
	drift     float64

	isStopped, isPaused bool
	// deferred holds the events that became due during a pause.
	deferred []func()
}

func (s *scheduler) newProcess() *process {
	drift := drawElement(s.random, -maxDrift, maxDrift, s.drawFloat(-maxDrift, maxDrift))
	origin := units.Instant(time.Minute + s.drawDuration(1000*time.Hour))
	return &process{scheduler: s, random: s.forkStream(), origin: origin, drift: drift}
}

func (p *process) isRunning() bool { return !p.isStopped && !p.isPaused }

func (p *process) readClock() units.Instant {
	return p.origin + p.scheduler.now + units.Instant(float64(p.scheduler.now)*p.drift)
}

// convertToTrue returns a true time at which readClock has reached local, at most 3 ns after the first.
func (p *process) convertToTrue(local units.Instant) units.Instant {
	return units.Instant(math.Ceil(float64(local-p.origin)/(1+p.drift))) + 1
}

func (p *process) resumeEvents() {
	defer p.scheduler.useStream(p.random)()
	deferred := p.deferred
	p.deferred = nil
	for _, run := range deferred {
		if !p.isStopped {
			run()
		}
	}
	p.isPaused = false
}

// timer calls run once at the earliest time that was requested since its last call.
type timer struct {
	owner *process
	run   func()
	dueAt units.Instant
}

func (t *timer) requestCallAt(at units.Instant) {
	if t.dueAt != 0 && t.dueAt <= at {
		return
	}
	t.dueAt = at
	t.owner.scheduler.scheduleAt(t.owner, at, func() {
		if t.dueAt == at {
			t.dueAt = 0
			t.run()
		}
	})
}

func (t *timer) requestCallAfter(delay time.Duration) {
	t.requestCallAt(t.owner.scheduler.now.Add(delay))
}
