package settlement

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxExactSumBytes bounds an exactSumCache. It holds over four hours of 250,000 sites.
	maxExactSumBytes = 16 << 20
	// maxExactSumAge is the age of an interval up to which its exactSums are used.
	maxExactSumAge = 24 * time.Hour
)

var digestSeed = maphash.MakeSeed()

// exactSums is the part of an interval's metering that no further reading changes. A large fleet always has a site
// that is inexact, so each backlog makes the interval outdated. See journal/settlement-at-scale.md. It is immutable.
type exactSums struct {
	// isIncluded has an element for each leading element of intervalMeter.sites.
	isIncluded []bool
	// digest is the result of intervalMeter.computeDigest.
	digest uint64
	// energies has an element for each result of intervalMeter.listSums.
	energies       []units.WattHours
	islandedGroups uint64
}

// exactSumCache holds the exactSums of the newest inexact intervals, by their start. It is safe for concurrent use.
type exactSumCache struct {
	mutex sync.Mutex
	sums  map[fleet.UnixMilli]exactSums
}

// loadSums returns the sums that are valid for meter, or sums of no site.
func (c *exactSumCache) loadSums(meter *intervalMeter) exactSums {
	c.mutex.Lock()
	sums := c.sums[meter.getInterval().Start]
	c.mutex.Unlock()
	if !meter.isCacheable() || len(sums.isIncluded) > len(meter.sites) ||
		sums.digest != meter.computeDigest(sums.isIncluded) {
		return exactSums{}
	}
	return sums
}

// storeSums evicts the oldest intervals that exceed maxExactSumBytes or maxExactSumAge.
func (c *exactSumCache) storeSums(start fleet.UnixMilli, sums exactSums) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sums == nil {
		c.sums = map[fleet.UnixMilli]exactSums{}
	}
	c.sums[start] = sums
	byteCount, oldestStart := 0, start.Add(-maxExactSumAge)
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(c.sums))) {
		const energyBytes = 8
		byteCount += len(c.sums[start].isIncluded) + energyBytes*len(c.sums[start].energies)
		if byteCount > maxExactSumBytes || start < oldestStart {
			delete(c.sums, start)
		}
	}
}

func (m *intervalMeter) getInterval() Period { return m.segments[0].Align() }

// isCacheable reports whether the interval is recent, and the measurements of an exact site can no longer change.
// See changeDetector.isOutdated.
func (m *intervalMeter) isCacheable() bool {
	interval := m.getInterval()
	return m.inputs.RepeatedUntil <= interval.Start && interval.End <= m.inputs.Horizon &&
		m.inputs.Horizon < interval.End.Add(maxExactSumAge) && !interval.overlapsAny(m.inputs.lostPeriods) &&
		len(m.inputs.undatedPeriods) == 0
}

// isExactSite is false for an inactive site, which may yet get its first lease. A lost one may turn out to be a copy.
func (m *intervalMeter) isExactSite(site *placement, meter siteMeter) bool {
	isInexact := func(m measurement) bool { return m.quality != qualityExact || m.isProvisional || m.isExpired }
	return !m.inputs.isLostSite(site) && !site.IsInactive &&
		(meter.isAtRest || !slices.ContainsFunc(meter.measurements, isInexact))
}

// computeDigest covers all inputs, apart from readings, of the sums of the sites that isIncluded selects.
func (m *intervalMeter) computeDigest(isIncluded []bool) uint64 {
	var hash maphash.Hash
	hash.SetSeed(digestSeed)
	writeList(&hash, m.request.times)
	writeList(&hash, m.request.periods)
	writeList(&hash, m.zones.Groups)
	writeList(&hash, m.inputs.lostSites)
	maphash.WriteComparable(&hash, [...]int{m.zones.RegionCount, len(m.segments), len(m.runs)})
	for _, run := range m.runs {
		maphash.WriteComparable(&hash, [...]int{run.periodIndex, m.lines[run.lineIndex].Scope})
	}
	for index, isSelected := range isIncluded {
		if site := &m.sites[index]; isSelected {
			period := site.intersect(m.getInterval())
			maphash.WriteComparable(&hash, [...]int64{
				int64(site.siteIndex), int64(site.scope), int64(period.Start), int64(period.End),
				int64(site.getMaxPower()), int64(site.DiscardedUntil), int64(len(site.closedGaps)),
			})
		}
	}
	return hash.Sum64()
}

func writeList[Element comparable](hash *maphash.Hash, list []Element) {
	maphash.WriteComparable(hash, len(list))
	for _, element := range list {
		maphash.WriteComparable(hash, element)
	}
}

// listSums returns each energy to which addSite adds, without those of the regions from regionCount on.
func (m *intervalMeter) listSums(regionCount int) (sums []*units.WattHours) {
	for index := range m.segments {
		segment := &m.segments[index]
		sums = append(sums, &segment.fleetRange.Low, &segment.fleetRange.High)
		for zone := range segment.energy.ByZone {
			if zone < regionCount || zone >= m.zones.RegionCount {
				sums = append(sums, &segment.energy.ByZone[zone], &segment.maxError.ByZone[zone])
			}
		}
		for step := range segment.steps {
			sums = append(sums, &segment.steps[step].estimate, &segment.steps[step].Low, &segment.steps[step].High)
		}
	}
	for index := range m.runs {
		sums = append(sums, &m.runs[index].Low, &m.runs[index].High)
	}
	return sums
}

// addSums takes sums of a meter with the same digest, or of no site.
func (m *intervalMeter) addSums(sums exactSums) {
	own := m.listSums(m.zones.RegionCount)
	for index, energy := range sums.energies {
		*own[index] += energy
	}
	m.islandedGroups |= sums.islandedGroups
}

// copySums takes the sites that m has summed.
func (m *intervalMeter) copySums(isIncluded []bool) exactSums {
	return exactSums{isIncluded, m.computeDigest(isIncluded), m.copyEnergies(), m.islandedGroups}
}

func (m *intervalMeter) copyEnergies() (energies []units.WattHours) {
	for _, sum := range m.listSums(m.zones.RegionCount) {
		energies = append(energies, *sum)
	}
	return energies
}
