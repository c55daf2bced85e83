package dispatch

import "zephra.example/zephra/internal/protocol/units"

// Split writes a fresh division of targets to setpoints, which must be as long as sites. Sites move
// from Preferred in proportion to their room, first within Sustained and then within Available. Each
// scope's sum equals its target exactly, or is the nearest feasible value. Sites under no order get
// Preferred. Every setpoint is within Available, extended by Offer.PeakHeadroom.
// Offers put the cheapest sites first within each range.
func Split(sites []Site, targets []Target, setpoints []units.Watts) {
	SplitPooled(sites, targets, setpoints, func(int) units.Watts { return 0 })
}

// SplitPooled is Split with the Pooling of sites. getRatedPower takes a Target.Region. It reports whether sites suffice
// without those that IdleHeadroom and HidesAvoided stand for, which stay at zero. Otherwise setpoints are invalid.
func SplitPooled(
	sites []Site, targets []Target, setpoints []units.Watts, getRatedPower func(scope int) units.Watts,
) (isComplete bool) {
	isComplete = true
	solveScopes(sites, targets, setpoints, false,
		func(site *Site) units.Watts { return site.getSustained().Clamp(site.Preferred) },
		func(s *scope) {
			s.ratedPower = getRatedPower(s.target.Region)
			if !s.solveWithoutAvoided(false, func() { s.removeShortfall(selectPooled) }) {
				s.needsIdleSites = s.hidesAvoided
				s.removeShortfall(selectPooled)
			}
			isComplete = isComplete && !s.needsIdleSites
		})
	return isComplete
}
