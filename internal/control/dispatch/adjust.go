package dispatch

import (
	"math/bits"

	"zephra.example/zephra/internal/protocol/units"
)

// Adjust writes a correction of the present setpoints to setpoints, which must be as long as sites.
// It starts from Current clamped to Available. A scope whose error is within its deadband stays so.
// A larger error is removed as far as feasible by changing few sites, first within Sustained and then
// within Available. Sites under no order get Preferred. Offers apply as in Split.
func Adjust(sites []Site, targets []Target, setpoints []units.Watts) {
	AdjustWithOptions(sites, targets, setpoints, Options{})
}

// Options modify Adjust.
type Options struct {
	// IsExact removes an error within the deadband too.
	IsExact bool
	// ReturnsOnTop first brings each inner scope back to its target. Otherwise one that is beyond it keeps that power as
	// its part of an outer OnTop, also if the cause is a site that has joined or left it.
	ReturnsOnTop bool
	// UsesFirstTierOnly is for a part of the fleet. It leaves the later tiers, which are due only once all sites have
	// used up the first, and any error of a target with OnTop.
	UsesFirstTierOnly bool
}

// AdjustWithOptions is Adjust with options. It reports whether no scope has an error left that was to be removed.
func AdjustWithOptions(sites []Site, targets []Target, setpoints []units.Watts, options Options) (isComplete bool) {
	isComplete = true
	solveScopes(sites, targets, setpoints, !options.ReturnsOnTop, (*Site).getCurrent, func(s *scope) {
		if !options.IsExact && s.shortfall.Abs() <= s.getTolerance().getDeadband() {
			return
		}
		correct := func() {
			if !options.UsesFirstTierOnly {
				s.removeShortfall(selectQuickest)
			} else if s.target.OnTop == 0 {
				s.useTier((*Site).getQuickRange, make([]units.Watts, len(s.members)), selectQuickest)
			}
		}
		if !s.solveWithoutAvoided(options.UsesFirstTierOnly, correct) {
			correct()
		}
		isComplete = isComplete && s.shortfall == 0
	})
	return isComplete
}

func (s *Site) getCurrent() units.Watts { return s.Available.Clamp(s.Current) }

// selectRestFirst is selectLargest, but brings every member that runs against the shortfall to rest before it reverses
// or starts one. Otherwise one battery would charge from the others, or from the grid until their envelopes arrive.
func selectRestFirst(s *scope, headrooms []units.Watts, headroomSum, amount units.Watts) {
	sign, toRest, toRestSum := s.shortfall/s.shortfall.Abs(), make([]units.Watts, len(headrooms)), units.Watts(0)
	for position, index := range s.members {
		toRest[position] = min(headrooms[position], max(-sign*s.setpoints[index], 0))
		toRestSum += toRest[position]
		headrooms[position] -= toRest[position]
	}
	selectLargest(s, toRest, toRestSum, min(amount, toRestSum))
	selectLargest(s, headrooms, headroomSum-toRestSum, max(amount-toRestSum, 0))
	for position, power := range toRest {
		headrooms[position] += power
	}
}

// selectLargest takes amount from the largest headrooms. It groups them by bit length instead of sorting,
// so it runs in linear time and uses at most twice the least possible number of headrooms.
func selectLargest(_ *scope, headrooms []units.Watts, _, amount units.Watts) {
	var budgets [64]units.Watts
	for _, headroom := range headrooms {
		budgets[bits.Len64(uint64(headroom))] += headroom
	}
	for length := len(budgets) - 1; length > 0; length-- {
		budgets[length] = min(budgets[length], amount)
		amount -= budgets[length]
	}
	for position, headroom := range headrooms {
		budget := &budgets[bits.Len64(uint64(headroom))]
		headrooms[position] = min(headroom, *budget)
		*budget -= headrooms[position]
	}
}
