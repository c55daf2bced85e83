package capability

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

const (
	// searchPrecision is the relative error of a search, and minSearchFraction the result below which it returns zero.
	searchPrecision   = 0.005
	minSearchFraction = 1e-5
	// maxSearchWork is the energyplan.Plan.Work, about a second of a core, that a refusal spends on exact solutions for
	// its interval, and again for the whole schedule. coarseSearchPrecision replaces searchPrecision after twice that.
	maxSearchWork         = 30_000_000
	coarseSearchPrecision = 0.05
	// A search for the whole schedule uses no network if maxSearchWork would end it within minExactProbeCount solutions.
	minExactProbeCount = 4
	// fitValidity is the time for which the percentage of a refusal still fits, although the sites do not charge for it.
	fitValidity = 5 * time.Second
)

// searchFraction returns about the largest fraction from 0 to 1 that satisfies canDeliver, or 0 if it finds none.
// It steps outward from estimate and then bisects.
func searchFraction(estimate float64, canDeliver func(fraction float64) bool) float64 {
	lower, upper, ratio := 0.0, math.Inf(1), 1+searchPrecision
	fraction := clamp(estimate*(1-searchPrecision/5), minSearchFraction, 1)
	for lower < 1 && upper > max(lower*(1+1.1*searchPrecision), minSearchFraction) {
		if canDeliver(fraction) {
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

// fitSearch finds what fits of a refused request. Once Fleet.work reaches workLimit it solves no further network, so
// each of its results still fits, but can be too low.
type fitSearch struct {
	*Fleet
	request   Sale
	workLimit int
	// isLowerBound is set once a candidate has been rejected without a network.
	isLowerBound bool
}

func (s *fitSearch) canDeliver(candidate []fleet.ScheduleInterval) bool {
	variant := firm
	if s.work >= s.workLimit {
		variant.coverage = energyplan.CoverNone
	}
	s.request.Intervals = candidate
	fits := s.findFailure(s.request, variant) == nil
	s.isLowerBound = s.isLowerBound || !fits && variant.coverage == energyplan.CoverNone
	return fits
}

// findFraction is searchFraction for the powers of scaled, which follow fixed.
func (s *fitSearch) findFraction(estimate float64, fixed, scaled []fleet.ScheduleInterval) float64 {
	var best float64
	return searchFraction(estimate, func(fraction float64) bool {
		if s.work >= s.workLimit+maxSearchWork && fraction < best*(1+coarseSearchPrecision) {
			s.isLowerBound = true
			return false
		}
		fits := s.canDeliver(slices.Concat(fixed, scaleIntervals(scaled, fraction)))
		if fits {
			best = fraction
		}
		return fits
	})
}

// findLaterFraction returns the part of fraction with which intervals also fit after fitValidity.
func (s *fitSearch) findLaterFraction(fraction float64, intervals []fleet.ScheduleInterval) float64 {
	present := s.Position
	s.Position = position.New(present.Time.Add(fitValidity), present.RegionCount, slices.Clone(present.Claims))
	defer func() { s.Position = present }()
	if fraction == 0 || s.isLowerBound || s.canDeliver(scaleIntervals(intervals, fraction)) {
		return fraction
	}
	return fraction * s.findFraction(1-searchPrecision, nil, scaleIntervals(intervals, fraction))
}
