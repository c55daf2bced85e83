package synthetic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/session"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// drainBatchSize is the most sessions that a shard drains between two slots.
	drainBatchSize = 256
	// eventsPerClockRead saves system calls, and leaves the clock at most about 0.1 ms behind.
	eventsPerClockRead = 8
)

// shard runs both ends of the links of some sites on one goroutine.
type shard struct {
	config      *Config
	table       *session.Table
	controlFile *os.File
	control     controlState
	random      *rand.Rand
	wheel       wheel
	// now and wallTime are the host's clocks at the start of the newest eventsPerClockRead events.
	now        units.Instant
	wallTime   time.Time
	eventCount int
	totals     *totalsRecorder
	// sessions holds the connections that the gateway has accepted, until the sweep after their close.
	sessions                     []*connection
	handshakeInterval            time.Duration
	nextHandshakeAt, nextSweepAt units.Instant
	coder                        wire.Coder
	// reusable holds the messages that a session does not retain.
	reusable []wire.Message
	// frames is a buffer, and draining holds the connections that were taken from queue.
	frames   []byte
	draining []*connection
	// readThrough is a units.Instant before which every event has run.
	readThrough atomic.Int64

	// queueMutex protects queue, the connections whose sessions have requested a drain.
	queueMutex sync.Mutex
	queue      []*connection
}

func newShard(config *Config, table *session.Table, controlFile *os.File, recorder history.Recorder) *shard {
	return &shard{
		config: config, table: table, controlFile: controlFile, control: newControlState(config.CohortCount),
		random: rand.New(rand.NewPCG(rand.Uint64(), 0)), totals: newTotalsRecorder(config, recorder),
		reusable: []wire.Message{new(wire.Report), new(wire.Status)},
	}
}

// run starts the sites of unstarted at the rate of the handshakes, and runs them until ctx ends.
func (s *shard) run(ctx context.Context, unstarted []Site) error {
	nextStartAt, siteCount := clock.Now(), len(unstarted)
	s.wheel.nextSlot = nextStartAt / slotDuration
	for ctx.Err() == nil {
		if _, err := s.controlFile.ReadAt(s.control, 0); err != nil {
			return fmt.Errorf("read %s: %w", s.config.ControlFile, err)
		}
		now, dueAt := s.readClocks(), s.wheel.getNextTime()
		if now >= dueAt {
			s.table.RecordLag(now, dueAt)
			s.totals.recordLag(now.Sub(dueAt))
			s.wheel.runSlot(s.handleEvent)
			s.readThrough.Store(int64(dueAt))
		}
		if !s.control.isStarted() {
			nextStartAt = now
		}
		for ; len(unstarted) > 0 && nextStartAt < dueAt && s.control.isStarted(); unstarted = unstarted[1:] {
			// Sites that start together are adjacent in memory, so they also report together.
			phase := lease.ReportInterval * time.Duration(siteCount-len(unstarted)) / time.Duration(siteCount)
			if err := s.startSite(&unstarted[0], phase); err != nil {
				return fmt.Errorf("site %q: %w", unstarted[0].ID, err)
			}
			nextStartAt = nextStartAt.Add(s.handshakeInterval)
		}
		s.sweepSessions(now)
		s.drainSessions()
		s.totals.writeChanges(clock.Now())
		if len(s.draining) == 0 {
			time.Sleep(s.wheel.getNextTime().Sub(clock.Now()))
		}
	}
	return nil
}

func (s *shard) readClocks() units.Instant {
	s.now, s.wallTime = clock.Now(), time.Now()
	return s.now
}

func (s *shard) countEvent() {
	if s.eventCount++; s.eventCount%eventsPerClockRead == 0 {
		s.readClocks()
	}
}

func (s *shard) handleEvent(due *event) {
	s.countEvent()
	switch c := due.connection; due.kind {
	case siteTimer:
		due.site.handleTimer(due.dueAt)
	case backlogLoaded:
		due.site.deliverBacklog()
	case sessionTimer:
		c.handleSessionTimer(due.dueAt)
	case connected:
		c.handleConnect()
	case authenticated:
		c.handleHandshake()
	case segmentArrived:
		c.handleSegment(due.direction)
	case datagramArrived:
		c.handleDatagram(due.direction, due.packet)
	}
}

func (s *shard) sweepSessions(now units.Instant) {
	if now < s.nextSweepAt {
		return
	}
	s.nextSweepAt = now.Add(sweepInterval)
	s.sessions = slices.DeleteFunc(s.sessions, func(c *connection) bool { return c.isClosedAtNode })
	for _, c := range s.sessions {
		c.session.RefuseIfSilent(now)
	}
}

func (s *shard) drainSessions() {
	if len(s.draining) == 0 {
		s.queueMutex.Lock()
		s.draining, s.queue = s.queue, s.draining
		s.queueMutex.Unlock()
	}
	count := min(len(s.draining), drainBatchSize)
	for _, c := range s.draining[:count] {
		s.countEvent()
		c.isQueued.Store(false)
		c.flushSession()
	}
	s.draining = s.draining[count:]
}

// scheduleTimer adds timer, unless the event at scheduledAt is as early. An event whose time differs from scheduledAt
// has been replaced.
func (s *shard) scheduleTimer(scheduledAt *units.Instant, timer event) {
	if *scheduledAt == 0 || timer.dueAt < *scheduledAt {
		*scheduledAt = timer.dueAt
		s.wheel.addEvent(timer)
	}
}
