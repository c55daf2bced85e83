package dispatch

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxBandRampTime is the time that a battery may need to cross its band, from one edge to the other.
	maxBandRampTime = 100 * time.Millisecond
	// maxBandDivisor is the ratio of a site's rated power to its widest band. It bounds the difference in wear.
	maxBandDivisor = 20
)

// ComputeBand returns the Pooling.Band of a battery whose power changes by rampPercent of ratedPower each second.
func ComputeBand(ratedPower units.Watts, rampPercent uint8) int32 {
	band := float64(ratedPower) * float64(rampPercent) / 100 * maxBandRampTime.Seconds() / 2
	return int32(min(band, float64(ratedPower/maxBandDivisor), math.MaxInt32))
}

// bandSite is a member whose setpoint may differ from its proportional part. The powers are magnitudes in the direction
// of the scope's shortfall.
type bandSite struct {
	position         int
	power, low, high units.Watts
	mustMove         bool
}

// listBandSites returns the members with a band, each at the power within it that is nearest to its Current.
func (s *scope) listBandSites(headrooms, parts []units.Watts) (sites []bandSite) {
	sign, maxBand := s.shortfall/s.shortfall.Abs(), ComputeBlockSize(s.ratedPower)/2
	for position, index := range s.members {
		site, part := &s.sites[index], parts[position]
		if site.Pooling.Band == 0 {
			continue
		}
		// Above half of its range, the sites that run behind could not take over from those that empty first.
		limit := min(headrooms[position], getHeadroom(site.getSustained(), s.setpoints[index], sign))
		if limit == 0 || part > limit/2 {
			continue
		}
		band, current := min(units.Watts(site.Pooling.Band), maxBand), sign*(site.Current-s.setpoints[index])
		low, high := max(part-band, 0), min(part+band, limit)
		power := min(max(current, low), high)
		sites = append(sites, bandSite{position, power, low, high, power != current})
	}
	return sites
}

// applyBands changes the proportional parts of the members with a Pooling.Band, and keeps their sum. A site within its
// band keeps its Current, unless it is among the furthest behind, which move to the other edge. A step that moves most
// sites anyway stays proportional. See journal/pooled-dispatch.md.
func (s *scope) applyBands(headrooms, parts []units.Watts) {
	sites := s.listBandSites(headrooms, parts)
	var missing units.Watts
	var movingCount int
	for _, site := range sites {
		missing += parts[site.position] - site.power
		if site.mustMove {
			movingCount++
		}
	}
	if 2*movingCount >= len(sites) {
		return
	}
	sign := units.Watts(1)
	if missing < 0 {
		sign = -1
	}
	moves, classes := make([]units.Watts, len(sites)), make([]uint8, len(sites))
	for index, site := range sites {
		moves[index] = max(sign*(site.high-site.power), sign*(site.low-site.power))
		if !site.mustMove {
			classes[index] = classifyRoom(moves[index], site.high-site.low)
		}
	}
	s.selectByClass(moves, classes, missing.Abs(), selectLargest)
	for index, site := range sites {
		parts[site.position] = site.power + sign*moves[index]
	}
}

// getQuickStep returns the change of power that the site makes within maxBandRampTime.
func (s *Site) getQuickStep() units.Watts {
	if s.Pooling.Band == 0 {
		return math.MaxInt64
	}
	return 2 * units.Watts(s.Pooling.Band)
}

// getQuickRange returns the part of getSpare that is within getQuickStep of Current.
func (s *Site) getQuickRange() lease.PowerRange {
	if s.Pooling.Band == 0 {
		return s.getSpare()
	}
	current, step := s.getCurrent(), s.getQuickStep()
	return lease.PowerRange{Min: current - step, Max: current + step}.ClampRange(s.getSpare())
}

// selectQuickest is selectRestFirst, but gives no site more than its getQuickStep. The sites that are furthest from the
// end of their range go first, so that successive corrections do not add up at a few. If those steps do not suffice,
// all sites ramp together.
func selectQuickest(s *scope, headrooms []units.Watts, headroomSum, amount units.Watts) {
	if !s.hasBands {
		selectRestFirst(s, headrooms, headroomSum, amount)
		return
	}
	steps, classes := slices.Clone(headrooms), make([]uint8, len(headrooms))
	sign, stepSum := s.shortfall/s.shortfall.Abs(), units.Watts(0)
	for position, index := range s.members {
		site := &s.sites[index]
		steps[position] = min(steps[position], site.getQuickStep())
		stepSum += steps[position]
		if site.Pooling.Band > 0 {
			room := getHeadroom(site.Available, s.setpoints[index], sign)
			classes[position] = classifyRoom(room, site.Available.Max-site.Available.Min)
		}
	}
	if stepSum < amount {
		selectProportionally(s, headrooms, headroomSum, amount)
		return
	}
	s.selectByClass(steps, classes, amount, selectLargest)
	copy(headrooms, steps)
}

// classifyRoom returns 1 if room is all of width, and 255 if it is none.
func classifyRoom(room, width units.Watts) uint8 {
	return uint8(math.MaxUint8 - (math.MaxUint8-1)*min(room, width)/max(width, 1))
}
