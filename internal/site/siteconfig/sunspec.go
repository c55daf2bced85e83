package siteconfig

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
)

// Defaults of SunSpec.
const (
	DefaultUnitID             = 1
	DefaultInverterEfficiency = 0.9
	DefaultSoCErrorPercent    = 1.0
	DefaultMeterDelayMillis   = 10_000
)

// maxStartDelayMillis is a report interval.
const maxStartDelayMillis = 2000

// SunSpec holds the parameters of an inverter on SunSpec Modbus TCP. See docs/inverters.md.
type SunSpec struct {
	// Address is the inverter's HOST:PORT.
	Address string `json:"address"`
	UnitID  uint8  `json:"unit_id,omitempty"`
	// Efficiency is a lower bound on the one-way conversion efficiency.
	Efficiency float64 `json:"efficiency,omitempty"`
	// SoCErrorPercent bounds the error of the state of charge, in percent of capacity, without its resolution.
	SoCErrorPercent *float64 `json:"soc_error_percent,omitempty"`
	// StartDelayMillis is the measured time from a command until a rise of the power starts. The controller commands
	// a known rise that much earlier, which removes its delay. The default is 0, because too high a value would deliver
	// the power early. Set it for an inverter that serves awards or short sales. See journal/capacity-awards.md.
	StartDelayMillis int64 `json:"start_delay_ms,omitempty"`
	// RuntimeDirectory is on tmpfs and keeps the meter epoch across a restart of the process. The default is
	// $RUNTIME_DIRECTORY, or else /dev/shm.
	RuntimeDirectory string `json:"runtime_directory,omitempty"`
	// Meter, if set, measures the power through the grid connection.
	Meter *Meter `json:"meter,omitempty"`
	// Solar, if set, is a solar inverter behind that meter.
	Solar *Endpoint `json:"solar,omitempty"`
}

// Endpoint locates a Modbus TCP device. An unset field has the value of the battery's inverter.
type Endpoint struct {
	Address string `json:"address,omitempty"`
	UnitID  uint8  `json:"unit_id,omitempty"`
}

// Meter is a SunSpec meter at the grid connection.
type Meter struct {
	Endpoint
	// PositiveDirection is the flow that the meter reports as positive. It has no default, because makers differ.
	PositiveDirection Direction `json:"positive_direction"`
	// MaxDelayMillis bounds the time from a change of the power until the registers show it.
	MaxDelayMillis int64 `json:"max_delay_ms,omitempty"`
	// Index, if set, selects among the device's meter models, from 0.
	Index *uint8 `json:"index,omitempty"`
}

// Direction is a direction of power through the grid connection.
type Direction string

// Values of Direction.
const (
	DirectionImport Direction = "import"
	DirectionExport Direction = "export"
)

// GetEndpoint returns the location of the battery's inverter.
func (s SunSpec) GetEndpoint() Endpoint { return Endpoint{s.Address, cmp.Or(s.UnitID, DefaultUnitID)} }

func (e Endpoint) withDefaults(inverter Endpoint) Endpoint {
	return Endpoint{cmp.Or(e.Address, inverter.Address), cmp.Or(e.UnitID, inverter.UnitID)}
}

func (e Endpoint) validate(field string) error {
	if _, _, err := net.SplitHostPort(e.Address); err != nil {
		return fmt.Errorf("%s.address is %q, expected HOST:PORT", field, e.Address)
	}
	return nil
}

// WithDefaults returns the parameters with each unset optional field at its default.
func (s SunSpec) WithDefaults() SunSpec {
	s.UnitID = cmp.Or(s.UnitID, DefaultUnitID)
	s.Efficiency = cmp.Or(s.Efficiency, DefaultInverterEfficiency)
	s.SoCErrorPercent = cmp.Or(s.SoCErrorPercent, new(DefaultSoCErrorPercent))
	if s.Meter != nil {
		s.Meter = new(*s.Meter)
		s.Meter.Endpoint = s.Meter.withDefaults(s.GetEndpoint())
		s.Meter.MaxDelayMillis = cmp.Or(s.Meter.MaxDelayMillis, DefaultMeterDelayMillis)
	}
	if s.Solar != nil {
		s.Solar = new(s.Solar.withDefaults(s.GetEndpoint()))
	}
	return s
}

// HasSimulatedBattery reports whether any site needs BatteryStateFile.
func (c Config) HasSimulatedBattery() bool {
	return slices.ContainsFunc(c.Sites, func(site Site) bool { return site.SunSpec == nil })
}

func (s Site) validateSunSpec() error {
	settings := s.SunSpec.WithDefaults()
	switch {
	case !reflect.ValueOf(s.Battery).IsZero():
		return errors.New("battery and sunspec are both set, expected one")
	case s.ClockOffsetMillis != 0 || s.ClockDriftPPM != 0:
		return fmt.Errorf(
			"clock_offset_ms is %d and clock_drift_ppm is %g, expected no simulated clock error with sunspec",
			s.ClockOffsetMillis,
			s.ClockDriftPPM,
		)
	case settings.Efficiency < 0.5 || settings.Efficiency > 1:
		return fmt.Errorf("sunspec.efficiency is %g, expected 0.5 to 1", settings.Efficiency)
	case *settings.SoCErrorPercent < 0 || *settings.SoCErrorPercent > 10:
		return fmt.Errorf("sunspec.soc_error_percent is %g, expected 0 to 10", *settings.SoCErrorPercent)
	case settings.StartDelayMillis < 0 || settings.StartDelayMillis > maxStartDelayMillis:
		return fmt.Errorf(
			"sunspec.start_delay_ms is %d, expected 0 to %d",
			settings.StartDelayMillis,
			maxStartDelayMillis,
		)
	}
	return cmp.Or(settings.GetEndpoint().validate("sunspec"), settings.validateMeter(), settings.validateSolar())
}

func (s SunSpec) validateMeter() error {
	if s.Meter == nil {
		return nil
	}
	if direction := s.Meter.PositiveDirection; direction != DirectionImport && direction != DirectionExport {
		return fmt.Errorf("sunspec.meter.positive_direction is %q, expected import or export", direction)
	}
	if delay := s.Meter.MaxDelayMillis; delay < 1000 || delay > 60_000 {
		return fmt.Errorf("sunspec.meter.max_delay_ms is %d, expected 1000 to 60000", delay)
	}
	return s.Meter.validate("sunspec.meter")
}

func (s SunSpec) validateSolar() error {
	if s.Solar == nil {
		return nil
	}
	if *s.Solar == s.GetEndpoint() {
		return errors.New(
			"sunspec.solar has the address and unit_id of the battery's inverter, expected another device",
		)
	}
	return s.Solar.validate("sunspec.solar")
}

// checkDistinctInverters refuses two sites on one inverter, whose energy would count twice (P6).
func (c Config) checkDistinctInverters() error {
	owners := map[Endpoint]string{}
	for index, site := range c.Sites {
		if site.SunSpec == nil {
			continue
		}
		key := site.SunSpec.GetEndpoint()
		if owner, exists := owners[key]; exists {
			return fmt.Errorf(
				"sites[%d]: site %q already uses sunspec.address %s with unit_id %d",
				index,
				owner,
				key.Address,
				key.UnitID,
			)
		}
		owners[key] = site.ID
	}
	return nil
}
