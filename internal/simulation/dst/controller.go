package dst

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/device/simulated"
	"zephra.example/zephra/internal/site/dialer"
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
	index   units.SiteIndex
	battery *simulated.Battery
	// statedStartDelay replaces that of the nameplate, unless it is zero.
	statedStartDelay time.Duration
	// statedError is added to the measurement error of the nameplate.
	statedError   units.WattHours
	batteryEvents []siteconfig.BatteryEvent
	// spool holds the unconfirmed readings on the site's disk, and spoolBackup an old copy of that disk.
	spool, spoolBackup []wire.Reading
	stopMarker         stopMarker
	// sourceAddress is empty, like the address that a node sees, unless the site is behind a proxy.
	sourceAddress string
	// controller is the newest process, which may have stopped.
	controller *siteProcess
	boots      map[lease.BootID]*siteProcess
	// evidence is nil unless the run checks tracking.
	evidence *evidenceObserver
}

// siteProcess is one process of a site. It drives a site.Site as package siteruntime does, and is its site.Spool.
type siteProcess struct {
	*siteHost
	*process
	bootID    lease.BootID
	logic     *controller.Site
	stepTimer timer
	dialer    *dialer.Dialer
	// connections holds those that this process has not closed.
	connections []*connection
	// receivedAt is the true time of the newest message from a node.
	receivedAt units.Instant
	// readings is indexed by sequence number less 1.
	readings []readingState
	// envelope is nil until this process has applied one.
	envelope *lease.Envelope
}

func (h *siteHost) startController() {
	s := h.sim
	c := &siteProcess{siteHost: h, process: s.newProcess(), bootID: lease.BootID(s.random.Uint64() | 1)}
	defer s.useStream(c.random)()
	h.controller, h.boots[c.bootID] = c, c
	c.stepTimer = timer{owner: c.process, run: func() { c.callSite(c.dialer.HandleTimer) }}
	c.callSite(func(now controller.Time) {
		c.logic = controller.New(
			now,
			controller.Config{
				BootID: c.bootID, Battery: h.getDevice(), Spool: c, Record: c.checkRecord, StopMarker: &h.stopMarker,
			},
		)
		c.dialer = dialer.New(now.Instant, dialer.Config{
			SiteID: h.definition.ID, NodeCount: len(s.machines), HasSpare: true, Site: c.logic, Network: c,
		})
	})
}

func (c *siteProcess) callSite(call func(controller.Time)) {
	call(controller.Time{Instant: c.readClock(), UnixMilli: c.sim.readWallClock(&c.host).UnixMilli()})
	c.stepTimer.requestCallAt(c.convertToTrue(c.dialer.GetDeadline()))
}

// getSession returns the connection of the site's session, or nil.
func (c *siteProcess) getSession() *connection {
	session, _ := c.dialer.GetSession().(*connection)
	return session
}

// Dial implements dialer.Network.
func (c *siteProcess) Dial(link *dialer.Link) dialer.Connection {
	opened := &connection{sim: c.sim, controller: c, link: link}
	binary.LittleEndian.PutUint64(opened.secret[:], c.sim.random.Uint64())
	binary.LittleEndian.PutUint64(opened.secret[len(opened.secret)/2:], c.sim.random.Uint64())
	c.connections = append(c.connections, opened)
	opened.sendSYN()
	return opened
}

// ReserveSocket implements dialer.Network.
func (c *siteProcess) ReserveSocket() bool { return true }

// ReleaseSocket implements dialer.Network.
func (c *siteProcess) ReleaseSocket() {}

// ReportFailure implements dialer.Network.
func (c *siteProcess) ReportFailure(nodeIndex int, reason error) {
	if errors.Is(reason, controller.ErrRevoked) {
		c.offlineDeadline = 0
	}
	if c.sim.trace != nil {
		c.sim.writeTrace("%s has lost address %d: %v", c.definition.ID, nodeIndex, reason)
	}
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
func (c *siteProcess) LoadBacklog(
	excluded []wire.SequenceRange,
	done func(controller.Time, []wire.Reading, error),
) error {
	var readings []wire.Reading
	for index := 0; index < len(c.spool) && len(readings) < wire.MaxBacklogReadings; index++ {
		if !containsReading(excluded, &c.spool[index]) {
			readings = append(readings, c.spool[index])
		}
	}
	c.sim.scheduleAfter(
		c.process,
		time.Millisecond,
		func() { c.callSite(func(now controller.Time) { done(now, readings, nil) }) },
	)
	return nil
}

// SetCenter implements site.Spool. The simulation has no recovery.
func (c *siteProcess) SetCenter(wire.Center) {}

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
	for len(c.connections) > 0 {
		c.connections[0].Abort(nil)
	}
}
