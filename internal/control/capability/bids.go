package capability

import "math"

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
	room, rating, stock float64
}

// level divides a target. Each site runs until it could last only slotCount further slots at its rating. Drawing on
// the sites that can last longest keeps the most power for later, and is optimal for any sequence in one direction.
type level struct {
	direction direction
	slotCount float64
}

func (s *side) getPower(slotCount float64) float64 {
	return clamp(s.stock-slotCount*s.rating, 0, s.room)
}

func (b *bid) getPower(at level) float64 {
	return b.base + at.direction.getSign()*b.sides[at.direction].getPower(at.slotCount)
}

func (s *Site) computeBid(state reach, bounds limits, hours float64) bid {
	emptying, filling := s.computePower(state.high, hours), s.computePower(state.low-s.getUsableCapacity(), hours)
	minPower := clamp(bounds.minPower, filling, clamp(emptying, 0, math.MaxFloat64))
	if bounds.peakEnergy > 0 && emptying > 0 {
		emptying = s.computePower(max(state.high-bounds.peakEnergy, 0), hours)
	}
	maxPower := clamp(clamp(emptying, minPower, bounds.maxPower), minPower, math.MaxFloat64)
	base := clamp(0, minPower, maxPower)
	return bid{base: base, sides: [2]side{
		discharge: {room: maxPower - base, rating: bounds.maxPower - base, stock: emptying - base},
		charge:    {room: base - minPower, rating: base - bounds.minPower, stock: base - filling},
	}}
}

// bidGroup holds the bids for one target.
type bidGroup struct {
	// members holds the index in Fleet.Sites of each bid.
	members []int
	bids    []bid
	// base is the sum of the bases, and sides holds the sides with room in the direction of the newest findLevel.
	base  float64
	sides []side
}

// findLevel returns the level at which the group delivers power, or else the nearest power, and that power.
func (g *bidGroup) findLevel(power float64) (found level, delivered float64) {
	g.base, g.sides = 0, g.sides[:0]
	for index := range g.bids {
		g.base += g.bids[index].base
	}
	if power < g.base {
		found.direction = charge
	}
	var total side
	var lower, upper float64
	for index := range g.bids {
		if offered := &g.bids[index].sides[found.direction]; offered.room > 0 && offered.rating > 0 {
			g.sides = append(g.sides, *offered)
			total = side{total.room + offered.room, total.rating + offered.rating, total.stock + offered.stock}
			if offered.stock > upper*offered.rating {
				upper = offered.stock / offered.rating
			}
		}
	}
	amount := math.Abs(power - g.base)
	if amount >= total.room {
		return found, g.base + found.direction.getSign()*total.room
	}
	// Newton's method on a piecewise linear sum, which falls from total.room at lower to zero at upper.
	found.slotCount = (total.stock - amount) / total.rating
	if amount == 0 {
		found.slotCount = upper
	}
	for range maxLevelStepCount {
		sum, slope := sumSides(g.sides, found.slotCount)
		if math.Abs(sum-amount) <= levelTolerance*(amount+1) {
			break
		}
		if sum > amount {
			lower = found.slotCount
		} else {
			upper = found.slotCount
		}
		found.slotCount += (sum - amount) / slope
		if found.slotCount <= lower || found.slotCount >= upper {
			found.slotCount = (lower + upper) / 2
		}
	}
	return found, power
}

// sumSides returns the power of sides at a level, and the rate at which it falls as the level rises.
func sumSides(sides []side, slotCount float64) (sum, slope float64) {
	for _, offered := range sides {
		if power := offered.stock - slotCount*offered.rating; power >= offered.room {
			sum += offered.room
		} else if power > 0 {
			sum += power
			slope += offered.rating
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
