package synthetic

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/dialer"
)

// site is the controller.Spool and the dialer.Network of one synthetic site. It knows only its own gateway.
type site struct {
	shard *shard
	id    string
	// clock has only the drift.
	clock       *clock.Clock
	clockOffset time.Duration
	battery     *simulated.Battery
	dialer      *dialer.Dialer
	timerAt     units.Instant
	paths       [2]path
	observer
	spool []wire.Reading
	// finishLoad is set from LoadBacklog until its event.
	finishLoad func(controller.Time)
}

// startSite starts a site whose reports are due at phase, modulo the report interval.
func (s *shard) startSite(settings *Site, phase time.Duration) (err error) {
	started := &site{
		shard:       s,
		id:          settings.ID,
		clock:       clock.New(0, settings.ClockDriftPPM),
		clockOffset: settings.ClockOffset,
	}
	started.observer = newObserver(settings, s.totals)
	started.battery, err = simulated.New(simulated.Config{
		SiteID: settings.ID, Parameters: settings.Battery, Now: func() units.Instant { return s.now },
		ConvertToTrue: started.clock.ConvertToHost,
		ReadWall:      started.readWall, SaveState: func(simulated.State) error { return nil },
	}, simulated.State{})
	if err != nil {
		return err
	}
	started.callSite(func(now controller.Time) {
		logic := controller.New(now, controller.Config{
			BootID: s.drawBootID(phase), Battery: started.battery, Spool: started,
			Record: started.handleRecord,
		})
		started.dialer = dialer.New(now.Instant, dialer.Config{
			SiteID: settings.ID, NodeCount: 1, Site: logic, Network: started,
		})
	})
	return nil
}

// drawBootID returns an ID from which a controller that starts now derives phase.
func (s *shard) drawBootID(phase time.Duration) lease.BootID {
	delay := (phase + lease.ReportInterval - time.Duration(s.now)%lease.ReportInterval) % lease.ReportInterval
	return lease.BootID(delay) + lease.BootID(lease.ReportInterval)*(1+lease.BootID(s.random.Uint32()))
}

func (s *site) readWall() time.Time { return s.shard.wallTime.Add(s.clockOffset) }

// callSite runs call, observes the battery, and sets the timer to the next step of the site or of its battery.
func (s *site) callSite(call func(controller.Time)) {
	call(controller.Time{Instant: s.clock.ConvertFromHost(s.shard.now), UnixMilli: s.readWall().UnixMilli()})
	state := s.battery.ComputeState()
	s.observeBattery(&state)
	deadline := s.clock.ConvertToHost(s.dialer.GetDeadline())
	if state.Target != 0 {
		deadline = min(deadline, state.Until, cmp.Or(state.NextStepAt, deadline))
	}
	s.shard.scheduleTimer(&s.timerAt, event{kind: siteTimer, site: s, dueAt: deadline})
}

func (s *site) handleTimer(dueAt units.Instant) {
	if dueAt == s.timerAt {
		s.timerAt = 0
		s.callSite(s.dialer.HandleTimer)
	}
}

// AppendReading implements controller.Spool.
func (s *site) AppendReading(reading wire.Reading) { s.spool = append(s.spool, reading) }

// ConfirmReadings implements controller.Spool.
func (s *site) ConfirmReadings(saved []wire.SequenceRange) { s.spool = deleteReadings(s.spool, saved) }

// deleteReadings needs no boot IDs, because a synthetic site never restarts.
func deleteReadings(readings []wire.Reading, ranges []wire.SequenceRange) []wire.Reading {
	for _, deleted := range ranges {
		readings = slices.DeleteFunc(readings, func(reading wire.Reading) bool {
			return deleted.First <= reading.Sequence && reading.Sequence <= deleted.Last
		})
	}
	return readings
}

// LoadBacklog implements controller.Spool.
func (s *site) LoadBacklog(excluded []wire.SequenceRange, done func(controller.Time, []wire.Reading, error)) error {
	readings := deleteReadings(slices.Clone(s.spool), excluded)
	readings = readings[:min(len(readings), wire.MaxBacklogReadings)]
	s.finishLoad = func(now controller.Time) { done(now, readings, nil) }
	s.shard.wheel.addEvent(event{kind: backlogLoaded, site: s})
	return nil
}

func (s *site) deliverBacklog() {
	if finishLoad := s.finishLoad; finishLoad != nil {
		s.finishLoad = nil
		s.callSite(finishLoad)
	}
}

// IsNearlyFull implements controller.Spool.
func (*site) IsNearlyFull() bool { return false }

// SetCenter implements controller.Spool. Synthetic sites meet no recovery.
func (*site) SetCenter(wire.Center) {}

// Dial implements dialer.Network.
func (s *site) Dial(link *dialer.Link) dialer.Connection {
	c := &connection{site: s, link: link}
	c.scheduleRoundTrip(connected, s.shard.now)
	return c
}

// FindNode implements dialer.Network.
func (*site) FindNode(string) (nodeIndex int, exists bool) { return 0, false }

// OpenWatch implements dialer.Network. The dialer watches only a node that FindNode has found.
func (*site) OpenWatch(int) dialer.WatchSocket { panic("a synthetic site has no watcher") }

// ReserveSocket implements dialer.Network.
func (*site) ReserveSocket() bool { return true }

// ReleaseSocket implements dialer.Network.
func (*site) ReleaseSocket() {}

// ReportFailure implements dialer.Network.
func (*site) ReportFailure(int, error) {}
