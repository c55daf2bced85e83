// Package device defines the interface between a site controller and a battery inverter.
package device

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Device is a battery behind an inverter. A controller makes one call at a time.
type Device interface {
	// GetNameplate returns the ratings. They do not change.
	GetNameplate() Nameplate
	// ReadSample measures the present state. It never returns a cached value.
	ReadSample() (Sample, error)
	// WriteCommand replaces the previous command. It returns nil only if the device has retained
	// the command. After an error either command may be in effect.
	WriteCommand(Command) error
}

// Nameplate holds the ratings that the controller's safety margins depend on.
type Nameplate struct {
	Capacity   units.WattHours
	RatedPower units.Watts
	// Efficiency is a lower bound on AC energy delivered per unit of charge lost.
	Efficiency float64
	// MeasurementError bounds the error of Sample.Charge, its resolution included.
	MeasurementError units.WattHours
	// MinTimeout is the shortest Command.Timeout with which the device can run at nonzero power.
	MinTimeout time.Duration
}

// Sample is one measurement. The zero Sample has no valid field.
type Sample struct {
	// HasCharge is false if the device reports Charge as unavailable.
	HasCharge bool
	Charge    units.WattHours
	Power     units.Watts
	// Load is the building's consumption, without the battery.
	Load units.Watts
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
	// Timeout counts from IssuedAt, on the controller's clock. A driver subtracts the time that has
	// passed since, and rounds down, so that a paused controller cannot extend a command.
	IssuedAt units.Instant
	Timeout  time.Duration
	// MinimumReserve is a second line of protection, for devices that can enforce a floor themselves.
	// It is zero while the controller knows no floor, and the device then keeps its previous value.
	MinimumReserve units.WattHours
}

// GetEnd returns the instant, on the controller's clock, at which the power reverts to zero.
func (c Command) GetEnd() units.Instant { return c.IssuedAt.Add(c.Timeout) }
