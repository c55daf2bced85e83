package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// bandedRetryDelay is the time until the round that states a new bandedPower.
	bandedRetryDelay = 20 * time.Millisecond
	// bandedOrderDelay is the time in which a new reservation may free the energy that the bands withhold from an order.
	bandedOrderDelay = 3 * minReservationSpacing
	// bandedRenewalAge is the age at which a bandedPower is renewed, less the power that the bands have freed.
	bandedRenewalAge = reachHoldTime - 2*time.Second
)

// bandedPower is a curtailment that lasts for reachHoldTime from the time at.
type bandedPower struct {
	power units.Watts
	at    fleet.UnixMilli
	// shortSince is the time from which the bands have withheld power of an order, or 0.
	shortSince fleet.UnixMilli
}

func (b bandedPower) getPower(at fleet.UnixMilli) units.Watts {
	if (at - b.at).GetOffset().Abs() >= reachHoldTime {
		return 0
	}
	return b.power
}

// curtailBandedPower applies the bandedPower of scope to active. isOuter is set if scope only contains awards. At the
// first time it drops the part that no trade asks for any longer.
func (f *claimFilter) curtailBandedPower(active []position.Claim, scope int, at fleet.UnixMilli, isOuter bool) {
	held := f.awards.banded[scope]
	if held.getPower(at) == 0 {
		return
	}
	before := slices.Clone(active)
	if isOuter {
		position.CurtailSignal(active, scope, held.power)
	} else {
		position.Curtail(active, scope, held.power, false)
	}
	if f.saved == nil {
		held.power = units.LimitAmount(sumCurtailedPower(before, active, scope), held.power)
		f.awards.banded[scope] = held
	}
}

// hasBandedPower reports whether a bandedPower curtails a trade at the given time.
func (s *awardState) hasBandedPower(at fleet.UnixMilli) bool {
	for _, held := range s.banded {
		if held.getPower(at) != 0 {
			return true
		}
	}
	return false
}

// recordUnsoldPower sets awardState.unsoldPower from the sites' ranges in the first interval, before firm power widens them.
// Like a reach, it includes the PeakHeadroom of each site that keeps it in withholdSoldEnergy.
func (l *leader) recordUnsoldPower(interval fleet.TargetInterval, ranges []lease.PowerRange) {
	if l.awards.served == nil || interval.Start != l.dispatch.intervals[0].Start {
		return
	}
	l.awards.unsoldPower = map[int]lease.PowerRange{}
	for _, zone := range l.dispatch.zones {
		var sum lease.PowerRange
		for _, site := range zone.sites {
			sum = sum.Add(ranges[site])
			if input := &l.dispatch.sites[site]; input.Offer != nil && ranges[site].Min <= input.Available.Min {
				sum.Min -= input.Offer.PeakHeadroom
			}
		}
		l.awards.unsoldPower[zone.scope] = sum
	}
}

// updateBandedPowers ends a dispatch round. It turns the power that the bands withhold from the targets in and around the
// scope of an award into curtailments. The plan cannot foresee any signal, and that power would absorb the award's values.
func (l *leader) updateBandedPowers(now units.Instant) {
	l.updateBandedScopes(now)
	if l.awards.served == nil {
		l.awards.banded = nil
		return
	}
	interval, awardScopes, banded := l.dispatch.intervals[0], listAwardScopes(l.awards.served), map[int]bandedPower{}
	hasBands, lower := l.competesWithSales(interval), slices.Clone(l.awards.served)
	for index := range lower {
		lower[index].Power -= lower[index].Capacity.Signal
		lower[index].Capacity.Signal = 0
	}
	for _, target := range interval.Targets { // Each precedes the one around it.
		scope := target.Region
		if !slices.ContainsFunc(awardScopes, func(other int) bool { return scopetree.Overlaps(other, scope) }) {
			continue
		}
		var missing units.Watts
		held := l.awards.banded[scope]
		if hasBands {
			var spare lease.PowerRange
			missing, spare = l.computeBandedPower(lower, awardScopes, scope)
			if held.getPower(interval.Start) != 0 && (interval.Start-held.at).GetOffset() >= bandedRenewalAge {
				held.power, held.at = held.power-spare.Clamp(held.power), interval.Start
			}
		}
		hasSignal := slices.ContainsFunc(lower, func(claim position.Claim) bool {
			return claim.Kind == position.KindSignal && scopetree.Contains(scope, claim.Scope)
		})
		switch {
		case missing.Abs() <= units.Watts(l.dispatch.getTolerance(scope)):
			if held.getPower(interval.Start) == 0 {
				held.shortSince = 0
			}
		case hasSignal || held.shortSince != 0 && (interval.Start-held.shortSince).GetOffset() >= bandedOrderDelay:
			position.Curtail(lower, scope, missing, false)
			if (held.power > 0) == (missing > 0) {
				missing += held.getPower(interval.Start)
			}
			held.power, held.at = missing, interval.Start
			l.dispatch.wakeAt = min(l.dispatch.wakeAt, now.Add(bandedRetryDelay))
		case held.shortSince == 0:
			held.shortSince = interval.Start
		}
		banded[scope] = held
	}
	l.awards.banded = banded
}

// computeBandedPower returns the optional power of scope for which its sites have no unsold energy, and the further power
// for which they have it. lower holds the served claims without the awards' values, whose opposite power would otherwise
// count as such energy.
func (l *leader) computeBandedPower(
	lower []position.Claim, awardScopes []int, scope int,
) (missing units.Watts, spare lease.PowerRange) {
	target := dispatch.FindTarget(position.ComputeTargets(lower), scope)
	if target == nil {
		return 0, lease.PowerRange{}
	}
	optional := target.Optional
	if !slices.ContainsFunc(awardScopes, func(other int) bool { return scopetree.Contains(other, scope) }) {
		optional = 0 // Only its own signal can land on the sites of an award inside it.
		for _, claim := range lower {
			if claim.Kind == position.KindSignal && claim.Scope == scope &&
				position.FindDisplacer(lower, &claim) == nil {
				optional += claim.Power
			}
		}
	}
	var unsold lease.PowerRange
	for zone, power := range l.awards.unsoldPower {
		if scopetree.Contains(scope, zone) {
			unsold = unsold.Add(power)
		}
	}
	unsold, reach := unsold.Extend(0), l.dispatch.sumReach(scope).Extend(0)
	if delivered := unsold.Clamp(target.Power); delivered != reach.Clamp(target.Power) {
		missing = units.LimitAmount(target.Power-delivered, optional)
	}
	if slices.Contains(awardScopes, scope) {
		// A value in the same direction takes the unsold power first.
		if counted := units.LimitAmount(-l.computeCountedError(scope), optional); counted.Abs() > missing.Abs() {
			missing = counted
		}
	}
	return missing, lease.PowerRange{Min: min(unsold.Min-target.Power, 0), Max: max(unsold.Max-target.Power, 0)}
}

// updateBandedScopes adds each scope that has a planned curtailment, once its target lacks power within its reach. A scope
// stays for as long as it has that curtailment.
func (l *leader) updateBandedScopes(now units.Instant) {
	state, interval, previous := &l.dispatch, &l.dispatch.intervals[0], l.awards.bandedScopes
	if l.awards.bandedScopes = nil; l.sales.reservation == nil {
		return
	}
	for _, planned := range l.sales.reservation.Curtailments {
		scope, target := planned.Scope, dispatch.FindTarget(interval.Targets, planned.Scope)
		if !planned.AwaitsBands || target == nil || interval.Start < planned.Start || interval.Start >= planned.End {
			continue
		}
		if !slices.Contains(previous, scope) {
			missing := state.sumReach(scope).Clamp(target.Power) - state.sumCountedPower(scope, state.getNow())
			if units.LimitAmount(missing, planned.Power).Abs() <= units.Watts(state.getTolerance(scope)) {
				continue
			}
			state.wakeAt = min(state.wakeAt, now.Add(bandedRetryDelay))
		}
		l.awards.bandedScopes = append(l.awards.bandedScopes, scope)
	}
}
