package sunspec

import (
	"fmt"
	"log/slog"
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// eventMissingSensor is the bit of Evt with which a meter omits a part of the power.
	eventMissingSensor = 1 << 7
	// maxMeterPower, in watts, is beyond any building.
	maxMeterPower = 1e9
)

// powerSource locates the total real power in each of models. events is optional.
type powerSource struct {
	models        []uint16
	power, events point
}

// powerSources lists alternatives, in order of preference.
type powerSources []powerSource

var (
	meterSources = powerSources{
		{[]uint16{201, 202, 203, 204}, point{"W", formatInt16, 18, 22}, point{"Evt", formatUint32, 105, 0}},
		{[]uint16{211, 212, 213, 214}, point{"W", formatFloat32, 28, 0}, point{"Evt", formatUint32, 124, 0}},
	}
	solarSources = powerSources{
		{models: []uint16{101, 102, 103}, power: point{"W", formatInt16, 14, 15}},
		{models: []uint16{111, 112, 113}, power: point{"W", formatFloat32, 22, 0}},
		{models: []uint16{modelMeasurement}, power: pointPower},
	}
)

func (sources powerSources) readPower(c *connection) (units.Watts, error) {
	var expected []uint16
	for _, source := range sources {
		if index := slices.IndexFunc(source.models, c.hasModel); index >= 0 {
			return source.readPower(c, source.models[index])
		}
		expected = append(expected, source.models...)
	}
	return 0, fmt.Errorf("device has none of the models %v", expected)
}

func (s powerSource) readPower(c *connection, id uint16) (units.Watts, error) {
	registers, err := c.readRegisters(id, max(maxBlockSize, s.events.offset+s.events.size))
	if err != nil {
		return 0, err
	}
	if s.events.size > 0 && registers.getBitfield(s.events)&eventMissingSensor != 0 {
		return 0, fmt.Errorf("model %d reports a missing sensor in %s", id, s.events.name)
	}
	power, _ := registers.getValue(s.power)
	if math.Abs(power) > maxMeterPower {
		return 0, fmt.Errorf("model %d reports %g W, expected a magnitude of at most %g W", id, power, maxMeterPower)
	}
	return units.Watts(math.Round(power)), registers.requirePoints(s.power)
}

// openMeters does not fail for an unreachable device, because the battery must keep its floor without it.
func (d *Driver) openMeters(logger *slog.Logger) {
	openLink := func(endpoint siteconfig.Endpoint, name string) *link {
		if endpoint == d.endpoint {
			return d.link // Many inverters accept only one connection.
		}
		opened := newLink(d.ctx, endpoint, logger.With("device", name), func(*connection) error { return nil })
		opened.connection, _ = openConnection(endpoint, opened.checkDevice)
		if opened.connection == nil {
			go opened.restoreConnection()
		}
		return opened
	}
	if meter := d.settings.Meter; meter != nil {
		d.meter = openLink(meter.Endpoint, "meter")
	}
	if solar := d.settings.Solar; solar != nil {
		d.solar = openLink(*solar, "solar")
	}
}

// readMeters adds the load and the solar production to a sample that has the battery's power.
func (d *Driver) readMeters(sample *device.Sample) {
	readPower := func(source *link, sources powerSources, fault wire.Faults) (power units.Watts, isValid bool) {
		if source == nil {
			return 0, false
		}
		err := source.useConnection(func() (err error) {
			power, err = sources.readPower(source.connection)
			if err != nil && source != d.link {
				source.connection.closeSocket() // The next discovery finds a model that has appeared or moved.
			}
			return err
		})
		if err != nil {
			sample.Faults |= fault
		}
		return power, err == nil
	}
	imported, hasLoad := readPower(d.meter, meterSources, wire.FaultMeterLost)
	if hasLoad {
		if d.settings.Meter.PositiveDirection == siteconfig.DirectionExport {
			imported = -imported
		}
		sample.HasLoad, sample.Load = true, imported+sample.Power
	}
	sample.Solar, sample.HasSolar = readPower(d.solar, solarSources, wire.FaultSolarLost)
}
