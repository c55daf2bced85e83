package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// raiseReleaseTime is the time after Raise.Until in which the floors come down, which needs a contact check (E5).
const raiseReleaseTime = 10 * time.Second

// Raise is one site's part of a temporary raise of client reserves. Its energies lie above Site.Floor.
type Raise struct {
	ID             fleet.RaiseID
	ReadyBy, Until fleet.UnixMilli
	// Held is the part of Target that the site's floor already includes.
	Held, Target units.WattHours
	// Displaced is the part of Site.Share for which Target leaves no room.
	Displaced units.WattHours
}

// listDisplacementDeadlines returns the times by which the other sites must have the charge for the shares that near
// raises displace, if the commitment needs any of those shares. That charge outranks orders (D1).
func (s *Supply) listDisplacementDeadlines(now fleet.UnixMilli) (deadlines []fleet.UnixMilli) {
	displaced := float64(min(s.reserve.Pending, 0))
	for index := range s.cohorts {
		c := &s.cohorts[index]
		for _, raise := range c.Raises {
			deadline := raise.ReadyBy.Add(-fleet.ForcedChargeMargin)
			isNear := fleet.ComputeRaiseSlack((raise.ReadyBy-now).GetOffset(), -c.Power.Min) < c.Capacity
			if raise.Displaced > 0 && deadline > now && isNear {
				displaced, deadlines = displaced+float64(raise.Displaced)*c.Efficiency, append(deadlines, deadline)
			}
		}
	}
	if displaced <= 0 {
		return nil
	}
	slices.Sort(deadlines)
	return slices.Compact(deadlines)
}

// sumDisplacedShares returns the reserve that raises need moved by the end of a slot, after losses. Once a raise has
// begun, that stays moved, because no share moves back by itself. Its sites still count with it, because a contingency
// can keep it there (E3).
func (s *Supply) sumDisplacedShares(current *slot) (sum float64) {
	for index := range s.cohorts {
		c := &s.cohorts[index]
		var highest units.WattHours
		for _, raise := range c.Raises {
			if raise.Held > 0 {
				highest = max(highest, raise.Displaced)
			} else if current.start < raise.Until.Add(raiseReleaseTime) {
				slack := fleet.ComputeRaiseSlack((raise.ReadyBy - current.end).GetOffset(), -c.Power.Min)
				highest = max(highest, raise.Displaced-slack)
			}
		}
		sum += float64(highest) * c.Efficiency
	}
	return sum
}

// sumUncoveredShares returns, after losses, the shares of the sites below their floors that no raise displaces. The
// allocator moves them to free charge, so that those sites need less recharge. That ends with the raise that has
// lifted the floor.
func (s *Supply) sumUncoveredShares(now fleet.UnixMilli) (sum float64) {
	chargingPower := s.sumChargingPower()
	for index := range s.cohorts {
		c := &s.cohorts[index]
		missing, displaced := -c.getEnergy(), units.WattHours(0)
		for _, raise := range c.Raises {
			if raise.Held > 0 {
				movable := chargingPower * (raise.Until - now).GetOffset().Hours()
				missing = max(missing, min(float64(raise.Held)-c.getEnergy(), movable))
				displaced = max(displaced, raise.Displaced)
			}
		}
		sum += clamp(missing, 0, float64(c.Share-displaced)) * c.Efficiency
	}
	return sum
}

// markPlacementSlots marks the slots in which the sites may be charging for the unplaced reserve, at half of their power.
// pending is that reserve now, with what the active calls have released.
func (s *Supply) markPlacementSlots(slots []slot, pending float64) []bool {
	isMarked, power := make([]bool, len(slots)), s.sumChargingPower()/2
	for index := range slots {
		current := &slots[index]
		if isMarked[index] = pending > 0; current.endsCalls {
			pending = max(pending, 0) + current.releasedEnergy
		}
		if len(current.targets) == 0 {
			pending -= power * current.hours
		}
	}
	return isMarked
}

// sumChargingPower returns the magnitude of the rated charging power.
func (s *Supply) sumChargingPower() (power float64) {
	for index := range s.cohorts {
		power -= float64(s.cohorts[index].Power.Min)
	}
	return power
}

// addFloors returns bounds with the floors that raises give the cohort at the end of a slot.
func (c *cohort) addFloors(bounds limits, current *slot, variant assumptions) energyplan.Limits {
	result := energyplan.Limits{
		MinPower: bounds.minPower, MaxPower: bounds.maxPower, KeptEnergy: bounds.peakEnergy,
		ReserveHeadroom: float64(c.ShareHeadroom),
	}
	if len(c.Raises) == 0 {
		return result
	}
	// A call suspends the sales unless all of its energy is free at its start, so none may count on a later release.
	start := current.callStart
	if variant.defersRaises {
		start = current.start
	}
	// During a call a floor rises only once it is forced, and its recharge waits if the call needs that (D5).
	defersRaises := variant.defersRaises && current.hasCall
	var presentHeld, highestTarget units.WattHours
	maxPower := max(units.Watts(-bounds.minPower), -c.Power.Min/10)
	for index := range c.Raises {
		raise := c.Raises[index]
		if current.followsPurchase { // The margin of that purchase would otherwise pay for the raise.
			raise.Target += units.WattHours((variant.targetFactor - 1) * max(float64(raise.Target)-c.getEnergy(), 0))
		}
		if presentHeld = max(presentHeld, raise.Held); start >= raise.Until.Add(raiseReleaseTime) {
			continue
		}
		remaining := (raise.ReadyBy - current.end).GetOffset()
		slack := fleet.ComputeRaiseSlack(remaining, maxPower)
		if defersRaises {
			slack = fleet.ComputeRaiseSlack((raise.ReadyBy - current.callStart).GetOffset(), maxPower)
		}
		if !defersRaises || current.activeCallFraction == 0 {
			result.Floor = max(result.Floor, float64(raise.Target-slack))
		}
		chargeable := float64(maxPower.For(max(remaining-fleet.ForcedChargeMargin, 0))) / fleet.ForcedChargeFactor
		forced := max(float64(raise.Held), float64(raise.Target)-chargeable*c.Efficiency)
		if forced > result.ForcedFloor {
			result.ForcedFloor = forced
			result.IsRamp = forced > float64(raise.Held) && current.start < raise.ReadyBy.Add(-fleet.ForcedChargeMargin)
			result.MayStopRecharge = variant != exact && current.start >= raise.Until
		}
		highestTarget = max(highestTarget, raise.Target)
	}
	if result.Floor = max(result.Floor, result.ForcedFloor); defersRaises {
		result.ForcedFloor = 0
	}
	if defersRaises && variant.isAdverse {
		result.Floor = 0
	}
	result.ReserveFloor = max(result.Floor, float64(min(c.NearTarget, highestTarget)))
	occupied := max(result.Floor, float64(min(c.NearCapacity, highestTarget)))
	if current.displacedReserve > 0 {
		occupied = float64(highestTarget)
	}
	result.ReserveHeadroom = min(float64(c.ShareHeadroom+presentHeld)-occupied,
		max(result.ReserveHeadroom, c.getUsableCapacity()-float64(c.UnshareableCapacity)))
	return result
}
