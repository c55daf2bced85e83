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
	// reachHoldTime is the time for which a fall of a scope's reach lasts, so that a curtailment is a steady power.
	reachHoldTime = 5 * time.Second
	// reachStepDivisor is the ratio of a scope's awards to the step in which its reach is counted.
	reachStepDivisor = 200
)

// heldReach is the reach of a scope. After a fall it does not rise before until.
type heldReach struct {
	lease.PowerRange
	until units.Instant
}

// claimFilter removes from the claims of one time what the energy plan withholds, and what the awards need (C1).
type claimFilter struct {
	*leader
	planFilter
	// saved and served are the claims of the first time, before and after the filter.
	saved, served []position.Claim
	// outerCurtailed holds, by the scope of an award, the power that the trades outside it lose at the first time.
	outerCurtailed map[int]units.Watts
}

// newClaimFilter returns nil if dispatch serves every claim.
func (l *leader) newClaimFilter() *claimFilter {
	filter := &claimFilter{leader: l, planFilter: l.newPlanFilter()}
	clear(l.awards.takingTargets)
	hasNewAward := slices.ContainsFunc(
		l.orders,
		func(request fleet.Request) bool { return request.Change.SetAward != nil },
	)
	if len(filter.withheld)+len(l.State.Awards.Open) == 0 && !hasNewAward {
		return nil
	}
	return filter
}

// projectRequests is fleet.State.ProjectRequests for the claims that dispatch serves. f may be nil.
func (f *claimFilter) projectRequests(state *fleet.State, command *fleet.Command) ([]fleet.TargetInterval, bool) {
	if f == nil {
		return state.ProjectRequests(command, nil)
	}
	return state.ProjectRequests(command, f)
}

// Apply implements fleet.ClaimFilter.
func (f *claimFilter) Apply(active []position.Claim, at fleet.UnixMilli) []position.Claim {
	saved := slices.Clone(active)
	active = f.reduceClaims(active, at)
	markCurtailedOrders(saved, active)
	outerCurtailed := f.curtailForPower(saved, active, at)
	f.markExhaustedAwards(active)
	f.limitTakingSignals(active, at)
	if f.saved == nil {
		f.saved, f.served, f.outerCurtailed = append([]position.Claim{}, saved...), active, outerCurtailed
	}
	return active
}

// markCurtailedOrders exempts the orders of active that have less power than in saved from the bands. The plan has left
// them only unsold energy, and an award would answer for any further power that a band withheld.
func markCurtailedOrders(saved, active []position.Claim) {
	next := 0 // active has the orders of saved, in the same order.
	for index := range active {
		if claim := &active[index]; claim.Kind == position.KindOrder {
			for saved[next].Kind != position.KindOrder || saved[next].ID != claim.ID {
				next++
			}
			claim.TakesSoldEnergy = claim.TakesSoldEnergy || claim.Power != 0 && claim.Power != saved[next].Power
		}
	}
}

// listAwardScopes returns the scopes of the awards among active. An inner scope precedes those around it.
func listAwardScopes(active []position.Claim) (scopes []int) {
	for index := range active {
		if claim := &active[index]; claim.Kind == position.KindAward {
			scopes = append(scopes, claim.Scope)
		}
	}
	slices.Sort(scopes)
	slices.Reverse(scopes)
	return slices.Compact(scopes)
}

// sumCurtailedPower returns the target of scope under saved, less that under served.
func sumCurtailedPower(saved, served []position.Claim, scope int) units.Watts {
	sumTargets := func(claims []position.Claim) (power units.Watts) {
		targets := position.ComputeTargets(position.SelectWithin(claims, scope))
		if own := dispatch.FindTarget(targets, scope); own != nil {
			return own.Power
		}
		for _, child := range dispatch.ListChildren(targets, scope) { // A call has displaced the award.
			power += child.Power
		}
		return power
	}
	return sumTargets(saved) - sumTargets(served)
}

// updateReaches follows the reach of each scope with a target. It reports whether one has changed.
func (l *leader) updateReaches(now units.Instant) (hasChanged bool) {
	state := &l.awards
	if len(l.State.Awards.Open) == 0 {
		state.reaches = nil
		return false
	}
	step := units.Watts(1)
	for _, award := range l.State.Awards.Open {
		if remaining := award.ListRemaining(l.dispatch.intervals[0].Start); len(remaining) > 0 {
			step = max(step, max(remaining[0].Up, remaining[0].Down)/reachStepDivisor)
		}
	}
	reaches := map[int]heldReach{}
	updateReach := func(scope int) {
		if _, isDone := reaches[scope]; isDone {
			return
		}
		present := l.dispatch.sumReach(scope)
		held, isKnown := state.reaches[scope]
		next := held
		if present.Max < held.Max-step || present.Min > held.Min+step {
			next.PowerRange, next.until = held.ClampRange(present), now.Add(reachHoldTime)
		}
		hasRisen := present.Max > held.Max+step || present.Min < held.Min-step
		if !isKnown || hasRisen && now >= next.until {
			next.PowerRange = present
		}
		reaches[scope], hasChanged = next, hasChanged || next.PowerRange != held.PowerRange
	}
	for _, interval := range l.dispatch.intervals {
		for _, target := range interval.Targets {
			updateReach(target.Region)
			updateReach(scopetree.Fleet) // The first value of a fleet signal must leave the inner awards their power.
		}
	}
	state.reaches = reaches
	return hasChanged
}

// computeCountedError returns the error of the awards of scope once its sites have reached their setpoints.
func (l *leader) computeCountedError(scope int) units.Watts {
	deviation := l.dispatch.measureAwardDeviation(scope, func(scope int) units.Watts {
		return l.dispatch.sumCountedPower(scope, l.dispatch.getNow())
	})
	return deviation.ComputeError(0, 0)
}

// measureAwardDeviation is position.MeasureAwardDeviation for the present targets.
func (s *dispatchState) measureAwardDeviation(scope int, getPower func(scope int) units.Watts) position.AwardDeviation {
	powers := position.ScopePowers{GetPower: getPower, GetReach: s.sumReach}
	return position.MeasureAwardDeviation(s.intervals[0].Targets, scope, powers)
}

// listHeldScopes returns the scopes in which an award holds capacity at the given time.
func (l *leader) listHeldScopes(at fleet.UnixMilli) (scopes []int) {
	for index := range l.State.Awards.Open {
		if award := &l.State.Awards.Open[index]; award.FindInterval(at) != nil {
			scopes = append(scopes, award.Scope)
		}
	}
	return scopes
}

// attributeShortfall returns what claim lacks if it is a sale, given the shortfall that settlement would give it. In the
// scope of an award that is only its curtailed power, because the award answers for any further error.
func (l *leader) attributeShortfall(claim *position.Claim, shortfall units.Watts) units.Watts {
	served := l.awards.served
	index := slices.IndexFunc(served, func(other position.Claim) bool {
		return other.Kind == claim.Kind && other.ID == claim.ID
	})
	if index < 0 || !claim.IsSale() || !slices.Contains(listAwardScopes(served), claim.Scope) {
		return shortfall
	}
	return claim.Power - served[index].Power
}

// getReach returns the value of reach. A silent site counts at its statement.
func (i *siteInput) getReach() lease.PowerRange {
	switch {
	case !i.isResponsive:
		return lease.PowerRange{Min: i.power, Max: i.power}
	case i.Offer != nil:
		return lease.PowerRange{Min: i.Available.Min - i.Offer.PeakHeadroom, Max: i.Available.Max}
	}
	return i.Available
}

// sumReach returns the power that the sites of scope can deliver together.
func (s *dispatchState) sumReach(scope int) lease.PowerRange {
	return lease.PowerRange{
		Min: s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.reach.Min }),
		Max: s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.reach.Max }),
	}
}

// sumPower returns the measured or stated power of scope.
func (s *dispatchState) sumPower(scope int) units.Watts {
	return s.sumZones(scope, func(zone *zoneState) units.Watts { return zone.power })
}
