package capability

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxUngroupedSiteCount is the size up to which every site is a cohort of its own.
	maxUngroupedSiteCount = 500
	// A cohort's sites differ by less than a factor of 2^(1/classesPerOctave) in each ratio that limits them.
	classesPerOctave = 4
	// classOffset puts all ratios near zero into one class.
	classOffset = 0.05
	// maxFineCohortCount bounds the cohorts with those classes. The others, which have the least power, have
	// coarseClassWidth classes in one.
	maxFineCohortCount = 600
	coarseClassWidth   = 3
)

// Supply is what the batteries can give, as a few hundred cohorts of similar sites. The time of a computation depends
// on the number of cohorts, and not on that of the sites. It is not safe for concurrent use, but Share is.
type Supply struct {
	// Sites lists the sites that can be dispatched or that only recharge, by ascending Index.
	Sites []Site

	reserve Reserve
	// zones has the groups that a claim may address. No cohort spans two zones.
	zones   scopetree.Partition
	cohorts []cohort
	// batteries is indexed like cohorts.
	batteries []energyplan.Battery
	// cohortIndexes is indexed like Sites.
	cohortIndexes []int32
	// limits holds the limits of the cohorts by variant and outlook slot, once they have been needed. nearLimits holds
	// those of the near slots.
	limits, nearLimits [variantCount][OutlookSlotCount][]limits
	// ceilingParts is nil unless a site has a limit. ceilingPowers holds the rated power of each part.
	ceilingParts  []ceilingPart
	ceilingPowers []float64
	// ceilings caches the results of getCeiling by the start and end of a slot.
	ceilings map[[2]fleet.UnixMilli][]directionValues
}

// cohort is the sum of sites that reach their limits together. Its Outlook is that of one of them.
type cohort struct {
	Site
	// outlookScale is the ratio of the cohort's power to that of the site whose Outlook it has.
	outlookScale float64
	// freeEnergy is the sum of its sites' energies that are positive.
	freeEnergy float64
}

// cohortKey holds what the sites of a cohort have in common.
type cohortKey struct {
	region, raiseHash int
	hasOutlook        bool
	onlyRecharges     bool
	isRefilling       bool
	isCoarse          bool
	// classes are those of the energy, the capacity, the two meter limits, the first raise and the ceiling.
	classes [7]int8
}

// Reserve is the state of the commitment.
type Reserve struct {
	// Pending is the part that no site holds. A contingency makes it negative.
	Pending units.WattHours
	// Released is what the active calls have taken from the shares. That energy is above the sites' floors.
	Released units.WattHours
	// MissingContingency is what the sites are to charge for, beyond their free charge, to restore the contingency.
	MissingContingency units.WattHours
}

// NewSupply takes ownership of sites.
func NewSupply(sites []Site, reserve Reserve) *Supply {
	return NewZonedSupply(sites, reserve, scopetree.Partition{})
}

// includeScopes replaces the supply unless it has a zone for each of scopes and for each claim's. Every exported method
// calls it before it solves.
func (f *Fleet) includeScopes(scopes ...int) {
	zones := scopetree.Partition{RegionCount: f.Position.RegionCount, Groups: f.zones.Groups}
	if zones = zones.Add(
		append(f.Position.ListScopes(), scopes...)...); len(zones.Groups) > 0 &&
		!zones.Equal(f.zones) {
		f.Supply = NewZonedSupply(f.Sites, f.reserve, zones)
	}
}

// NewZonedSupply is NewSupply for claims on the groups of zones. It saves dividing the sites a second time.
func NewZonedSupply(sites []Site, reserve Reserve, zones scopetree.Partition) *Supply {
	supply := &Supply{Sites: sites, reserve: reserve, zones: zones, cohortIndexes: groupSites(sites, zones)}
	if slices.ContainsFunc(sites, func(site Site) bool { return site.Ceiling != nil }) {
		supply.sumCeilingParts()
	}
	for index, cohortIndex := range supply.cohortIndexes {
		site := &sites[index]
		if int(cohortIndex) == len(supply.cohorts) {
			supply.cohorts = append(supply.cohorts, cohort{
				Site: Site{
					Region:        zones.GetZoneScope(site.Region),
					Outlook:       site.Outlook,
					OnlyRecharges: site.OnlyRecharges,
				},
				outlookScale: float64(site.Power.Min),
			})
		}
		supply.cohorts[cohortIndex].addSite(site)
	}
	for index := range supply.cohorts {
		sum := &supply.cohorts[index]
		sum.outlookScale = max(float64(sum.Power.Min)/min(sum.outlookScale, -1), 1)
		supply.batteries = append(supply.batteries, sum.getBattery())
		supply.batteries[index].Scope = zones.FindZone(sum.Region)
	}
	return supply
}

// groupSites returns the index of each site's cohort. The cohorts are in the order of their first sites.
func groupSites(sites []Site, zones scopetree.Partition) []int32 {
	indexes := make([]int32, len(sites))
	indexByKey := map[cohortKey]int32{}
	var keys []cohortKey
	var powers []units.Watts
	for index := range sites {
		key := cohortKey{region: index}
		if len(sites) > maxUngroupedSiteCount {
			key = sites[index].computeKey()
			key.region = zones.FindZone(sites[index].Region)
		}
		cohortIndex, exists := indexByKey[key]
		if !exists {
			cohortIndex, keys, powers = int32(len(keys)), append(keys, key), append(powers, 0)
			indexByKey[key] = cohortIndex
		}
		indexes[index] = cohortIndex
		powers[cohortIndex] -= sites[index].Power.Min
	}
	if len(keys) <= maxFineCohortCount {
		return indexes
	}
	minFinePower, mergedIndexes := slices.Sorted(slices.Values(powers))[len(keys)-maxFineCohortCount], make(
		[]int32,
		len(keys),
	)
	clear(indexByKey)
	for index, key := range keys {
		if key.isCoarse = powers[index] < minFinePower; key.isCoarse {
			for ratio, class := range key.classes {
				key.classes[ratio] = int8((int(class) - math.MinInt8 + coarseClassWidth - 1) / coarseClassWidth)
			}
		}
		if _, exists := indexByKey[key]; !exists {
			indexByKey[key] = int32(len(indexByKey))
		}
		mergedIndexes[index] = indexByKey[key]
	}
	for index, fineIndex := range indexes {
		indexes[index] = mergedIndexes[fineIndex]
	}
	return indexes
}

// EstimatePendingChargeTime returns the time in which the sites could charge all of Reserve.Pending.
func (s *Supply) EstimatePendingChargeTime() time.Duration {
	var rate float64
	for index := range s.Sites {
		site := &s.Sites[index]
		power := -site.getMinPower()
		if site.Import.IsSet {
			power = min(power, site.Import.Power-site.Load)
		}
		rate += float64(max(power, 0)) * site.Efficiency * site.Efficiency
	}
	hours := float64(max(s.reserve.Pending, 0)) / max(rate, 1)
	return time.Duration(min(hours, fleet.ScheduleHorizon.Hours()) * float64(time.Hour))
}

func (s *Site) computeKey() cohortKey {
	const sampleCount = 4
	var maxPower, minPower float64
	for sample := range sampleCount {
		variant := firm
		variant.keepsLoad = sample%2 == 0
		bounds := s.getLimits(sample*OutlookSlotCount/sampleCount, variant)
		maxPower, minPower = maxPower+bounds.maxPower/sampleCount, minPower+bounds.minPower/sampleCount
	}
	rated, capacity := max(-float64(s.Power.Min), 1), s.getUsableCapacity()+1
	key := cohortKey{
		hasOutlook:    s.Outlook != nil,
		onlyRecharges: s.OnlyRecharges,
		isRefilling:   s.IsRefilling,
	}
	ratios := [len(key.classes)]float64{s.getEnergy() / capacity, capacity / rated, maxPower / rated, -minPower / rated}
	for _, raise := range slices.Backward(s.Raises) {
		key.raiseHash, ratios[4] = key.raiseHash*1_000_003+int(raise.ID), float64(raise.Target)/capacity
	}
	if ratios[5], ratios[6] = -1, -1; s.Ceiling != nil {
		ratios[5], ratios[6] = s.Ceiling.meanFractions[discharge], s.Ceiling.meanFractions[charge]
	}
	for index, ratio := range ratios {
		key.classes[index] = math.MinInt8
		if ratio >= 0 {
			key.classes[index] = int8(math.Round(classesPerOctave * math.Log2(ratio+classOffset)))
		}
	}
	return key
}

func (c *cohort) addSite(site *Site) {
	c.Capacity += site.Capacity
	c.Efficiency += (site.Efficiency - c.Efficiency) * float64(site.Capacity) / float64(max(c.Capacity, 1))
	c.Floor += min(site.Floor, site.Capacity)
	c.Charge += min(site.Charge, site.Capacity)
	c.Share += site.Share
	c.IsRefilling = site.IsRefilling
	c.UnshareableCapacity += site.UnshareableCapacity
	c.NearTarget += site.NearTarget
	c.NearCapacity += site.NearCapacity
	c.ShareHeadroom += site.ShareHeadroom
	c.Power.Min += site.Power.Min
	c.Power.Max += site.Power.Max
	c.freeEnergy += max(site.getEnergy(), 0)
	for index, raise := range site.Raises {
		if index == len(c.Raises) {
			c.Raises = append(c.Raises, Raise{ID: raise.ID, ReadyBy: raise.ReadyBy, Until: raise.Until})
		}
		c.Raises[index].Held += raise.Held
		c.Raises[index].Target += raise.Target
		c.Raises[index].Displaced += raise.Displaced
	}
}

// listLimits returns the limits of each cohort, by slot. The caller must not modify them.
func (s *Supply) listLimits(slots []slot, variant assumptions) [][]limits {
	if variant.measuresLoad && len(slots) > 0 {
		measured := s.sumLimits(slots[:1], variant, new([OutlookSlotCount][]limits))
		variant.measuresLoad = false
		return append(measured, s.listLimits(slots[1:], variant)...)
	}
	nearCount := 0
	variant.keepsPeaks = variant.index == peakSafe.index
	for nearCount < len(slots) && slots[nearCount].isNear {
		nearCount++
	}
	nearVariant := variant
	nearVariant.keepsLoad = true
	return append(s.sumLimits(slots[:nearCount], nearVariant, &s.nearLimits[variant.index]),
		s.sumLimits(slots[nearCount:], variant, &s.limits[variant.index])...)
}

// sumLimits is listLimits for one cache. It sums what that lacks in one pass over the sites.
func (s *Supply) sumLimits(slots []slot, variant assumptions, cache *[OutlookSlotCount][]limits) (bySlot [][]limits) {
	var missing []int
	for index := range slots {
		outlookSlot := slots[index].outlookSlot
		if cache[outlookSlot] == nil {
			cache[outlookSlot], missing = make([]limits, len(s.cohorts)), append(missing, outlookSlot)
		}
		bySlot = append(bySlot, cache[outlookSlot])
	}
	if len(missing) == 0 {
		return bySlot
	}
	sums := make([]limits, len(s.cohorts)*len(missing))
	for index, cohortIndex := range s.cohortIndexes {
		s.Sites[index].addLimits(missing, variant, sums[int(cohortIndex)*len(missing):])
	}
	for index, sum := range sums {
		cache[missing[index%len(missing)]][index/len(missing)] = sum
	}
	return bySlot
}

// Share returns a supply for another computation, with the same immutable sites and cohorts.
func (s *Supply) Share() *Supply {
	return &Supply{
		Sites:         s.Sites,
		reserve:       s.reserve,
		zones:         s.zones,
		cohorts:       s.cohorts,
		batteries:     s.batteries,
		cohortIndexes: s.cohortIndexes,
		ceilingParts:  s.ceilingParts, ceilingPowers: s.ceilingPowers,
	}
}

// findSite returns the site with the given Index and the index of its cohort, or nil if it cannot be dispatched.
func (s *Supply) findSite(index units.SiteIndex) (*Site, int) {
	position, exists := slices.BinarySearchFunc(s.Sites, index, func(site Site, index units.SiteIndex) int {
		return cmp.Compare(site.Index, index)
	})
	if !exists || s.Sites[position].OnlyRecharges {
		return nil, 0
	}
	return &s.Sites[position], int(s.cohortIndexes[position])
}

// divideEnergy returns a site's part of an energy of its cohort. The sites fall in proportion to their energy, and
// rise in proportion to their room, so all become empty or full together.
func (c *cohort) divideEnergy(site *Site, energy float64) float64 {
	change, part := energy-c.getEnergy(), float64(site.Capacity)/float64(c.Capacity)
	if headroom := c.getUsableCapacity() - c.getEnergy(); change > 0 && headroom > 0 {
		part = (site.getUsableCapacity() - site.getEnergy()) / headroom
	} else if change < 0 && c.freeEnergy > 0 {
		part = max(site.getEnergy(), 0) / c.freeEnergy
	}
	return site.getEnergy() + part*change
}

// getPlannedPower returns the power of the cohort's plans in a slot, or 0 if it has none.
func (c *cohort) getPlannedPower(current *slot) float64 {
	if c.Outlook == nil {
		return 0
	}
	return c.outlookScale * convertKilo(c.Outlook.getValue(fieldPower, current.outlookSlot))
}

// dividePower returns a site's part of a power of its cohort.
func (c *cohort) dividePower(site *Site, power float64) float64 {
	return power * float64(site.Power.Min) / float64(min(c.Power.Min, -1))
}

func (s *Supply) hasMeterLimits() bool {
	return slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Import.IsSet || site.Export.IsSet })
}
