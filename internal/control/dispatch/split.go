package dispatch

import (
	"zephra.example/zephra/internal/protocol/units"
)

// Split writes a fresh division of targets to setpoints, which must be as long as sites. Sites move
// from Preferred in proportion to their room, first within Sustained and then within Available. Each
// scope's sum equals its target exactly, or is the nearest feasible value. Sites under no order get
// Preferred. Every setpoint is within Available, extended by Offer.PeakRoom.
// Offers put the cheapest sites first within each range.
func Split(sites []Site, targets []Target, setpoints []units.Watts) {
	solveScopes(sites, targets, setpoints, false,
		func(site *Site) units.Watts { return site.getSustained().Clamp(site.Preferred) },
		func(s *scope) { s.removeShortfall(units.ScaleProportionally) })
}
