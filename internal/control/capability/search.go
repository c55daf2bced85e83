package capability

import (
	"math"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// searchPrecision is the relative error of a search, and minSearchFraction the result below which it returns zero.
	searchPrecision   = 0.005
	minSearchFraction = 1e-5
	// sampleSiteCount is the size of a sample. A search on it is within a few percent of one on the fleet.
	sampleSiteCount = 500
	// minSampleRatio is the least ratio of a fleet's size to that of its sample.
	minSampleRatio = 4
)

// searchFraction returns about the largest fraction from 0 to 1 that satisfies canDeliver, or 0 if it finds none.
// It steps outward from estimate and then bisects. A large fleet first improves the estimate on a sample.
func (f *Fleet) searchFraction(estimate float64, canDeliver func(sites *Fleet, fraction float64) bool) float64 {
	if sample := f.getSample(); sample != f {
		estimate = sample.searchFraction(estimate, canDeliver)
	}
	lower, upper, ratio := 0.0, math.Inf(1), 1+searchPrecision
	fraction := clamp(estimate*(1-searchPrecision/5), minSearchFraction, 1)
	for lower < 1 && upper > max(lower*(1+1.1*searchPrecision), minSearchFraction) {
		if canDeliver(f, fraction) {
			lower = fraction
		} else {
			upper = fraction
		}
		switch {
		case lower == 0:
			fraction = max(upper/ratio, minSearchFraction)
		case math.IsInf(upper, 1):
			fraction = min(lower*ratio, 1)
		default:
			fraction = math.Sqrt(lower * upper)
		}
		ratio *= ratio * ratio * ratio
	}
	return lower
}

// getSample returns a fleet that stands for f with fewer, larger sites, or f if that is small. Within each region, it
// selects sites in proportion to their capacity, and scales each up by the inverse of that probability.
func (f *Fleet) getSample() *Fleet {
	if len(f.Sites) < minSampleRatio*sampleSiteCount {
		return f
	}
	if f.sample != nil {
		return f.sample
	}
	var spacing float64
	for index := range f.Sites {
		spacing += float64(f.Sites[index].Capacity) / sampleSiteCount
	}
	f.sample = &Fleet{Claims: f.Claims}
	probabilitySums := make([]float64, f.Claims.CountRegions())
	for _, site := range f.Sites {
		probability := min(float64(site.Capacity)/spacing, 1)
		probabilitySums[site.Region] += probability
		if probabilitySums[site.Region] >= 0.5 {
			probabilitySums[site.Region]--
			f.sample.Sites = append(f.sample.Sites, site.scale(1/probability))
		}
	}
	return f.sample
}

// scale returns a site that is factor times as large. Of its plan, it keeps only what limits the site.
func (s Site) scale(factor float64) Site {
	for _, energy := range []*units.WattHours{&s.Floor, &s.Charge, &s.Capacity} {
		*energy = units.WattHours(float64(*energy) * factor)
	}
	s.Power = lease.PowerRange{Min: scalePower(s.Power.Min, factor), Max: scalePower(s.Power.Max, factor)}
	for _, power := range []*units.Watts{&s.Import.Power, &s.Export.Power, &s.Load} {
		*power = scalePower(*power, factor)
	}
	if s.Outlook != nil {
		scaled, factor := &Outlook{}, float32(factor)
		for index, slot := range &s.Outlook.Slots {
			scaled.Slots[index] = OutlookSlot{
				LoadKW: slot.LoadKW * factor, DemandLimitKW: slot.DemandLimitKW * factor,
				PeakKWh: slot.PeakKWh * factor,
			}
		}
		s.Outlook = scaled
	}
	return s
}
