package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxLimitedIntervalCount bounds the times for which a division prepares.
	maxLimitedIntervalCount = 4
	// An allowance moves within allowanceMoveTime, or within inverterMoveTime from an inverter with late measurements.
	allowanceMoveTime = 1500 * time.Millisecond
	inverterMoveTime  = 8 * time.Second
)

// limitedTrades holds the saved claims on power, for the division of the limits. Dispatch's targets would not do, because
// they are curtailed to the allowances that are already there.
type limitedTrades struct {
	// intervals hold until refreshAt, while Engine.requestCount is requestCount.
	intervals    []claimInterval
	refreshAt    fleet.UnixMilli
	requestCount uint64
	plan         planFilter
	// hasSupplies is set once this round has summed the supplies of the intervals' scopes.
	hasSupplies bool
}

// claimInterval holds the scopes with a target from start on.
type claimInterval struct {
	start fleet.UnixMilli
	// scopes lists each before its parent.
	scopes  []*claimedScope
	byScope map[int]*claimedScope
}

// claimedScope is a scope with a target. Its own sites are those under no inner target. Its powers have a sign for each
// direction, so they are negative for a claim in the opposite one.
type claimedScope struct {
	target dispatch.Target
	parent *claimedScope
	// height is 0 without inner targets, and otherwise one more than the highest of them.
	height int
	// added holds, by rank, what the scope's own claims add. An award counts with all the power that it holds.
	added    [allowance.RankCount]allowance.Powers
	hasOrder bool
	// takesSoldEnergy is set if an order or a signal of the scope may do so.
	takesSoldEnergy bool
	// ownSupply is that of the own sites, and supply that of all sites in the scope.
	ownSupply, supply zoneSupply
	// innerPower holds, by rank, what the inner targets can deliver of their power. innerTarget is the sum of those targets,
	// and innerShortfall what they lack of it at present.
	innerPower                  [allowance.RankCount]allowance.Powers
	innerTarget, innerShortfall units.Watts
	// curtailment is what dispatch serves of the scope's own claims, minus added. It is set only beside an award.
	curtailment units.Watts
}

// splitDirections returns power with the sign of each direction.
func splitDirections(power units.Watts) allowance.Powers { return allowance.Powers{power, -power} }

// Apply implements fleet.ClaimFilter. It records the claims of each time.
func (t *limitedTrades) Apply(active []position.Claim, at fleet.UnixMilli) []position.Claim {
	t.intervals = append(t.intervals, newClaimInterval(t.plan.reduceClaims(active, at), at))
	return nil
}

// MergeNextChange implements fleet.ClaimFilter.
func (t *limitedTrades) MergeNextChange(next, after fleet.UnixMilli) fleet.UnixMilli {
	next = t.plan.MergeNextChange(next, after)
	if len(t.intervals) == maxLimitedIntervalCount || next > t.intervals[0].start.Add(fleet.TargetHorizon) {
		return 0
	}
	return next
}

func newClaimInterval(active []position.Claim, start fleet.UnixMilli) claimInterval {
	targets := position.ComputeTargets(active)
	interval := claimInterval{start: start, byScope: make(map[int]*claimedScope, len(targets))}
	for _, target := range targets {
		scope := &claimedScope{target: target}
		scope.added[allowance.RankOrder] = splitDirections(target.Power)
		interval.scopes, interval.byScope[target.Region] = append(interval.scopes, scope), scope
	}
	for index, parentIndex := range dispatch.ListParents(targets) {
		if scope := interval.scopes[index]; parentIndex != dispatch.NoParent {
			scope.parent = interval.scopes[parentIndex]
			scope.parent.height = max(scope.parent.height, scope.height+1)
			scope.parent.addPower(allowance.RankOrder, -scope.target.Power)
			scope.parent.innerTarget += scope.target.Power
		}
	}
	ranks := map[position.Kind]allowance.Rank{
		position.KindCall: allowance.RankCall, position.KindAward: allowance.RankAward,
		position.KindSchedule: allowance.RankSchedule,
	}
	for index := range active {
		claim := &active[index]
		scope := interval.byScope[claim.Scope]
		if scope == nil {
			continue
		}
		scope.hasOrder = scope.hasOrder || claim.Kind == position.KindOrder
		scope.takesSoldEnergy = scope.takesSoldEnergy || claim.TakesSoldEnergy
		if rank, isRanked := ranks[claim.Kind]; isRanked && position.FindDisplacer(active, claim) == nil {
			held := claim.Capacity
			scope.addPower(allowance.RankOrder, -claim.Power)
			scope.addPower(rank, claim.Power-held.Signal)
			scope.added[rank] = scope.added[rank].Add(allowance.Powers{held.Up, held.Down})
		}
	}
	return interval
}

func (s *claimedScope) addPower(rank allowance.Rank, power units.Watts) {
	s.added[rank] = s.added[rank].Add(splitDirections(power))
}

// getOwnPower returns, by rank, what the own sites must deliver for the claims of that rank and above. An opposite claim
// cancels the lowest rank first, as far as it is served. An order includes what the inner targets lack (D4).
func (s *claimedScope) getOwnPower() (power [allowance.RankCount]allowance.Powers) {
	var total, sum, opposite allowance.Powers
	for _, added := range s.added {
		total, opposite = total.Add(added), opposite.Add(allowance.Powers{}.Subtract(added))
	}
	total = total.Add(convertPower(s.curtailment).Min(opposite))
	if s.hasOrder {
		total = total.Add(splitDirections(s.innerShortfall))
	}
	for rank, added := range s.added {
		sum = sum.Add(added.Max(allowance.Powers{}))
		power[rank] = sum.Min(total)
	}
	power[allowance.RankOrder] = total
	return power
}

// getWholePower is getOwnPower for all sites in the scope.
func (s *claimedScope) getWholePower() [allowance.RankCount]allowance.Powers {
	power := s.getOwnPower()
	for rank := range power {
		power[rank] = power[rank].Add(s.innerPower[rank])
	}
	return power
}

// getCarriedPower is getWholePower in the directions in which the inner targets deliver what the own sites cannot.
func (s *claimedScope) getCarriedPower() (power [allowance.RankCount]allowance.Powers) {
	own, whole := s.getOwnPower(), s.getWholePower()
	for direction, onTop := range splitDirections(s.target.OnTop) {
		for rank := range power {
			if own[rank][direction] > 0 && (onTop > 0 || rank < int(allowance.RankOrder)) {
				power[rank][direction] = whole[rank][direction]
			}
		}
	}
	return power
}

// updateLimitedTrades projects the claims if they may have changed, and makes the divisions due whose trades have.
func (l *leader) updateLimitedTrades(now fleet.UnixMilli) {
	trades := &l.limits.trades
	previous := trades.intervals
	if trades.hasSupplies = false; len(previous) > 0 && trades.requestCount == l.requestCount &&
		previous[0].start <= now && now < trades.refreshAt {
		return
	}
	*trades = limitedTrades{
		refreshAt: now.Add(limitDivisionInterval), requestCount: l.requestCount, plan: l.newPlanFilter(),
	}
	l.State.ProjectRequests(&fleet.Command{Time: now}, trades)
	if len(trades.intervals) > 1 {
		trades.refreshAt = min(trades.refreshAt, trades.intervals[1].start)
	}
	if len(previous) > 0 {
		l.markChangedScopes(&previous[0], &trades.intervals[0])
		l.markChangedScopes(&trades.intervals[0], &previous[0])
	}
}

// markChangedScopes makes the division due of each scope of interval whose claims differ in other.
func (l *leader) markChangedScopes(interval, other *claimInterval) {
	book := &l.State.Limits
	for _, scope := range interval.scopes {
		if same := other.byScope[scope.target.Region]; same != nil && same.added == scope.added {
			continue
		}
		// A limit around the whole scope contains its first site too. The groups inside the scope follow at their interval.
		for site := range l.State.ListScopeSites(scope.target.Region) {
			if book.FindRow(site) != nil || l.State.Ledger.Rows[site].State != escrow.Retired {
				l.limits.markSites(book, site)
				break
			}
		}
	}
}

// sumSupplies sets the fields of each scope that depend on the dispatcher's inputs.
func (c *claimInterval) sumSupplies(zones []*zoneState) {
	for _, scope := range c.scopes {
		scope.ownSupply, scope.supply, scope.innerShortfall = zoneSupply{}, zoneSupply{}, 0
		clear(scope.innerPower[:])
	}
	for _, zone := range zones {
		if scope, exists := scopetree.FindEnclosing(c.byScope, zone.scope); exists {
			scope.ownSupply.add(&zone.supply)
		}
	}
	for _, scope := range c.scopes {
		if scope.supply.add(&scope.ownSupply); scope.parent == nil {
			continue
		}
		reach := scope.supply.getReach()
		scope.parent.supply.add(&scope.supply)
		scope.parent.innerShortfall += scope.target.Power - scope.computeBase()
		for rank, power := range scope.getOwnPower() {
			if scope.hasOrder && scope.target.OnTop == 0 { // No inner target carries an order.
				power = limitToReach(power, scope.ownSupply.getReach())
			}
			power = limitToReach(power.Add(scope.innerPower[rank]), reach)
			scope.parent.innerPower[rank] = scope.parent.innerPower[rank].Add(power)
		}
	}
}

// computeBase returns the part of the target that the present supplies deliver if the scope carries nothing.
func (s *claimedScope) computeBase() units.Watts {
	inner, own := s.innerTarget-s.innerShortfall, s.target.Power-s.innerTarget
	if s.hasOrder {
		own = s.ownSupply.getReach().GetRange().Add(
			lease.PowerRange{}.Extend(s.target.OnTop),
		).Clamp(
			own + s.innerShortfall,
		)
	}
	return s.supply.getReach().GetRange().Clamp(inner + own)
}

// limitToReach returns the part of power that sites with the given reach deliver. An element of power is negative for the
// opposite direction, and then cancels no more than they can run in that one.
func limitToReach(power, reach allowance.Powers) allowance.Powers {
	opposite := allowance.Powers{-max(reach[1], 0), -max(reach[0], 0)}
	return power.Max(opposite).Min(reach)
}

// setCurtailments compares the targets of c with served, which are those of dispatch for the same time.
func (c *claimInterval) setCurtailments(served []dispatch.Target) {
	for _, scope := range c.scopes {
		scope.curtailment = 0
	}
	addCurtailment := func(scope *claimedScope, power units.Watts) {
		if scope != nil && scope.added[allowance.RankAward] != (allowance.Powers{}) {
			scope.curtailment += power
		}
	}
	for index := range served {
		if scope := c.byScope[served[index].Region]; scope != nil {
			difference := served[index].Power - served[index].FixedCarried - scope.target.Power
			addCurtailment(scope, difference)
			addCurtailment(scope.parent, -difference)
		}
	}
}

// limitedZone holds the movable sites of one group in one zone.
type limitedZone struct {
	scope     int
	positions []int
	// supply is their part of the zone's.
	supply zoneSupply
}

// listLimitedZones also returns the time in which an allowance of the divided group moves.
func (l *leader) listLimitedZones(division *limitDivision) (zones []limitedZone, moveTime time.Duration) {
	indexes, newest := map[*zoneState]int{}, struct {
		zone  *zoneState
		index int
	}{}
	moveTime = allowanceMoveTime
	for _, position := range division.group.Positions {
		site := l.State.Limits.Rows[position].Site
		if division.demands[position].State != allowance.Movable || int(site) >= len(l.dispatch.inputs) {
			continue
		}
		input := &l.dispatch.inputs[site]
		if input.zone != newest.zone {
			index, exists := indexes[input.zone]
			if !exists {
				index, indexes[input.zone] = len(zones), len(zones)
				zones = append(zones, limitedZone{scope: input.zone.scope})
			}
			newest.zone, newest.index = input.zone, index
		}
		zone := &zones[newest.index]
		zone.positions = append(zone.positions, position)
		zone.supply.addMovableInput(input)
		if division.demands[position].IsSlow {
			moveTime = inverterMoveTime
		}
	}
	return zones, moveTime + division.getPacedMoveTime()
}

// listLimitedIntervals returns the trades that the sites of division take part in. It follows describeLimitedSite.
func (l *leader) listLimitedIntervals(division *limitDivision) (intervals []allowance.Interval) {
	trades := &l.limits.trades
	if !slices.ContainsFunc(trades.intervals, func(interval claimInterval) bool { return len(interval.scopes) > 0 }) {
		return nil
	}
	zones, moveTime := l.listLimitedZones(division)
	if !trades.hasSupplies {
		trades.intervals[0].setCurtailments(l.dispatch.intervals[0].Targets)
	}
	for index := range trades.intervals {
		interval := &trades.intervals[index]
		if !trades.hasSupplies {
			interval.sumSupplies(l.dispatch.zones)
		}
		intervals = append(intervals, allowance.Interval{
			Stages: interval.listStages(zones), IsNear: interval.start <= division.now.Add(moveTime),
		})
	}
	trades.hasSupplies = true
	l.addDuties(division, &trades.intervals[0], zones)
	return intervals
}

// listStages returns two trades for each target around zones: one for its own sites, and then one for all of its sites.
func (c *claimInterval) listStages(zones []limitedZone) (stages [][]allowance.Trade) {
	indexes := map[*claimedScope]*[2]int{} // Each is one more than the position in its stage.
	addZone := func(scope *claimedScope, isWhole int, zone *limitedZone) {
		stage := 2*scope.height + isWhole
		stages = append(stages, make([][]allowance.Trade, max(stage+1-len(stages), 0))...)
		if indexes[scope] == nil {
			indexes[scope] = new([2]int)
		}
		if indexes[scope][isWhole] == 0 {
			supply, power := &scope.ownSupply, scope.getOwnPower()
			if isWhole == 1 {
				supply, power = &scope.supply, scope.getCarriedPower()
			}
			trade := allowance.Trade{
				Fixed: supply.fixed, Limited: supply.limited, Power: power, KeepsSoldEnergy: !scope.takesSoldEnergy,
			}
			stages[stage] = append(stages[stage], trade)
			indexes[scope][isWhole] = len(stages[stage])
		}
		trade := &stages[stage][indexes[scope][isWhole]-1]
		trade.Positions = append(trade.Positions, zone.positions)
		addSupply(&trade.Fixed, zone.supply.fixed, -1)
		addSupply(&trade.Limited, zone.supply.fixed, 1)
		addSupply(&trade.Own, zone.supply.fixed, 1)
		addSupply(&trade.Own, zone.supply.limited, 1)
	}
	for index := range zones {
		scope, exists := scopetree.FindEnclosing(c.byScope, zones[index].scope)
		if exists {
			addZone(scope, 0, &zones[index])
		}
		for ; scope != nil; scope = scope.parent {
			if scope.height > 0 {
				addZone(scope, 1, &zones[index])
			}
		}
	}
	return stages
}

// addDuties asks for each site's part of the energy plan under a promise whose scope is wider than the site's limits. The
// other sites may have the power for all of it now, but not the energy.
func (l *leader) addDuties(division *limitDivision, interval *claimInterval, zones []limitedZone) {
	book := &l.State.Limits
	for _, zone := range zones {
		scope, exists := scopetree.FindEnclosing(interval.byScope, zone.scope)
		limits := book.ListLimits(zone.positions[0])
		if !exists || scope.added[allowance.RankOrder] != (allowance.Powers{}) || len(limits) == 0 ||
			book.Limits[limits[len(limits)-1]].Scope.ContainsPath(l.State.GetScopePath(scope.target.Region)) {
			continue
		}
		for _, position := range zone.positions {
			if reserved, exists := l.dispatch.allowances.find(book.Rows[position].Site, 0); exists {
				tiers := &division.demands[position].Tiers
				duty := convertPower(reserved.Duty).Min(tiers[allowance.TierAvailable])
				tiers[allowance.TierPromise] = tiers[allowance.TierPromise].Max(duty)
			}
		}
	}
}
