package capability

import "math"

const (
	// searchPrecision is the relative error of a search, and minSearchFraction the result below which it returns zero.
	searchPrecision   = 0.005
	minSearchFraction = 1e-5
)

// searchFraction returns about the largest fraction from 0 to 1 that satisfies canDeliver, or 0 if it finds none.
// It steps outward from estimate and then bisects.
func searchFraction(estimate float64, canDeliver func(fraction float64) bool) float64 {
	lower, upper, ratio := 0.0, math.Inf(1), 1+searchPrecision
	fraction := clamp(estimate*(1-searchPrecision/5), minSearchFraction, 1)
	for lower < 1 && upper > max(lower*(1+1.1*searchPrecision), minSearchFraction) {
		if canDeliver(fraction) {
			lower = fraction
		} else {
			upper = fraction
		}
		switch {
		case lower == 0:
			fraction = max(upper/ratio, minSearchFraction)
		case math.IsInf(upper, 1):
			fraction = min(lower*ratio, 1)
		default:
			fraction = math.Sqrt(lower * upper)
		}
		ratio *= ratio * ratio * ratio
	}
	return lower
}
