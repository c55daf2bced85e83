package gateway

import (
	"fmt"

	"zephra.example/zephra/internal/units"
	"zephra.example/zephra/internal/wire"
)

// ratingTolerancePercent is how far a measurement may exceed a site's registered rating.
const ratingTolerancePercent = 110

func (s Site) validateMeasurement(charge units.WattHours, powers ...units.Watts) error {
	if charge < 0 || charge > s.Capacity*ratingTolerancePercent/100 {
		return fmt.Errorf("charge %d Wh is impossible for the registered capacity of %d Wh", charge, s.Capacity)
	}
	for _, power := range powers {
		if limit := s.RatedPower * ratingTolerancePercent / 100; power < -limit || power > limit {
			return fmt.Errorf("power %d W is impossible for the registered rating of %d W", power, s.RatedPower)
		}
	}
	return nil
}

func validateIdentity(reading *wire.Reading) error {
	if reading.BootID == 0 || reading.Sequence == 0 {
		return fmt.Errorf("reading has boot ID %d and sequence %d, expected both nonzero", reading.BootID, reading.Sequence)
	}
	return nil
}

func (s Site) validateReading(reading *wire.Reading) error {
	if err := validateIdentity(reading); err != nil {
		return err
	}
	if reading.Charged < 0 || reading.Discharged < 0 {
		return fmt.Errorf("meter registers %d Wh and %d Wh must not be negative", reading.Charged, reading.Discharged)
	}
	return s.validateMeasurement(reading.Charge, reading.Power)
}

func (s Site) validateStatus(status *wire.Status) error {
	switch {
	case status.Anchor.BootID == 0 || status.Mode > wire.ModeFallback || status.Available.Min > status.Available.Max:
		return fmt.Errorf("status has an invalid anchor %+v, mode %d or power range %+v", status.Anchor, status.Mode, status.Available)
	case status.Held < 0 || status.Held > s.Capacity*ratingTolerancePercent/100 || status.Held > status.Charge && status.Flags&wire.FlagChargeInvalid == 0:
		return fmt.Errorf("held energy %d Wh is impossible with a charge of %d Wh", status.Held, status.Charge)
	}
	return s.validateMeasurement(status.Charge, status.Power, status.Setpoint, status.Available.Min, status.Available.Max)
}
