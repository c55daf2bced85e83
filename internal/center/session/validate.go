package session

import (
	"errors"
	"fmt"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// ratingTolerancePercent is how far a measurement may exceed a site's registered rating.
const ratingTolerancePercent = 110

// These bounds are far beyond any real site, and keep sums over a million sites within 64 bits.
const (
	maxRegister = 4_000_000 * units.MegawattHour
	maxLoad     = 1_000_000 * units.Megawatt
	maxSequence = 1 << 48
)

func validateSample(load units.Watts, sampledAt units.Instant) error {
	if load < -maxLoad || load > maxLoad || sampledAt < 0 {
		return fmt.Errorf("load %d W or sample time %d is impossible", load, sampledAt)
	}
	return nil
}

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
	if reading.BootID == 0 || reading.Sequence == 0 || reading.Sequence > maxSequence {
		return fmt.Errorf("reading has boot ID %d and sequence %d, expected both nonzero and a sequence of at most 2^48", reading.BootID, reading.Sequence)
	}
	return nil
}

func (s Site) validateReading(reading *wire.Reading) error {
	if err := validateIdentity(reading); err != nil {
		return err
	}
	if min(reading.Charged, reading.Discharged) < 0 || max(reading.Charged, reading.Discharged) > maxRegister {
		return fmt.Errorf("meter registers %d Wh and %d Wh must not be negative or above %d Wh", reading.Charged, reading.Discharged, maxRegister)
	}
	return errors.Join(validateSample(reading.Load, reading.SampledAt), s.validateMeasurement(reading.Charge, reading.Power))
}

func (s Site) validateStatus(status *wire.Status) error {
	switch floors := &status.InheritedFloors; {
	case min(floors.MakerMinimum, floors.ClientReserve, floors.Share) < 0 || max(floors.Base(), floors.Share) > s.Capacity:
		return fmt.Errorf("floors %+v are impossible for the registered capacity of %d Wh", *floors, s.Capacity)
	case status.Anchor.BootID == 0 || status.Mode > wire.ModeFallback || status.Available.Min > status.Available.Max:
		return fmt.Errorf("status has an invalid anchor %+v, mode %d or power range %+v", status.Anchor, status.Mode, status.Available)
	case status.Held < 0 || status.Held > s.Capacity*ratingTolerancePercent/100 || status.Held > status.Charge && status.Flags&wire.FlagChargeInvalid == 0:
		return fmt.Errorf("held energy %d Wh is impossible with a charge of %d Wh", status.Held, status.Charge)
	case status.RestLevel < 0 || status.RestLevel > 3*s.Capacity: // A base and a share may each be near the capacity.
		return fmt.Errorf("rest level %d Wh is impossible for the registered capacity of %d Wh", status.RestLevel, s.Capacity)
	case status.Capacity < 0 || status.Capacity > s.Capacity || status.RatedPower > s.RatedPower ||
		status.Derating < 0 || status.Derating > status.RatedPower:
		return fmt.Errorf("installed capacity %d Wh, power %d W or derating %d W is impossible",
			status.Capacity, status.RatedPower, status.Derating)
	case status.AnchorAge < 0:
		return fmt.Errorf("anchor age %v is negative", status.AnchorAge)
	case status.LeaseEnd > max(status.SampledAt, status.Echo.ReceivedAt).Add(lease.Duration):
		return fmt.Errorf("a lease that ends %v after the sample is impossible", status.LeaseEnd.Sub(status.SampledAt))
	}
	return errors.Join(validateSample(status.Load, status.SampledAt), s.validateStatement(&status.Statement),
		s.validateMeasurement(status.Charge, status.Power, status.BackupPower, status.Setpoint,
			status.Available.Min, status.Available.Max))
}

func (s Site) validateStatement(statement *wire.Statement) error {
	limit := s.RatedPower * ratingTolerancePercent / 100
	if statement.CommandTimeout < 0 || !statement.Power.IsValid(limit) || !statement.PowerWithoutReceipt.IsValid(limit) {
		return fmt.Errorf("statement %+v is out of order, or impossible for a rating of %d W", *statement, s.RatedPower)
	}
	return nil
}
