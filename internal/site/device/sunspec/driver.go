package sunspec

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Driver is a device.Device for one inverter, with its optional building meter and solar inverter.
type Driver struct {
	*link
	// meter and solar are nil unless they are configured.
	meter, solar *powerReader
	// solarPower is the result of pollSharedUnits. It is valid with hasSolarPower.
	solarPower    units.Watts
	hasSolarPower bool
	// links holds the one link to each address, that of the inverter included.
	links     map[string]*link
	cancel    context.CancelFunc
	settings  siteconfig.SunSpec
	now       func() units.Instant
	ratings   ratings
	nameplate device.Nameplate
	// isReplaced is true if the newest reconnection found another device.
	isReplaced atomic.Bool

	// blocks holds the newest read of each model. Settings are read only with a command, which they must not delay.
	blocks modelBlocks
	// controls and reserve are the blocks of the last verified writes, or nil.
	controls, reserve block
	// clampedReserve is modelBattery with the device's own minimum in SoCRsvMin, or nil.
	clampedReserve block
	// reserveLowerBound is one above the newest register value of SoCRsvMin that was not retained, or zero.
	reserveLowerBound uint16
	// reversionAt is the earliest time at which an exact timer of controls expires.
	reversionAt units.Instant
	// conflictStart and conflictEnd bound the newest wire.FaultConflict.
	conflictStart, conflictEnd units.Instant
	// candidateSince is the time from which another controller can have seen this one's writes.
	candidateSince units.Instant
	// secondaryUntil is the time from which the driver reports the energy registers again.
	secondaryUntil units.Instant
	// sampledSecondaryUntil is secondaryUntil at sampledAt, the time of the newest sample.
	sampledSecondaryUntil, sampledAt units.Instant
	// otherSecondaryUntil is the earliest time from which a secondary controller may report the registers, or zero.
	otherSecondaryUntil units.Instant
	// timeoutBeforeGap is the inverter's timer before the gap that made the driver secondary. It is zero after a write.
	timeoutBeforeGap time.Duration
	// formerPrimaryTimeout is the timer of the other controller's newest write if that was primary, or else zero.
	formerPrimaryTimeout time.Duration
	// discoveryAt is the time of the next search for an absent modelBattery.
	discoveryAt units.Instant
	// hasAgedBase is true if SoCRsvMin is in percent of WHRtg × SoH. It is false unless hasKnownBase.
	hasKnownBase, hasAgedBase bool
	timerTest                 timerTest
	// condition is the newest result of decodeCondition.
	condition condition
}

// Open connects to an inverter and reads its nameplate. now is the clock of device.Command.IssuedAt.
func Open(settings siteconfig.SunSpec, now func() units.Instant, logger *slog.Logger) (*Driver, error) {
	settings = settings.WithDefaults()
	d := &Driver{settings: settings, now: now, candidateSince: now()}
	opened, err := openConnection(settings.GetEndpoint(), func(c *connection) (err error) {
		d.blocks, d.ratings, err = c.readRatings()
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("SunSpec inverter at %s, unit_id %d: %w", settings.Address, settings.UnitID, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.link = newLink(ctx, settings.GetEndpoint(), logger.With("device", "inverter"), d.checkIdentity)
	d.connection, d.cancel = opened, cancel
	d.nameplate = d.ratings.computeNameplate(settings.Efficiency, *settings.SoCErrorPercent)
	d.nameplate.StartDelay = time.Duration(settings.StartDelayMillis) * time.Millisecond
	d.nameplate.ResponseDelay += d.nameplate.StartDelay
	d.nameplate.InverterID = computeInverterID(d.blocks[modelCommon])
	d.nameplate.IsUnmetered = settings.Meter == nil
	if settings.Meter != nil {
		d.nameplate.MeterDelay = time.Duration(settings.Meter.MaxDelayMillis) * time.Millisecond
	}
	d.timerTest = newTimerTest(d.ratings)
	d.logger.Info("inverter connected", "capacity_wh", int64(d.nameplate.Capacity),
		"rated_power_w", int64(d.nameplate.RatedPower), "ramp_percent_per_second", d.ratings.rampPercent,
		"measurement_error_wh", int64(d.nameplate.MeasurementError), "has_minimum_reserve", d.hasMinimumReserve())
	d.openMeters(logger)
	return d, nil
}

// checkIdentity refuses a device for which the controller's safety margins were not computed.
func (d *Driver) checkIdentity(c *connection) error {
	_, found, err := c.readRatings()
	if err != nil {
		return err
	}
	d.isReplaced.Store(found.identity != d.ratings.identity)
	if d.isReplaced.Load() {
		return errors.New("serial number, firmware, ratings or resolution have changed: restart the controller")
	}
	return nil
}

// Close ends the connections. The last command runs until its timeout.
func (d *Driver) Close() {
	d.cancel()
	for _, opened := range d.links {
		opened.closeConnection()
	}
}

// GetNameplate implements device.Device.
func (d *Driver) GetNameplate() device.Nameplate { return d.nameplate }

// ReadSample implements device.Device. The models in use have no meter epoch.
func (d *Driver) ReadSample() (device.Sample, error) {
	ids := []uint16{modelStorage, modelMeasurement}
	if d.timerTest.isRunning() {
		ids = append(ids, modelControls)
	}
	if err := d.useConnection(func() error { return d.connection.readBlocks(d.blocks, ids...) }); err != nil {
		return device.Sample{Faults: d.getConnectionFault()}, err
	}
	sample := decodeSample(d.blocks, d.nameplate)
	sample.MeasuredAt = d.now()
	d.condition = decodeCondition(d.blocks)
	d.observeTimerTest(sample)
	sample.IsIslanded, sample.IsStarting = d.condition.isIslanded, d.condition.isStarting
	d.setMeterRole(&sample)
	sample.Faults |= d.condition.faults | d.timerTest.fault | d.getConflictFaults(sample.MeasuredAt)
	d.readMeters(&sample)
	return sample, nil
}

func (d *Driver) getConnectionFault() wire.Faults {
	if d.isReplaced.Load() {
		return wire.FaultReplaced
	}
	return wire.FaultUnreachable
}

// WriteCommand implements device.Device.
func (d *Driver) WriteCommand(command device.Command) error {
	if command.IsBackup {
		command.Power = 0 // A grid-forming inverter follows the load by itself, down to its minimum reserve.
	}
	defer d.pollSharedUnits()
	return d.useConnection(func() error {
		err := d.applySetpoint(command)
		if d.connection.isClosed {
			return err
		}
		d.checkAssumedTakeover()
		// A grid-forming inverter may refuse every setpoint, and its minimum reserve must still follow the floor.
		return errors.Join(err, d.applyReserve(command))
	})
}
