package energyplan

import "math"

const (
	// levelTolerance is the fraction of an amount within which a level yields it.
	levelTolerance = 1e-6
	// maxLevelStepCount bounds the search for a level. Bisection alone reaches the precision of a float64 by then.
	maxLevelStepCount = 64
)

// portion is what one battery can give of an amount. At a level it keeps level*weight of its stock, and gives the rest
// up to limit.
type portion struct{ stock, weight, limit float64 }

func (p *portion) getAmount(level float64) float64 {
	if p.limit <= 0 {
		return 0
	}
	return Clamp(p.stock-level*p.weight, 0, p.limit)
}

// findLevel returns the level at which portions give amount, or else all that they have. Each portion with a positive
// limit needs a positive weight, and a stock of at least that limit.
func findLevel(portions []portion, amount float64) float64 {
	var total portion
	var lower, upper float64
	for index := range portions {
		if p := &portions[index]; p.limit > 0 {
			total = portion{total.stock + p.stock, total.weight + p.weight, total.limit + p.limit}
			if p.stock > upper*p.weight {
				upper = p.stock / p.weight
			}
		}
	}
	if amount >= total.limit {
		return 0
	}
	if amount <= 0 {
		return math.MaxFloat32
	}
	// Newton's method on a piecewise linear sum, which falls from total.limit at lower to zero at upper.
	level := (total.stock - amount) / total.weight
	for range maxLevelStepCount {
		sum, slope := sumPortions(portions, level)
		if math.Abs(sum-amount) <= levelTolerance*(amount+1) {
			break
		}
		if sum > amount {
			lower = level
		} else {
			upper = level
		}
		if level += (sum - amount) / slope; level <= lower || level >= upper {
			level = (lower + upper) / 2
		}
	}
	return level
}

// sumPortions returns what portions give at a level, and the rate at which that falls as the level rises.
func sumPortions(portions []portion, level float64) (sum, slope float64) {
	for _, p := range portions {
		if amount := p.stock - level*p.weight; p.limit <= 0 || amount <= 0 {
			continue
		} else if amount >= p.limit {
			sum += p.limit
		} else {
			sum, slope = sum+amount, slope+p.weight
		}
	}
	return sum, slope
}
