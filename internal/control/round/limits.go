package round

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// limitVisitCount is the number of sites after which a round starts no further division, so that no order waits.
	limitVisitCount = 2048
	// A group of limited sites is divided at each significant status or trade, and otherwise each limitDivisionInterval.
	// limitPausePerSite gives the least time between two divisions, which bounds their part of a core.
	limitDivisionInterval = time.Second
	limitPausePerSite     = 10 * time.Microsecond
)

// limitState is the leader's memory of the division of the limits (G2).
type limitState struct {
	divider allowance.Divider
	// groups is indexed like allowance.Book.ListGroups, as of revision. nextGroup is the first that a round considers.
	groups    []limitGroupState
	revision  uint64
	nextGroup int
	// trades holds the power that each region or group with a target may have to deliver within a lease, apart from the
	// targets inside it.
	trades map[int]allowance.Powers
	// demands is indexed like allowance.Book.Rows.
	demands []allowance.Demand
	wakeAt  units.Instant
}

// limitGroupState holds the time of the next division of a group. An event moves dueAt back to earliestAt.
type limitGroupState struct{ dueAt, earliestAt units.Instant }

// markSites makes the divisions due that concern sites.
func (s *limitState) markSites(book *allowance.Book, sites ...units.SiteIndex) {
	if len(book.Rows) == 0 || s.revision != book.Revision {
		return
	}
	for _, site := range sites {
		if position, exists := book.FindPosition(site); exists && book.GetGroupIndex(position) < len(s.groups) {
			group := &s.groups[book.GetGroupIndex(position)]
			group.dueAt = group.earliestAt
		}
	}
}

// planLimits adds the confirmations and the grants of the groups that are due to command.
func (l *leader) planLimits(view *View, command *fleet.Command) {
	state, book := &l.limits, &l.State.Limits
	groups := book.ListGroups()
	if state.wakeAt = 0; len(groups) == 0 {
		return
	}
	if state.revision != book.Revision || len(state.groups) != len(groups) {
		state.groups, state.revision = make([]limitGroupState, len(groups)), book.Revision
		state.demands = append(state.demands, make([]allowance.Demand, max(len(book.Rows)-len(state.demands), 0))...)
	}
	l.updateLimitedTrades()
	first, visitCount := state.nextGroup, 0
	for offset := range groups {
		index := (first + offset) % len(groups)
		timing := &state.groups[index]
		if view.Now >= timing.dueAt && visitCount < limitVisitCount {
			*timing = l.divideLimits(view, &groups[index], command)
			state.nextGroup, visitCount = index+1, visitCount+len(groups[index].Positions)
		}
		dueAt := max(timing.dueAt, l.nextScanAt)
		state.wakeAt = min(cmp.Or(state.wakeAt, dueAt), dueAt)
	}
}

// divideLimits plans one group, and returns the time of its next division.
func (l *leader) divideLimits(view *View, group *allowance.Group, command *fleet.Command) limitGroupState {
	state, book, round := &l.limits, &l.State.Limits, &command.Allowances
	delay := limitDivisionInterval
	for _, position := range group.Positions {
		row, demand := &book.Rows[position], &state.demands[position]
		*demand = allowance.Demand{State: view.getLimitedSiteState(row), IsConfirmed: view.confirmsAllowance(row)}
		switch {
		case demand.IsConfirmed:
			round.Confirmations.Add(row.Site, int64(row.Version.Index))
		case view.ignoresAllowance(row) && !row.IsLost():
			round.Losses = append(round.Losses, row.Site)
			demand.IsLost = true
		}
		if demand.State == allowance.Movable {
			l.describeLimitedSite(view, row.Site, demand)
		}
		if renewalAt := row.Current.Until.Add(-allowance.RenewalLead); command.Time < renewalAt {
			delay = min(delay, min(renewalAt-command.Time, fleet.UnixMilli(delay.Milliseconds())).GetOffset())
		}
	}
	l.addLimitedTrades(group)
	state.divider.Divide(book, group, command.Time, state.demands, round.Grants.Add)
	earliestAt := view.Now.Add(limitPausePerSite * time.Duration(len(group.Positions)))
	return limitGroupState{dueAt: max(view.Now.Add(delay), earliestAt), earliestAt: earliestAt}
}

// describeLimitedSite sets the tiers of demand that depend on no other site.
func (l *leader) describeLimitedSite(view *View, index units.SiteIndex, demand *allowance.Demand) {
	row, status, rated := &l.State.Ledger.Rows[index], &view.Records[index].Status, l.State.Sites[index].RatedPower
	if row.Service == escrow.OutOfService || row.IsBlocked || isHeldAtZero(status) {
		if status.Faults&wire.FaultTimerUntested != 0 {
			demand.Tiers[allowance.TierFloor][allowance.Charge] = rated/lease.TimerTestDivisor + 1
		}
		return
	}
	usable, charge := view.getMeteredRange(index), view.estimateCharge(index)
	free, room := charge-view.predictRestLevel(index), view.GetCapacity(index)-charge
	// As at the site, a running power may continue up to its level.
	usable.Max = min(usable.Max, max(free.Over(commandHorizon), status.Power, 0))
	usable.Min = max(usable.Min, min(-room.Over(commandHorizon), status.Power, 0))
	highest := allowance.ConvertRange(usable)
	demand.Tiers[allowance.TierUsable] = highest
	if -free > row.Capacity/restMarginDivisor {
		demand.Tiers[allowance.TierFloor][allowance.Charge] = highest[allowance.Charge]
	}
	if powers := l.allocation.call.sustainedPowers; int(index) < len(powers) && l.State.Calls.GetActive() != nil {
		demand.Tiers[allowance.TierOuterTrade][allowance.Discharge] = usable.Clamp(max(powers[index], 0))
	}
	plan, terms := l.State.GetPlan(index), l.State.Economics.GetTerms(index)
	planned := lease.PowerRange{}.Extend(plan.Setpoint)
	for _, limit := range [...]lease.MeterLimit{plan.Demand, terms.Import} {
		if limit.IsSet {
			planned.Max = max(planned.Max, status.Load-limit.Power)
		}
	}
	if terms.Export.IsSet {
		planned.Min = min(planned.Min, status.Load+terms.Export.Power)
	}
	demand.Tiers[allowance.TierPlan] = allowance.ConvertRange(planned).Min(highest)
}

// updateLimitedTrades derives limitState.trades from the newest dispatch round, and makes the divisions due whose
// trades have changed.
func (l *leader) updateLimitedTrades() {
	state, trades := &l.limits, map[int]allowance.Powers{}
	for _, interval := range l.dispatch.intervals {
		own := make(map[int]units.Watts, len(interval.Targets))
		for _, target := range interval.Targets {
			own[target.Region] = target.Power
		}
		for _, target := range interval.Targets {
			if outer, exists := findEnclosingScope(own, scopetree.GetParent(target.Region)); exists {
				own[outer] -= target.Power
			}
		}
		for scope, power := range own {
			if scope != scopetree.Fleet {
				trades[scope] = trades[scope].Max(allowance.ConvertRange(lease.PowerRange{}.Extend(power)))
			}
		}
	}
	markScope := func(scope int) {
		if trades[scope] == state.trades[scope] {
			return
		}
		// Only a limit around the whole scope matters, and that contains its first site too.
		for site := range l.State.ListScopeSites(scope) {
			if _, exists := l.State.Limits.FindPosition(
				site,
			); exists ||
				l.State.Ledger.Rows[site].State != escrow.Retired {
				state.markSites(&l.State.Limits, site)
				return
			}
		}
	}
	for scope := range trades {
		markScope(scope)
	}
	for scope := range state.trades {
		markScope(scope)
	}
	state.trades = trades
}

// findEnclosingScope returns the innermost region or group in values that contains scope.
func findEnclosingScope[T any](values map[int]T, scope int) (_ int, exists bool) {
	for ; scope != scopetree.Fleet; scope = scopetree.GetParent(scope) {
		if _, exists := values[scope]; exists {
			return scope, true
		}
	}
	return 0, false
}

// addLimitedTrades divides each trade for a scope inside the outermost limit of group among the demands of its sites, in
// proportion to their usable power. A wider trade can use the allowance of any site.
func (l *leader) addLimitedTrades(group *allowance.Group) {
	state, book := &l.limits, &l.State.Limits
	if len(state.trades) == 0 {
		return
	}
	isInside := func(scope, limit int) bool {
		outer := book.Limits[limit].Scope
		path := l.State.GetScopePath(scope)
		return outer.ContainsPath(path) && outer.Path != path
	}
	usableSums := map[int]allowance.Powers{}
	visitSites := func(visit func(scope int, limits []int, demand *allowance.Demand)) {
		for _, position := range group.Positions {
			limits := book.ListLimits(position)
			scope, exists := findEnclosingScope(state.trades, l.State.GetSiteScope(book.Rows[position].Site))
			if exists && len(limits) > 0 && isInside(scope, limits[len(limits)-1]) {
				visit(scope, limits, &state.demands[position])
			}
		}
	}
	visitSites(func(scope int, _ []int, demand *allowance.Demand) {
		usableSums[scope] = usableSums[scope].Add(demand.Tiers[allowance.TierUsable])
	})
	visitSites(func(scope int, limits []int, demand *allowance.Demand) {
		tier := allowance.TierOuterTrade
		if isInside(scope, limits[0]) {
			tier = allowance.TierInnerTrade
		}
		part := demand.Tiers[allowance.TierUsable].Scale(state.trades[scope], usableSums[scope])
		demand.Tiers[tier] = demand.Tiers[tier].Max(part)
	})
}
