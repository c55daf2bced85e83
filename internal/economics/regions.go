package economics

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/economics/planner"
)

// findPriceGroup returns the Site.PriceGroup of a site in scope.
func findPriceGroup(saved *commercial.Inputs, scope int) int {
	if scope = saved.FindPriceScope(scope); scopetree.IsGroup(scope) {
		return scope
	}
	return 0
}

// listPriceMoves returns the Site.FormerRegions of a site that has made moves, and now has priceScope.
func listPriceMoves(saved *commercial.Inputs, moves []fleet.FormerRegion, priceScope int) (kept []fleet.FormerRegion) {
	for _, former := range slices.Backward(moves) {
		if former.GroupScope = findPriceGroup(saved, former.GetScope()); former.GetScope() != priceScope {
			kept, priceScope = append(kept, former), former.GetScope()
		}
	}
	slices.Reverse(kept)
	return kept
}

// GetPriceScope returns the region or the group whose prices the site has.
func (s *Site) GetPriceScope() int { return cmp.Or(s.PriceGroup, s.Region) }

// GetPriceScopeAt is GetPriceScope at a time.
func (s *Site) GetPriceScopeAt(at fleet.UnixMilli) int {
	for _, former := range s.FormerRegions {
		if at < former.Until {
			return former.GetScope()
		}
	}
	return s.GetPriceScope()
}

// hasMovedIn reports whether the site changed its prices between two times, in Unix milliseconds.
func (s *Site) hasMovedIn(from, to int64) bool {
	return slices.ContainsFunc(s.FormerRegions, func(former fleet.FormerRegion) bool {
		return from < int64(former.Until) && int64(former.Until) < to
	})
}

// ApplyFormerPrices returns calendar with the prices of the scope in which site was at the start of each interval.
// It does not modify calendar, which has the prices of the site's present scope.
func (i *Inputs) ApplyFormerPrices(site *Site, calendar planner.Calendar) planner.Calendar {
	isShared := true
	for slot := 0; len(site.FormerRegions) > 0 && slot < len(calendar.Intervals); slot++ {
		start := calendar.Intervals[slot].Start
		if scope := site.GetPriceScopeAt(fleet.UnixMilli(start.UnixMilli())); scope != site.GetPriceScope() {
			if isShared {
				calendar.Intervals, isShared = slices.Clone(calendar.Intervals), false
			}
			interval := &calendar.Intervals[slot]
			books := i.Saved.ListBooks(scope, commercial.DayAhead)
			interval.PricePerKWh, interval.HasPrice = getPricePerKWh(start, calendar.Step, books...)
		}
	}
	return calendar
}

func getPricePerKWh(start time.Time, step time.Duration, books ...commercial.PriceBook) (_ float64, exists bool) {
	if perMWh, exists := commercial.FindPrice(books, start, step); exists {
		return perMWh / 1000, true
	}
	return 0, false
}

// AddMovedSites returns the inputs of the earnings of month. Their Sites include each site that has neither a tariff
// nor prices now, but has left a region with prices since that month began.
func (i *Inputs) AddMovedSites(month time.Time) *Inputs {
	result := *i
	result.Sites = slices.Clip(i.Sites)
	for _, site := range i.MovedSites {
		location, err := time.LoadLocation(i.Saved.GetTerms(site.Index).TimeZone)
		if err != nil { // ProcessGroups reports the error.
			location = time.UTC
		}
		start := time.Date(month.Year(), month.Month(), 1, 0, 0, 0, 0, location)
		if slices.ContainsFunc(site.FormerRegions, func(former fleet.FormerRegion) bool {
			return former.Until.Time().After(start) && i.Saved.HasPrices(former.GetScope())
		}) {
			result.Sites = append(result.Sites, site)
		}
	}
	if len(result.Sites) > len(i.Sites) {
		slices.SortFunc(result.Sites, func(a, b Site) int { return cmp.Compare(a.Index, b.Index) })
	}
	return &result
}
