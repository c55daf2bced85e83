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
)

// SunSpec holds the parameters of an inverter on SunSpec Modbus TCP. See docs/inverters.md.
type SunSpec struct {
	// Address is the inverter's HOST:PORT.
	Address string `json:"address"`
	UnitID  uint8  `json:"unit_id,omitempty"`
	// Efficiency is a lower bound on the one-way conversion efficiency.
	Efficiency float64 `json:"efficiency,omitempty"`
	// SoCErrorPercent bounds the error of the state of charge, in percent of capacity, without its resolution.
	SoCErrorPercent *float64 `json:"soc_error_percent,omitempty"`
	// RuntimeDirectory, if set, is on tmpfs and keeps the meter epoch across a restart of the process, which otherwise
	// misses up to 5 s of power. It has no default because no tmpfs path is private and writable on every host.
	// Set it in production. See journal/sunspec-driver.md.
	RuntimeDirectory string `json:"runtime_directory,omitempty"`
}

// WithDefaults returns the parameters with each unset optional field at its default.
func (s SunSpec) WithDefaults() SunSpec {
	s.UnitID = cmp.Or(s.UnitID, DefaultUnitID)
	s.Efficiency = cmp.Or(s.Efficiency, DefaultInverterEfficiency)
	s.SoCErrorPercent = cmp.Or(s.SoCErrorPercent, new(DefaultSoCErrorPercent))
	return s
}

// HasSimulatedBattery reports whether any site needs BatteryStateFile.
func (c Config) HasSimulatedBattery() bool {
	return slices.ContainsFunc(c.Sites, func(site Site) bool { return site.SunSpec == nil })
}

func (s Site) validateSunSpec() error {
	settings := s.SunSpec.WithDefaults()
	switch _, _, err := net.SplitHostPort(settings.Address); {
	case !reflect.ValueOf(s.Battery).IsZero():
		return errors.New("battery and sunspec are both set, expected one")
	case s.ClockOffsetMillis != 0 || s.ClockDriftPPM != 0:
		return fmt.Errorf("clock_offset_ms is %d and clock_drift_ppm is %g, expected no simulated clock error with sunspec",
			s.ClockOffsetMillis, s.ClockDriftPPM)
	case err != nil:
		return fmt.Errorf("sunspec.address is %q, expected HOST:PORT", settings.Address)
	case settings.Efficiency < 0.5 || settings.Efficiency > 1:
		return fmt.Errorf("sunspec.efficiency is %g, expected 0.5 to 1", settings.Efficiency)
	case *settings.SoCErrorPercent < 0 || *settings.SoCErrorPercent > 10:
		return fmt.Errorf("sunspec.soc_error_percent is %g, expected 0 to 10", *settings.SoCErrorPercent)
	}
	return nil
}

// checkDistinctInverters refuses two sites on one inverter, whose energy would count twice (P6).
func (c Config) checkDistinctInverters() error {
	owners := map[SunSpec]string{}
	for index, site := range c.Sites {
		if site.SunSpec == nil {
			continue
		}
		key := SunSpec{Address: site.SunSpec.Address, UnitID: site.SunSpec.WithDefaults().UnitID}
		if owner, exists := owners[key]; exists {
			return fmt.Errorf("sites[%d]: site %q already uses sunspec.address %s with unit_id %d", index, owner, key.Address, key.UnitID)
		}
		owners[key] = site.ID
	}
	return nil
}
