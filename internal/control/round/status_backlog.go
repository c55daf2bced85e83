package round

import (
	"cmp"
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// defaultScanSiteCount is the number of statuses that a round examines in about 1 ms.
	defaultScanSiteCount = 2048
	// maxBacklogTime is the time in which rounds take the statuses of the whole fleet, however rare they are.
	maxBacklogTime = 500 * time.Millisecond
)

// statusBacklog holds the sites whose newest status a planner has yet to examine. A round takes only some, because an
// order waits for it. To the planner, the others have yet to arrive. See journal/leader-lock.md.
type statusBacklog struct {
	sites siteSet
	// nextSite is where the next round continues, so that no site is overtaken twice.
	nextSite int
	takenAt  units.Instant
	// hasRest is set if the newest round has left sites.
	hasRest bool
}

// moveSites moves up to limit sites to changed, and removes those that changed already has.
func (b *statusBacklog) moveSites(limit int, changed *siteSet) {
	for position := range min(len(b.sites), len(*changed)) {
		b.sites[position] &^= (*changed)[position]
	}
	for _, first := range []int{b.nextSite, 0} {
		for site := range b.sites.listBetween(first, math.MaxInt) {
			if b.hasRest = limit == 0; b.hasRest {
				b.nextSite = int(site)
				return
			}
			b.sites.remove(site)
			changed.add(site)
			limit--
		}
	}
	b.hasRest = false
}

// takeStatuses adds a round's part of backlog to changed. A round with an order takes the least.
func (l *leader) takeStatuses(view *View, backlog *statusBacklog, changed *siteSet, hasOrder bool) {
	arrived := l.Contacts.TakeChangedSites()
	l.dispatch.growRegions(len(l.State.Regions))
	l.dispatch.recordArrivals(view, arrived)
	l.dispatch.backlog.sites.addAll(arrived)
	l.leases.backlog.sites.addAll(arrived)
	limit := cmp.Or(l.ScanSiteCount, defaultScanSiteCount)
	if elapsed := min(view.Now.Sub(backlog.takenAt), maxBacklogTime); !hasOrder {
		limit, backlog.takenAt = max(limit, int(time.Duration(len(view.Records))*elapsed/maxBacklogTime)), view.Now
	}
	backlog.moveSites(limit, changed)
}
