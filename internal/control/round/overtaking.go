package round

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
)

// A large fleet has a correction in flight much of the time, so an order is planned without waiting for it. The log
// keeps both in order. See journal/where-the-time-goes.md.

// correctionInFlight is a proposed dispatch round that changes no target, and only the timetables of sites.
type correctionInFlight struct {
	// command is nil if there is no such round.
	command *fleet.Command
	// isOvertaken is set once orders have been planned behind command. sites then holds those that command changes.
	// Their saved timetables are outdated, so that round neither describes them anew nor compares with those.
	isOvertaken bool
	sites       siteSet
}

// recordDispatchRound takes a round that is about to be proposed.
func (c *correctionInFlight) recordDispatchRound(command *fleet.Command) {
	if !c.isOvertaken && !command.IsEmpty() && len(command.Requests)+len(command.Plans) == 0 &&
		!command.IsTargetChangeDue {
		c.command = command
	}
}

// overtakeCorrection reports whether the waiting orders may be planned before the dispatch round in flight is applied.
// The caller must then plan them. A call counts its energy from the applied samples, so it excludes that.
func (l *leader) overtakeCorrection() bool {
	correction := &l.dispatch.correction
	needsAppliedState := func(request fleet.Request) bool {
		return request.Change.PlaceOrder == nil && request.Change.SetSignal == nil
	}
	if correction.command == nil || correction.isOvertaken || l.State.Calls.GetActive() != nil ||
		slices.ContainsFunc(l.orders, needsAppliedState) {
		return false
	}
	correction.isOvertaken = true
	for _, item := range correction.command.Setpoints {
		correction.sites.add(item.Site)
	}
	for _, item := range correction.command.Doubts {
		correction.sites.add(item.Site)
	}
	return true
}

// takeCorrectedSites removes the sites of an overtaken correction from changed, and returns those that it had.
func (c *correctionInFlight) takeCorrectedSites(changed siteSet) (taken siteSet) {
	taken = make(siteSet, min(len(changed), len(c.sites)))
	for position := range taken {
		taken[position] = changed[position] & c.sites[position]
		changed[position] &^= taken[position]
	}
	return taken
}
