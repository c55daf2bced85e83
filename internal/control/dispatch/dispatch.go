// Package dispatch divides power orders among sites. Its functions are deterministic, keep no state
// and take time linear in the number of sites.
package dispatch

import (
	"fmt"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// FleetRegion is the Region of a Target for the whole fleet.
const FleetRegion = scopetree.Fleet

// Site is the dispatcher's input for one site.
type Site struct {
	// Region is the index of the site's region, or of its innermost group with a target.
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
	// MergedHeadroom is the power by which those sites could depart from their setpoints.
	MergedHeadroom lease.PowerRange
	// IdleHeadroom is, by Direction, the summed Sustained power of those among them that SplitPooled could add to its pool.
	IdleHeadroom [2]units.Watts
	// IsPreparing is set if Sustained excludes zero because the site must charge, or make room, for a later claim.
	IsPreparing bool
	// IsAvoided is set if the site's envelopes are often late. It moves only if the first tier of the others does not
	// suffice. HidesAvoided is set if the sites that this element stands for may include such sites.
	IsAvoided, HidesAvoided bool
	// IsStalled makes a site with IsAvoided keep Current in a split, where it would otherwise return to Preferred.
	IsStalled bool
	// SilentHeadroom is the power by which a silent site that follows its timetable could depart from that.
	SilentHeadroom lease.PowerRange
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
	// nettedPower is the part of an opposite OnTop that the silent sites of the children deliver.
	nettedPower units.Watts
	// hasOffers is set if any member has an Offer, hasPooling if any is in the pool, and hasBands if any has a band.
	hasOffers, hasPooling, hasBands bool
	// hasAvoided is set if any member has IsAvoided or HidesAvoided, and hidesAvoided for the latter.
	hasAvoided, hidesAvoided bool
	// idleHeadroom sums the IdleHeadroom of the members. needsIdleSites is set once the members lack power without it.
	idleHeadroom   [2]units.Watts
	needsIdleSites bool
	// silentHeadroom sums that of the sites, also under the inner targets.
	silentHeadroom lease.PowerRange
	// parent is the innermost scope with a target around this one, or nil.
	parent *scope
	// children lists the solved scopes that have this one as their parent, if those may deliver for it or its ancestors.
	children []*scope
	// hasDeferredChild is set if an inner target, at any depth, has DefersCarrying.
	hasDeferredChild bool
	// highest and hasFirmChild are the arguments of Target.ComputeMaxOnTop.
	highest      units.Watts
	hasFirmChild bool
	// inherited is the most that the scope may deliver for the OnTop of its ancestors, and carried what it is delivering
	// for them while its parent moves power into it. For the fleet, they are the offset of recharges during a call.
	inherited lease.PowerRange
	carried   units.Watts
	// memberReach is the part of reach of the members, and innerPower what the children deliver if they carry nothing.
	memberReach lease.PowerRange
	innerPower  units.Watts
	// reachedInnerPower is innerPower with their forced recharges, and with what their silent sites carry.
	reachedInnerPower units.Watts
	// missing is the part of target.Power that the sites cannot deliver even if they carry nothing.
	missing units.Watts
	// fullReach is reach with what the children may carry for the ancestors.
	fullReach lease.PowerRange
	// excused is the power that the inner targets cannot reach, and that no site replaces. excusedSales is the part
	// that an opposite OnTop of an ancestor may still cancel.
	excused, excusedSales units.Watts
	// innerShortfall sums getInnerShortfall over the inner targets, if target has a Compensation.
	innerShortfall units.Watts
}

// tiers are the ranges that a scope uses up, in order.
var tiers = []func(*Site) lease.PowerRange{(*Site).getSustained, (*Site).getAvailable}

func (s *Site) getAvailable() lease.PowerRange { return s.Available }

func (s *Site) getSustained() lease.PowerRange {
	return lease.PowerRange{Min: s.Available.Clamp(s.Sustained.Min), Max: s.Available.Clamp(s.Sustained.Max)}
}

// solveScopes sets each site under an order to getStart and every other site to Preferred. It then calls solve for each
// order, after those inside it. With keepsOnTop, a scope that starts beyond its target keeps that power as its part of
// the OnTop of its ancestors.
func solveScopes(
	sites []Site, targets []Target, setpoints []units.Watts, keepsOnTop bool,
	getStart func(*Site) units.Watts, solve func(*scope),
) {
	if len(setpoints) != len(sites) {
		panic(fmt.Sprintf("dispatch: len(setpoints) %d differs from len(sites) %d", len(setpoints), len(sites)))
	}
	scopes, finder := createScopes(sites, targets, setpoints)
	for index := range sites {
		site := &sites[index]
		s := finder.findScope(site.Region)
		if s == nil {
			setpoints[index] = site.getPhysical().Clamp(site.Preferred) // The site itself holds its demand limit.
			continue
		}
		setpoints[index] = getStart(site)
		s.members = append(s.members, units.SiteIndex(index))
		s.shortfall -= setpoints[index]
		s.hasOffers = s.hasOffers || site.Offer != nil
		s.hasPooling = s.hasPooling || site.Pooling.IsEnabled
		s.hasBands = s.hasBands || site.Pooling.Band > 0
		s.hasAvoided = s.hasAvoided || site.IsAvoided || site.HidesAvoided
		s.hidesAvoided = s.hidesAvoided || site.HidesAvoided
		s.idleHeadroom[Discharge] += site.IdleHeadroom[Discharge]
		s.idleHeadroom[Charge] += site.IdleHeadroom[Charge]
		s.silentHeadroom = s.silentHeadroom.Add(site.SilentHeadroom)
		s.width += site.Available.Max - site.Available.Min + site.MergedWidth
		s.reach.Min += site.getPhysical().Min + site.MergedHeadroom.Min
		s.reach.Max += site.Available.Max + site.MergedHeadroom.Max
		s.highest += site.Available.Max + site.MergedWidth
	}
	for _, s := range slices.Backward(scopes) {
		s.fullReach, s.memberReach = s.reach, s.reach
		if s.target.OnTop = s.target.ComputeMaxOnTop(s.highest, s.hasFirmChild); s.parent != nil {
			s.inherited = s.parent.boundOnTop()
		} else if s.target.CallPower > 0 {
			s.inherited.Max = sumRecharges(scopes)
		}
	}
	for _, s := range scopes {
		s.limitCompensation()
		if s.parent == nil {
			s.carryRechargeForCall()
			solve(s)
			continue
		}
		s.target.Power -= s.excused
		s.excuseCoveredOrder()
		s.updateMissingPower()
		if !keepsOnTop || !s.parent.keepOnTop(s) {
			solve(s)
		}
		s.parent.addChild(s)
	}
}

// scopeFinder finds the scope that steers a site.
type scopeFinder struct {
	byScope map[int]*scope
	// byRegion spares the sites outside the groups with a target a lookup in byScope.
	byRegion [scopetree.MaxRegionCount]struct {
		found   *scope
		isKnown bool
	}
}

func (f *scopeFinder) findScope(index int) (found *scope) {
	if !scopetree.IsGroup(index) && f.byRegion[index].isKnown {
		return f.byRegion[index].found
	}
	found, _ = scopetree.FindEnclosing(f.byScope, index)
	if !scopetree.IsGroup(index) {
		f.byRegion[index].found, f.byRegion[index].isKnown = found, true
	}
	return found
}

// createScopes returns a scope without members for each target. Each precedes its parent.
func createScopes(sites []Site, targets []Target, setpoints []units.Watts) (scopes []*scope, finder scopeFinder) {
	finder.byScope = make(map[int]*scope, len(targets))
	memory := make([]scope, len(targets))
	for position, target := range slices.Backward(targets) {
		if finder.byScope[target.Region] == nil {
			s := &memory[position]
			*s = scope{target: target, sites: sites, setpoints: setpoints, shortfall: target.Power}
			scopes, finder.byScope[target.Region] = append(scopes, s), s
		}
	}
	slices.SortFunc(
		scopes,
		func(x, y *scope) int { return scopetree.CompareInnerFirst(x.target.Region, y.target.Region) },
	)
	for _, s := range scopes {
		if s.target.Region == FleetRegion {
			s.members = make([]units.SiteIndex, 0, len(sites))
			continue
		}
		s.parent, _ = scopetree.FindEnclosing(finder.byScope, scopetree.GetParent(s.target.Region))
		if s.parent != nil && s.target.IsFirm() {
			s.parent.hasFirmChild = true
		}
	}
	return scopes, finder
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
	s.prepareChildren(selectHeadrooms)
	headrooms := make([]units.Watts, len(s.members))
	useTier := func(getRange func(*Site) lease.PowerRange, selectHeadrooms selectFunc, filter carryFilter) {
		s.useTier(getRange, headrooms, selectHeadrooms)
		s.useChildren(getRange, selectHeadrooms, filter)
	}
	ranges, hasOffers := tiers, s.canUseOffers()
	if hasOffers {
		ranges = offerTiers
	}
	if hasOffers && len(s.children) > 0 {
		s.overridePlans(headrooms, selectHeadrooms)
	}
	for _, getRange := range ranges {
		useTier(getRange, selectHeadrooms, skipsDeferred)
	}
	s.useDeferredChildren(ranges, selectHeadrooms)
	if hasOffers {
		useTier((*Site).getPhysical, selectLargest, 0) // As few clients as possible get a new peak.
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
