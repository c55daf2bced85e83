package round

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/protocol/units"
)

// limitRebalanceSlice returns the part of changes that one round of a rebalance saves. Each change costs an envelope and
// an acknowledgement, so a round has no more than a slice of renewals. Changes that a floor or a bound waits for are
// never left out. The others go by size. See journal/leader-overload.md.
func (l *leader) limitRebalanceSlice(sites []allocator.Site, changes []allocator.Change) []allocator.Change {
	limit := max(maxScanFactor*l.getScanLimits().SiteCount, len(sites)/renewalSliceCount)
	if len(changes) <= limit {
		return changes
	}
	hasShortfall := l.State.Ledger.GetRequirementShortfall() > 0
	var urgent, deferrable []allocator.Change
	for _, change := range changes {
		site := &sites[change.Site]
		isUrgent := hasShortfall
		if change.Share < site.Granted {
			isUrgent = site.Displaced > 0 || site.OverdueExcess > 0 || site.Granted > site.Limit
		}
		if isUrgent {
			urgent = append(urgent, change)
		} else {
			deferrable = append(deferrable, change)
		}
	}
	getSize := func(change allocator.Change) units.WattHours {
		return max(change.Share-sites[change.Site].Granted, sites[change.Site].Granted-change.Share)
	}
	slices.SortFunc(deferrable, func(a, b allocator.Change) int {
		return cmp.Or(cmp.Compare(getSize(b), getSize(a)), cmp.Compare(a.Site, b.Site))
	})
	changes = slices.Concat(urgent, deferrable[:min(limit, len(deferrable))])
	slices.SortFunc(changes, func(a, b allocator.Change) int { return cmp.Compare(a.Site, b.Site) })
	return changes
}
