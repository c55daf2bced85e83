package sunspec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

const (
	// minTimeout is the shortest reversion timer, plus the allowances for the write and for the reads before it.
	minTimeout = time.Second + 2*requestTimeout
	// idleTimeout is the shortest timer of a zero setpoint. A timer of zero would disable reversion.
	idleTimeout = 3 * time.Second
	// conflictDuration lets a metrics scrape observe the alarm of a single event.
	conflictDuration = 30 * time.Second
	// maxIdleTimeout is the last of the timers, one second apart, that a zero setpoint cycles through.
	maxIdleTimeout = 5 * time.Second
	// maxConflictSpan is the time from the first to the newest event of one conflict that shows a permanent client.
	maxConflictSpan = time.Minute
)

// listControlPoints returns the points that a command sets.
func listControlPoints() []point {
	return []point{
		pointSetpoint,
		pointEnable,
		pointMode,
		pointReversionSetpoint,
		pointReversionEnable,
		pointReversionTimeout,
	}
}

func (d *Driver) applySetpoint(command device.Command) error {
	if err := d.connection.readBlocks(d.blocks, modelControls); err != nil {
		return err
	}
	setpoint, _ := d.blocks[modelControls].getValue(pointSetpoint)
	// Reversion is no conflict. It clears WSet, and on some devices WSetEna.
	points := slices.DeleteFunc(listControlPoints(), func(p point) bool {
		return p == pointSetpoint && setpoint == 0 || p == pointEnable && d.mayHaveReverted()
	})
	d.updateMeterRole()
	d.detectConflict(d.blocks[modelControls], d.controls, points...)
	switch {
	case command.IsStop:
		d.timerTest.startedAt = 0
		return d.writeControls(0, d.selectIdleTimeout())
	case d.timerTest.fault != 0 && command.Power != 0:
		return fmt.Errorf("power is %d W, expected 0 until the reversion timer has passed its test", command.Power)
	case d.timerTest.fault != 0:
		return d.continueTimerTest()
	case command.Power == 0:
		return d.writeControls(0, d.selectIdleTimeout())
	}
	// The device may start its timer as late as requestTimeout from now.
	return d.writePower(command.Power, func() time.Duration { return command.GetEnd().Sub(d.now()) - requestTimeout })
}

// selectIdleTimeout returns the timer of a zero setpoint, which always differs from the inverter's present one.
// Two controllers would otherwise write equal points, detect no conflict, and both report the inverter's energy (P6).
func (d *Driver) selectIdleTimeout() time.Duration {
	present := getReversionTimeout(d.blocks[modelControls])
	if d.isSecondary() {
		return advanceIdleTimeout(present-secondaryTimeoutOffset) + secondaryTimeoutOffset
	}
	next := advanceIdleTimeout(present)
	if next == d.getExcludedTimeout() {
		return advanceIdleTimeout(next)
	}
	return next
}

func advanceIdleTimeout(present time.Duration) time.Duration {
	if present < idleTimeout || present >= maxIdleTimeout {
		return idleTimeout
	}
	return present + time.Second
}

func getReversionTimeout(controls block) time.Duration {
	seconds, _ := controls.getValue(pointReversionTimeout)
	return time.Duration(seconds) * time.Second
}

// mayHaveReverted reports whether the timer of the last write may have expired. One that rounds down expires within
// its last second, and then shows no remaining time.
func (d *Driver) mayHaveReverted() bool {
	remaining, _ := d.blocks[modelControls].getValue(pointReversionRemaining)
	return d.now() >= d.reversionAt || d.now().Add(time.Second) > d.reversionAt && remaining == 0
}

// writePower writes a nonzero setpoint only to a device that has retained a timer, and zero after a failure (S2).
func (d *Driver) writePower(power units.Watts, getTimeout func() time.Duration) (err error) {
	if d.controls == nil {
		if err := d.writeControls(0, idleTimeout); err != nil {
			return err
		}
	}
	if timeout := getTimeout(); timeout >= time.Second {
		err = d.writeControls(power, timeout.Truncate(time.Second))
	} else {
		err = fmt.Errorf(
			"command has %v left, expected at least %v",
			timeout+requestTimeout,
			time.Second+requestTimeout,
		)
	}
	if err != nil && !d.connection.isClosed {
		return errors.Join(err, d.writeControls(0, idleTimeout))
	}
	return err
}

// listControlWrites returns one request for the power and its timer, so that a killed controller cannot leave one
// without the other. A device may refuse a write to the percent points between them unless it implements those. It
// gets two requests, in the order in which neither power can run under the longer timer.
func listControlWrites(current block, power units.Watts, timeout time.Duration) []pointRange {
	if current.requirePoints(pointPercent, pointReversionPercent) == nil {
		return []pointRange{{pointEnable, pointReversionTimeout}}
	}
	ranges := []pointRange{{pointEnable, pointReversionSetpoint}, {pointReversionEnable, pointReversionTimeout}}
	setpoint, _ := current.getValue(pointSetpoint)
	isStop := power == 0 && setpoint != 0
	if seconds, _ := current.getValue(pointReversionTimeout); !isStop && timeout.Seconds() < seconds {
		slices.Reverse(ranges)
	}
	return ranges
}

// writeControls sets the power and its timer. Control stays enabled after reversion, because the inverter's own mode
// might discharge.
func (d *Driver) writeControls(power units.Watts, timeout time.Duration) error {
	d.controls, d.reversionAt = nil, d.now().Add(timeout)
	current := d.blocks[modelControls]
	expected := slices.Clone(current)
	clear(expected[pointEnable.offset:pointReversionTimeout.offset])
	expected.setBits(pointEnable, valueEnabled)
	expected.setBits(pointMode, valueModeWatts)
	expected.setBits(pointReversionEnable, valueEnabled)
	expected.setBits(pointReversionTimeout, uint64(timeout/time.Second))
	if err := expected.setValue(pointSetpoint, float64(power), math.Trunc); err != nil {
		return err
	}
	if err := d.connection.writePoints(expected, listControlWrites(current, power, timeout)...); err != nil {
		return err
	}
	actual, err := d.connection.verifyWrite(modelControls, func(actual block, elapsed time.Duration) error {
		return checkControls(actual, expected, elapsed)
	})
	if actual != nil {
		d.blocks[modelControls] = actual
	}
	if err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	d.controls = actual
	return nil
}

// checkControls compares a read of the controls with their write, which was answered elapsed earlier.
func checkControls(actual, expected block, elapsed time.Duration) error {
	if err := actual.comparePoints(expected, listControlPoints()...); err != nil {
		return err
	}
	highest := getReversionTimeout(expected).Seconds()
	lowest := highest - 1 - math.Floor(elapsed.Seconds())
	remaining, isImplemented := actual.getValue(pointReversionRemaining)
	if isImplemented && (remaining > highest || remaining < lowest) {
		return fmt.Errorf("%s is %g, expected %g to %g", pointReversionRemaining.name, remaining, lowest, highest)
	}
	return nil
}

// detectConflict starts wire.FaultConflict if one of points differs from written, the last verified write or nil.
func (d *Driver) detectConflict(actual, written block, points ...point) {
	if written == nil {
		return
	}
	if cause := actual.comparePoints(written, points...); cause != nil {
		if d.now() >= d.conflictEnd {
			d.conflictStart = d.now()
			d.logger.Warn("inverter was reset or has another client", "error", cause)
		}
		d.conflictEnd = d.now().Add(conflictDuration)
	}
}

// getConflictFaults has a conflict until a secondary driver has taken over, because no trade would get its energy.
func (d *Driver) getConflictFaults(now units.Instant) wire.Faults {
	switch {
	case now >= d.conflictEnd && d.secondaryUntil != 0 && now < d.secondaryUntil.Add(handoverDuration):
		return wire.FaultConflict
	case now >= d.conflictEnd:
		return 0
	case d.conflictEnd.Sub(d.conflictStart) > maxConflictSpan+conflictDuration:
		return wire.FaultConflict | wire.FaultSharedInverter
	}
	return wire.FaultConflict
}
