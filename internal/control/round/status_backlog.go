package round

import (
	"cmp"
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// ScanLimits bounds the statuses that rounds examine. Lower values give a small fleet the backlogs of a large one.
type ScanLimits struct {
	// SiteCount is the number for one round, unless targetBacklogTime needs more.
	SiteCount int
	// RoutineInterval is the mean time between two routine statuses.
	RoutineInterval time.Duration
}

// defaultScanLimits gives rounds of about 1 ms. Every routine status is examined up to 50,000 sites. In a larger fleet,
// a site's renewal still has its newest status examined.
var defaultScanLimits = ScanLimits{SiteCount: 2048, RoutineInterval: 40 * time.Microsecond}

const (
	// Rare rounds take more sites, so that they cover the fleet in targetBacklogTime.
	targetBacklogTime = 500 * time.Millisecond
	// maxScanFactor bounds that, as a multiple of ScanLimits.SiteCount. A long round would make the next one longer.
	maxScanFactor = 8
	// maxScanSpan bounds the time whose reports one round makes up for.
	maxScanSpan = 750 * time.Millisecond
)

// statusBacklog holds the sites that a planner has yet to examine. A round takes only some, because an
// order waits for it. To the planner, the others have yet to change. See journal/leader-lock.md.
type statusBacklog struct {
	changed, routine siteQueue
	takenAt          units.Instant
	// routineDueAt is the time up to which routine statuses have used their rate.
	routineDueAt units.Instant
}

// siteQueue is a set whose members leave in cyclic order, so that none is overtaken twice.
type siteQueue struct {
	sites    siteSet
	nextSite int
	// hasRest is set if the newest moveSites has left sites.
	hasRest bool
}

// moveSites moves up to limit sites to changed, and returns their number. It removes those that changed already has.
func (q *siteQueue) moveSites(limit int, changed *siteSet) (count int) {
	for position, word := range (*changed)[:min(len(q.sites), len(*changed))] {
		if word != 0 {
			q.sites[position] &^= word
		}
	}
	for _, first := range []int{q.nextSite, 0} {
		for site := range q.sites.listBetween(first, math.MaxInt) {
			if q.hasRest = count >= limit; q.hasRest {
				q.nextSite = int(site)
				return count
			}
			q.sites.remove(site)
			changed.add(site)
			count++
		}
	}
	q.hasRest = false
	return count
}

func (r *Engine) getScanLimits() ScanLimits { return cmp.Or(r.ScanLimits, defaultScanLimits) }

// defersRoutineWork reports whether the fleet reports faster than rounds examine routine statuses. A smaller one can
// afford to sweep and time its healthy sites too, which bounds the effect of a missed notification to a second.
func (r *Engine) defersRoutineWork() bool {
	return time.Duration(len(r.State.Sites))*r.getScanLimits().RoutineInterval > lease.ReportInterval ||
		r.Contacts.ForcesLargeFleetRules
}

// takeStatuses adds a round's part of backlog to changed. A round with an order takes the least, unless no other round has run
// for targetBacklogTime.
func (l *leader) takeStatuses(view *View, backlog *statusBacklog, changed *siteSet, hasOrder bool) {
	l.queueStatuses(view)
	limits := l.getScanLimits()
	limit := limits.SiteCount
	elapsed, siteCount := min(view.Now.Sub(backlog.takenAt), maxScanSpan), time.Duration(len(view.Records))
	// Rare rounds must keep up with the reports. After a delay, most sites would otherwise stay unresponsive for minutes.
	// See journal/million-on-several-machines.md.
	reportCount := int(siteCount * elapsed / lease.ReportInterval)
	isBehind := backlog.changed.hasRest // After a single stall, several short rounds follow.
	if hasOrder {
		isBehind = elapsed >= targetBacklogTime
	}
	if reportCount > maxScanFactor*limit && backlog.takenAt != 0 && isBehind {
		limit, backlog.takenAt = reportCount, view.Now
	} else if !hasOrder {
		needed := int(siteCount * min(elapsed, targetBacklogTime) / targetBacklogTime)
		limit, backlog.takenAt = min(max(limit, needed), maxScanFactor*limit), view.Now
	}
	limit -= backlog.changed.moveSites(limit, changed)
	backlog.routineDueAt = max(backlog.routineDueAt, view.Now.Add(-lease.ReportInterval))
	count := backlog.routine.moveSites(
		min(limit, int(view.Now.Sub(backlog.routineDueAt)/limits.RoutineInterval)),
		changed,
	)
	backlog.routineDueAt = backlog.routineDueAt.Add(time.Duration(count) * limits.RoutineInterval)
}

// queueStatuses passes the sites whose status or responsiveness has changed to the backlogs of both planners.
func (l *leader) queueStatuses(view *View) {
	changed, routine := l.Contacts.TakeChangedSites()
	l.dispatch.growRegions(len(l.State.Regions))
	l.dispatch.recordArrivals(view, changed)
	l.dispatch.recordArrivals(view, routine)
	l.limits.markSites(&l.State.Limits, changed...)
	for _, backlog := range []*statusBacklog{&l.dispatch.backlog, &l.leases.backlog} {
		backlog.changed.sites.addAll(changed)
		backlog.routine.sites.addAll(routine)
	}
	for _, site := range routine {
		if l.leases.overdue.contains(site) {
			l.leases.backlog.changed.sites.add(site)
		}
	}
}
