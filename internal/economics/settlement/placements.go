package settlement

import (
	"math"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
)

// placement is a site during the Period in which it had one region and group.
type placement struct {
	*Site
	Period
	// scope is the innermost one.
	siteIndex, scope int
	// omitted is set if the readings of the other sites are those of a finalSums.
	omitted *omittedSite
}

// listPlacements returns the placements that overlap period, by site index. A site that moved in period has several.
func (i *Inputs) listPlacements(period Period) []placement {
	placements := make([]placement, 0, len(i.Sites))
	for index := range i.Sites {
		site, start := i.getSite(index, period), fleet.UnixMilli(math.MinInt64)
		addPlacement := func(scope int, end fleet.UnixMilli) {
			if next := (placement{site, Period{start, end}, index, scope, nil}); next.overlaps(period) {
				placements = append(placements, next)
			}
			start = max(start, end) // Calendar time can step back.
		}
		for _, former := range site.FormerRegions {
			addPlacement(former.GetScope(), former.Until)
		}
		addPlacement(site.Region, math.MaxInt64)
	}
	return placements
}

// getSite returns the site at index for reading period. One that may have run then under a lost lease is active.
func (i *Inputs) getSite(index int, period Period) *Site {
	site := &i.Sites[index]
	if site.mayHaveLostLease && period.overlapsAny(i.lostPeriods) {
		site = new(*site)
		site.IsInactive = false
	}
	return site
}

func (p *placement) overlaps(period Period) bool { return !p.intersect(period).isEmpty() }

func (p *placement) isInScope(scope int) bool { return scopetree.Contains(scope, p.scope) }

func (p *placement) getRegion() int { return scopetree.GetRegion(p.scope) }

// clampTimes limits the ascending times to the placement, so that its meter counts no energy of another scope.
func (p *placement) clampTimes(times []int64) []int64 {
	if len(times) == 0 || int64(p.Start) <= times[0] && times[len(times)-1] <= int64(p.End) {
		return times
	}
	clamped := make([]int64, len(times))
	for index, at := range times {
		clamped[index] = min(max(at, int64(p.Start)), int64(p.End))
	}
	return clamped
}
