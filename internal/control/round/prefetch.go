package round

import (
	"iter"

	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/units"
)

// prefetchDistance is the number of sites whose cache misses overlap.
const prefetchDistance = 4

// listPrefetched returns the members of sites in ascending order. Statuses come from scattered sites, so it prefetches
// what the planners read of each.
func (l *leader) listPrefetched(view *View, sites siteSet) iter.Seq[units.SiteIndex] {
	return l.prefetchSites(view, sites.listBelow(len(view.Records)))
}

// prefetchSites is listPrefetched for a sequence.
func (l *leader) prefetchSites(view *View, sites iter.Seq[units.SiteIndex]) iter.Seq[units.SiteIndex] {
	return func(yield func(units.SiteIndex) bool) {
		var waiting [prefetchDistance]units.SiteIndex
		count := 0
		for site := range sites {
			slot := &waiting[count%prefetchDistance]
			if count == 0 || site != waiting[(count-1)%prefetchDistance]+1 { // The CPU detects a sequence by itself.
				l.prefetchSite(view, site)
			}
			if count >= prefetchDistance && !yield(*slot) {
				return
			}
			*slot, count = site, count+1
		}
		for position := max(count-prefetchDistance, 0); position < count; position++ {
			if !yield(waiting[position%prefetchDistance]) {
				return
			}
		}
	}
}

func (l *leader) prefetchSite(view *View, site units.SiteIndex) {
	prefetch.Value(&view.Records[site])
	prefetch.Value(&l.State.Sites[site])
	prefetch.Value(&l.State.Ledger.Rows[site])
	prefetch.Value(&l.anchorAppliedAt[site])
	if int(site) < len(l.leases.timers.dueAt) {
		prefetch.Value(&l.leases.timers.dueAt[site])
	}
	if int(site) < len(l.dispatch.inputs) {
		prefetch.Value(&l.dispatch.inputs[site])
	}
}
