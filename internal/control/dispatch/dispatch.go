// Package dispatch divides power orders among sites. Its functions are deterministic, keep no state
// and take time linear in the number of sites.
package dispatch

import (
	"fmt"
	"math"
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// FleetRegion is the Region of a Target for the whole fleet.
const FleetRegion = -1

// Site is the dispatcher's input for one site.
type Site struct {
	// Region is not negative.
	Region int
	// Available is the power that the site can deliver now. Min equals Max for a site that cannot be
	// dispatched, and Max is negative for a site that must charge.
	Available lease.PowerRange
	// Sustained is the part of Available that the site can hold for about a minute. It is used first.
	Sustained lease.PowerRange
	// Preferred is the site's power without an order.
	Preferred units.Watts
	// Current is the site's present setpoint.
	Current units.Watts
	// Offer is nil for a site without a plan, whose power costs nothing.
	Offer *Offer
	// MergedWidth is the summed width of the Available ranges of the sites that this element stands for, if it is the
	// sum of several that keep their setpoints. It widens the deadband.
	MergedWidth units.Watts
	// IdleHeadroom is, by Direction, the summed Sustained power of those among them that SplitPooled could add to its pool.
	IdleHeadroom [2]units.Watts
	// IsRegionFailed is set if no battery of the region works. Available cannot tell that from silent or empty ones.
	IsRegionFailed bool
	Pooling        Pooling
}

// Restrict returns the setpoint that replaces power without regard to other sites. It is Preferred unless the site is
// under one of targets. With keepsPeak, a power beyond the site's demand limit stays.
func (s *Site) Restrict(power units.Watts, targets []Target, keepsPeak bool) units.Watts {
	switch {
	case !HasTarget(targets, s.Region):
		return s.getPhysical().Clamp(s.Preferred)
	case keepsPeak:
		return s.getPhysical().Clamp(power)
	default:
		return s.Available.Clamp(power)
	}
}

// Target is an order for the summed battery power of a scope. A regional order counts toward the
// fleet's: the regions without their own order make up the rest. Of several targets for one scope the
// last applies.
type Target struct {
	// Region is a region's index, or FleetRegion.
	Region int
	Power  units.Watts
	// OnTop is the part of the fleet's Power that the regions with a target may deliver beyond that target, as far as
	// the other regions cannot (D4).
	OnTop units.Watts
	// Optional is the part of Power that must not spend sold energy. The caller restricts the sites for it.
	Optional units.Watts
	// CoversRegions is set if a firm order of the fleet may spend sold energy on power that a region cannot deliver.
	CoversRegions bool
	// AddsToRegions is set if the fleet's Power is only OnTop plus regional targets. No other site then delivers what a
	// region cannot, because no claim asks for that power elsewhere.
	AddsToRegions bool
}

// FindTarget returns the element of targets for the scope region, or nil.
func FindTarget(targets []Target, region int) *Target {
	if index := slices.IndexFunc(targets, func(target Target) bool { return target.Region == region }); index >= 0 {
		return &targets[index]
	}
	return nil
}

// HasTarget reports whether one of targets controls the sites of region.
func HasTarget(targets []Target, region int) bool {
	for index := range targets {
		if scope := targets[index].Region; scope == region || scope == FleetRegion {
			return true
		}
	}
	return false
}

// scope is one order and the sites that it controls.
type scope struct {
	target Target
	// members are indexes of sites and setpoints.
	members   []units.SiteIndex
	sites     []Site
	setpoints []units.Watts
	// shortfall is target.Power less the sum of all setpoints that count toward it.
	shortfall units.Watts
	// width is the summed width of Available over the same sites.
	width units.Watts
	// ratedPower includes the silent sites. Only SplitPooled sets it.
	ratedPower units.Watts
	// reach bounds the power that the members can deliver together.
	reach lease.PowerRange
	// nettedPower is the power that regions cannot reach, and that an opposite OnTop cancels there.
	nettedPower units.Watts
	// hasOffers is set if any member has an Offer, and hasPooling if any has Pooling.
	hasOffers, hasPooling bool
	// idleHeadroom sums the IdleHeadroom of the members. needsIdleSites is set once the members lack power without it.
	idleHeadroom   [2]units.Watts
	needsIdleSites bool
	// isFailed is the IsRegionFailed of a region's members.
	isFailed bool
	// regions lists the solved regional scopes, for a fleet target with OnTop.
	regions []*scope
}

// tiers are the ranges that a scope uses up, in order.
var tiers = []func(*Site) lease.PowerRange{(*Site).getSustained, (*Site).getAvailable}

func (s *Site) getAvailable() lease.PowerRange { return s.Available }

func (s *Site) getSustained() lease.PowerRange {
	return lease.PowerRange{Min: s.Available.Clamp(s.Sustained.Min), Max: s.Available.Clamp(s.Sustained.Max)}
}

// solveScopes sets each site under an order to getStart and every other site to Preferred. It then
// calls solve for each regional order, and last for the fleet order. With keepsOnTop, a region that starts beyond its
// target keeps that power as its part of the fleet's OnTop.
func solveScopes(
	sites []Site, targets []Target, setpoints []units.Watts, keepsOnTop bool,
	getStart func(*Site) units.Watts, solve func(*scope),
) {
	if len(setpoints) != len(sites) {
		panic(fmt.Sprintf("dispatch: len(setpoints) %d differs from len(sites) %d", len(setpoints), len(sites)))
	}
	fleet, regions := createScopes(sites, targets, setpoints)
	for index := range sites {
		site, s := &sites[index], fleet
		if site.Region < len(regions) && regions[site.Region] != nil {
			s = regions[site.Region]
		}
		if s == nil {
			setpoints[index] = site.getPhysical().Clamp(site.Preferred) // The site itself holds its demand limit.
			continue
		}
		setpoints[index] = getStart(site)
		s.members = append(s.members, units.SiteIndex(index))
		s.shortfall -= setpoints[index]
		s.hasOffers = s.hasOffers || site.Offer != nil
		s.hasPooling = s.hasPooling || site.Pooling.IsEnabled
		s.idleHeadroom[Discharge] += site.IdleHeadroom[Discharge]
		s.idleHeadroom[Charge] += site.IdleHeadroom[Charge]
		s.isFailed = site.IsRegionFailed
		s.width += site.Available.Max - site.Available.Min + site.MergedWidth
		s.reach.Min += site.getPhysical().Min - site.MergedWidth
		s.reach.Max += site.Available.Max + site.MergedWidth
	}
	for _, s := range regions {
		if s == nil {
			continue
		}
		if !keepsOnTop || fleet == nil || !fleet.keepOnTop(s) {
			solve(s)
		}
		if fleet != nil {
			if fleet.target.OnTop != 0 {
				fleet.regions = append(fleet.regions, s)
			}
			fleet.shortfall -= s.target.Power - s.shortfall
			if fleet.target.AddsToRegions {
				fleet.removeUnreachablePower(s)
			}
			fleet.width += s.width
		}
	}
	if fleet != nil {
		solve(fleet)
	}
}

// createScopes returns scopes without members. A scope without a target is nil.
func createScopes(sites []Site, targets []Target, setpoints []units.Watts) (fleet *scope, regions []*scope) {
	for _, target := range targets {
		s := &scope{target: target, sites: sites, setpoints: setpoints, shortfall: target.Power}
		if target.Region == FleetRegion {
			fleet = s
			continue
		}
		for len(regions) <= target.Region {
			regions = append(regions, nil)
		}
		regions[target.Region] = s
	}
	if fleet != nil {
		fleet.members = make([]units.SiteIndex, 0, len(sites))
		if fleet.target.AddsToRegions {
			fleet.target.OnTop = ComputeMaxOnTop(sites, targets)
		}
	}
	return fleet, regions
}

// selectFunc is a policy that chooses the members of s within a tier. It reduces the elements of headrooms, whose
// sum is headroomSum, until they sum to amount. 0 <= amount < headroomSum.
type selectFunc func(s *scope, headrooms []units.Watts, headroomSum, amount units.Watts)

func selectProportionally(_ *scope, headrooms []units.Watts, headroomSum, amount units.Watts) {
	units.ScaleProportionally(headrooms, headroomSum, amount)
}

// selectByClass reduces headrooms until they sum to amount, which is at most their sum. It keeps those of the lowest
// classes whole, and leaves the choice within the marginal class to selectHeadrooms. classes is indexed like headrooms.
func (s *scope) selectByClass(
	headrooms []units.Watts,
	classes []uint8,
	amount units.Watts,
	selectHeadrooms selectFunc,
) {
	var sums [math.MaxUint8 + 1]units.Watts
	for position, class := range classes {
		sums[class] += headrooms[position]
	}
	var marginal uint8
	for ; sums[marginal] < amount; marginal++ {
		amount -= sums[marginal]
	}
	marginalHeadrooms := make([]units.Watts, len(headrooms))
	for position, class := range classes {
		if class == marginal {
			marginalHeadrooms[position], headrooms[position] = headrooms[position], 0
		} else if class > marginal {
			headrooms[position] = 0
		}
	}
	if amount < sums[marginal] {
		selectHeadrooms(s, marginalHeadrooms, sums[marginal], amount)
	}
	for position, headroom := range marginalHeadrooms {
		headrooms[position] += headroom
	}
}

// getHeadroom returns the magnitude by which setpoint can move toward the end of limits that has the given sign.
func getHeadroom(limits lease.PowerRange, setpoint, sign units.Watts) units.Watts {
	return max(0, sign*(limits.Max-setpoint), sign*(limits.Min-setpoint))
}

// removeShortfall moves setpoints, tier by tier, until s.shortfall is zero or every member is saturated.
func (s *scope) removeShortfall(selectHeadrooms selectFunc) {
	s.returnOnTop(selectHeadrooms)
	s.restoreSustainedRanges(selectHeadrooms)
	headrooms := make([]units.Watts, len(s.members))
	useTier := func(getRange func(*Site) lease.PowerRange, selectHeadrooms selectFunc) {
		s.useTier(getRange, headrooms, selectHeadrooms)
		s.useRegions(getRange, selectHeadrooms)
	}
	ranges, hasOffers := tiers, s.hasOffers ||
		slices.ContainsFunc(s.regions, func(r *scope) bool { return r.hasOffers })
	if hasOffers {
		ranges = offerTiers
	}
	for _, getRange := range ranges {
		useTier(getRange, selectHeadrooms)
	}
	if hasOffers {
		useTier((*Site).getPhysical, selectLargest) // As few clients as possible get a new peak.
	}
}

// useTier removes as much of s.shortfall as the range of each member allows. It overwrites headrooms.
func (s *scope) useTier(getRange func(*Site) lease.PowerRange, headrooms []units.Watts, selectHeadrooms selectFunc) {
	if s.shortfall == 0 {
		return
	}
	sign := s.shortfall / s.shortfall.Abs()
	var headroomSum units.Watts
	for position, index := range s.members {
		headrooms[position] = getHeadroom(getRange(&s.sites[index]), s.setpoints[index], sign)
		headroomSum += headrooms[position]
	}
	amount := min(s.shortfall.Abs(), headroomSum)
	if amount == headroomSum && s.idleHeadroom[GetDirection(sign)] > 0 {
		s.needsIdleSites = true
	} else if amount < headroomSum && s.hasOffers {
		s.selectByClass(headrooms, s.listCostIndexes(sign), amount, selectHeadrooms)
	} else if amount < headroomSum {
		selectHeadrooms(s, headrooms, headroomSum, amount)
	}
	for position, index := range s.members {
		s.setpoints[index] += sign * headrooms[position]
	}
	s.shortfall -= sign * amount
}
