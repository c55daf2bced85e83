package session

import (
	"errors"
	"fmt"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// These bounds are far beyond any real site, and keep sums over a million sites within 64 bits.
const (
	maxRegister = 4_000_000 * units.MegawattHour
	maxLoad     = 1_000_000 * units.Megawatt
	maxSequence = 1 << 48
	// maxInstant is an uptime of 18 years, and keeps sums of instants far below lease.Never.
	maxInstant units.Instant = 1 << 59
	// maxUnixMilli is in the year 2527, and keeps a site's wall clock within the years that JSON can hold.
	maxUnixMilli = 1 << 44
	// maxStatusInterval bounds the intervals within one status, which are seconds at a running controller.
	maxStatusInterval = time.Hour
)

func isWithin[T ~int64 | ~uint64](value, low, high T) bool { return low <= value && value <= high }

func validateSample(load units.Watts, sampledAt units.Instant, siteUnixMilli int64) error {
	if !isWithin(load, -maxLoad, maxLoad) || !isWithin(sampledAt, 0, maxInstant) ||
		!isWithin(siteUnixMilli, -maxUnixMilli, maxUnixMilli) {
		return fmt.Errorf("load %d W, sample time %d or wall time %d ms is impossible", load, sampledAt, siteUnixMilli)
	}
	return nil
}

// validateTiming checks the site's instants against its sample time, which validateSample bounds.
func validateTiming(status *wire.Status) error {
	switch {
	case !isWithin(status.Echo.ReceivedAt, 0, status.SampledAt.Add(maxStatusInterval)):
		return fmt.Errorf("echo %+v is impossible for the sample time %d", status.Echo, status.SampledAt)
	case !isWithin(status.AnchorAge, 0, maxStatusInterval):
		return fmt.Errorf("anchor age %v is outside [0, %v]", status.AnchorAge, maxStatusInterval)
	case !isWithin(status.LeaseEnd, 0, max(status.SampledAt, status.Echo.ReceivedAt).Add(lease.Duration)):
		return fmt.Errorf("a lease that ends %v after the sample is impossible", status.LeaseEnd.Sub(status.SampledAt))
	}
	return nil
}

// ValidateEcho checks the echo of a batch from another node, by which its records are converted to the local clock.
func ValidateEcho(echo lease.Echo) error {
	if !isWithin(echo.Stamp, 0, maxInstant) || !isWithin(echo.ReceivedAt, 0, maxInstant) {
		return fmt.Errorf("echo %+v is outside [0, %d]", echo, maxInstant)
	}
	return nil
}

// ValidateRecord checks a record from another node against the bounds that hold for every site. That node has
// compared it with the site's ratings, and with what was issued to the site (R5).
func ValidateRecord(record *contact.StatusRecord) error {
	if min(record.SampledAt, record.ContactAt, record.ReceivedAt) < -maxInstant || record.ReceivedAt > maxInstant ||
		max(record.SampledAt, record.ContactAt) > record.ReceivedAt || record.Closure > contact.ClosureRevoked {
		return fmt.Errorf("sample time %d, contact time %d, arrival time %d or closure %d is impossible",
			record.SampledAt, record.ContactAt, record.ReceivedAt, record.Closure)
	}
	if !isWithin(record.EchoDelay, 0, time.Duration(maxInstant)) {
		return fmt.Errorf("echo delay %v is impossible", record.EchoDelay)
	}
	if record.Status.Sequence == 0 && record.Closure != contact.ClosureInconclusive {
		return nil // The record states only the end of a connection.
	}
	return Site{Capacity: maxRating, RatedPower: maxRating}.validateStatus(&record.Status)
}

// removeUnissued clears the acknowledgement of an envelope or a probe that this node has not issued to the site (R5).
// That is no reason for a refusal: the site may come from a node that has applied more of the log. It acknowledges
// the envelope again once this node has sent it.
func (s *Session) removeUnissued(status *wire.Status) {
	s.mutex.Lock()
	issuedVersion, maxProbeToken := s.outbox.grant.Envelope.Version, s.outbox.maxProbeToken
	s.mutex.Unlock()
	if issuedVersion.Before(status.Version) {
		envelope, _ := s.table.config.Handler.GetEnvelope(s.site.Index)
		issuedVersion = envelope.Version
	}
	if issuedVersion.Before(status.Version) {
		status.Version = lease.Version{}
	}
	if status.ProbeToken > maxProbeToken {
		status.ProbeToken = 0
	}
}

func (s Site) validateMeasurement(charge units.WattHours, powers ...units.Watts) error {
	if charge < 0 || charge > s.Capacity*contact.RatingTolerancePercent/100 {
		return fmt.Errorf("charge %d Wh is impossible for the registered capacity of %d Wh", charge, s.Capacity)
	}
	for _, power := range powers {
		if limit := s.RatedPower * contact.RatingTolerancePercent / 100; power < -limit || power > limit {
			return fmt.Errorf("power %d W is impossible for the registered rating of %d W", power, s.RatedPower)
		}
	}
	return nil
}

// withBackupRating returns the site with the rating that applies to the power of an island.
func (s Site) withBackupRating() Site {
	s.RatedPower = max(s.RatedPower, s.Capacity.Over(contact.MinBackupTime))
	return s
}

func validateIdentity(reading *wire.Reading) error {
	if reading.BootID == 0 || reading.Sequence == 0 || reading.Sequence > maxSequence {
		return fmt.Errorf(
			"reading has boot ID %d and sequence %d, expected both nonzero and a sequence of at most 2^48",
			reading.BootID,
			reading.Sequence,
		)
	}
	return nil
}

func (s Site) validateReading(reading *wire.Reading) error {
	if err := validateIdentity(reading); err != nil {
		return err
	}
	if min(reading.Charged, reading.Discharged) < 0 || max(reading.Charged, reading.Discharged) > maxRegister {
		return fmt.Errorf(
			"meter registers %d Wh and %d Wh must not be negative or above %d Wh",
			reading.Charged,
			reading.Discharged,
			maxRegister,
		)
	}
	if reading.Flags&wire.FlagIslanded != 0 {
		s = s.withBackupRating()
	}
	return errors.Join(validateSample(reading.Load, reading.SampledAt, reading.SiteUnixMilli),
		s.validateMeasurement(reading.Charge, reading.Power))
}

func (s Site) validateStatus(status *wire.Status) error {
	switch floors := &status.InheritedFloors; {
	case min(floors.MakerMinimum, floors.ClientReserve, floors.Share) < 0,
		max(floors.Base(), floors.Share) > s.Capacity:
		return fmt.Errorf("floors %+v are impossible for the registered capacity of %d Wh", *floors, s.Capacity)
	case status.Anchor.BootID == 0 || status.Mode > wire.ModeFallback || status.Available.Min > status.Available.Max:
		return fmt.Errorf(
			"status has an invalid anchor %+v, mode %d or power range %+v",
			status.Anchor,
			status.Mode,
			status.Available,
		)
	case status.Held < 0 || status.Held > s.Capacity*contact.RatingTolerancePercent/100,
		status.Held > status.Charge && status.Flags&wire.FlagChargeInvalid == 0:
		return fmt.Errorf("held energy %d Wh is impossible with a charge of %d Wh", status.Held, status.Charge)
	case status.RestLevel < 0 || status.RestLevel > 3*s.Capacity: // A base and a share may each be near the capacity.
		return fmt.Errorf(
			"rest level %d Wh is impossible for the registered capacity of %d Wh",
			status.RestLevel,
			s.Capacity,
		)
	case status.Capacity < 0 || status.Capacity > s.Capacity || status.RatedPower > s.RatedPower ||
		status.Derating < 0 || status.Derating > status.RatedPower:
		return fmt.Errorf("installed capacity %d Wh, power %d W or derating %d W is impossible",
			status.Capacity, status.RatedPower, status.Derating)
	case !isWithin(status.ChargeDerating, 0, status.RatedPower):
		return fmt.Errorf("charge derating %d W is outside [0, %d W]", status.ChargeDerating, status.RatedPower)
	case !isWithin(status.MeasurementError, 0, 2*s.Capacity): // RestLevel has the tighter bound.
		return fmt.Errorf("measurement error %d Wh is outside [0, %d Wh]", status.MeasurementError, 2*s.Capacity)
	case !isWithin(status.Sequence, 1, maxSequence) || !isWithin(status.Anchor.Sequence, 1, maxSequence):
		return fmt.Errorf("status sequence %d or anchor sequence %d is outside [1, 2^48]",
			status.Sequence, status.Anchor.Sequence)
	case !isWithin(status.Solar, -maxLoad, maxLoad):
		return fmt.Errorf("solar power %d W is impossible", status.Solar)
	}
	return errors.Join(validateSample(status.Load, status.SampledAt, status.SiteUnixMilli),
		validateTiming(status), s.validateStatement(&status.Statement),
		s.validateMeasurement(status.Charge, status.Power, status.Setpoint, status.Available.Min, status.Available.Max),
		s.withBackupRating().validateMeasurement(0, status.BackupPower))
}

func (s Site) validateStatement(statement *wire.Statement) error {
	limit := s.RatedPower * contact.RatingTolerancePercent / 100
	if !isWithin(statement.CommandTimeout, 0, maxStatusInterval) ||
		!statement.Power.IsValid(limit) || !statement.PowerAfterLapse.IsValid(limit) {
		return fmt.Errorf("statement %+v is out of order, or impossible for a rating of %d W", *statement, s.RatedPower)
	}
	return nil
}
