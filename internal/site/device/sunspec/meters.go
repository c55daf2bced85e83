package sunspec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"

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
	allSources = slices.Concat(meterSources, solarSources)
)

// findSource returns the source that describes model id, or nil.
func (sources powerSources) findSource(id uint16) *powerSource {
	index := slices.IndexFunc(sources, func(source powerSource) bool { return slices.Contains(source.models, id) })
	if index < 0 {
		return nil
	}
	return &sources[index]
}

func (sources powerSources) createAbsenceError() error {
	var expected []uint16
	for _, source := range sources {
		expected = append(expected, source.models...)
	}
	return fmt.Errorf("device has none of the models %v", expected)
}

func selectSolarModel(c *connection) (chainEntry, error) {
	for _, source := range solarSources {
		if index := slices.IndexFunc(source.models, c.hasModel); index >= 0 {
			return chainEntry{source.models[index], c.models[source.models[index]]}, nil
		}
	}
	return chainEntry{}, solarSources.createAbsenceError()
}

// listMeters returns the meters of a chain, with the Opt point of the common model before each. Models that follow
// one common model and differ only in their format describe the same meter.
func listMeters(c *connection) (meters []chainEntry, options []string, err error) {
	var common, previousCommon chainEntry
	for _, entry := range c.chain {
		if entry.id == modelCommon {
			common = entry
		}
		source := meterSources.findSource(entry.id)
		isRepeated := len(meters) > 0 && common == previousCommon &&
			source != meterSources.findSource(meters[len(meters)-1].id)
		if source == nil || isRepeated {
			continue
		}
		registers, err := c.readEntry(common, versionOffset)
		if err != nil {
			return nil, nil, err
		}
		text, _ := binary.Append(nil, binary.BigEndian, []uint16(registers[min(optionsOffset, len(registers)):]))
		meters, options = append(meters, entry), append(options, strings.Trim(string(text), "\x00 "))
		previousCommon = common
	}
	return meters, options, nil
}

// selectGridMeter returns the meter at the configured index, or else the only one that names no other role.
func selectGridMeter(c *connection, configuredIndex *uint8) (chainEntry, error) {
	meters, options, err := listMeters(c)
	if err != nil {
		return chainEntry{}, err
	}
	if len(meters) == 0 {
		return chainEntry{}, meterSources.createAbsenceError()
	}
	var candidates []chainEntry
	for index, meter := range meters {
		role := strings.ToLower(options[index])
		hasOtherRole := strings.Contains(role, "production") || strings.Contains(role, "consumption")
		if configuredIndex == nil && !hasOtherRole || configuredIndex != nil && int(*configuredIndex) == index {
			candidates = append(candidates, meter)
		}
	}
	if len(candidates) != 1 {
		return chainEntry{}, fmt.Errorf("device has %d meters with Opt %q: set sunspec.meter.index, 0 to %d, "+
			"to the one at the grid connection", len(meters), options, len(meters)-1)
	}
	return candidates[0], nil
}

func (s powerSource) readPower(c *connection, entry chainEntry) (units.Watts, error) {
	id := entry.id
	registers, err := c.readEntry(entry, max(maxBlockSize, s.events.offset+s.events.size))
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
	d.links = map[string]*link{d.endpoint.Address: d.link}
	openReader := func(endpoint siteconfig.Endpoint, name string, selectModel modelSelector) *powerReader {
		reader := newPowerReader(endpoint, logger.With("device", name), selectModel)
		reader.link = d.links[endpoint.Address] // Many devices accept only one connection, for all of their units.
		if reader.link == nil {
			opened := newLink(d.ctx, endpoint, logger.With("device", name), func(*connection) error { return nil })
			opened.connection, _ = openConnection(endpoint, opened.checkDevice)
			if opened.connection == nil {
				go opened.restoreConnection(reconnectInterval)
			}
			reader.link, reader.ownsLink, d.links[endpoint.Address] = opened, true, opened
		}
		return reader
	}
	if meter := d.settings.Meter; meter != nil {
		selectModel := func(c *connection) (chainEntry, error) { return selectGridMeter(c, meter.Index) }
		d.meter = openReader(meter.Endpoint, "meter", selectModel)
	}
	if solar := d.settings.Solar; solar != nil {
		d.solar = openReader(*solar, "solar", selectSolarModel)
		d.solar.isOptional = true
	}
}

// pollSharedUnits follows a command, and reads the units behind the inverter's socket that may be silent. A gateway
// then blocks that socket for its own timeout, which before a command would let the previous one expire.
func (d *Driver) pollSharedUnits() {
	if d.isShared(d.meter) && d.meter.hasFailed {
		_, _ = d.meter.readPower()
	}
	if d.isShared(d.solar) {
		var err error
		d.solarPower, err = d.solar.readPower()
		d.hasSolarPower = err == nil
	}
}

func (d *Driver) isShared(reader *powerReader) bool { return reader != nil && reader.link == d.link }

// readMeters adds the load and the solar production to a sample that has the battery's power.
func (d *Driver) readMeters(sample *device.Sample) {
	readPower := func(reader *powerReader, fault wire.Faults) (power units.Watts, isValid bool) {
		if reader == nil {
			return 0, false
		}
		switch {
		case d.isShared(reader) && reader == d.solar:
			power, isValid = d.solarPower, d.hasSolarPower
		case !d.isShared(reader) || !reader.hasFailed:
			var err error
			power, err = reader.readPower()
			if errors.Is(err, errGatewayBusy) {
				return 0, false // For at most maxGatewayTimeout the value is unknown, but the unit is not lost.
			}
			isValid = err == nil
		}
		if !isValid {
			sample.Faults |= fault
		}
		return power, isValid
	}
	imported, hasLoad := readPower(d.meter, wire.FaultMeterLost)
	if hasLoad && sample.Faults&wire.FaultPowerUnknown != 0 {
		sample.Faults |= wire.FaultMeterLost // The load is the sum of both powers.
	} else if hasLoad {
		if d.settings.Meter.PositiveDirection == siteconfig.DirectionExport {
			imported = -imported
		}
		sample.HasLoad, sample.Load = true, imported+sample.Power
	}
	sample.Solar, sample.HasSolar = readPower(d.solar, wire.FaultSolarLost)
}
