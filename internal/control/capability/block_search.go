package capability

import (
	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minExtrapolatedPairCount is the number of pairs of a cohort and a slot from which a bisection with networks is slow.
	minExtrapolatedPairCount = 20_000
	// blockOvershoot is the ratio of the power that is solved for its shortfalls to one that fits without a network.
	blockOvershoot = 1.06
	// initialMargin is the part of its bound at which the initial flow is expected to deliver a block.
	initialMargin = 0.96
	// maxBlockWork is the work after which the search in a large plan returns the best power that it has confirmed.
	maxBlockWork = 2 * maxSearchWork
)

// searchBlock returns about the largest fraction of bound that AdmitSchedule accepts throughout window. For a large
// plan it usually needs two networks: one above the edge, whose shortfalls locate it, and one that confirms the result.
func (f *Fleet) searchBlock(window Window, bound units.Watts, estimate float64) float64 {
	claims, initial := f.Position.GetPlanned(), firm
	initial.coverage = energyplan.CoverNone
	newRequest := func(fraction float64) Sale { return window.newBlock(scalePower(bound, fraction), window.End) }
	canDeliver := func(fraction float64) bool { return f.findFailure(newRequest(fraction), firm) == nil }
	if len(f.listBoundaries([]position.Position{claims}, window.End))*len(f.cohorts) < minExtrapolatedPairCount {
		return searchFraction(estimate, canDeliver)
	}
	withoutOrders := claims.Remove(isOrderOrSignal)
	if findNewDisplacement(withoutOrders, newRequest(minSearchFraction).addTo(withoutOrders)) != nil {
		return 0
	}
	workLimit := f.work + maxBlockWork
	// A lower power saves at most its energy in the whole window, so the missing energy bounds the power from above.
	// That bound is the edge if energy limits the block.
	subtractShortfalls := func(fraction float64, variant assumptions) float64 {
		missing := f.solveClaims(newRequest(fraction).addTo(claims), variant).sumShortfalls()
		return fraction - missing/(window.End-window.Start).GetOffset().Hours()/float64(bound.Abs())
	}
	needsNoNetwork := func(fraction float64) bool { return f.findFailure(newRequest(fraction), initial) == nil }
	lower := initialMargin * subtractShortfalls(2*estimate, initial)
	if lower <= 0 || !needsNoNetwork(lower) {
		lower = searchFraction(estimate, needsNoNetwork)
	}
	if lower == 0 {
		return searchFraction(estimate, canDeliver)
	}
	upper := subtractShortfalls(lower*blockOvershoot, firm)
	candidate := upper * (1 - searchPrecision/2)
	bisect := func(estimate float64) float64 {
		return searchFraction(estimate, func(fraction float64) bool {
			if f.work >= workLimit {
				return fraction <= lower
			}
			return canDeliver(fraction)
		})
	}
	switch {
	case upper == lower*blockOvershoot:
		return bisect(upper)
	case candidate > lower && canDeliver(candidate):
		return candidate
	default:
		return bisect(lower * (1 + searchPrecision/5))
	}
}

// sumShortfalls returns the energy that the targets lack or exceed.
func (s *solution) sumShortfalls() (energy float64) {
	for _, found := range s.shortfalls {
		energy += float64(found.missing.Abs()) * s.slots[found.slot].hours
	}
	return energy
}

func isOrderOrSignal(claim position.Claim) bool {
	return claim.Kind == position.KindOrder || claim.Kind == position.KindSignal
}
