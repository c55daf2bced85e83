package capability

import (
	"math"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// SharedLimit is a limit on a scope (G2). The plan divides it among its sites by rated power. Dispatch can also move the
// part of an empty site to the others, so the plan errs low.
type SharedLimit struct {
	allowance.Limit
	// Held is the sum of the allowances that the center cannot move.
	Held allowance.Powers
	// RatedPower is that of the sites that share the rest.
	RatedPower units.Watts
	// Some of those need more than their part for their import or export limits. ForcedRatedPower is their rated power.
	// Their present need is Forced, which counts until ForcedUntil. LaterForced is nil, or holds their expected need.
	Forced, ForcedRatedPower allowance.Powers
	ForcedUntil              fleet.UnixMilli
	LaterForced              *ForcedPowers
}

// ForcedPowers holds the power that import or export limits need in each quarter hour. It is indexed by FindOutlookSlot.
type ForcedPowers [OutlookSlotCount]allowance.Powers

// ForecastForcedPowers sets powers to the need of s, and returns the highest. Without a forecast its present load lasts,
// as in the plan. It leaves powers unchanged if s has no meter limit.
func (s *Site) ForecastForcedPowers(powers *ForcedPowers) (highest allowance.Powers) {
	if !s.Import.IsSet && !s.Export.IsSet {
		return highest
	}
	for slot := range powers {
		load, needed := s.Load, allowance.Powers{}
		if s.Outlook != nil {
			load = units.Watts(convertKilo(s.Outlook.getValue(fieldLoad, slot)))
		}
		if s.Import.IsSet {
			needed[allowance.Discharge] = min(max(load-s.Import.Power, 0), max(s.Power.Max, 0))
		}
		if s.Export.IsSet {
			needed[allowance.Charge] = min(max(-load-s.Export.Power, 0), max(-s.getMinPower(), 0))
		}
		powers[slot], highest = needed, highest.Max(needed)
	}
	return highest
}

// AddLaterForced adds one direction of powers to LaterForced.
func (l *SharedLimit) AddLaterForced(powers *ForcedPowers, direction int) {
	if l.LaterForced == nil {
		l.LaterForced = new(ForcedPowers)
	}
	for slot := range powers {
		l.LaterForced[slot][direction] += powers[slot][direction]
	}
}

// getForced returns the need of the forced sites at the given time.
func (l *SharedLimit) getForced(at fleet.UnixMilli) (forced allowance.Powers) {
	if l.LaterForced != nil {
		forced = l.LaterForced[FindOutlookSlot(at)]
	}
	if at < l.ForcedUntil {
		forced = forced.Max(l.Forced)
	}
	return forced
}

// limitFractions holds the parts of their rated power that a limit leaves its forced sites, and the others.
type limitFractions struct{ forced, other directionValues }

// getFractions returns those from start up to end.
func (l *SharedLimit) getFractions(start, end fleet.UnixMilli) (fractions limitFractions) {
	for side, power := range l.GetLowest(start, max(end, start+1)).Subtract(l.Held) {
		part, forcedRating := float64(power)/float64(max(l.RatedPower, 1)), float64(l.ForcedRatedPower[side])
		fractions.forced[side], fractions.other[side] = part, part
		if forced := float64(min(l.getForced(start)[side], power)); forced > part*forcedRating {
			fractions.forced[side] = forced / forcedRating
			fractions.other[side] = (float64(power) - forced) / max(float64(l.RatedPower)-forcedRating, 1)
		}
	}
	return fractions
}

// Ceiling lists the limits that contain a site. Sites with the same limits share it.
type Ceiling struct {
	Limits []*SharedLimit
	// IsForced is set, by direction, for sites that count in SharedLimit.Forced.
	IsForced [2]bool
	// meanFractions is the mean of getFractions over the next day. It selects the cohorts of the sites.
	meanFractions directionValues
}

// ceilingPart is the sites of one cohort under one ceiling.
type ceilingPart struct {
	ceiling *Ceiling
	cohort  int32
}

// directionValues is indexed by direction.
type directionValues [2]float64

// getFractions returns the part of their rated power that the sites under c can hold from start up to end. known caches
// that of each limit.
func (c *Ceiling) getFractions(start, end fleet.UnixMilli, known map[*SharedLimit]limitFractions) directionValues {
	lowest := directionValues{1, 1}
	for _, limit := range c.Limits {
		fractions, exists := known[limit]
		if !exists {
			fractions = limit.getFractions(start, end)
			known[limit] = fractions
		}
		for side, fraction := range fractions.other {
			if c.IsForced[side] {
				fraction = fractions.forced[side]
			}
			lowest[side] = min(lowest[side], fraction)
		}
	}
	return lowest
}

// PrepareCeilings must follow the last change of the ceilings' limits, and precede their use in a Supply.
func PrepareCeilings(ceilings []*Ceiling, now fleet.UnixMilli) {
	const sampleCount, sampleStep = 8, 3 * time.Hour
	for sample := range time.Duration(sampleCount) {
		at, known := now.Add(sample*sampleStep), map[*SharedLimit]limitFractions{}
		for _, ceiling := range ceilings {
			for side, fraction := range ceiling.getFractions(at, at, known) {
				ceiling.meanFractions[side] += fraction / sampleCount
			}
		}
	}
}

// sumCeilingParts sets s.ceilingParts. The sites without a limit are under the empty ceiling.
func (s *Supply) sumCeilingParts() {
	indexes, unlimited := map[ceilingPart]int{}, &Ceiling{}
	for index := range s.Sites {
		part := ceilingPart{ceiling: s.Sites[index].Ceiling, cohort: s.cohortIndexes[index]}
		if part.ceiling == nil {
			part.ceiling = unlimited
		}
		if _, exists := indexes[part]; !exists {
			indexes[part] = len(s.ceilingParts)
			s.ceilingParts, s.ceilingPowers = append(s.ceilingParts, part), append(s.ceilingPowers, 0)
		}
		s.ceilingPowers[indexes[part]] -= float64(s.Sites[index].Power.Min)
	}
}

// getCeiling returns the magnitudes of power that the limits on its sites leave a cohort in a slot.
func (s *Supply) getCeiling(current *slot, cohortIndex int) directionValues {
	if s.ceilingParts == nil {
		return directionValues{math.Inf(1), math.Inf(1)}
	}
	period := [2]fleet.UnixMilli{current.start, current.end}
	sums, exists := s.ceilings[period]
	if !exists {
		sums = make([]directionValues, len(s.cohorts))
		known := map[*SharedLimit]limitFractions{}
		for index, part := range s.ceilingParts {
			for side, fraction := range part.ceiling.getFractions(current.start, current.end, known) {
				sums[part.cohort][side] += fraction * s.ceilingPowers[index]
			}
		}
		if s.ceilings == nil {
			s.ceilings = map[[2]fleet.UnixMilli][]directionValues{}
		}
		s.ceilings[period] = sums
	}
	return sums[cohortIndex]
}

// applyCeiling lets ceiling override the meter limits, as an allowance does at a site.
func (l *limits) applyCeiling(ceiling directionValues) {
	l.minPower = clamp(l.minPower, -ceiling[charge], ceiling[discharge])
	l.maxPower = clamp(l.maxPower, -ceiling[charge], ceiling[discharge])
}
