package controller

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// Spool is a site's store of unconfirmed readings. Its methods do not block, and take effect in call order.
type Spool interface {
	AppendReading(wire.Reading)
	ConfirmReadings([]wire.SequenceRange)
	// SetCenter precedes the confirmations of a session. A recovered center gets the confirmed readings again.
	SetCenter(wire.Center)
	// LoadBacklog later calls done, serialized with the methods of Site, with the oldest unconfirmed
	// readings outside excluded. It does not call done if it returns an error.
	LoadBacklog(excluded []wire.SequenceRange, done func(Time, []wire.Reading, error)) error
	IsNearlyFull() bool
}

// MaxPreviousReadingAge admits an automatic restart. It is less than the time that another controller of the inverter
// needs to start and to report a discharge, because that one first waits for an election (P6).
const MaxPreviousReadingAge = 10 * time.Second

// Config holds the dependencies of a Site.
type Config struct {
	BootID  lease.BootID
	Battery device.Device
	Spool   Spool
	// StopMarker may be nil. The site then never reports wire.LimitStopped.
	StopMarker StopMarker
	// Record sets the Time and Site of a record, and saves it before it returns.
	Record func(history.Record)
	// HasUnreadInput, if set, reports whether data of the session has arrived that the process has yet to read.
	HasUnreadInput func() bool
	// IsRenewalOverdue, if set, selects wire.FaultRenewalOverdue.
	IsRenewalOverdue func() bool
	// DefersSteps leaves the step that a message needs to the next HandleTimer, so that all messages that arrive during
	// the calls of a slow Battery share one step.
	DefersSteps bool
	// PreviousReading, if set, must be the newest reading with a valid meter of all earlier boots, on the same
	// clock. Its meter epoch continues if the registers do (T2).
	PreviousReading *wire.Reading
	// ExpiredReading replaces a PreviousReading that is older than MaxPreviousReadingAge. Its meter epoch ends.
	ExpiredReading *wire.Reading
	// Balances, if set, belongs to that reading. The Site updates it before each call of Spool.AppendReading.
	Balances *MeterBalances
	// DiscardCheckpoint, if set, leaves the next boot without a PreviousReading, until the next valid reading. The Site
	// calls it while another controller reports the energy since that reading (P6).
	DiscardCheckpoint func()
}

// A timetable can change at any rate, but a node ends a session above 10 unsolicited messages a second and a burst of
// 100. Announcements use half of both, which leaves room for reports and backlogs.
const (
	announcementInterval = 200 * time.Millisecond
	announcementBurst    = 50
)

// Site is one boot of a site controller. It is not safe for concurrent use.
// After each call the caller arranges a call of HandleTimer at GetDeadline.
type Site struct {
	config     Config
	controller *controller
	nextTick   units.Instant
	// deferredStepAt is the arrival of the oldest message that waits for a step, or zero.
	deferredStepAt units.Instant
	// announcedUntil advances by announcementInterval with each Status that answers no message.
	// announceAt is the time of such a Status that the rate limit has delayed, or zero.
	announcedUntil, announceAt units.Instant
	statusSequence             uint64
	// session is nil without a connection, and while that is in suspended.
	session, suspended *session
}

// New stops the battery, unless it recharges, and spools the first reading.
func New(now Time, config Config) *Site {
	s := &Site{config: config, controller: newController(now, config)}
	// The random phase spreads the ticks of sites that start together.
	s.nextTick = now.Instant + units.Instant(uint64(config.BootID)%uint64(lease.ReportInterval))
	s.reportReading()
	return s
}

// GetEnvelope returns the newest envelope that the site has applied.
func (s *Site) GetEnvelope() lease.Envelope { return s.controller.envelope }

// GetBootID returns the ID of this run of the controller.
func (s *Site) GetBootID() lease.BootID { return s.config.BootID }

// GetStatement returns what the site would state now (D3), and the instant of the origin of that statement.
func (s *Site) GetStatement() (wire.Statement, units.Instant) {
	return s.controller.createStatement(), s.controller.regulator.sampledAt.Instant
}

// GetDeadline returns the time of the next call of HandleTimer.
func (s *Site) GetDeadline() units.Instant {
	return s.controller.limitDeadline(
		min(s.nextTick, cmp.Or(s.deferredStepAt, s.nextTick), cmp.Or(s.announceAt, s.nextTick)))
}

// HandleTimer runs the control step that is due. An early call does nothing.
func (s *Site) HandleTimer(now Time) {
	if now.Instant < s.GetDeadline() {
		return
	}
	isAnswer := s.deferredStepAt != 0
	s.deferredStepAt, s.announceAt = 0, 0
	if now.Instant < s.nextTick {
		s.controller.runStep(now, false)
		if isAnswer {
			s.sendStatus()
		} else {
			s.announceStatus(now.Instant)
		}
		return
	}
	s.controller.runStep(now, true)
	// Ticks that a pause skipped are not made up, and the phase stays.
	s.nextTick = now.Instant.Add(lease.ReportInterval - now.Instant.Sub(s.nextTick)%lease.ReportInterval)
	s.tickSession(now)
	s.reportReading()
}

// announceStatus sends a Status that answers no message, or delays it until the rate limit permits one.
func (s *Site) announceStatus(now units.Instant) {
	if permittedAt := s.announcedUntil.Add(-announcementBurst * announcementInterval); now < permittedAt {
		s.announceAt = permittedAt
		return
	}
	s.announcedUntil = max(s.announcedUntil, now).Add(announcementInterval)
	s.sendStatus()
}

// reportReading spools the newest sample, and sends it live if a node has accepted the site.
func (s *Site) reportReading() {
	reading := s.controller.createReading()
	reading.Flags |= s.getSpoolFlags()
	if s.config.Balances != nil {
		*s.config.Balances = s.controller.regulator.getBalances()
	}
	if s.config.DiscardCheckpoint != nil && s.controller.regulator.isSecondary {
		s.config.DiscardCheckpoint()
	}
	s.config.Spool.AppendReading(reading)
	if s.session != nil {
		s.sendReport(reading)
	}
}

func (s *Site) getSpoolFlags() wire.Flags {
	if s.config.Spool.IsNearlyFull() {
		return wire.FlagSpoolNearlyFull
	}
	return 0
}
