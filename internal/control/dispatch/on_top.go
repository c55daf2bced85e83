package dispatch

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// getUnusedOnTop returns the part of the fleet's OnTop that the regions with a target do not deliver.
func (s *scope) getUnusedOnTop() units.Watts {
	unused := s.target.OnTop
	for _, region := range s.regions {
		unused -= units.LimitAmount(-region.shortfall, s.target.OnTop)
	}
	return units.LimitAmount(unused, s.target.OnTop)
}

// keepOnTop reports whether all that region delivers beyond its target counts as a part of the fleet's OnTop.
func (s *scope) keepOnTop(region *scope) bool {
	return region.shortfall != 0 && units.LimitAmount(-region.shortfall, s.getUnusedOnTop()) == -region.shortfall
}

// returnOnTop takes an excess of the fleet from the regions that are beyond their targets, before any other site.
func (s *scope) returnOnTop(selectHeadrooms selectFunc) {
	for _, region := range s.regions {
		amount := units.LimitAmount(s.shortfall, units.LimitAmount(region.shortfall, -s.target.OnTop))
		if amount == 0 {
			continue
		}
		remainder := region.shortfall - amount
		region.shortfall = amount
		region.removeShortfall(selectHeadrooms)
		s.shortfall -= amount - region.shortfall
		region.shortfall += remainder
	}
}

// mergeRegions returns a scope with the sites of s.regions, whose target is the unused OnTop.
func (s *scope) mergeRegions() scope {
	merged := scope{sites: s.sites, setpoints: s.setpoints, target: Target{Power: s.getUnusedOnTop()}}
	for _, region := range s.regions {
		merged.members = append(merged.members, region.members...)
		merged.hasOffers = merged.hasOffers || region.hasOffers
	}
	return merged
}

// useRegions moves as much of the fleet's shortfall to the result of mergeRegions as the tier and its target allow.
func (s *scope) useRegions(merged *scope, getRange func(*Site) lease.PowerRange, selectHeadrooms selectFunc) {
	amount := units.LimitAmount(s.shortfall, merged.target.Power)
	if amount == 0 {
		return
	}
	merged.shortfall = amount
	merged.useTier(getRange, make([]units.Watts, len(merged.members)), selectHeadrooms)
	s.shortfall -= amount - merged.shortfall
	merged.target.Power -= amount - merged.shortfall
}

// relieveRegions gives the fleet's OnTop first to those sites of merged that it returns toward their sustained ranges.
// A region's sale may count on that charge.
func (s *scope) relieveRegions(merged *scope, selectHeadrooms selectFunc) {
	s.useRegions(merged, func(site *Site) lease.PowerRange {
		limit := site.getSustained().Min
		if s.shortfall < 0 {
			limit = site.getSustained().Max
		}
		return lease.PowerRange{Min: limit, Max: limit}
	}, selectHeadrooms)
}
