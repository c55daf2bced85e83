package dispatch

import (
	"slices"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// ComputeMaxOnTop returns the most that the inner targets deliver beyond their power. That is OnTop. For a sale or a call,
// inner targets of orders and signals alone also offset the net recharge that floors force on the other sites (D1).
// highest is the summed Available.Max of those sites.
func (t *Target) ComputeMaxOnTop(highest units.Watts, hasFirmChild bool) units.Watts {
	if !t.CarriesRecharge(hasFirmChild) {
		return t.OnTop
	}
	return t.OnTop + max(-highest, 0)
}

// CarriesRecharge reports whether the result of ComputeMaxOnTop includes a recharge. It does not for an award alone,
// or the inner targets would swing by that recharge whenever the signal passes zero.
func (t *Target) CarriesRecharge(hasFirmChild bool) bool {
	return t.AddsToRegions && t.OnTop > 0 && t.Power > t.Optional && !t.LacksPromise && !hasFirmChild
}

// sumRecharges returns the magnitude of the net recharges that floors force on the members of each of scopes. It precedes
// every addChild.
func sumRecharges(scopes []*scope) (sum units.Watts) {
	for _, s := range scopes {
		sum += max(-s.reach.Max, 0)
	}
	return sum
}

// carryRechargeForCall lets the children of the fleet offset the recharges of any scope, as far as its calls would
// otherwise lack their power at the grid (D1). It follows every addChild.
func (s *scope) carryRechargeForCall() {
	lacking := s.target.CallPower - s.memberReach.Max - s.reachedInnerPower - s.target.OnTop
	s.carried = s.inherited.Clamp(lacking)
}

// IsFirm reports whether a part of the power may spend sold energy.
func (t *Target) IsFirm() bool { return t.Power != t.Optional }

// getOnTop returns the power that the children may deliver together beyond their targets.
func (s *scope) getOnTop() units.Watts { return s.target.OnTop + s.carried }

// boundOnTop covers zero and getOnTop, for any part that the scope may carry for its ancestors.
func (s *scope) boundOnTop() lease.PowerRange {
	return s.inherited.Add(lease.PowerRange{}.Extend(s.target.OnTop))
}

// getMaxOnTop returns the end of boundOnTop in the direction of power.
func (s *scope) getMaxOnTop(power units.Watts) units.Watts {
	if power < 0 {
		return s.boundOnTop().Min
	}
	return s.boundOnTop().Max
}

// canUseOffers reports whether a site that the scope may move has an Offer.
func (s *scope) canUseOffers() bool {
	return s.hasOffers || s.getOnTop() != 0 && slices.ContainsFunc(s.children, (*scope).canUseOffers)
}

// addChild counts a solved scope toward its parent.
func (s *scope) addChild(child *scope) {
	bound := s.boundOnTop()
	if bound != (lease.PowerRange{}) {
		s.children = append(s.children, child)
	}
	s.shortfall -= child.target.Power - child.shortfall
	if s.target.AddsToRegions {
		excused := s.netExcusedSales(child) + s.getUnreachablePower(child)
		s.shortfall, s.excused = s.shortfall-excused, s.excused+excused
	} else if s.target.Compensation.IsSet {
		s.innerShortfall += s.getInnerShortfall(child)
	}
	power := child.target.Power - child.missing
	own := child.reach.Clamp(power) // Its inner targets carry only an OnTop, and nothing toward its own target.
	s.innerPower, s.reachedInnerPower = s.innerPower+power, s.reachedInnerPower+own
	addReach := func(sum *lease.PowerRange, onTop lease.PowerRange) {
		reach := lease.PowerRange{Min: own, Max: own}
		if onTop.Min < 0 {
			reach.Min = min(own, child.fullReach.Clamp(power+onTop.Min))
		}
		if onTop.Max > 0 {
			reach.Max = max(own, child.fullReach.Clamp(power+onTop.Max))
		}
		sum.Min, sum.Max = sum.Min+reach.Min, sum.Max+reach.Max
	}
	addReach(&s.reach, lease.PowerRange{}.Extend(s.target.OnTop))
	addReach(&s.fullReach, bound)
	s.silentHeadroom = s.silentHeadroom.Add(child.silentHeadroom)
	s.width += child.width
	s.hasDeferredChild = s.hasDeferredChild || child.hasDeferredChild || child.target.DefersCarrying
}

// getCarriedPart returns the part of onTop that the scope delivers for its ancestors. A miss of its own target that its
// sites cannot avoid is no such part.
func (s *scope) getCarriedPart(onTop units.Watts) units.Watts {
	return units.LimitAmount(s.target.Power-s.shortfall-s.reach.Clamp(s.target.Power), onTop)
}

// excuseCoveredOrder reduces an order to what its members can reach, if the inner targets then keep the scope beyond that
// order or against it. The sites around the scope would otherwise offset those targets like a forced recharge.
func (s *scope) excuseCoveredOrder() {
	target := &s.target
	ownReach := s.memberReach.Extend(0).Add(lease.PowerRange{}.Extend(target.OnTop))
	reachable := s.innerPower + ownReach.Clamp(target.Power-s.innerPower)
	if target.AddsToRegions || units.LimitAmount(reachable, target.Power) == reachable {
		return
	}
	excused := target.Power - reachable
	target.Power, s.shortfall, s.excused = reachable, s.shortfall-excused, s.excused+excused
	if !target.CoversRegions {
		target.Optional -= excused
	}
}

// getLapsedPart returns the part of missing for which silent sites do not count as able, because they may never have
// received the order.
func (s *scope) getLapsedPart(missing units.Watts) units.Watts {
	if s.target.Power < 0 && s.reach.Min > 0 {
		return 0 // Silent sites discharge for OnTop, less the charge that the order asks for.
	}
	return units.LimitAmount(missing, s.target.Optional)
}

// updateMissingPower sets missing, and removes it from OnTop, so that it cancels no claim around the scope. Silent sites
// that are able to deliver sold power lack it only because they carry, so that part is left out.
func (s *scope) updateMissingPower() {
	missing := units.LimitAmount(s.target.Power-s.reach.Clamp(s.target.Power), s.target.Power)
	s.missing = missing - s.silentHeadroom.Clamp(missing-s.getLapsedPart(missing))
	if s.target.AddsToRegions {
		s.target.OnTop -= units.LimitAmount(s.missing, s.target.OnTop)
	}
}

// getDeparture returns the power that the scope delivers beyond its target less missing.
func (s *scope) getDeparture() units.Watts { return s.missing - s.shortfall }

// getUnreachablePower returns what child cannot reach of its target, and no other site replaces. Silent sites that are
// able to deliver its sold power lack it only because they deliver an opposite OnTop, so that part is netted.
func (s *scope) getUnreachablePower(child *scope) units.Watts {
	target := &child.target
	unreachable := target.Power - child.reach.Clamp(target.Power)
	missing := units.LimitAmount(unreachable, target.Power)
	sold := child.silentHeadroom.Clamp(unreachable - child.getLapsedPart(missing))
	netted := s.netSoldPower(sold)
	excused := units.LimitAmount(unreachable-netted, missing)
	s.excusedSales += units.LimitAmount(sold-netted, excused)
	return excused
}

// netExcusedSales returns child.excused, less the sold power of inner targets that the scope's OnTop cancels. A target
// between the two does not change what they deliver together.
func (s *scope) netExcusedSales(child *scope) units.Watts {
	sold := units.LimitAmount(child.excusedSales, child.excused)
	netted := s.netSoldPower(sold)
	s.excusedSales += sold - netted
	return child.excused - netted
}

// netSoldPower adds the part of sold that the rest of an opposite OnTop cancels to nettedPower, and returns that part.
func (s *scope) netSoldPower(sold units.Watts) units.Watts {
	netted := units.LimitAmount(sold, -s.target.OnTop-s.nettedPower)
	s.nettedPower += netted
	return netted
}

// getUnusedPart returns the part of onTop that the children do not deliver.
func (s *scope) getUnusedPart(onTop units.Watts) units.Watts {
	unused := onTop
	for _, child := range s.children {
		unused -= child.getCarriedPart(onTop)
	}
	return units.LimitAmount(unused, onTop)
}

// limitCarried returns the most that the scope may deliver of an ancestor's onTop.
func (s *scope) limitCarried(onTop units.Watts) units.Watts {
	if s.target.LimitsCarried {
		return s.target.MaxCarried.Clamp(onTop)
	}
	return onTop
}

// keepOnTop reports whether all that child delivers beyond its target counts as a part of an ancestor's OnTop.
func (s *scope) keepOnTop(child *scope) bool {
	departure := child.getDeparture()
	onTop := s.getMaxOnTop(departure)
	carried := child.getCarriedPart(onTop)
	return departure != 0 && units.LimitAmount(departure, child.limitCarried(onTop)) == departure &&
		units.LimitAmount(carried, s.getUnusedPart(onTop)) == carried
}

// returnOnTop takes an excess of the scope from the children that are beyond their targets, before any other site.
//
// A region or a group that gives up more than its own target returns every site toward its preferred power. Reversing a
// few sites instead would leave them running against the rest, and the slices that undo that would cost a part of the
// target.
func (s *scope) returnOnTop(selectHeadrooms selectFunc) {
	s.returnChildren(selectHeadrooms)
	if s.target.Region != FleetRegion && s.shortfall.Abs() > s.target.Power.Abs() {
		s.useTier(func(site *Site) lease.PowerRange {
			preferred := site.getSustained().Clamp(site.Preferred)
			return lease.PowerRange{Min: preferred, Max: preferred}
		}, make([]units.Watts, len(s.members)), selectProportionally)
	}
}

// returnChildren removes as much of the shortfall as returns the children to their targets.
func (s *scope) returnChildren(selectHeadrooms selectFunc) {
	for _, child := range s.children {
		departure := child.getDeparture()
		amount := units.LimitAmount(s.shortfall, -units.LimitAmount(departure, s.getMaxOnTop(departure)))
		if amount != 0 {
			s.moveShortfall(child, amount, func() { child.removeShortfall(selectHeadrooms) })
		}
	}
}

// carryFilter is a set of flags that restrict useChildren.
type carryFilter uint8

const (
	// skipsOpposed leaves out the children whose targets oppose the shortfall.
	skipsOpposed carryFilter = 1 << iota
	// skipsDeferred leaves out those with Target.DefersCarrying.
	skipsDeferred
	// keepsCarried leaves the inner targets of a child the power that they carry for that child.
	keepsCarried
)

// skips reports whether child takes no part of amount.
func (f carryFilter) skips(child *scope, amount units.Watts) bool {
	return f&skipsOpposed != 0 && child.opposes(amount) || f&skipsDeferred != 0 && child.target.DefersCarrying
}

// useChildren moves as much of the shortfall to the children as the tier allows. They share getOnTop, and none departs
// from its target by more than that.
func (s *scope) useChildren(getRange func(*Site) lease.PowerRange, selectHeadrooms selectFunc, filter carryFilter) {
	for _, child := range s.children {
		onTop := s.getOnTop()
		if units.LimitAmount(s.shortfall, onTop) == 0 {
			return
		}
		allowed := child.limitCarried(onTop)
		allowed -= units.LimitAmount(child.getDeparture(), allowed)
		amount := units.LimitAmount(s.shortfall, units.LimitAmount(s.getUnusedPart(onTop), allowed))
		if amount == 0 || filter.skips(child, amount) {
			continue
		}
		s.moveShortfall(child, amount, func() {
			if filter&keepsCarried == 0 {
				child.returnChildren(selectHeadrooms) // They may be carrying an opposite claim of child.
			}
			child.useTier(getRange, make([]units.Watts, len(child.members)), selectHeadrooms)
			child.useChildren(getRange, selectHeadrooms, filter)
		})
	}
}

// useDeferredChildren follows the calls of useChildren with skipsDeferred for each of ranges.
func (s *scope) useDeferredChildren(ranges []func(*Site) lease.PowerRange, selectHeadrooms selectFunc) {
	if !s.hasDeferredChild {
		return
	}
	for _, getRange := range ranges {
		s.useChildren(getRange, selectHeadrooms, 0)
	}
}

// moveShortfall lets solve remove amount of the scope's shortfall in child.
func (s *scope) moveShortfall(child *scope, amount units.Watts, solve func()) {
	remainder := child.shortfall - amount
	child.carried = units.LimitAmount(amount+child.getCarriedPart(s.getOnTop()), s.getOnTop())
	child.shortfall = amount
	solve()
	s.shortfall -= amount - child.shortfall
	child.shortfall, child.carried = child.shortfall+remainder, 0
}

// prepareChildren gives OnTop first to those sites of the children that it prepares for a later claim, which may count
// on that. It does not relieve a site of a target that it cannot sustain.
func (s *scope) prepareChildren(selectHeadrooms selectFunc) {
	s.useChildren(func(site *Site) lease.PowerRange {
		limits := site.getPhysical()
		if site.IsPreparing {
			limits = site.getSustained()
		}
		limit := limits.Min
		if s.shortfall < 0 {
			limit = limits.Max
		}
		return lease.PowerRange{Min: limit, Max: limit}
	}, selectHeadrooms, keepsCarried)
}

// opposes reports whether the scope's target has the other sign than power.
func (s *scope) opposes(power units.Watts) bool {
	return units.LimitAmount(-s.target.Power, power) != 0
}

// hasOpposedChild reports whether an inner target, at any depth, opposes power.
func (s *scope) hasOpposedChild(power units.Watts) bool {
	return slices.ContainsFunc(s.children, func(child *scope) bool {
		return child.opposes(power) || child.hasOpposedChild(power)
	})
}

// overridePlans precedes the tiers of a scope with offers and children. The cost of a member's plan is no reason for an
// inner target to carry, and no demand limit is one for it to run against its own trades (D1). It overwrites headrooms.
func (s *scope) overridePlans(headrooms []units.Watts, selectHeadrooms selectFunc) {
	s.useTier((*Site).getSpare, headrooms, selectHeadrooms)
	s.useTier((*Site).getSustained, headrooms, selectHeadrooms)
	if s.shortfall >= 0 || !s.hasOpposedChild(s.shortfall) {
		return
	}
	s.useChildren((*Site).getSustained, selectHeadrooms, skipsOpposed|skipsDeferred)
	s.useTier((*Site).getSustainedWithPeaks, headrooms, selectHeadrooms)
	s.useTier((*Site).getSustainedWithoutLimit, headrooms, selectLargest)
	s.useChildren((*Site).getSustainedWithoutLimit, selectLargest, skipsOpposed|skipsDeferred)
}
