package controller

import (
	"zephra.example/zephra/internal/protocol/units"
)

// reserveStepDivisor is the ratio of capacity to the step in which the device's reserve follows a rising charge. A
// device may store each value in flash memory.
const reserveStepDivisor = 100

// selectMinimumReserve returns device.Command.MinimumReserve. The device compares it with its own measurement, and in
// an island it is the only protection (S4).
func (r *regulator) selectMinimumReserve(now units.Instant, target goal) units.WattHours {
	reserve, previous, charge := target.floor+r.guardBand, r.command.MinimumReserve, r.getCharge()
	switch {
	case r.island.isActive() && !r.island.isConfirmed(now):
		// The previous boot may have released the floors in this island, and the building may be using them.
		return min(reserve, previous)
	case r.island.isActive() || reserve <= charge || !target.isOperatorStop && target.allowance == nil:
		return reserve
	}
	// The device might charge by itself toward a reserve above its charge, which no stop or allowance permits.
	makerReserve := target.floors.MakerMinimum + r.guardBand
	reserve = max(charge-r.nameplate.MeasurementError, min(charge, makerReserve))
	isRecent := 0 < previous && previous <= charge && reserve-previous < r.nameplate.Capacity/reserveStepDivisor
	// Within a guard band of the maker's minimum, any step could leave the reserve below a minimum that the charge holds.
	isCrossing := r.command.Power < 0 && charge >= target.floors.MakerMinimum-r.guardBand
	if isRecent && (previous >= makerReserve || reserve < makerReserve && !isCrossing) {
		return previous
	}
	return reserve
}
