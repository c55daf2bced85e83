package dst

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/siteconfig"
)

// siteHost is the machine and the battery of a site.
type siteHost struct {
	host
	siteTruth
	readingTruth
	sim        *simulation
	definition fleet.SiteDefinition
	// load is the building's constant consumption.
	load units.Watts
	// index is valid once the site's registration is committed.
	index         units.SiteIndex
	battery       *simulated.Battery
	batteryEvents []siteconfig.BatteryEvent
	// spool holds the unconfirmed readings on the site's disk, and spoolBackup an old copy of that disk.
	spool, spoolBackup []wire.Reading
	// controller is the newest process, which may have stopped.
	controller *siteProcess
	boots      map[lease.BootID]*siteProcess
}

// siteProcess is one process of a site. It drives a site.Site as package siteruntime does, and is its site.Spool.
type siteProcess struct {
	*siteHost
	*process
	bootID     lease.BootID
	logic      *controller.Site
	stepTimer  timer
	schedule   *controller.DialSchedule
	connection *connection
	// receivedAt is the true time of the newest message from a node, and received is that message.
	receivedAt units.Instant
	received   wire.Message
	// readings is indexed by sequence number less 1.
	readings []readingState
	// envelope is nil until this process has applied one.
	envelope *lease.Envelope
}

func (h *siteHost) startController() {
	s := h.sim
	c := &siteProcess{siteHost: h, process: s.newProcess(), bootID: lease.BootID(s.random.Uint64() | 1), schedule: controller.NewDialSchedule(h.definition.ID, len(s.voters))}
	h.controller, h.boots[c.bootID] = c, c
	c.stepTimer = timer{owner: c.process, run: func() { c.callSite(c.logic.HandleTimer) }}
	c.callSite(func(now controller.Time) {
		c.logic = controller.New(now, controller.Config{ID: h.definition.ID, BootID: c.bootID, Battery: h.battery, Spool: c, Record: c.checkRecord})
	})
	c.dialNode()
}

func (c *siteProcess) callSite(call func(controller.Time)) {
	call(controller.Time{Instant: c.readClock(), UnixMilli: c.sim.readWallClock(&c.host).UnixMilli()})
	c.stepTimer.requestCallAt(c.convertToTrue(c.logic.GetDeadline()))
}

func (c *siteProcess) receiveMessage(message wire.Message) {
	c.receivedAt, c.received = c.sim.now, message
	c.callSite(func(now controller.Time) { c.logic.HandleMessage(now, message) })
}

func (c *siteProcess) dialNode() {
	s := c.sim
	n := s.voters[c.schedule.StartAttempt(c.readClock())].node
	if s.isCut(&c.host, &n.host) || s.isCut(&n.host, &c.host) {
		s.scheduleAfter(c.process, controller.DialInterval, c.dialNode)
		return
	}
	s.scheduleAfter(c.process, 2*c.latency, func() {
		if n.isStopped {
			s.scheduleAfter(c.process, c.schedule.EndAttempt(c.readClock(), false), c.dialNode)
			return
		}
		c.connection = &connection{
			sim: s, controller: c, node: n,
			toNode: stream{from: &c.host, to: &n.host, receiver: n.process},
			toSite: stream{from: &n.host, to: &c.host, receiver: c.process},
		}
		c.callSite(func(now controller.Time) { c.logic.HandleConnect(now, c.connection) })
	})
}

func (c *siteProcess) endConnection() {
	c.connection = nil
	c.sim.scheduleAfter(c.process, c.schedule.EndAttempt(c.readClock(), true), c.dialNode)
}

// AppendReading implements site.Spool.
func (c *siteProcess) AppendReading(reading wire.Reading) { c.spool = append(c.spool, reading) }

// ConfirmReadings implements site.Spool.
func (c *siteProcess) ConfirmReadings(saved []wire.SequenceRange) {
	c.spool = slices.DeleteFunc(c.spool, func(reading wire.Reading) bool {
		isConfirmed := containsReading(saved, &reading)
		if isConfirmed && !c.getReadingState(&reading).isStored {
			reportViolation("T1", "%s discards reading %d, which is not stored", c.definition.ID, reading.Sequence)
		}
		return isConfirmed
	})
}

// LoadBacklog implements site.Spool.
func (c *siteProcess) LoadBacklog(excluded []wire.SequenceRange, done func(controller.Time, []wire.Reading, error)) error {
	var readings []wire.Reading
	for index := 0; index < len(c.spool) && len(readings) < wire.MaxBacklogReadings; index++ {
		if !containsReading(excluded, &c.spool[index]) {
			readings = append(readings, c.spool[index])
		}
	}
	c.sim.scheduleAfter(c.process, time.Millisecond, func() { c.callSite(func(now controller.Time) { done(now, readings, nil) }) })
	return nil
}

// IsNearlyFull implements site.Spool.
func (c *siteProcess) IsNearlyFull() bool { return false }

func containsReading(ranges []wire.SequenceRange, reading *wire.Reading) bool {
	return slices.ContainsFunc(ranges, func(r wire.SequenceRange) bool {
		return r.BootID == reading.BootID && r.First <= reading.Sequence && reading.Sequence <= r.Last
	})
}

// killProcess stops the process. Its host closes the connection.
func (c *siteProcess) killProcess() {
	c.isStopped = true
	if c.connection != nil {
		c.connection.Abort(nil)
	}
}
