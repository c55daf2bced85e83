package sunspec

import (
	"time"

	"zephra.example/zephra/internal/site/device"
)

const (
	// secondaryTimeoutOffset moves the idle timers of a secondary controller above those of a primary one.
	secondaryTimeoutOffset = maxIdleTimeout - idleTimeout + time.Second
	// maxElectionDelay bounds the time for which a controller stays primary in a new conflict. That time is its
	// uptime, so that the one that was there first keeps reporting.
	maxElectionDelay = 10 * time.Second
	// maxDetectionDelay is the time from its first write by which a new controller has found its conflict with another.
	maxDetectionDelay = 10 * time.Second
	// handoverDuration covers the two readings after a takeover, whose energy counts for an island.
	handoverDuration = 5 * time.Second
	// minTakeoverGap is less than any time without a sample in which a secondary controller can take over.
	minTakeoverGap = conflictDuration - maxElectionDelay
)

// ResumeReporting precedes the first sample of a boot that continues the meter epoch of the previous one. That boot
// withholds no energy, so it enters an election as the older controller (P6).
func (d *Driver) ResumeReporting() {
	d.candidateSince, d.sampledAt = d.now().Add(-maxElectionDelay), d.now()
}

// isSecondary reports whether another controller of the inverter reports its energy (P6).
func (d *Driver) isSecondary() bool { return d.now() < d.secondaryUntil }

// setMeterRole sets the fields of sample that concern another controller. After minTakeoverGap without a sample, a
// secondary one is taken to have reported the energy of that time (P6), unless the next write finds it still secondary.
func (d *Driver) setMeterRole(sample *device.Sample) {
	sample.IsOtherControllerActive = d.isSecondary() && d.secondaryUntil != d.sampledSecondaryUntil
	d.sampledSecondaryUntil = d.secondaryUntil
	// A driver that was secondary may have missed the other's writes in a gap, so its wait starts again.
	gap := sample.MeasuredAt.Sub(d.sampledAt)
	if d.sampledAt < d.otherSecondaryUntil && gap >= minTakeoverGap ||
		d.sampledAt < d.secondaryUntil && gap > maxIdleTimeout {
		if d.sampledAt >= d.secondaryUntil {
			d.timeoutBeforeGap = getReversionTimeout(d.blocks[modelControls])
		}
		d.secondaryUntil = sample.MeasuredAt.Add(conflictDuration)
	}
	if sample.IsIslanded && d.controls == nil && d.sampledAt < d.candidateSince.Add(maxDetectionDelay) {
		d.candidateSince = sample.MeasuredAt // A grid-forming inverter may refuse every write.
	}
	sample.IsMeterReportedElsewhere, d.sampledAt = d.isSecondary(), sample.MeasuredAt
	detectedBy := d.candidateSince.Add(maxDetectionDelay)
	sample.IsElectionPending = sample.MeasuredAt < detectedBy || d.conflictStart != 0 && d.conflictStart < detectedBy &&
		sample.MeasuredAt < d.conflictStart.Add(maxElectionDelay+maxIdleTimeout)
}

// checkAssumedTakeover follows a write that the inverter has answered. No controller takes over while writes are refused,
// so the driver is primary again unless the timer shows that the other wrote as the primary one in the gap.
func (d *Driver) checkAssumedTakeover() {
	present := getReversionTimeout(d.blocks[modelControls])
	if d.timeoutBeforeGap != 0 && d.controls == nil && (present == d.timeoutBeforeGap || isSecondaryTimeout(present)) {
		d.secondaryUntil = 0
	}
	d.timeoutBeforeGap = 0
}

// getExcludedTimeout returns the idle timer that a primary controller skips, or zero. One that has taken over never
// restores its predecessor's last timer, so that checkAssumedTakeover sees each takeover. That timer is therefore never
// idleTimeout, which setpoints use too.
func (d *Driver) getExcludedTimeout() time.Duration {
	if d.now() < d.otherSecondaryUntil {
		return idleTimeout
	}
	return d.formerPrimaryTimeout
}

func isSecondaryTimeout(timeout time.Duration) bool {
	return timeout > maxIdleTimeout && timeout <= maxIdleTimeout+secondaryTimeoutOffset
}

// updateMeterRole elects one of the controllers in a conflict to report the energy. WSetRvrtTms holds only the last
// write, so one controller reads the other's idle timer first. It becomes secondary, and its own timers then say so.
func (d *Driver) updateMeterRole() {
	if d.controls == nil { // A grid-forming inverter may refuse every write, which hides the other controller.
		if d.isSecondary() {
			d.secondaryUntil = d.now().Add(conflictDuration)
		}
		return
	}
	actual := d.blocks[modelControls]
	written, present := getReversionTimeout(d.controls), getReversionTimeout(actual)
	setpoint, _ := actual.getValue(pointSetpoint)
	electionAt := d.conflictStart.Add(min(d.conflictStart.Sub(d.candidateSince), maxElectionDelay))
	// A secondary controller that restarts writes as a primary one, and is the younger.
	isElecting := max(electionAt, d.otherSecondaryUntil) <= d.now() && d.now() < d.conflictEnd
	// A write of the other controller just before a takeover is seen only after it.
	wasSecondary := d.secondaryUntil != 0 && d.now() < d.secondaryUntil.Add(idleTimeout)
	if present != written {
		d.formerPrimaryTimeout = 0
	}
	switch {
	case !isElecting && !wasSecondary, present == written, setpoint != 0,
		actual.comparePoints(d.controls, pointEnable, pointMode, pointReversionSetpoint, pointReversionEnable) != nil:
	case present == advanceIdleTimeout(written),
		written == maxIdleTimeout && present == advanceIdleTimeout(idleTimeout), // See getExcludedTimeout.
		wasSecondary && written > maxIdleTimeout && idleTimeout <= present && present <= maxIdleTimeout:
		d.secondaryUntil, d.formerPrimaryTimeout = d.now().Add(conflictDuration), present
	case isSecondaryTimeout(present):
		d.secondaryUntil, d.otherSecondaryUntil = 0, d.now().Add(conflictDuration)
	}
}
