package capability

import (
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
)

// negligibleAwardHours is the duration of an award that holds only power.
const negligibleAwardHours = 1e-6

// solveBesideAwards is solveSafely. If a target lacks energy, it moves the awards' parts out of the cohorts that the
// targets would use, provided that the awards lose nothing. Later solutions of f then divide the awards likewise.
func (f *Fleet) solveBesideAwards(claims position.Position) *solution {
	solved := f.solveSafely(claims)
	if len(solved.holds.awards) == 0 || solved.sumLackingEnergy() == 0 {
		return solved
	}
	f.tradedEnergy = f.solveRanked(claims.Edit(func(claim *position.Claim) {
		claim.Capacity.Hours = min(claim.Capacity.Hours, negligibleAwardHours)
	}), firm, nil).listTradedEnergy()
	moved := f.solveSafely(claims)
	if addSearchTolerance(moved.sumLackingEnergy()) < solved.sumLackingEnergy() &&
		moved.sumMissedPromises() <= solved.sumMissedPromises() && moved.sumMissedAwards() <= solved.sumMissedAwards() {
		return moved
	}
	f.tradedEnergy = nil
	return solved
}

// sumLackingEnergy returns the magnitude of what the targets miss within the reach of their sites' power.
func (s *solution) sumLackingEnergy() (energy float64) {
	for _, found := range s.shortfalls {
		if found.lacksEnergy() {
			energy += float64((found.missing - found.unreachable).Abs()) * s.slots[found.slot].hours
		}
	}
	return energy
}

func (f *shortfall) lacksEnergy() bool {
	return float64((f.missing - f.unreachable).Abs()) > getTolerance(f.target.Power)
}

// isInside reports whether the target of f lies inside that of outer, in the same slot.
func (f *shortfall) isInside(outer *shortfall) bool {
	return f.slot == outer.slot && f.target.Region != outer.target.Region &&
		scopetree.Contains(outer.target.Region, f.target.Region)
}

// listTradedEnergy returns, by cohort, the most by which the targets lower and raise its stored energy.
func (s *solution) listTradedEnergy() []sides {
	traded := make([]sides, len(s.supply.cohorts))
	for index := range traded {
		var drain float64
		for slotIndex, step := range s.plan.TraceBattery(index, false, nil) {
			drain += s.supply.batteries[index].ComputeDrain(step.Power, s.slots[slotIndex].hours)
			traded[index] = sides{max(traded[index][discharge], drain), max(traded[index][charge], -drain)}
		}
	}
	return traded
}
