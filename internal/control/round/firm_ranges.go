package round

import (
	"cmp"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// firmScope is one target whose firm power may exceed the bands of its sites.
type firmScope struct {
	// sites and ranges are indexed by site.
	sites  []dispatch.Site
	ranges []lease.PowerRange
	// own holds the lists of the sites that the target steers, and inner those of the sites under its inner targets.
	own, inner   [][]units.SiteIndex
	onTop        units.Watts
	hasFirmChild bool
	// These sum the targets directly inside it: their power, its optional part, the firm power that they cannot deliver,
	// and what they import against their targets.
	innerPower, innerOptional, innerMissing, innerRecharge units.Watts
	// limited holds the outermost inner targets with LimitsCarried, and unlimited the other lists of inner.
	limited   []limitedScope
	unlimited [][]units.SiteIndex
}

// limitedScope is the range within which the listed sites stay, whatever they carry.
type limitedScope struct {
	sites [][]units.SiteIndex
	power lease.PowerRange
}

// widenForFirmPower widens the ranges of s.sites, which are all sites, as far as the firm power of targets needs. It
// returns the sums of the optional charge and discharge. Only a call offsets the recharge of an inner scope from sold
// energy. The scopes in awardScopes offset their own recharge under a target of either sign, because it would absorb the
// signal (C1).
func (s *dispatchState) widenForFirmPower(
	targets []dispatch.Target, ranges []lease.PowerRange, hasCall bool, awardScopes []int,
) (optional lease.PowerRange) {
	scopes, positions := make([]firmScope, len(targets)), dispatch.IndexTargets(targets)
	for zone, target := range s.listSteeringTargets(targets) {
		if target != nil {
			scope := &scopes[positions[target.Region]]
			scope.own = append(scope.own, s.zones[zone].sites)
		}
	}
	for position, parentPosition := range dispatch.ListParents(targets) { // Each target precedes its parent.
		target, scope := &targets[position], &scopes[position]
		scope.sites, scope.ranges = s.sites, ranges
		if target.OnTop != 0 {
			_, highest := scope.sumLimits(scope.own, 1)
			scope.onTop = target.ComputeMaxOnTop(highest, scope.hasFirmChild)
		}
		own, firm, excused := target.Optional-scope.innerOptional, target.Power-target.Optional, units.Watts(0)
		optional = lease.PowerRange{Min: optional.Min + min(own, 0), Max: optional.Max + max(own, 0)}
		if !target.CoversRegions {
			excused = scope.innerMissing
		}
		needed := units.LimitAmount(target.Power, firm-excused)
		missing := excused + units.LimitAmount(scope.widenRanges(needed, units.Watts(cmp.Compare(needed, 0))), needed)
		if slices.Contains(awardScopes, target.Region) {
			scope.widenRanges(min(target.Power, firm, 0), 1)
			scope.widenRanges(max(target.Power, firm, 0), -1)
		}
		if parentPosition == dispatch.NoParent {
			continue
		}
		parent, all := &scopes[parentPosition], slices.Concat(scope.own, scope.inner)
		parent.inner = append(parent.inner, all...)
		if target.LimitsCarried {
			own := lease.PowerRange{Min: target.Power, Max: target.Power}
			scope.limited = []limitedScope{{all, own.Add(target.MaxCarried)}}
		} else {
			parent.unlimited = slices.Concat(parent.unlimited, scope.own, scope.unlimited)
		}
		parent.limited = append(parent.limited, scope.limited...)
		parent.hasFirmChild = parent.hasFirmChild || target.IsFirm()
		parent.innerPower += target.Power
		parent.innerOptional += target.Optional
		parent.innerMissing += missing
		if !hasCall {
			highest, _ := scope.sumLimits(all, 1)
			parent.innerRecharge += max(min(target.Power, 0)-highest, 0)
		}
	}
	return optional
}

// widenRanges moves the ends of the ranges in the direction of sign toward the available ones, until their usable sum
// reaches power. It returns power less what the available ranges reach. The inner targets may be unable to give what
// their wider ranges add, so the other sites then make up for that.
func (s *firmScope) widenRanges(power, sign units.Watts) (missing units.Watts) {
	unusable := s.sumUnusablePower(sign)
	missing = s.widenSites(slices.Concat(s.own, s.inner), power+unusable, sign)
	if widened := s.sumUnusablePower(sign); widened != unusable && len(s.limited) > 0 {
		all, _ := s.sumLimits(s.inner, sign)
		movable, _ := s.sumLimits(s.unlimited, sign)
		missing, unusable = s.widenSites(slices.Concat(s.own, s.unlimited), power+widened-all+movable, sign), widened
	}
	if widened := s.sumUnusablePower(sign); widened != unusable {
		fixed, _ := s.sumLimits(s.inner, sign)
		missing = s.widenSites(s.own, power+widened-fixed, sign)
	}
	return missing
}

// sumUnusablePower returns the part of the inner sites' ranges, in the direction of sign, that they cannot give to the
// scope. They deliver at most its OnTop beyond their own targets (D4).
func (s *firmScope) sumUnusablePower(sign units.Watts) units.Watts {
	sum, _ := s.sumLimits(s.inner, sign)
	var beyondLimits units.Watts
	for _, limited := range s.limited {
		own, _ := s.sumLimits(limited.sites, sign)
		beyondLimits += max(sign*(own-*getLimit(&limited.power, sign)), 0)
	}
	return sign * max(sign*(sum-s.innerPower)-max(sign*s.onTop, 0), beyondLimits)
}

func getLimit(limits *lease.PowerRange, power units.Watts) *units.Watts {
	if power < 0 {
		return &limits.Min
	}
	return &limits.Max
}

// sumLimits returns the summed ends, in the direction of power, of the sites' ranges and of their available ranges.
func (s *firmScope) sumLimits(lists [][]units.SiteIndex, power units.Watts) (sum, availableSum units.Watts) {
	for _, sites := range lists {
		for _, site := range sites {
			sum += *getLimit(&s.ranges[site], power)
			availableSum += *getLimit(&s.sites[site].Available, power)
		}
	}
	return sum, availableSum
}

// widenSites widens the ranges of the listed sites by equal fractions, until their sum in the direction of sign reaches
// needed. It returns what the available ranges lack of that. A discharge counts innerRecharge as delivered.
func (s *firmScope) widenSites(lists [][]units.SiteIndex, needed, sign units.Watts) (missing units.Watts) {
	if sign > 0 {
		needed -= s.innerRecharge
	}
	sum, availableSum := s.sumLimits(lists, sign)
	if sign == 0 || sum == availableSum {
		return needed - availableSum
	}
	fraction := min(max(float64(needed-sum)/float64(availableSum-sum), 0), 1)
	for _, sites := range lists {
		for _, site := range sites {
			limit := getLimit(&s.ranges[site], sign)
			*limit += units.Watts(math.Round(fraction * float64(*getLimit(&s.sites[site].Available, sign)-*limit)))
		}
	}
	return needed - availableSum
}
