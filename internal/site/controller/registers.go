package controller

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// powerErrorFactor bounds the ratio of a register's rise to the energy that the samples of the power explain.
	powerErrorFactor = 1.1
	// returnDivisor is the ratio of a register's fall to the smallest unexplained rise that counts as its return.
	returnDivisor = 4
)

// registerBalance compares one cumulative energy register with the battery's power in its direction (T2).
type registerBalance struct {
	// unregisteredWh is the energy since the register last changed. A device may update it only every few minutes.
	unregisteredWh float64
	// fall is the amount that the register has lost at the start of meter epochs, and has not regained.
	fall units.WattHours
}

func (b *registerBalance) addPower(power units.Watts, duration time.Duration) {
	b.unregisteredWh += float64(max(power, 0)) * duration.Hours()
}

// getMaxRise returns the rise that the register may show beyond the energy since its previous sample.
func (b *registerBalance) getMaxRise() units.WattHours {
	return units.WattHours(b.unregisteredWh * powerErrorFactor)
}

// addChange takes the difference of two accepted values, and reports whether it undoes a fall, and so is no energy.
func (b *registerBalance) addChange(change units.WattHours) (isReturn bool) {
	excess := change - units.WattHours(b.unregisteredWh)
	isReturn = b.fall > 0 && excess > b.fall/returnDivisor
	switch {
	case change == 0:
		return false
	case change < 0:
		b.fall -= change
	case isReturn:
		b.fall = max(b.fall-excess, 0)
	}
	b.unregisteredWh = 0
	return isReturn
}
