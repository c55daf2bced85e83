package dispatch

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// solveWithoutAvoided calls solve without the members that have IsAvoided, if the first tier of the others covers the
// shortfall or isPartial is set. Avoiding a site therefore costs no peak and no unsustainable power.
// It reports whether it has called solve.
func (s *scope) solveWithoutAvoided(isPartial bool, solve func()) bool {
	if !s.hasAvoided {
		return false
	}
	all := s.members
	others := slices.DeleteFunc(slices.Clone(all), func(index units.SiteIndex) bool { return s.sites[index].IsAvoided })
	if !isPartial && s.shortfall != 0 {
		sign, headroom := s.shortfall/s.shortfall.Abs(), s.idleHeadroom[GetDirection(s.shortfall)]
		for _, index := range others {
			headroom += getHeadroom(s.sites[index].getSpare(), s.setpoints[index], sign)
		}
		if headroom < s.shortfall.Abs() {
			return false
		}
	}
	s.members = others
	solve()
	s.members = all
	return true
}
