// Package units defines the integer quantities and identifiers that all other packages share.
package units

import (
	"math"
	"time"
)

// WattHours is an amount of energy.
type WattHours int64

// Watts is AC power at a battery's terminals. Positive is discharge, negative is charge.
type Watts int64

// Multiples of the base units.
const (
	KilowattHour WattHours = 1_000
	MegawattHour WattHours = 1_000_000
	Kilowatt     Watts     = 1_000
	Megawatt     Watts     = 1_000_000
)

// KWh returns the energy in kilowatt-hours.
func (e WattHours) KWh() float64 { return float64(e) / float64(KilowattHour) }

// MWh returns the energy in megawatt-hours.
func (e WattHours) MWh() float64 { return float64(e) / float64(MegawattHour) }

// Over returns the constant power that transfers the energy in duration, rounded toward zero.
func (e WattHours) Over(duration time.Duration) Watts { return Watts(float64(e) / duration.Hours()) }

// For returns the energy that the power transfers in duration, rounded toward zero.
func (p Watts) For(duration time.Duration) WattHours { return WattHours(float64(p) * duration.Hours()) }

// ConvertKW returns powerKW kilowatts, rounded to the nearest watt.
func ConvertKW(powerKW float64) Watts { return Watts(math.Round(powerKW * float64(Kilowatt))) }

// KW returns the power in kilowatts.
func (p Watts) KW() float64 { return float64(p) / float64(Kilowatt) }

// MW returns the power in megawatts.
func (p Watts) MW() float64 { return float64(p) / float64(Megawatt) }

// Abs returns the magnitude of the power.
func (p Watts) Abs() Watts { return max(p, -p) }

// Instant is a monotonic clock value in nanoseconds. Instants of different clocks are not comparable.
// Clocks return positive values, so the zero Instant means "never".
type Instant int64

// Add returns the instant that is duration after t.
func (t Instant) Add(duration time.Duration) Instant { return t + Instant(duration) }

// Sub returns the duration from earlier to t.
func (t Instant) Sub(earlier Instant) time.Duration { return time.Duration(t - earlier) }

// SiteIndex is a site's row in the ledger. Indexes are dense, start at 0 and are never reused.
type SiteIndex uint32

// NodeID identifies a center process, voter or gateway. Zero means "no node".
type NodeID uint64
