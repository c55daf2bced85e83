// Package controller holds the logic of a site controller: leases, battery commands, readings and the session
// with a center node. It starts no goroutine and reads no clock; package siteruntime drives it.
// See docs/site.md.
package controller

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

const (
	// startupStepCount lets two samples agree despite one outlier, before the first reading.
	startupStepCount = 4
	// maxFloor keeps sums of floors far from overflow.
	maxFloor units.WattHours = 1 << 40
)

// Time is a site's monotonic and wall clock, read before the call that receives it.
type Time struct {
	Instant   units.Instant
	UnixMilli int64
}

// sentReading is the identity and send time of a reading.
type sentReading struct {
	anchor lease.Anchor
	sentAt units.Instant
}

// controller applies envelopes (L1, L2, L5). It stores no floor, so every boot starts in wire.ModeHold (S3).
type controller struct {
	regulator *regulator
	bootID    lease.BootID
	record    func(history.Record)

	mode     wire.Mode
	envelope lease.Envelope
	leaseEnd units.Instant
	// leaseEnd is the earlier of grantedEnd, from the envelope, and contactEnd.
	// The next Receipt sets contactEnd to reportedEnd.
	grantedEnd, contactEnd, reportedEnd units.Instant
	timetable                           timetableFollower
	offline                             offlineFollower
	// steppedSetpoint is the setpoint that applied at the newest step, without any early rise.
	steppedSetpoint units.Watts
	// reports holds the live reports of the last lease.Duration, oldest first.
	reports         []sentReading
	readingSequence uint64
	// floors are those of envelope, unless its Grant has kept higher ones.
	floors lease.Floors
	// appliedAt is the time at which envelope was applied.
	appliedAt units.Instant

	// stop is that of the newest envelope, which may be that of an earlier boot (S5, G3).
	stop          lease.StopKind
	isStopDurable bool
	stopMarker    StopMarker
	// isStopInDoubt is that of StopMarker.Load until the first envelope.
	isStopInDoubt bool

	// awaitsAllowance is set from a restart under an allowance until the first envelope.
	awaitsAllowance bool
	// allowanceEnd is lease.Allowance.End on the site's clock. A confirmation is awaited until allowanceDueAt.
	allowanceEnd, allowanceDueAt units.Instant
	keepsAllowance               bool
}

func newController(now Time, config Config) *controller {
	c := &controller{
		regulator:  newRegulator(config.Battery, config.BootID, now.Instant),
		bootID:     config.BootID,
		record:     config.Record,
		stopMarker: config.StopMarker,
	}
	if c.stopMarker != nil {
		c.stop, c.isStopInDoubt = c.stopMarker.Load()
	}
	if c.stop == lease.StopUntilAllowance {
		c.stop, c.awaitsAllowance = lease.StopNone, true
	}
	if c.stop == lease.StopNone { // The previous boot may just have started the battery.
		c.regulator.recordStart(device.Command{IssuedAt: now.Instant, Power: c.regulator.nameplate.RatedPower})
	}
	if config.PreviousReading != nil {
		c.regulator.resumeMeter(config.PreviousReading, config.Balances, false)
	} else if config.ExpiredReading != nil {
		c.regulator.resumeMeter(config.ExpiredReading, config.Balances, true)
	}
	c.record(history.Record{Boot: &history.Boot{BootID: uint64(c.bootID)}})
	for range startupStepCount {
		c.runStep(now, false)
	}
	return c
}

func (c *controller) getGoal(now units.Instant) goal {
	return c.offline.replaceFallback(now, c.getLeaseGoal(now))
}

// getLeaseGoal is getGoal without the offline timetable.
func (c *controller) getLeaseGoal(now units.Instant) goal {
	meter := c.envelope.Meter
	if c.timetable.hasEnvelope {
		meter.Demand = lease.NewMeterLimit(c.timetable.getDemands(now).Initial)
	}
	return goal{
		hasFloor: c.mode != wire.ModeHold, floor: c.floors.Total(),
		setpoint: c.timetable.getSetpoints(now).Initial, power: c.envelope.Power, leaseEnd: c.leaseEnd,
		fallbackPower: c.envelope.FallbackPower, meter: meter,
		floors: c.floors, appliedAt: c.appliedAt,
		isStop: c.stop == lease.StopOutOfService || c.isStopInDoubt, isStopInDoubt: c.isStopInDoubt,
		isOperatorStop: c.stop == lease.StopByOperator || c.awaitsAllowance,
		allowance:      c.envelope.Allowance, allowanceEnd: min(c.allowanceEnd, c.leaseEnd),
	}
}

// runStep ends an expired lease, and then samples and commands the battery.
func (c *controller) runStep(now Time, mustRewrite bool) {
	if c.mode == wire.ModeLeased && now.Instant >= c.leaseEnd {
		c.mode = wire.ModeFallback
		c.timetable = timetableFollower{}
		c.record(history.Record{Fallback: &history.Fallback{}})
	}
	c.regulator.runStep(now, c.getCommandGoal(now.Instant), mustRewrite)
	c.steppedSetpoint = c.timetable.getSetpoints(now.Instant).Initial
	if c.regulator.island.isActive() { // The refill after a blackout needs that energy (F1).
		c.offline = offlineFollower{}
	}
	c.isStopDurable = c.stopMarker != nil && !c.isStopInDoubt && c.stopMarker.Save(c.getStopAfterRestart())
	c.keepsAllowance = c.envelope.Allowance != nil && (c.isStopDurable || c.stopMarker == nil) &&
		c.regulator.keepsAllowance(now.Instant, c.getLeaseGoal(now.Instant))
}

// recordReport notes the time to which the next Receipt extends the lease.
func (c *controller) recordReport(now units.Instant, expectsReceipt bool) {
	c.reportedEnd = c.contactEnd
	if expectsReceipt {
		c.reportedEnd = max(c.contactEnd, now.Add(lease.ContactDuration))
	}
}

// confirmReport handles a Receipt, and reports whether the running command is now outdated.
// A Receipt revives no lease that has ended.
func (c *controller) confirmReport(now units.Instant) (needsStep bool) {
	if now >= c.leaseEnd {
		return false
	}
	previousEnd := c.leaseEnd
	c.contactEnd = c.reportedEnd
	c.leaseEnd = min(c.grantedEnd, c.contactEnd)
	startsRefill := c.regulator.island.permitRefill()
	return startsRefill || c.leaseEnd > previousEnd && previousEnd.Sub(now) < CommandTimeout
}

// endLease ends the lease, its setpoints and the offline timetable at once. The floors stay (L5).
func (c *controller) endLease(now Time) {
	c.leaseEnd, c.offline = min(c.leaseEnd, now.Instant), offlineFollower{}
	c.runStep(now, false)
}

// acceptEnvelope replaces the envelope if L1 and L2 permit it. The next runStep acts on its setpoint.
func (c *controller) acceptEnvelope(now Time, grant *wire.Grant, receiptWait time.Duration) {
	envelope := grant.Envelope
	if envelope.Version == c.envelope.Version {
		c.timetable.prolongStep(now.Instant, receiptWait)
	}
	index := slices.IndexFunc(c.reports, func(report sentReading) bool { return report.anchor == envelope.Anchor })
	if index < 0 || !c.envelope.Version.Before(envelope.Version) || !isEnvelopeValid(envelope) {
		return
	}
	leaseEnd := lease.ComputeEnd(c.reports[index].sentAt, min(envelope.Duration, lease.Duration))
	if now.Instant >= leaseEnd {
		return
	}
	// The running command must obey the new floor and lease end before they count as applied.
	floors, transition, running := c.selectFloors(grant), c.getCommandGoal(now.Instant), c.regulator.command
	if running.Power > 0 && floors.Total() > transition.floor || running.Power != 0 && leaseEnd < running.GetEnd() {
		transition.floor = max(transition.floor, floors.Total())
		transition.leaseEnd, transition.offlinePower = min(transition.leaseEnd, leaseEnd), 0
		transition.floors, transition.isTransition = increaseFloors(transition.floors, floors), true
		c.regulator.runStep(now, transition, false)
	}
	c.timetable.applyEnvelope(now.Instant, c.reports[index].sentAt, &envelope, receiptWait)
	c.offline = newOfflineFollower(c.reports[index].sentAt, &envelope)
	if c.mode != wire.ModeLeased {
		c.reportedEnd = max(c.reportedEnd, leaseEnd)
		c.contactEnd = c.reportedEnd
	}
	c.startAllowance(now.Instant, c.reports[index].sentAt, envelope.Allowance)
	c.mode, c.envelope, c.appliedAt, c.stop = wire.ModeLeased, envelope, now.Instant, envelope.GetStopKind()
	c.floors, c.isStopInDoubt = floors, false
	if envelope.IsIslandLossSaved {
		c.regulator.island.recordSavedLoss(c.reports[index].sentAt)
	}
	c.grantedEnd, c.leaseEnd = leaseEnd, min(leaseEnd, c.contactEnd)
	importLimit := envelope.Meter.Import
	if demand := envelope.Meter.FallbackDemand; !importLimit.IsSet || demand.IsSet && demand.Power < importLimit.Power {
		importLimit = demand
	}
	c.record(history.Record{Apply: &history.Apply{
		Version:           history.Version{envelope.Version.Epoch, envelope.Version.Index},
		MakerMinimum:      floors.MakerMinimum,
		ClientReserve:     floors.ClientReserve,
		Share:             floors.Share,
		Overlapping:       floors.Accounting == lease.Overlapping,
		Saved:             c.describeSavedFloors(),
		Setpoint:          envelope.Setpoint,
		AnchorSequence:    envelope.Anchor.Sequence,
		Offline:           c.offline.describeTimetable(),
		Allowance:         describeAllowance(envelope.Allowance),
		HasMeterLimits:    importLimit.IsSet || envelope.Meter.Export.IsSet,
		HasImportLimit:    importLimit.IsSet,
		ImportLimit:       importLimit.Power,
		IsIslandLossSaved: envelope.IsIslandLossSaved,
		IsStop:            c.stop == lease.StopOutOfService,
		IsOperatorStop:    c.stop == lease.StopByOperator,
	}})
}

// increaseFloors returns the floors that keep more energy in an island.
func increaseFloors(present, next lease.Floors) lease.Floors {
	if getIslandFloor(next) > getIslandFloor(present) {
		return next
	}
	return present
}

func isEnvelopeValid(envelope lease.Envelope) bool {
	floors, timetable := envelope.Floors, envelope.GetTimetable()
	return min(floors.MakerMinimum, floors.ClientReserve, floors.Share) >= 0 &&
		max(floors.Base(), floors.Share) <= maxFloor &&
		envelope.Power.Min <= envelope.Power.Max &&
		envelope.Duration > 0 && envelope.Offline.IsValid() && envelope.Allowance.IsValid() &&
		areMeterLimitsValid(envelope.Meter) &&
		timetable.IsValid(math.MaxInt64) &&
		envelope.Lapse.Setpoints.IsValid(math.MaxInt64)
}

// createReading returns the sample of the newest step as the next reading.
func (c *controller) createReading() wire.Reading {
	c.readingSequence++
	r := c.regulator
	meter, isHandover := r.takeMeter()
	flags := r.getFlags()
	if isHandover { // A shared inverter discharges only in an island, so no trade may get that energy.
		flags |= wire.FlagIslanded
	}
	if r.hasMissedIsland && r.isMeterValid {
		flags, r.hasMissedIsland = flags|wire.FlagIslanded, false
	}
	c.record(history.Record{Reading: &history.Reading{
		BootID: uint64(c.bootID), Sequence: c.readingSequence, Charge: r.getCharge(), Load: r.load,
		Charged: meter.Charged, Discharged: meter.Discharged, MeterEpoch: meter.Epoch, MeterInvalid: !r.isMeterValid,
	}})
	return wire.Reading{
		BootID: c.bootID, Sequence: c.readingSequence,
		SiteUnixMilli: r.sampledAt.UnixMilli, SampledAt: r.sampledAt.Instant,
		Charge: r.getCharge(), Power: r.power, Load: r.load,
		MeterEpoch: meter.Epoch, Charged: meter.Charged, Discharged: meter.Discharged,
		Flags: flags,
	}
}

// addAnchor notes that reading is sent live. The lease counts from its sample time, which precedes the send.
func (c *controller) addAnchor(reading wire.Reading) {
	c.reports = slices.DeleteFunc(c.reports, func(report sentReading) bool {
		return reading.SampledAt.Sub(report.sentAt) > lease.Duration
	})
	c.reports = append(
		c.reports,
		sentReading{lease.Anchor{BootID: c.bootID, Sequence: reading.Sequence}, reading.SampledAt},
	)
}

// getStatus returns the state after the newest step, without the fields of the session. It needs an anchor.
func (c *controller) getStatus() wire.Status {
	r, report := c.regulator, c.reports[len(c.reports)-1]
	now, limit := r.sampledAt.Instant, r.limit
	if c.stop != lease.StopNone {
		limit = c.getStopLimit()
	} else if c.awaitsAllowance && limit == wire.LimitOperatorStop {
		limit = wire.LimitNoLease
	} else if c.timetable.hasLapsed(now) {
		limit = wire.LimitNoContact
	}
	status := wire.Status{
		Anchor: report.anchor, AnchorAge: now.Sub(report.sentAt), Statement: c.createStatement(),
		Version: c.envelope.Version, LeaseSequence: c.envelope.Anchor.Sequence, Setpoint: c.getGoal(now).setpoint,
		LeaseEnd: c.leaseEnd, Mode: c.mode, Held: r.held, RestLevel: r.getDischargeLevel(),
		SampledAt: r.sampledAt.Instant, SiteUnixMilli: r.sampledAt.UnixMilli,
		Charge: r.getCharge(), Load: r.load,
		Available: r.available, Limit: limit, Flags: r.getFlags(),
		AwaitsConfirmation: c.timetable.awaitsConfirmation(now), TogglesDemandLimit: true,
		MayPredateStart: c.stop == lease.StopByOperator && now < r.startMeasuredAt,
		HasAllowance:    c.envelope.Allowance != nil, KeepsAllowance: c.keepsAllowance,
		KeepsFloors: c.keepsFloors(), KeptShareOffset: c.getKeptShareOffset(),
	}
	r.describeDevice(&status)
	return status
}

// limitDeadline returns the earliest of deadline and the next change of the setpoint, and the ends of the lease and of
// a running command.
func (c *controller) limitDeadline(deadline units.Instant) units.Instant {
	if c.mode == wire.ModeLeased {
		deadline = min(deadline, c.leaseEnd)
		steppedAt := c.regulator.sampledAt.Instant
		delay := min(c.timetable.getNextChange(steppedAt), c.regulator.getRechargeDuration(), c.getEarlyStart())
		deadline = min(deadline, steppedAt.Add(delay))
	} else {
		steppedAt := c.regulator.sampledAt.Instant
		deadline = min(deadline, steppedAt.Add(c.offline.getNextChange(steppedAt)))
	}
	return c.regulator.limitDeadline(c.limitDeadlineByAllowance(deadline))
}
