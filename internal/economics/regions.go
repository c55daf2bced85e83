package economics

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/planner"
)

// GetRegionAt returns the region to which the site belonged at a time.
func (s *Site) GetRegionAt(at fleet.UnixMilli) int {
	for _, former := range s.FormerRegions {
		if at < former.Until {
			return former.Region
		}
	}
	return s.Region
}

// hasMovedIn reports whether the site changed its region between two times, in Unix milliseconds.
func (s *Site) hasMovedIn(from, to int64) bool {
	return slices.ContainsFunc(s.FormerRegions, func(former fleet.FormerRegion) bool {
		return from < int64(former.Until) && int64(former.Until) < to
	})
}

// ApplyFormerPrices returns calendar with the prices of the region in which site was at the start of each interval.
// It does not modify calendar, which has the prices of the site's present region.
func (i *Inputs) ApplyFormerPrices(site *Site, calendar planner.Calendar) planner.Calendar {
	isShared := true
	for slot := 0; len(site.FormerRegions) > 0 && slot < len(calendar.Intervals); slot++ {
		start := calendar.Intervals[slot].Start
		if region := site.GetRegionAt(fleet.UnixMilli(start.UnixMilli())); region != site.Region {
			if isShared {
				calendar.Intervals, isShared = slices.Clone(calendar.Intervals), false
			}
			interval := &calendar.Intervals[slot]
			interval.PricePerKWh, interval.HasPrice = getPricePerKWh(i.Saved.GetPrices(region), start, calendar.Step)
		}
	}
	return calendar
}

func getPricePerKWh(book commercial.PriceBook, start time.Time, step time.Duration) (_ float64, exists bool) {
	if perMWh, exists := book.GetPrice(start, step); exists {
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
			return former.Until.Time().After(start) && len(i.Saved.GetPrices(former.Region)) > 0
		}) {
			result.Sites = append(result.Sites, site)
		}
	}
	if len(result.Sites) > len(i.Sites) {
		slices.SortFunc(result.Sites, func(a, b Site) int { return cmp.Compare(a.Index, b.Index) })
	}
	return &result
}
