package sunspec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
)

const (
	// minTimeout is the shortest reversion timer, plus the allowances for the write and for the reads before it.
	minTimeout = time.Second + 2*requestTimeout
	// idleTimeout is the reversion timer of a zero setpoint. A timer of zero would disable reversion.
	idleTimeout = 3 * time.Second
	// faultDuration lets a metrics scrape observe the alarm of a single event.
	faultDuration   = 30 * time.Second
	conflictMessage = "inverter was reset or has another client"
)

// listControlPoints returns the points that a command sets. The first is pointSetpoint.
func listControlPoints() []point {
	return []point{pointSetpoint, pointEnable, pointMode, pointReversionSetpoint, pointReversionEnable, pointReversionTimeout}
}

func (d *Driver) applySetpoint(command device.Command) error {
	current, err := d.connection.readBlock(modelControls)
	if err != nil {
		return err
	}
	setpoint, _ := current.getValue(pointSetpoint)
	d.checkTracking(units.Watts(setpoint))
	if d.controls != nil {
		points := listControlPoints()
		if setpoint == 0 {
			points = points[1:] // Reversion is no conflict.
		}
		d.holdFault(conflictMessage, current.comparePoints(d.controls, points...))
	}
	if d.signError != nil {
		return errors.Join(d.signError, d.writeControls(current, 0, idleTimeout))
	}
	// A device receives a nonzero setpoint only after it has retained a reversion timer (S2).
	if d.controls == nil || command.Power == 0 {
		if err := d.writeControls(current, 0, idleTimeout); err != nil || command.Power == 0 {
			return err
		}
	}
	// The device may start its timer as late as requestTimeout from now.
	remaining := command.GetEnd().Sub(d.now())
	if timeout := (remaining - requestTimeout).Truncate(time.Second); timeout > 0 {
		err = d.writeControls(current, command.Power, timeout)
	} else {
		err = fmt.Errorf("command has %v left, expected at least %v", remaining, time.Second+requestTimeout)
	}
	if err != nil && !d.connection.isClosed {
		return errors.Join(err, d.writeControls(current, 0, idleTimeout))
	}
	return err
}

// writeControls sets the power and its timer in one request, so that a killed controller cannot leave one without
// the other. Control stays enabled after reversion, because the inverter's own mode might discharge.
func (d *Driver) writeControls(current block, power units.Watts, timeout time.Duration) error {
	d.controls = nil
	expected := slices.Clone(current)
	clear(expected[pointEnable.offset:pointReversionTimeout.offset])
	expected.setBits(pointEnable, valueEnabled)
	expected.setBits(pointMode, valueModeWatts)
	expected.setBits(pointReversionEnable, valueEnabled)
	expected.setBits(pointReversionTimeout, uint64(timeout/time.Second))
	if err := expected.setValue(pointSetpoint, float64(power), math.Trunc); err != nil {
		return err
	}
	actual, err := d.connection.writePoints(expected, pointEnable, pointReversionTimeout)
	if err != nil {
		return err
	}
	if err := actual.comparePoints(expected, listControlPoints()...); err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	seconds := timeout.Seconds()
	if remaining, isImplemented := actual.getValue(pointReversionRemaining); isImplemented && (remaining > seconds || remaining < seconds-1) {
		return fmt.Errorf("read back: %s is %g, expected %g or %g", pointReversionRemaining.name, remaining, seconds-1, seconds)
	}
	d.controls = actual
	return nil
}

// applyReserve writes the reserve only if it differs, because a device may store it in flash memory.
func (d *Driver) applyReserve(reserve units.WattHours) error {
	if reserve == 0 || !d.ratings.hasMinimumReserve {
		return nil
	}
	actual, err := d.connection.readBlock(modelBattery)
	if err != nil {
		return err
	}
	if d.reserve != nil {
		d.holdFault(conflictMessage, actual.comparePoints(d.reserve, pointMinimumReserve))
	}
	d.reserve = nil
	expected := slices.Clone(actual)
	if err := expected.setValue(pointMinimumReserve, min(100*float64(reserve)/d.ratings.capacity, 100), math.Ceil); err != nil {
		return err
	}
	if !slices.Equal(actual, expected) {
		if actual, err = d.connection.writePoints(expected, pointMinimumReserve, pointMinimumReserve); err != nil {
			return err
		}
	}
	if err := actual.comparePoints(expected, pointMinimumReserve); err != nil {
		return fmt.Errorf("read back: %w", err)
	}
	d.reserve = actual
	return nil
}

// holdFault makes WriteCommand fail for faultDuration, unless cause is nil.
func (d *Driver) holdFault(message string, cause error) {
	if cause == nil {
		return
	}
	if d.now() >= d.faultEnd {
		d.logger.Warn(message, "error", cause)
	}
	d.fault, d.faultEnd = fmt.Errorf("%s: %w", message, cause), d.now().Add(faultDuration)
}
