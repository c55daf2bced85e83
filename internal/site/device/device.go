// Package device defines the interface between a site controller and a battery inverter.
package device

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// Device is a battery behind an inverter. A controller makes one call at a time.
type Device interface {
	// GetNameplate returns the ratings. They do not change.
	GetNameplate() Nameplate
	// ReadSample measures the present state. It never returns a cached measurement.
	// With an error, only Sample.Faults is valid.
	ReadSample() (Sample, error)
	// WriteCommand replaces the previous command. It returns nil only if the device has retained
	// the command. After an error either command may be in effect.
	WriteCommand(Command) error
}

// Nameplate holds the ratings that the controller's safety margins depend on.
type Nameplate struct {
	// InverterID is wire.Status.InverterID.
	InverterID int64
	Capacity   units.WattHours
	RatedPower units.Watts
	// Efficiency is a lower bound on AC energy delivered per unit of charge lost.
	Efficiency float64
	// SelfDischarge is the rate at which the charge falls at zero power, or zero if the device does not state it.
	SelfDischarge units.Watts
	// MeasurementError bounds the error of Sample.Charge, its resolution included.
	MeasurementError units.WattHours
	// SystematicError is the part of MeasurementError that does not change from one Sample to the next.
	SystematicError units.WattHours
	// MeterError bounds the energy by which a new value of Sample.Meter lags the truth, its resolution included.
	MeterError units.WattHours
	// MinTimeout is the shortest Command.Timeout with which the device can run at nonzero power.
	MinTimeout time.Duration
	// ResponseDelay is the expected time from a command until Sample.Power starts to follow it.
	ResponseDelay time.Duration
	// StartDelay is the time from a command until a rise of the power's magnitude starts, or zero if it is unknown.
	StartDelay time.Duration
	// IsRampless is true if the device does not limit the rate at which its power changes.
	IsRampless bool
	// RampPercent is that limit, in percent of RatedPower each second, or zero.
	RampPercent float64
	// PowerUpdateInterval bounds the time for which Sample.Power can repeat one measurement.
	PowerUpdateInterval time.Duration
	// MeterDelay bounds the time from a change of the grid power until Sample.Load reflects it. It is zero only if
	// Sample.Load is exact, so that it needs neither a filter nor a check.
	MeterDelay time.Duration
	// IsUnmetered is true if no Sample has a load.
	IsUnmetered bool
}

// Sample is one measurement. The zero Sample has no valid field.
type Sample struct {
	// MeasuredAt is the driver's monotonic clock at the measurement, which a stall can separate from the call.
	MeasuredAt units.Instant
	// HasCharge is false if the device reports Charge as unavailable.
	HasCharge bool
	Charge    units.WattHours
	// Capacity is the present charge of a full battery. It is valid with HasCharge.
	Capacity units.WattHours
	// Power is valid unless Faults has wire.FaultPowerUnknown.
	Power units.Watts
	// IsStarting is true while the device states that it has yet to leave standby.
	IsStarting bool
	// PowerLimits is the range that the device's ratings and present settings allow.
	PowerLimits lease.PowerRange
	Faults      wire.Faults
	// IsIslanded is true while the device supplies the building without the grid.
	IsIslanded bool
	// HasLoad is false without a valid reading of a building meter.
	HasLoad bool
	// Load is the building's consumption less its solar production, without the battery: the meter's
	// newest grid import plus Power.
	Load units.Watts
	// Solar is the measured solar production, which may date from the last command. It is valid with HasSolar.
	HasSolar bool
	Solar    units.Watts
	// IsMeterReportedElsewhere is true while another controller of the same device reports Meter.
	IsMeterReportedElsewhere bool
	// IsOtherControllerActive is true, with IsMeterReportedElsewhere, if that controller may have reported the
	// registers of the previous sample.
	IsOtherControllerActive bool
	// IsElectionPending is true while a new driver may have yet to find another controller that reports Meter.
	IsElectionPending bool
	// HasMeter is false if the device reports Meter as unavailable.
	HasMeter bool
	Meter    Meter
}

// Meter holds the cumulative AC energy registers.
type Meter struct {
	Charged, Discharged units.WattHours
	// Epoch is zero if the device cannot identify resets and wraps of the registers. Otherwise each
	// reset gives it a value that it never had before.
	Epoch uint64
}

// Command sets the battery's power for a limited time, after which the power reverts to zero.
type Command struct {
	Power units.Watts
	// IsBackup makes Power the limit up to which an islanded device supplies the building. Such a command moves no
	// power on the grid, and no other command moves power in an island.
	IsBackup bool
	// IsStop accompanies a Power of zero while people may work on the device. A driver then starts no power of its own.
	IsStop bool
	// Timeout counts from IssuedAt, on the controller's clock. A driver subtracts the time that has
	// passed since, and rounds down, so that a paused controller cannot extend a command.
	IssuedAt units.Instant
	Timeout  time.Duration
	// MinimumReserve is a second line of protection, for devices that can enforce a floor themselves.
	// It is zero while the controller knows no floor, and the device then keeps its previous value.
	MinimumReserve units.WattHours
	// AllowsHigherReserve is set if the floor is zero. No energy is then promised, so a device may keep more.
	AllowsHigherReserve bool
}

// GetEnd returns the instant, on the controller's clock, at which the power reverts to zero.
func (c Command) GetEnd() units.Instant { return c.IssuedAt.Add(c.Timeout) }
