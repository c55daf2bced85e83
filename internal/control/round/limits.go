package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// limitVisitCount is the number of sites after which a round starts no further division, so that no order waits.
	limitVisitCount = 2048
	// A group of over backgroundPartCount parts of a pass is divided without the lock.
	backgroundPartCount = 4
	// A group of limited sites is divided at each significant status or trade, and otherwise each limitDivisionInterval.
	// limitPausePerSite gives the least time between two divisions, which bounds their part of a core.
	limitDivisionInterval = time.Second
	limitPausePerSite     = 10 * time.Microsecond
)

// limitState is the leader's memory of the division of the limits (G2).
type limitState struct {
	division   limitDivision
	background backgroundDivision
	// groups is indexed like allowance.Book.ListGroups, as of revision. nextGroup is the first that a round considers.
	groups    []limitGroupState
	revision  uint64
	nextGroup int
	trades    limitedTrades
	// chargeBounds holds, by site, the result of updateChargeBound, or 0.
	chargeBounds []units.Watts
	bands        unsoldPowers
	wakeAt       units.Instant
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
	// A large group waits for the next round, which knows the grants of this one.
	isBackgroundFree := !state.background.isRunning()
	state.background.collectGrants(view.Now, &command.Allowances)
	groups := book.ListGroups()
	if state.wakeAt = 0; len(groups) == 0 || len(l.dispatch.intervals) == 0 {
		return
	}
	if state.revision != book.Revision || len(state.groups) != len(groups) {
		state.groups, state.revision = make([]limitGroupState, len(groups)), book.Revision
	}
	l.updateLimitedTrades(command.Time)
	first, visitCount := state.nextGroup, 0
	for offset := range groups {
		index := (first + offset) % len(groups)
		timing, group := &state.groups[index], &groups[index]
		isLarge := len(group.Positions) > backgroundPartCount*l.getPartSize()
		if view.Now >= timing.dueAt && visitCount < limitVisitCount && (!isLarge || isBackgroundFree) {
			if isLarge {
				*timing, isBackgroundFree = l.describeDivision(view, group, &state.background.division, command), false
				state.background.start(book, timing.earliestAt)
			} else {
				*timing = l.describeDivision(view, group, &state.division, command)
				state.division.run(book, command.Allowances.Grants.Add)
			}
			state.nextGroup, visitCount = index+1, visitCount+len(group.Positions)
		}
		dueAt := max(timing.dueAt, l.nextScanAt)
		state.wakeAt = min(cmp.Or(state.wakeAt, dueAt), dueAt)
	}
	if state.background.isRunning() {
		state.wakeAt = l.nextScanAt
	}
}

// describeDivision sets the inputs of division for group, and adds its confirmations and losses to command. It returns
// the time of the group's next division.
func (l *leader) describeDivision(
	view *View, group *allowance.Group, division *limitDivision, command *fleet.Command,
) limitGroupState {
	state, book := &l.limits, &l.State.Limits
	division.group, division.now = group, command.Time
	division.demands = slices.Grow(division.demands[:0], len(book.Rows))[:len(book.Rows)]
	state.chargeBounds = append(state.chargeBounds, make([]units.Watts, len(view.Records)-len(state.chargeBounds))...)
	l.runParts(len(group.Positions), func(first, end int) {
		for _, position := range group.Positions[first:end] {
			row, demand := &book.Rows[position], &division.demands[position]
			*demand = allowance.Demand{State: view.getLimitedSiteState(row), IsConfirmed: view.confirmsAllowance(row)}
			demand.IsLost = !demand.IsConfirmed && view.ignoresAllowance(row) && !row.IsLost()
			if demand.State == allowance.Movable {
				l.describeLimitedSite(view, row.Site, demand)
			}
		}
	})
	delay := limitDivisionInterval
	for _, position := range group.Positions {
		row, demand := &book.Rows[position], &division.demands[position]
		if demand.IsConfirmed {
			command.Allowances.Confirmations.Add(row.Site, int64(row.Version.Index))
		} else if demand.IsLost {
			command.Allowances.Losses = append(command.Allowances.Losses, row.Site)
		}
		if renewalAt := row.Current.Until.Add(-allowance.RenewalLead); command.Time < renewalAt {
			delay = min(delay, min(renewalAt-command.Time, fleet.UnixMilli(delay.Milliseconds())).GetOffset())
		}
	}
	division.intervals = l.listLimitedIntervals(division)
	earliestAt := view.Now.Add(limitPausePerSite * time.Duration(len(group.Positions)))
	return limitGroupState{dueAt: max(view.Now.Add(delay), earliestAt), earliestAt: earliestAt}
}
