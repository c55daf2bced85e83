package round

import (
	"slices"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// unusedRelease is the energy that standby calls have released, and left when they ended early. It returns to the shares
// even if an order claims it, because a contingency that was met is never given up for an order (E3).
type unusedRelease struct {
	// closedCount is the number of calls that had closed at the newest update. It is valid if isCounted.
	closedCount int
	isCounted   bool
	energy      units.WattHours
	expiresAt   units.Instant
}

func (u *unusedRelease) update(calls fleet.CallLog, now units.Instant, at fleet.UnixMilli) {
	if now >= u.expiresAt {
		u.energy = 0
	}
	closed, closedCount := calls[:len(calls)-len(calls.ListOpen())], calls.CountClosed()
	if u.isCounted {
		for _, call := range closed[max(len(closed)-(closedCount-u.closedCount), 0):] {
			// The count also rises by the IDs of the calls that a recovery has lost.
			if (call.State == fleet.CallEndedEarly || call.Returned > 0) &&
				at < call.End.Add(fleet.UnusedReleaseTimeout) {
				u.energy += max(call.Released-max(call.Run.GetEnergy(), 0), 0)
				u.expiresAt = now.Add(fleet.UnusedReleaseTimeout)
			}
		}
	}
	u.closedCount, u.isCounted = closedCount, true
}

// planIncreases is allocator.PlanIncreases, except that the unused release of calls outranks the claims of orders.
func (l *leader) planIncreases(
	view *View, sites []allocator.Site, requirement allocator.Requirement, isRebalancing bool,
) []allocator.Change {
	unused := &l.allocation.unused
	unused.update(l.State.Calls, view.Now, fleet.UnixMilli(view.Time.UnixMilli()))
	if unused.energy == 0 {
		return allocator.PlanIncreases(sites, requirement, isRebalancing)
	}
	unordered := slices.Clone(sites)
	for index := range unordered {
		site := &unordered[index]
		site.Claimed = site.Sold
		if index < len(l.sitePlans.bySite) {
			site.Claimed += l.sitePlans.bySite[index].PeakEnergy
		}
	}
	increases := allocator.PlanIncreases(unordered, requirement, isRebalancing)
	amounts := make([]units.WattHours, len(increases))
	for index, increase := range increases {
		amounts[index] = increase.Share - sites[increase.Site].Granted
	}
	unused.energy -= units.ReduceProportionally(amounts, unused.energy)
	for index, amount := range amounts {
		increases[index].Share = sites[increases[index].Site].Granted + amount
	}
	return slices.DeleteFunc(increases, func(increase allocator.Change) bool {
		return increase.Share == sites[increase.Site].Granted
	})
}
