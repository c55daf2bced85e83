package siteconfig

import (
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
)

const (
	// MaxSiteCount is the largest number of sites in one process.
	MaxSiteCount = 16_000
	// maxDriftPPM is the drift bound that leases assume (L2).
	maxDriftPPM = 10_000
)

func (c Config) validate() error {
	switch {
	case c.Version != FormatVersion:
		return fmt.Errorf("version is %d, expected %d", c.Version, FormatVersion)
	case len(c.Nodes) == 0:
		return errors.New("nodes is empty, expected at least one HOST:PORT")
	case c.CAFile == "":
		return errors.New("ca_file is required")
	case c.BatteryStateFile == "" && c.HasSimulatedBattery():
		return errors.New("battery_state_file is required")
	case len(c.Sites) == 0 || len(c.Sites) > MaxSiteCount:
		return fmt.Errorf("sites has %d entries, expected 1 to %d", len(c.Sites), MaxSiteCount)
	}
	for index, address := range c.Nodes {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("nodes[%d]: %w", index, err)
		}
	}
	ids, directories := map[string]bool{}, map[string]bool{}
	for index, site := range c.Sites {
		if err := site.validate(); err != nil {
			return fmt.Errorf("sites[%d]: %w", index, err)
		}
		directory := filepath.Clean(site.DataDirectory)
		if ids[site.ID] {
			return fmt.Errorf("sites[%d]: duplicate id %q", index, site.ID)
		}
		if directories[directory] {
			return fmt.Errorf("sites[%d]: duplicate data_directory %q", index, directory)
		}
		ids[site.ID], directories[directory] = true, true
	}
	return c.checkDistinctInverters()
}

func (s Site) validate() error {
	switch {
	case s.ID == "":
		return errors.New("id is required")
	case s.CertificateFile == "":
		return errors.New("certificate_file is required")
	case s.KeyFile == "":
		return errors.New("key_file is required")
	case s.DataDirectory == "":
		return errors.New("data_directory is required")
	case math.Abs(s.ClockDriftPPM) > maxDriftPPM:
		return fmt.Errorf("clock_drift_ppm is %g, expected -%d to %d", s.ClockDriftPPM, maxDriftPPM, maxDriftPPM)
	case s.SunSpec != nil:
		return s.validateSunSpec()
	}
	if err := s.Battery.Validate(); err != nil {
		return fmt.Errorf("battery: %w", err)
	}
	return nil
}

// Validate checks parameters that have their defaults.
func (b Battery) Validate() error {
	switch {
	case b.Capacity <= 0:
		return fmt.Errorf("capacity_wh is %d, expected a positive value", b.Capacity)
	case b.RatedPower <= 0:
		return fmt.Errorf("rated_power_w is %d, expected a positive value", b.RatedPower)
	case b.InitialCharge < 0 || b.InitialCharge > b.Capacity:
		return fmt.Errorf("initial_charge_wh is %d, expected 0 to capacity_wh %d", b.InitialCharge, b.Capacity)
	case b.LoadProfile != nil && (b.LoadProfile.StepSeconds == 0 || len(b.LoadProfile.Loads) == 0):
		return fmt.Errorf(
			"load_profile has step_s %d and %d loads_w, expected both to be positive",
			b.LoadProfile.StepSeconds,
			len(b.LoadProfile.Loads),
		)
	case b.Efficiency < 0.5 || b.Efficiency > 1:
		return fmt.Errorf("efficiency is %g, expected 0.5 to 1", b.Efficiency)
	case b.SelfDischargePercentPerDay < 0 || b.SelfDischargePercentPerDay > 10:
		return fmt.Errorf("self_discharge_percent_per_day is %g, expected 0 to 10", b.SelfDischargePercentPerDay)
	case b.RampPercentPerSecond != 0 && (b.RampPercentPerSecond < 1 || b.RampPercentPerSecond > 1000):
		return fmt.Errorf("ramp_percent_per_second is %g, expected 0, or 1 to 1000", b.RampPercentPerSecond)
	case b.ResponseDelayMillis < 0 || b.ResponseDelayMillis > 10_000:
		return fmt.Errorf("response_delay_ms is %d, expected 0 to 10000", b.ResponseDelayMillis)
	case min(b.MeterDelayMillis, b.MeterIntervalMillis) < 0 || max(b.MeterDelayMillis, b.MeterIntervalMillis) > 30_000:
		return fmt.Errorf("meter_delay_ms is %d and meter_interval_ms is %d, expected 0 to 30000 for both",
			b.MeterDelayMillis, b.MeterIntervalMillis)
	}
	for index, event := range b.Events {
		switch event.Action {
		case ActionSetCharge, ActionFail, ActionRepair, ActionResetMeter, ActionBlackout, ActionRestoreGrid:
		default:
			return fmt.Errorf("events[%d]: action is %q, expected set_charge, fail, repair, reset_meter, "+
				"blackout or restore_grid", index, event.Action)
		}
		if event.Load < 0 {
			return fmt.Errorf("events[%d]: load_w is %d, expected at least 0", index, event.Load)
		}
		if event.Charge < 0 || event.Charge > b.Capacity {
			return fmt.Errorf(
				"events[%d]: charge_wh is %d, expected 0 to capacity_wh %d",
				index,
				event.Charge,
				b.Capacity,
			)
		}
	}
	return nil
}
