package round

import (
	"cmp"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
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
	trades    limitedTrades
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
	if state.wakeAt = 0; len(groups) == 0 || len(l.dispatch.intervals) == 0 {
		return
	}
	if state.revision != book.Revision || len(state.groups) != len(groups) {
		state.groups, state.revision = make([]limitGroupState, len(groups)), book.Revision
		state.demands = append(state.demands, make([]allowance.Demand, max(len(book.Rows)-len(state.demands), 0))...)
	}
	l.updateLimitedTrades(command.Time)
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
	intervals := l.listLimitedIntervals(view, group, command.Time)
	state.divider.Divide(book, group, command.Time, state.demands, intervals, round.Grants.Add)
	earliestAt := view.Now.Add(limitPausePerSite * time.Duration(len(group.Positions)))
	return limitGroupState{dueAt: max(view.Now.Add(delay), earliestAt), earliestAt: earliestAt}
}
