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
	// A group of over backgroundPartCount parts of a pass is divided without the lock.
	backgroundPartCount = 4
	// A group of limited sites is divided at each significant status or trade, and otherwise each limitDivisionInterval.
	// limitPausePerSite gives the least time between two divisions, which bounds their part of a core.
	limitDivisionInterval = time.Second
	limitPausePerSite     = 10 * time.Microsecond
	// maxNewLimitCount bounds the new limits in one entry.
	maxNewLimitCount = 256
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
	blocking  blockingLimits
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

// countNewLimits returns the number of leading requests that may share an entry, because they add limits without steps.
// Each such entry indexes all sites, and a stop waits for the entries before it.
func (l *leader) countNewLimits(requests []fleet.Request) (count int) {
	for ; count < min(len(requests), maxNewLimitCount); count++ {
		limit := requests[count].Change.SetLimit
		if limit == nil || len(limit.Steps) > 0 || limit.BoundsImport || l.State.FindLimit(limit.Name) != nil {
			break
		}
	}
	return count
}

// planLimits adds the confirmations and the grants of the groups that are due to command.
func (l *leader) planLimits(view *View, command *fleet.Command) {
	state, book, background := &l.limits, &l.State.Limits, &l.limits.background
	// A large group waits for the next round, which knows the grants of this one.
	isBackgroundFree := !background.isRunning()
	l.proposeGrants(view, command)
	if background.isDescribing && background.book.Revision != book.Revision {
		background.isDescribing, background.wasInterrupted, isBackgroundFree = false, true, true
	}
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
				background.startDescription(book, index)
				isBackgroundFree = false
			} else {
				state.division.reset(book, group)
				l.describeLimitedSites(view, &state.division, group.Positions, command)
				*timing = l.finishDescription(view, &state.division, command.Time)
				state.division.run(book, command.Allowances.Grants.Add)
			}
			state.nextGroup, visitCount = index+1, visitCount+len(group.Positions)
		}
		dueAt := max(timing.dueAt, l.nextScanAt)
		state.wakeAt = min(cmp.Or(state.wakeAt, dueAt), dueAt)
	}
	if background.isDescribing {
		l.continueDescription(view, command)
	}
	if background.isRunning() {
		state.wakeAt = l.nextScanAt
	}
}

// describeLimitedSites sets the demands of division at positions, and adds their confirmations and losses to command.
func (l *leader) describeLimitedSites(view *View, division *limitDivision, positions []int, command *fleet.Command) {
	state, book := &l.limits, &l.State.Limits
	state.chargeBounds = append(state.chargeBounds, make([]units.Watts, len(view.Records)-len(state.chargeBounds))...)
	l.runParts(len(positions), func(first, end int) {
		for _, position := range positions[first:end] {
			row, demand := &book.Rows[position], &division.demands[position]
			*demand = allowance.Demand{State: view.getLimitedSiteState(row), IsConfirmed: view.confirmsAllowance(row)}
			demand.IsLost = !demand.IsConfirmed && view.ignoresAllowance(row) && !row.IsLost()
			if demand.State == allowance.Movable {
				l.describeLimitedSite(view, row.Site, demand)
			}
		}
	})
	for _, position := range positions {
		row, demand := &book.Rows[position], &division.demands[position]
		if demand.IsConfirmed {
			command.Allowances.Confirmations.Add(row.Site, int64(row.Version.Index))
		} else if demand.IsLost {
			command.Allowances.Losses = append(command.Allowances.Losses, row.Site)
		}
		if row.IsTestBlocked || demand.Tiers[allowance.TierTest] != (allowance.Powers{}) {
			l.addTestBlock(position, demand, command)
		}
		if renewalAt := row.Current.Until.Add(-allowance.RenewalLead); command.Time < renewalAt {
			division.renewalAt = min(division.renewalAt, renewalAt)
		} else if command.Time < row.Current.Until {
			division.isRenewing = true
		}
	}
}

// finishDescription sets the trades of division, and returns the time of the group's next one.
func (l *leader) finishDescription(view *View, division *limitDivision, now fleet.UnixMilli) limitGroupState {
	division.now, division.isRenewing = now, division.isRenewing || division.renewalAt <= now
	division.intervals = l.listLimitedIntervals(division)
	return division.getNextTimes(view)
}

// getNextTimes returns the time of the division after d. If pauses are long, none delays the next renewal of the grants.
func (d *limitDivision) getNextTimes(view *View) limitGroupState {
	pause := d.getPause()
	untilRenewal := min(d.renewalAt-view.getCalendarTime(), fleet.UnixMilli(time.Minute.Milliseconds())).GetOffset()
	switch {
	case untilRenewal <= 0:
		untilRenewal = limitDivisionInterval
	case pause > limitDivisionInterval/2 && untilRenewal < 2*pause:
		pause = untilRenewal
	}
	earliestAt := view.Now.Add(pause)
	dueAt := view.Now.Add(min(limitDivisionInterval, untilRenewal))
	return limitGroupState{dueAt: max(dueAt, earliestAt), earliestAt: earliestAt}
}
