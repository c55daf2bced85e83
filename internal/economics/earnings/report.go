package earnings

import (
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// Report holds the earnings of one month and their inputs. It is immutable, and the zero value has no sites.
type Report struct {
	// Sites is in ascending order of site index.
	Sites []Earnings
	// IsStale is true if some of Sites may omit readings that were saved after an earlier report.
	IsStale bool
	// ComputeTime is the time that the recomputed sites take on all workers.
	ComputeTime time.Duration

	month time.Time
	saved commercial.Inputs
	// fleetStart, unless zero, is a time by which the fleet had readings.
	fleetStart fleet.UnixMilli
	// discardedUntil is that of economics.Inputs.
	discardedUntil fleet.UnixMilli
}

// UpdateReport settles month for inputs.Sites, and copies from previous each site whose inputs are unchanged.
// If acceptsStale is true, new readings do not count as a change until the site's month has ended.
func UpdateReport(previous Report, inputs *economics.Inputs, month time.Time, acceptsStale bool,
	getVersion func(units.SiteIndex) telemetry.UsageVersion, readUsage telemetry.UsageReader,
) (Report, error) {
	report := Report{Sites: make([]Earnings, len(inputs.Sites)), month: month, saved: inputs.Saved}
	report.discardedUntil = inputs.DiscardedUntil
	if !previous.month.Equal(month) {
		previous = Report{}
	}
	changed, hasSameRates := *inputs, newRateComparison(&previous.saved, &inputs.Saved)
	var changedPositions []int
	cached := map[units.SiteIndex]economics.Carryovers{}
	for position, site := range inputs.Sites {
		version := getVersion(site.Index) // The usage is read later, so it is at least as new as its version.
		for len(previous.Sites) > 0 && previous.Sites[0].site < site.Index {
			previous.Sites = previous.Sites[1:]
		}
		if len(previous.Sites) > 0 && previous.Sites[0].site == site.Index &&
			previous.Sites[0].attributes == getAttributes(inputs, &site) &&
			hasSameRates(&previous.Sites[0], site.GetPriceScope()) &&
			!slices.ContainsFunc(site.FormerRegions, func(former fleet.FormerRegion) bool {
				return !hasSameRates(&previous.Sites[0], former.GetScope())
			}) {
			earlier := &previous.Sites[0]
			// While the last interval of a gap runs, its share depends on the time.
			isUnchanged := earlier.gapEnd <= earlier.extent.checkedAt &&
				version.IsUnchangedSince(earlier.usageVersion, max(earlier.monthEnd, earlier.dependsUntil).Time())
			if isUnchanged || acceptsStale && inputs.Time.Before(earlier.monthEnd.Time()) {
				report.Sites[position], report.IsStale = *earlier, report.IsStale || !isUnchanged
				if isUnchanged {
					report.Sites[position].extent.checkedAt = fleet.UnixMilli(inputs.Time.UnixMilli())
				}
				report.Sites[position].isInactive, report.Sites[position].saved = site.IsInactive, version.Extent
				continue
			}
			carryoverEnd := max(earlier.monthStart, earlier.carryovers.DependsUntil)
			if version.IsUnchangedSince(earlier.usageVersion, carryoverEnd.Time()) {
				cached[site.Index] = earlier.carryovers
			}
		}
		report.Sites[position].usageVersion = version
		changedPositions = append(changedPositions, position)
	}
	if len(changedPositions) < len(inputs.Sites) {
		changed.Sites = make([]economics.Site, len(changedPositions))
		for index, position := range changedPositions {
			changed.Sites[index] = inputs.Sites[position]
		}
	}
	var busyTime atomic.Int64
	err := computeEarnings(&changed, month, cached, readUsage, &busyTime, func(index int, result Earnings) {
		stored := &report.Sites[changedPositions[index]]
		result.usageVersion, result.saved = stored.usageVersion, stored.usageVersion.Extent
		result.isInactive = changed.Sites[index].IsInactive
		result.extent.applyNewestReading(result.saved.NewestUnixMilli)
		*stored = result
	})
	report.ComputeTime = time.Duration(busyTime.Load()) / time.Duration(cap(earningsWorkers))
	return report, err
}

// newRateComparison returns a function that reports whether before and after have the same tariff, time zone,
// past load and prices for the metered period of earnings that were computed from before.
func newRateComparison(before, after *commercial.Inputs) func(earnings *Earnings, region int) bool {
	sources, isSameTariff := map[string]string{}, map[string]bool{"": true}
	for _, tariff := range before.Tariffs {
		sources[tariff.Name] = tariff.Source
	}
	for _, tariff := range after.Tariffs {
		isSameTariff[tariff.Name] = sources[tariff.Name] == tariff.Source
	}
	type regionMonth struct {
		region     int
		start, end fleet.UnixMilli
	}
	firstChanges := map[regionMonth]fleet.UnixMilli{}
	return func(earnings *Earnings, region int) bool {
		key := regionMonth{region, min(earnings.carryoverStart, earnings.monthStart), earnings.monthEnd}
		terms := after.GetTerms(earnings.site)
		firstChange, exists := firstChanges[key]
		if !exists {
			firstChange = findPriceChange(before.GetPrices(region), after.GetPrices(region), key.start, key.end)
			firstChanges[key] = firstChange
		}
		return terms.Tariff == earnings.Tariff && isSameTariff[terms.Tariff] &&
			before.GetPastLoad(earnings.site).Revision == after.GetPastLoad(earnings.site).Revision &&
			terms.TimeZone == before.GetTerms(earnings.site).TimeZone && firstChange >= earnings.usageEnd
	}
}

// findPriceChange returns the start of the first interval from start whose price differs, or else end.
func findPriceChange(before, after commercial.PriceBook, start, end fleet.UnixMilli) fleet.UnixMilli {
	if len(before) == len(after) && (len(before) == 0 || &before[0] == &after[0]) {
		return end // A change replaces the slice.
	}
	for ; start < end; start += fleet.UnixMilli(commercial.PriceInterval.Milliseconds()) {
		priceBefore, existedBefore := before.GetPrice(start.Time(), commercial.PriceInterval)
		price, exists := after.GetPrice(start.Time(), commercial.PriceInterval)
		if exists != existedBefore || exists && price != priceBefore {
			break
		}
	}
	return start
}
