package capability

import (
	"time"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// minExcludedRecharge is the length from which a forced recharge keeps a cohort from holding power for an award.
// The plan has a shorter one for each site that rests within the guard band above its floor.
const minExcludedRecharge = 5 * time.Second

// excludeRecharges returns a function that is getLimits, but without any power for a cohort that must still recharge at
// the start of a slot. Its sites then charge at their full power, whatever an award holds or its signal asks (D1).
func (f *Fleet) excludeRecharges(
	slots []slot, getLimits func(slotIndex, cohortIndex int) energyplan.Limits,
) func(slotIndex, cohortIndex int) energyplan.Limits {
	return func(slotIndex, cohortIndex int) energyplan.Limits {
		limits, battery := getLimits(slotIndex, cohortIndex), &f.batteries[cohortIndex]
		elapsed := (slots[slotIndex].start - slots[0].start).GetOffset() + minExcludedRecharge
		highest := battery.Energy - battery.ComputeDrain(min(limits.MinPower, 0), elapsed.Hours())
		if highest < min(limits.ForcedFloor, battery.Capacity) && !limits.IsRamp && !battery.RechargesSlowly {
			limits.MinPower, limits.MaxPower = 0, 0
		}
		return limits
	}
}

// lacksFloorEnergy reports whether a cohort of scope must charge for over minExcludedRecharge to reach a floor or a raise.
func (f *Fleet) lacksFloorEnergy(scope int) bool {
	for index := range f.cohorts {
		sum, floor := &f.cohorts[index], units.WattHours(0)
		for _, raise := range sum.Raises {
			floor = max(floor, raise.Target)
		}
		if scopetree.Contains(scope, sum.Region) &&
			sum.getEnergy() < float64(floor+sum.Power.Min.For(minExcludedRecharge)) {
			return true
		}
	}
	return false
}

// findRechargeBeyondBase returns the first time at which forced recharges keep the scope of a requested award from the
// base that its verdict would state, or nil. A base is constant, and has only the mean of a recharge that ends within it.
func (f *Fleet) findRechargeBeyondBase(request Sale, before, after position.Position, variant assumptions) *shortfall {
	if request.award == nil || !f.lacksFloorEnergy(request.Scope) {
		return nil
	}
	bases := f.solveSafely(after).listBases().ByAward[request.award.ID]
	if len(bases) == 0 {
		return nil
	}
	after = after.Add(request.award.ListBaseClaims(bases)...)
	boundaries := f.listBoundaries([]position.Position{before, after})
	oldSlots, newSlots := f.buildSlots(before, boundaries), f.buildSlots(after, boundaries)
	var found *shortfall
	f.solveSlots(newSlots, variant, func(added shortfall) bool {
		if added.missing > 0 && added.absorbsNewAward(&oldSlots[added.slot], &newSlots[added.slot]) {
			found = &added
		}
		return found != nil
	})
	return found
}
