package capability

import (
	"math"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// shortfallTolerance is the fraction of a target that counts as rounding error.
const shortfallTolerance = 1e-4

// assumptions select a variant of the model.
type assumptions struct {
	// targetFactor scales every target.
	targetFactor float64
	// keepsPeaks makes every site hold the demand limits of its plan.
	keepsPeaks bool
}

var (
	// exact predicts what the fleet will deliver.
	exact = assumptions{targetFactor: 1}
	// firm decides what may be sold. Sold power outranks demand limits (D1).
	firm = assumptions{targetFactor: marginFactor}
	// peakSafe decides what may be sold without raising a client's demand peak.
	peakSafe = assumptions{targetFactor: marginFactor, keepsPeaks: true}
)

// shortfall is a target that its sites cannot hold throughout a slot.
type shortfall struct {
	slot   int
	target dispatch.Target
	// missing is the target less the constant power that the sites can hold. It is not scaled.
	missing units.Watts
	// at is the time until which the sites could hold the whole target.
	at fleet.UnixMilli
}

// reach is the range of energy that a site can have at one time, given its power under all earlier targets. While
// it has no target, the site may charge or discharge, so the range widens.
type reach struct{ low, high float64 }

// solution divides every target among sites. It holds one level for each target and slot. The power of any one site
// follows from those levels alone, so its size does not depend on the fleet.
type solution struct {
	assumptions
	slots []slot
	// levels is indexed like slots, and then like slot.targets.
	levels     [][]level
	shortfalls []shortfall
}

// solveClaims returns the solution for claims, with further slot boundaries at the extra times.
func (f *Fleet) solveClaims(claims fleet.Claims, variant assumptions, extra ...fleet.UnixMilli) *solution {
	timeline := claims.ListIntervals()
	boundaries := listBoundaries([][]fleet.TargetInterval{timeline}, extra...)
	return f.solveSlots(buildSlots(timeline, boundaries, claims.CountRegions()), variant, nil)
}

// solveSlots simulates slots in order. Unless shouldStop is nil, it ends at the first shortfall that satisfies it.
func (f *Fleet) solveSlots(slots []slot, variant assumptions, shouldStop func(shortfall) bool) *solution {
	result := &solution{assumptions: variant, slots: slots, levels: make([][]level, len(slots))}
	reaches := make([]reach, len(f.Sites))
	for index := range f.Sites {
		reaches[index] = reach{f.Sites[index].getEnergy(), f.Sites[index].getEnergy()}
	}
	var groups []bidGroup
	for slotIndex := range slots {
		current := &slots[slotIndex]
		groups = f.collectBids(groups, current, variant, reaches)
		var regionalPower float64
		for position, target := range current.targets {
			group, power := &groups[position], float64(target.Power)*variant.targetFactor
			if target.Region == dispatch.FleetRegion {
				power -= regionalPower
			}
			found, delivered := group.findLevel(power)
			result.levels[slotIndex] = append(result.levels[slotIndex], found)
			regionalPower += delivered
			if missing := (power - delivered) / variant.targetFactor; math.Abs(missing) > getTolerance(target.Power) {
				heldTime := fleet.UnixMilli(group.computeHeldFraction(power) * float64(current.end-current.start))
				added := shortfall{slotIndex, target, units.Watts(missing), current.start + heldTime}
				result.shortfalls = append(result.shortfalls, added)
				if shouldStop != nil && shouldStop(added) {
					return result
				}
			}
			for member, index := range group.members {
				reaches[index] = f.Sites[index].applyPower(reaches[index], group.bids[member].getPower(found), current.hours)
			}
		}
	}
	return result
}

func getTolerance(target units.Watts) float64 { return 1 + shortfallTolerance*float64(target.Abs()) }

// collectBids returns a group for each target of current, in the memory of groups. It advances the other sites.
func (f *Fleet) collectBids(groups []bidGroup, current *slot, variant assumptions, reaches []reach) []bidGroup {
	groups = append(groups, make([]bidGroup, max(len(current.targets)-len(groups), 0))...)
	for index := range groups {
		groups[index].members, groups[index].bids = groups[index].members[:0], groups[index].bids[:0]
	}
	for index := range f.Sites {
		site := &f.Sites[index]
		bounds, position := site.getLimits(current.outlookSlot, variant.keepsPeaks), current.targetByRegion[site.Region]
		if position == noTarget {
			reaches[index] = site.widenReach(reaches[index], bounds, current.hours)
			continue
		}
		group := &groups[position]
		group.members = append(group.members, index)
		group.bids = append(group.bids, site.computeBid(reaches[index], bounds, current.hours))
	}
	return groups
}

// widenReach returns the reach after a slot without a target.
func (s *Site) widenReach(before reach, bounds limits, hours float64) reach {
	high := clamp(before.high-s.computeDrain(bounds.minPower, hours), min(before.high, 0), s.getUsableCapacity())
	return reach{low: clamp(before.low-s.computeDrain(bounds.maxPower, hours), bounds.peakEnergy, high), high: high}
}

// applyPower returns the reach after a slot at a power within the site's bid.
func (s *Site) applyPower(before reach, power, hours float64) reach {
	drain := s.computeDrain(power, hours)
	high := min(before.high-drain, s.getUsableCapacity())
	return reach{low: clamp(before.low-drain, 0, high), high: high}
}

// siteStep is one site's part of a solution in one slot.
type siteStep struct {
	limits
	// hasTarget is false while the site follows its own plan. power is then zero.
	hasTarget bool
	power     float64
	// before is the reach at the start of the slot. With any energy in required at its end, the site can deliver its
	// power in all later slots.
	before, required reach
}

// traceSite returns a site's part of a complete solution, in the memory of steps.
func (s *solution) traceSite(site *Site, steps []siteStep) []siteStep {
	steps = steps[:0]
	state := reach{site.getEnergy(), site.getEnergy()}
	for index := range s.slots {
		current := &s.slots[index]
		step := siteStep{limits: site.getLimits(current.outlookSlot, s.keepsPeaks), before: state}
		if position := current.targetByRegion[site.Region]; position == noTarget {
			state = site.widenReach(state, step.limits, current.hours)
		} else {
			offered := site.computeBid(state, step.limits, current.hours)
			step.hasTarget, step.power = true, offered.getPower(s.levels[index][position])
			state = site.applyPower(state, step.power, current.hours)
		}
		steps = append(steps, step)
	}
	capacity := site.getUsableCapacity()
	required := reach{0, capacity}
	for index := len(steps) - 1; index >= 0; index-- {
		step, hours := &steps[index], s.slots[index].hours
		step.required = required
		lowestPower, highestPower := step.power, step.power
		if !step.hasTarget && required.low > 0 {
			lowestPower = step.minPower
		}
		if !step.hasTarget && required.high < capacity {
			highestPower = step.maxPower
		}
		required.low = clamp(required.low+site.computeDrain(lowestPower, hours), 0, capacity)
		required.high = clamp(required.high+site.computeDrain(highestPower, hours), required.low, capacity)
	}
	return steps
}
