package capability

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
)

const (
	// levelTolerance is the fraction of a power within which a level delivers it.
	levelTolerance = 1e-5
	// maxLevelStepCount bounds the search for a level. Bisection alone reaches the precision of a float64 by then.
	maxLevelStepCount = 64
	// heldFractionStepCount resolves the time of a shortfall to a second in a quarter hour.
	heldFractionStepCount = 10
)

// direction is the index of a side in a bid.
type direction int

const (
	discharge direction = iota
	charge
)

func (d direction) getSign() float64 { return float64(1 - 2*d) }

// bid is what one site can contribute to a target in one slot.
type bid struct {
	// base is the possible power that is nearest to zero.
	base  float64
	sides [2]side
}

// side holds the magnitudes of a bid in one direction, beyond its base.
type side struct {
	// room is the most power that the site can hold throughout the slot, and rating what its limits alone allow.
	// stock is the power that would empty or fill it in the slot.
	headroom, rating, stock float64
	// weight is the part of stock that the site keeps for each unit of a level.
	weight float64
	// surplus is the part of stock that the site's region does not need later. It may be negative.
	surplus float64
}

// level divides a target: each site keeps a surplus in proportion to its weight, and gives the rest.
//
// Weighing sites by rating draws on those that can last longest, which is optimal for any sequence in one direction.
// A charge before a discharge weighs them by capacity instead, so that sites with a short duration are not left empty.
type level struct {
	direction direction
	height    float64
}

func (s *side) getPower(height float64) float64 {
	return clamp(s.surplus-height*s.weight, 0, s.headroom)
}

func (b *bid) getPower(at level) float64 {
	return b.base + at.direction.getSign()*b.sides[at.direction].getPower(at.height)
}

func (s *Site) computeBid(state reach, bounds limits, current *slot) bid {
	hours := current.hours
	emptying := s.computePower(state.high-clamp(state.high, bounds.forcedEnergy, bounds.minEnergy), hours)
	filling := s.computePower(state.low-s.getUsableCapacity(), hours)
	minPower := clamp(bounds.minPower, filling, clamp(emptying, 0, math.MaxFloat64))
	if bounds.peakEnergy > 0 && emptying > 0 {
		emptying = s.computePower(max(state.high-bounds.minEnergy-bounds.peakEnergy, 0), hours)
	}
	maxPower := clamp(clamp(emptying, minPower, bounds.maxPower), minPower, math.MaxFloat64)
	base := clamp(0, minPower, maxPower)
	if s.OnlyRecharges {
		return bid{base: base}
	}
	chargeWeight := base - bounds.minPower
	if current.precedesDischarge {
		chargeWeight = s.getUsableCapacity() + 1
	}
	var kept float64
	if current.keptHours != nil {
		kept = bounds.maxPower * current.keptHours[s.Region] / hours
	}
	rating, stock := bounds.maxPower-base, emptying-base
	return bid{base: base, sides: [2]side{
		discharge: {maxPower - base, rating, stock, rating, stock - kept},
		charge:    {base - minPower, base - bounds.minPower, base - filling, chargeWeight, base - filling},
	}}
}

// moveBase returns what is left of the bid for the fleet's target, once the site gives power to its region's.
func (b *bid) moveBase(power float64) bid {
	moved := bid{base: power}
	for index, offered := range b.sides {
		used := direction(index).getSign() * (power - b.base)
		rating, weight := offered.rating-used, offered.weight
		if weight == offered.rating { // A weight by capacity stays comparable with those of the other sites.
			weight = max(weight, rating)
		}
		moved.sides[index] = side{offered.headroom - used, rating, offered.stock - used, weight, offered.surplus - used}
	}
	return moved
}

// bidGroup holds the bids for one target.
type bidGroup struct {
	// members holds the index of the cohort of each bid.
	members []int
	bids    []bid
	// base is the sum of the bases, and sides holds the sides with room in the direction of the newest findLevel.
	base  float64
	sides []side
}

// powerRange is lease.PowerRange in the solver's units.
type powerRange struct{ low, high float64 }

// sumRanges returns the power that the group can hold throughout the slot.
func (g *bidGroup) sumRanges() (sum powerRange) {
	for index := range g.bids {
		offered := &g.bids[index]
		sum.low += offered.base - offered.sides[charge].headroom
		sum.high += offered.base + offered.sides[discharge].headroom
	}
	return sum
}

func (g *bidGroup) sumBases() (sum float64) {
	for index := range g.bids {
		sum += g.bids[index].base
	}
	return sum
}

// limitOptional returns the part of power that moves the sites in the direction of an optional target. Such a target
// offsets no recharge with sold energy (D4).
func (g *bidGroup) limitOptional(power float64, target dispatch.Target) float64 {
	ownPower, base := target.Power, g.sumBases()
	if target.Region == dispatch.FleetRegion {
		ownPower = target.OnTop
	}
	if (power-base)*float64(ownPower) <= 0 {
		return base
	}
	return power
}

// findLevel returns the level at which the group delivers power, or else the nearest power, and that power.
func (g *bidGroup) findLevel(power float64) (found level, delivered float64) {
	g.base, g.sides = g.sumBases(), slices.Grow(g.sides[:0], len(g.bids))
	if power < g.base {
		found.direction = charge
	}
	var total side
	var lower, upper float64
	for index := range g.bids {
		if offered := &g.bids[index].sides[found.direction]; offered.headroom > 0 && offered.rating > 0 {
			g.sides = append(g.sides, *offered)
			total.headroom += offered.headroom
			total.surplus += offered.surplus
			total.weight += offered.weight
			if offered.surplus > upper*offered.weight {
				upper = offered.surplus / offered.weight
			}
			if offered.surplus-offered.headroom < lower*offered.weight {
				lower = (offered.surplus - offered.headroom) / offered.weight
			}
		}
	}
	amount := math.Abs(power - g.base)
	if amount >= total.headroom {
		found.height = lower
		return found, g.base + found.direction.getSign()*total.headroom
	}
	// Newton's method on a piecewise linear sum, which falls from total.room at lower to zero at upper.
	found.height = (total.surplus - amount) / total.weight
	if amount == 0 {
		found.height = upper
	}
	for range maxLevelStepCount {
		sum, slope := sumSides(g.sides, found.height)
		if math.Abs(sum-amount) <= levelTolerance*(amount+1) {
			break
		}
		if sum > amount {
			lower = found.height
		} else {
			upper = found.height
		}
		found.height += (sum - amount) / slope
		if found.height <= lower || found.height >= upper {
			found.height = (lower + upper) / 2
		}
	}
	return found, power
}

// sumSides returns the power of sides at a level, and the rate at which it falls as the level rises.
func sumSides(sides []side, height float64) (sum, slope float64) {
	for _, offered := range sides {
		if power := offered.surplus - height*offered.weight; power >= offered.headroom {
			sum += offered.headroom
		} else if power > 0 {
			sum += power
			slope += offered.weight
		}
	}
	return sum, slope
}

// computeHeldFraction returns the fraction of the slot for which the group can hold the power of the newest findLevel.
func (g *bidGroup) computeHeldFraction(power float64) float64 {
	lower, upper := 0.0, 1.0
	for range heldFractionStepCount {
		fraction, sum := (lower+upper)/2, 0.0
		for _, offered := range g.sides {
			sum += clamp(offered.stock, 0, offered.rating*fraction)
		}
		if sum >= math.Abs(power-g.base)*fraction {
			lower = fraction
		} else {
			upper = fraction
		}
	}
	return lower
}
