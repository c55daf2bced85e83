package dst

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device/simulated"
)

// The checks restate the constants and formulas of docs/promises.md, so that a defect in package lease cannot hide
// itself.
const (
	leaseDuration = 30 * time.Second
	// commandTimeout bounds the true duration of a battery command on a slow clock.
	commandTimeout = 4100 * time.Millisecond
	// pendingGapFraction, of capacity, is how far a pending floor trails the charge: 3 hours of self-discharge.
	pendingGapFraction = 1.0 / 8000
	// restLevelDivisor is the ratio of capacity to an upper bound of the charge that a site keeps above its floor.
	restLevelDivisor = 350
	// floatErrorWh and clockError bound the rounding errors of the battery model and of convertToTrue.
	floatErrorWh = 1e-3
	clockError   = 10 * time.Nanosecond
)

// replacedLease is a lease that a site held until it applied another anchor at replacedAt.
type replacedLease struct {
	anchorSequence       uint64
	deadline, replacedAt units.Instant
}

// siteTruth is what a site and its battery did, in true time. It survives restarts of the controller.
type siteTruth struct {
	applied history.Apply
	// leaseDeadline is leaseDuration after the anchor of applied. isLeased is false after a fallback or a restart.
	leaseDeadline units.Instant
	isLeased      bool
	previousLease replacedLease
	// offlineDeadline is the offline duration after that anchor, or zero after a restart, a blackout or a
	// dismissal (F1).
	offlineDeadline units.Instant
	// offlineStatedUntil is the latest end of the site's timetables since it last had no part, on the slowest clock.
	offlineStatedUntil units.Instant
	// activeFloorWh is the part of the total floor that the charge has reached (E7).
	activeFloorWh float64
	// isShareReleased is true from the sure expiry of a lease in an island until the grid returns.
	isShareReleased bool
	// contactAt is the newest time at which the site received a message and a node then received its status.
	contactAt units.Instant
	// lossAt is the time of the newest injected loss of energy.
	// isLossUnreported is true until the center must know of it.
	lossAt           units.Instant
	isLossUnreported bool
	// expiryIndex and baseIndex are the log indexes of the site's newest expiry and newest change of its base.
	expiryIndex, baseIndex        uint64
	isRetired, hasPersistentFault bool
}

func (t *siteTruth) isAvailable() bool { return !t.isRetired && !t.hasPersistentFault }

func (t *siteTruth) getTotalFloor() units.WattHours {
	base := max(t.applied.MakerMinimum, t.applied.ClientReserve)
	if t.applied.Overlapping {
		return max(base, t.applied.Share)
	}
	return base + t.applied.Share
}

// checkFloor checks P1. Between two calls the charge has no minimum, and the floors are constant.
func (h *siteHost) checkFloor() {
	state := h.battery.ComputeState()
	reachedWh := state.ChargeWh - pendingGapFraction*float64(h.definition.Capacity)
	floorWh := float64(h.updateApplicableFloor(state.IsIslanded))
	if state.IsFailed || h.lossAt != 0 && h.sim.now.Sub(h.lossAt) <= commandTimeout {
		h.activeFloorWh = 0 // The running command was computed for the charge before the loss.
		return
	}
	if state.IsIslanded {
		h.activeFloorWh = min(h.activeFloorWh, floorWh)
	}
	if h.applied.IsStop { // Nothing replaces self-discharge, and checkStop permits no other (S5).
		h.activeFloorWh = min(h.activeFloorWh, reachedWh)
	}
	if state.ChargeWh < h.activeFloorWh-floatErrorWh {
		reportViolation(
			"P1",
			"%s has charge %.3f Wh, below its active floor of %.3f Wh",
			h.definition.ID,
			state.ChargeWh,
			h.activeFloorWh,
		)
	}
	if h.controller.envelope != nil { // A restarted controller cannot know that a floor is pending.
		h.activeFloorWh = min(floorWh, max(h.activeFloorWh, reachedWh))
	}
}

// checkBatteryChange runs before next replaces the battery's trajectory.
func (h *siteHost) checkBatteryChange(next simulated.State) {
	h.checkFloor()
	h.checkStop(next)
	h.checkOperatorStop(next)
	h.sim.checkLimits(h, next)
	h.sim.checkReserve()
	if timeout := next.Until.Sub(h.sim.now); next.Power > 0 && timeout > commandTimeout {
		reportViolation(
			"S2",
			"%s has a discharge command with a timeout of %v, above %v",
			h.definition.ID,
			timeout,
			commandTimeout,
		)
	}
	if next.Power > h.controller.getFallbackDischargeLimit() && !next.IsEventResult && !next.IsIslanded &&
		(!h.isLeased || next.Until > h.leaseDeadline) && !h.followsOfflineTimetable(next.Power, next.Until) {
		reportViolation("S2", "%s discharges until %v with isLeased=%t and a lease deadline of %v",
			h.definition.ID, time.Duration(next.Until), h.isLeased, time.Duration(h.leaseDeadline))
	}
}

// getFallbackDischargeLimit returns the power that holds the fallback demand limit, or 0 if none applies (L5).
func (c *siteProcess) getFallbackDischargeLimit() units.Watts {
	if c.envelope == nil || !c.envelope.Meter.FallbackDemand.IsSet {
		return 0
	}
	return max(c.load-c.envelope.Meter.FallbackDemand.Power, 0)
}

// checkRecord receives the controller's history records.
func (c *siteProcess) checkRecord(record history.Record) {
	switch {
	case record.Boot != nil:
		c.isLeased, c.offlineDeadline = false, 0
	case record.Fallback != nil:
		c.isLeased = false
		c.sim.recordEvent("fallback", "%s", c.definition.ID)
	case record.Apply != nil:
		c.checkEnvelope(record.Apply)
	case record.Reading != nil:
		c.readings = append(c.readings, readingState{sampledAt: c.sim.now})
		c.checkFloor()
		c.checkFallback()
		c.checkOperatorStop(c.battery.ComputeState())
		c.sim.checkLimits(nil, simulated.State{})
		if state := c.battery.ComputeState(); state.IsIslanded && !state.IsFailed {
			c.offlineDeadline = 0
		}
	}
}

// checkFallback checks P4 after a control step.
// Without a lease a battery charges only to its floor, or after peak shaving (L5).
func (c *siteProcess) checkFallback() {
	if c.sim.now <= c.leaseDeadline {
		return
	}
	state, restLevel := c.battery.ComputeState(), c.getTotalFloor()+c.getRestMargin()
	if c.isLeased ||
		c.envelope != nil && c.getFallbackDischargeLimit() == 0 && state.Power < 0 &&
			state.ChargeWh > float64(restLevel) && !c.followsOfflineTimetable(state.Power, c.sim.now) {
		reportViolation(
			"P4",
			"%s has isLeased=%t and power %d W after its lease deadline of %v",
			c.definition.ID,
			c.isLeased,
			state.Power,
			time.Duration(c.leaseDeadline),
		)
	}
}

func (c *siteProcess) checkEnvelope(next *history.Apply) {
	id, index := c.definition.ID, next.Version[1]
	if c.sim.trace != nil {
		c.sim.writeTrace("%s applies %+v at %.1f Wh", id, *next, c.battery.ComputeState().ChargeWh)
	}
	if index <= c.applied.Version[1] {
		reportViolation("P3", "%s applies version %v after %v", id, next.Version, c.applied.Version)
	}
	envelope := c.logic.GetEnvelope()
	if envelope.Anchor.BootID != c.bootID {
		reportViolation("S3", "%s applies version %v, which is not anchored in boot %d", id, next.Version, c.bootID)
	}
	c.checkCommittedEnvelope(&envelope)
	deadline := c.readings[next.AnchorSequence-1].sampledAt.Add(leaseDuration)
	if deadline < c.sim.now || index < c.expiryIndex {
		reportViolation(
			"L2",
			"%s applies version %v after its deadline of %v or its expiry at index %d",
			id,
			next.Version,
			time.Duration(deadline),
			c.expiryIndex,
		)
	}
	c.recordOfflineTimetable(&envelope, deadline.Add(-leaseDuration))
	c.checkFloor()
	if deadline != c.leaseDeadline {
		c.previousLease = replacedLease{c.applied.AnchorSequence, c.leaseDeadline, c.sim.now}
	}
	c.applied, c.leaseDeadline, c.isLeased, c.envelope = *next, deadline, true, &envelope
	c.checkFloor()
	c.sim.checkReserve()
}

// checkStaleness checks that n does not understate the age of record (P5).
func (s *simulation) checkStaleness(n *node, record *contact.StatusRecord) {
	source := s.registered[record.Site].boots[record.Status.Anchor.BootID]
	sampledAt := source.convertToTrue(record.Status.SampledAt)
	if excess := n.convertToTrue(record.SampledAt).Sub(sampledAt); excess > clockError {
		reportViolation("P5", "node %d understates the age of a status of %s by %v", n.id, source.definition.ID, excess)
	}
}
