package dispatch

import "zephra.example/zephra/internal/protocol/units"

// MoveCurrent moves the Current of each site under a target by one slice toward goals, and reports whether that was
// the last slice. In each scope the changes sum to zero, and are small enough to arrive in any order. They are larger
// only if they would otherwise need more than maxSliceCount slices. With allowsSingleStep, a move that exceeds a firm
// target then takes one. An OnTop moves between the scopes last, when no inner scope has changes in both directions
// left, so that each stays between its present power and its goal.
func MoveCurrent(
	sites []Site,
	targets []Target,
	goals []units.Watts,
	maxSliceCount int,
	allowsSingleStep bool,
) (isComplete bool) {
	isComplete = moveWithinScopes(sites, targets, goals, maxSliceCount, allowsSingleStep)
	for _, target := range targets {
		if isComplete && len(targets) > 1 && target.OnTop != 0 {
			isComplete = moveWithinScopes(sites, []Target{target}, goals, maxSliceCount, allowsSingleStep)
		}
	}
	return isComplete
}

func moveWithinScopes(
	sites []Site,
	targets []Target,
	goals []units.Watts,
	maxSliceCount int,
	allowsSingleStep bool,
) (isComplete bool) {
	isComplete = true
	// A site beyond its demand limit also moves by slices, or the scope would lack that power at once.
	getStart := func(site *Site) units.Watts { return site.getPhysical().Clamp(site.Current) }
	solveScopes(sites, targets, make([]units.Watts, len(sites)), false, getStart, func(s *scope) {
		increases, cuts := make([]units.Watts, len(s.members)), make([]units.Watts, len(s.members))
		var increaseSum, cutSum units.Watts
		for position, index := range s.members {
			difference := goals[index] - s.setpoints[index]
			increases[position], cuts[position] = max(difference, 0), max(-difference, 0)
			increaseSum, cutSum = increaseSum+increases[position], cutSum+cuts[position]
		}
		remainder := min(increaseSum, cutSum)
		evenAmount := remainder / units.Watts(max(maxSliceCount, 1))
		amount := min(remainder, max(s.getTolerance().GetStep(), evenAmount))
		// Each slice beyond the tolerance costs a firm claim up to all of its power while the sites' changes are apart.
		if isFirm := s.target.Power != s.target.Optional; allowsSingleStep && isFirm &&
			remainder > s.target.Power.Abs() && amount > units.Watts(s.getTolerance()) {
			amount = remainder
		}
		isComplete = isComplete && amount == remainder
		selectLargest(s, increases, increaseSum, amount)
		selectLargest(s, cuts, cutSum, amount)
		for position, index := range s.members {
			sites[index].Current = s.setpoints[index] + increases[position] - cuts[position]
		}
	})
	return isComplete
}
