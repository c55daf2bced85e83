package sunspec

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	reconnectInterval  = 500 * time.Millisecond
	failureLogInterval = time.Minute
)

// ErrDisconnected is the immediate result of each call while the Driver reconnects.
var ErrDisconnected = errors.New("inverter is disconnected")

// Driver is a device.Device. A call ends at its first failed request, and reconnection runs in the background.
type Driver struct {
	settings   siteconfig.SunSpec
	now        func() units.Instant
	logger     *slog.Logger
	failureLog rate.Sometimes
	ratings    ratings
	nameplate  device.Nameplate

	// connection is nil from a failed request until reconnected delivers the next one.
	connection  *connection
	reconnected chan *connection
	ctx         context.Context
	cancel      context.CancelFunc

	// controls and reserve are the blocks of the last verified writes, or nil.
	controls, reserve block
	// fault is the result of WriteCommand until faultEnd.
	fault    error
	faultEnd units.Instant

	// measuredPower, deviatesSince and signError are the state of checkTracking.
	measuredPower *units.Watts
	deviatesSince units.Instant
	signError     error
}

// Open connects to an inverter and reads its nameplate. now is the clock of device.Command.IssuedAt.
func Open(settings siteconfig.SunSpec, now func() units.Instant, logger *slog.Logger) (*Driver, error) {
	settings = settings.WithDefaults()
	opened, found, err := openConnection(settings)
	if err != nil {
		return nil, fmt.Errorf("SunSpec inverter at %s, unit_id %d: %w", settings.Address, settings.UnitID, err)
	}
	d := &Driver{
		settings: settings, now: now, logger: logger.With("inverter", settings.Address), failureLog: rate.Sometimes{Interval: failureLogInterval},
		ratings: found, nameplate: found.computeNameplate(settings.Efficiency, *settings.SoCErrorPercent),
		connection: opened, reconnected: make(chan *connection),
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.logger.Info("inverter connected", "capacity_wh", int64(d.nameplate.Capacity), "rated_power_w", int64(d.nameplate.RatedPower),
		"measurement_error_wh", int64(d.nameplate.MeasurementError), "has_minimum_reserve", found.hasMinimumReserve)
	return d, nil
}

// Close ends the connection. The last command runs until its timeout.
func (d *Driver) Close() {
	d.cancel()
	if d.connection != nil {
		d.connection.closeSocket()
	}
}

// GetNameplate implements device.Device.
func (d *Driver) GetNameplate() device.Nameplate { return d.nameplate }

// ReadSample implements device.Device. The models in use have no building load and no meter epoch.
func (d *Driver) ReadSample() (device.Sample, error) {
	var measurement, storage block
	err := d.useConnection(func() (err error) {
		if measurement, err = d.connection.readBlock(modelMeasurement); err == nil {
			storage, err = d.connection.readBlock(modelStorage)
		}
		return err
	})
	if err != nil {
		return device.Sample{}, err
	}
	sample := decodeSample(measurement, storage, d.nameplate.Capacity)
	d.measuredPower = new(sample.Power)
	return sample, nil
}

// WriteCommand implements device.Device. For faultDuration after a register changed or the power
// deviated, it writes the command and still returns an error, which raises the site's device fault.
func (d *Driver) WriteCommand(command device.Command) error {
	err := d.useConnection(func() error {
		if err := d.applySetpoint(command); err != nil {
			return err
		}
		return d.applyReserve(command.MinimumReserve)
	})
	if err == nil && d.now() < d.faultEnd {
		return d.fault
	}
	return err
}

func (d *Driver) useConnection(operation func() error) error {
	if d.connection == nil {
		select {
		case d.connection = <-d.reconnected:
		default:
			return ErrDisconnected
		}
	}
	err := operation()
	if err != nil {
		d.failureLog.Do(func() { d.logger.Error("inverter operation failed", "error", err) })
	}
	if d.connection.isClosed {
		d.connection = nil
		go d.restoreConnection()
	}
	return err
}

func (d *Driver) restoreConnection() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		select {
		case <-time.After(reconnectInterval):
		case <-d.ctx.Done():
			return
		}
		opened, found, err := openConnection(d.settings)
		if err == nil && found.identity != d.ratings.identity {
			opened.closeSocket()
			err = errors.New("serial number, ratings or resolution have changed: restart the controller to accept them")
		}
		if err != nil {
			failureLog.Do(func() { d.logger.Error("inverter reconnection failed", "error", err) })
			continue
		}
		select {
		case d.reconnected <- opened:
		case <-d.ctx.Done():
			opened.closeSocket()
		}
		return
	}
}
