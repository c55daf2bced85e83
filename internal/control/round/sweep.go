package round

import (
	"iter"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// SweepPeriod is the longest time for which a Sweep leaves a site unvisited, as of the end of each of its calls.
const SweepPeriod = lease.ReportInterval

// Sweep spreads a periodic pass over the calls that need its result, so frequent calls cost no more than rare ones.
// The zero value starts with a whole pass.
type Sweep struct {
	next    int
	sweptAt units.Instant
}

// ListDueSites returns the part of the fleet that the time since the previous call is worth, and at least a page.
func (s *Sweep) ListDueSites(view *View) iter.Seq[units.SiteIndex] {
	siteCount, fraction := len(view.Records), float64(view.Now.Sub(s.sweptAt))/float64(SweepPeriod)
	if s.sweptAt == 0 || fraction > 1 {
		fraction = 1
	}
	first, count := s.next, min(max(int(fraction*float64(siteCount))+1, supplyPageSize), siteCount)
	s.next, s.sweptAt = (first+count)%max(siteCount, 1), view.Now
	return func(yield func(units.SiteIndex) bool) {
		for offset := 0; offset < count && yield(units.SiteIndex((first+offset)%siteCount)); {
			offset++
		}
	}
}
