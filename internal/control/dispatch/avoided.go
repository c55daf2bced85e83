package dispatch

import "zephra.example/zephra/internal/protocol/units"

// solveWithoutAvoided calls solve without the members that have IsAvoided, if the first tier of the others covers the
// shortfall or isPartial is set. Avoiding a site therefore costs no peak and no unsustainable power.
// It reports whether it has called solve.
func (s *scope) solveWithoutAvoided(isPartial bool, solve func()) bool {
	if !s.hasAvoided {
		return false
	}
	all, others, shortfall := s.members, make([]units.SiteIndex, 0, len(s.members)), s.shortfall
	for _, index := range all {
		if site := &s.sites[index]; !site.IsAvoided {
			others = append(others, index)
		} else if site.IsStalled {
			shortfall -= site.getCurrent() - s.setpoints[index]
		}
	}
	if !isPartial && shortfall != 0 {
		sign, headroom := shortfall/shortfall.Abs(), s.idleHeadroom[GetDirection(shortfall)]
		for _, index := range others {
			headroom += getHeadroom(s.sites[index].getSpare(), s.setpoints[index], sign)
		}
		if headroom < shortfall.Abs() {
			return false
		}
	}
	for _, index := range all {
		if site := &s.sites[index]; site.IsStalled {
			s.setpoints[index] = site.getCurrent()
		}
	}
	s.members, s.shortfall = others, shortfall
	solve()
	s.members = all
	return true
}
