package controller

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/device"
)

const (
	// powerErrorFactor bounds the ratio of a register's rise to the energy that the samples of the power explain.
	powerErrorFactor = 1.1
	// returnDivisor is the ratio of a register's fall to the smallest unexplained rise that counts as its return.
	returnDivisor = 4
	// maxUnobservedDuration is the time at rated power from before a boot that a register's first update may include.
	maxUnobservedDuration = 5 * time.Minute
)

// MeterBalances is what a boot knows of the energy registers beyond a reading. Its size is fixed.
type MeterBalances struct{ Charged, Discharged RegisterBalance }

// RegisterBalance compares one cumulative energy register with the battery's power in its direction (T2).
type RegisterBalance struct {
	// UnregisteredWh is the energy that the register has yet to show. A device may update it only every few minutes.
	UnregisteredWh float64
	// NewestWh is the energy since the register's last valid sample.
	NewestWh float64
	// SinceChangeWh is the energy since the register last changed, of which a new value may lack any part.
	SinceChangeWh float64
	// Fall is the amount that the register has lost at the start of meter epochs, and has not regained.
	Fall units.WattHours
	// IsIncomplete is true until the register first changes after a period that UnregisteredWh may not cover.
	IsIncomplete bool
}

func (b *RegisterBalance) addPower(power units.Watts, duration time.Duration) {
	energy := float64(max(power, 0)) * duration.Hours()
	b.NewestWh += energy
	b.SinceChangeWh += energy
	b.UnregisteredWh += energy
}

// getMaxRise returns the rise that the register may show beyond the energy since its previous sample.
func (b *RegisterBalance) getMaxRise() units.WattHours {
	return units.WattHours(b.UnregisteredWh * powerErrorFactor)
}

// getMaxUpdate is getMaxRise, plus the energy that an incomplete balance may lack. Only a register that has lagged behind
// the power gets that allowance, so a spike at an idle site is still a discontinuity.
func (b *RegisterBalance) getMaxUpdate(nameplate device.Nameplate) units.WattHours {
	if !b.IsIncomplete || b.UnregisteredWh-b.NewestWh <= float64(nameplate.MeterError) {
		return b.getMaxRise()
	}
	return b.getMaxRise() + units.WattHours(float64(nameplate.RatedPower)*maxUnobservedDuration.Hours())
}

// addChange takes the difference of two accepted values, and reports whether it undoes a fall, and so is no energy.
func (b *RegisterBalance) addChange(change units.WattHours) (isReturn bool) {
	excess := change - b.getMaxRise()
	b.NewestWh = 0
	isReturn = b.Fall > 0 && excess > b.Fall/returnDivisor
	switch {
	case change == 0:
		return false
	case change < 0:
		b.Fall -= change
	case isReturn:
		b.Fall = max(b.Fall-excess, 0)
	}
	b.IsIncomplete = false
	b.UnregisteredWh = min(max(b.UnregisteredWh-float64(change), 0), b.SinceChangeWh)
	b.SinceChangeWh = 0
	return isReturn
}
