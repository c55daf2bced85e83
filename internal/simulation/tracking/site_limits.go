package tracking

import (
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
)

// limitsQuery holds the arguments of computeSiteLimits that all sites share.
type limitsQuery struct {
	time units.Instant
	age  targetAge
}

// summedLimits holds the limits of some sites under an active target, and under one that is ending.
type summedLimits struct{ active, ending limits }

// siteLimits caches the summed limits of the sites of one scope that are in no scope inside it.
type siteLimits = parallel.Sums[Site, limitsQuery, summedLimits]

// listSiteLimits returns one element for each scope.
func (f *Fleet) listSiteLimits() []siteLimits {
	f.groupSitesOnce.Do(f.groupSites)
	return f.siteLimits
}

func (f *Fleet) groupSites() {
	f.siteLimits = make([]siteLimits, len(f.Scopes))
	for index := range f.siteLimits {
		f.siteLimits[index].AddItem, f.siteLimits[index].AddSum = f.addSiteLimits, (*summedLimits).add
	}
	for _, site := range f.Sites {
		index := findByPath(f.scopesByPath, site.Region).index
		f.siteLimits[index].Items = append(f.siteLimits[index].Items, site)
	}
}

func (f *Fleet) addSiteLimits(sum *summedLimits, site Site, query limitsQuery) {
	l := f.computeSiteLimits(site, query.time, query.age)
	sum.active.add(l)
	// Without a target, no site offsets the power that another cannot stop.
	l.permitted, l.reachable = newPoint(l.permitted.clamp(0)), newPoint(l.reachable.clamp(0))
	l.tradable, l.correctable = l.reachable, newPoint(l.correctable.clamp(0))
	sum.ending.add(l)
}

func (s *summedLimits) add(other *summedLimits) {
	s.active.add(other.active)
	s.ending.add(other.ending)
}

// sumSiteLimits sums the limits of the scope's sites outside excludedRegions.
func (f *Fleet) sumSiteLimits(scope *Scope, query limitsQuery, excludedRegions map[string]bool) (total summedLimits) {
	total.add(new(f.listSiteLimits()[scope.index].GetSum(query)))
	for _, child := range scope.children {
		if !excludedRegions[child.Region] {
			total.add(new(f.sumSiteLimits(child, query, excludedRegions)))
		}
	}
	return total
}

func (f *Fleet) prepareLimits(scope *Scope, queries []limitsQuery) {
	parallel.RunEach(len(f.Scopes), func(index int) {
		if scope.includes(f.Scopes[index].Region) {
			f.listSiteLimits()[index].PrepareSums(queries)
		}
	})
}

// PrepareFeasiblePower makes ComputeFeasiblePower faster at times. It changes no result.
func (f *Fleet) PrepareFeasiblePower(scope *Scope, times []units.Instant) {
	queries := make([]limitsQuery, len(times))
	for index, t := range times {
		queries[index].time = t
	}
	f.prepareLimits(scope, queries)
}

// prepareSpans computes, in one pass over the sites each, the sums that classifySpan usually needs.
func (f *Fleet) prepareSpans(scope *Scope, spans []span) {
	var queries []limitsQuery
	var shortTimes []units.Instant
	for index := range spans {
		if s := &spans[index]; s.isOff {
			queries = append(queries, limitsQuery{s.Start, f.findTargetAge(scope, s.Start, s.Start)})
			if !s.skipsExcuses && s.power < s.period.target.getRange().Low {
				shortTimes = append(shortTimes, s.Start, s.Start.Add(-MaxOffTarget))
			}
		}
	}
	f.prepareLimits(scope, queries)
	if f.PrepareSpareEnergy != nil {
		f.PrepareSpareEnergy(shortTimes)
	}
}
