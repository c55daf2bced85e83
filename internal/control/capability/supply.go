package capability

import (
	"cmp"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxUngroupedSiteCount is the size up to which every site is a cohort of its own.
	maxUngroupedSiteCount = 500
	// A cohort's sites differ by less than a factor of 2^(1/classesPerOctave) in each ratio that limits them.
	classesPerOctave = 4
	// classOffset puts all ratios near zero into one class.
	classOffset = 0.05
	// limitBlockSize is the number of outlook slots that one pass over the sites sums. Each site costs a cache miss.
	limitBlockSize = 8
)

// Supply is what the batteries can give, as a few hundred cohorts of similar sites. The time of a computation depends
// on the number of cohorts, and not on that of the sites. It is not safe for concurrent use, but Share is.
type Supply struct {
	// Sites lists the sites that can be dispatched or that only recharge, by ascending Index.
	Sites []Site

	// hasPending is set if no site holds a part of the commitment.
	hasPending bool
	cohorts    []cohort
	// cohortIndexes is indexed like Sites.
	cohortIndexes []int32
	// limits holds the limits of the cohorts by variant and outlook slot. A block is summed when it is first needed.
	// nearLimits holds those of the near slots, which are summed one at a time.
	limits, nearLimits [variantCount][OutlookSlotCount][]limits
}

// cohort is the sum of sites that reach their limits together. Its Outlook is that of one of them.
type cohort struct {
	Site
	// outlookScale is the ratio of the cohort's power to that of the site whose Outlook it has.
	outlookScale float64
	// freeEnergy is the sum of its sites' energies that are positive.
	freeEnergy float64
	// releaseFraction is the stored energy that the cohort releases for each Wh of a standby call.
	releaseFraction float64
	// released is that for the energy which the active calls have released. refill is the part of pending that
	// replaces it once they end.
	released, refill float64
}

// cohortKey holds what the sites of a cohort have in common.
type cohortKey struct {
	region, raiseHash int
	hasOutlook        bool
	onlyRecharges     bool
	// classes are those of the energy, the capacity, the two meter limits and the first raise.
	classes [5]int8
}

// Reserve is the state of the commitment.
type Reserve struct {
	// Pending is the part that no site holds. A contingency makes it negative.
	Pending units.WattHours
	// Released is what the active calls have taken from the shares. That energy is above the sites' floors.
	Released units.WattHours
}

// NewSupply takes ownership of sites.
func NewSupply(sites []Site, reserve Reserve) *Supply {
	placePending(sites, float64(reserve.Pending))
	placeDisplacedShares(sites)
	supply := &Supply{Sites: sites, cohortIndexes: make([]int32, len(sites)), hasPending: reserve.Pending > 0}
	indexByKey, shareSum := map[cohortKey]int32{}, 0.0
	for index := range sites {
		site, key := &sites[index], cohortKey{region: index}
		if len(sites) > maxUngroupedSiteCount {
			key = site.computeKey()
		}
		cohortIndex, exists := indexByKey[key]
		if !exists {
			cohortIndex = int32(len(supply.cohorts))
			indexByKey[key] = cohortIndex
			supply.cohorts = append(supply.cohorts, cohort{
				Site:         Site{Region: site.Region, Outlook: site.Outlook, OnlyRecharges: site.OnlyRecharges},
				outlookScale: float64(site.Power.Min),
			})
		}
		supply.cohortIndexes[index] = cohortIndex
		supply.cohorts[cohortIndex].addSite(site)
		shareSum += float64(site.Share) * site.Efficiency
	}
	for index := range supply.cohorts {
		sum := &supply.cohorts[index]
		sum.outlookScale = max(float64(sum.Power.Min)/min(sum.outlookScale, -1), 1)
		sum.releaseFraction = float64(sum.Share) / max(shareSum, 1)
		sum.released = sum.releaseFraction * float64(reserve.Released)
		if reserve.Pending > 0 {
			sum.refill = float64(sum.pending) * min(float64(reserve.Released)/float64(reserve.Pending), 1)
		}
	}
	return supply
}

// placePending raises the floors of sites by the pending commitment, which outranks every sale (D1). Like the
// allocator, it takes the charge that is present first, and then all that the sites charge until it is complete.
func placePending(sites []Site, pending float64) {
	if pending <= 0 {
		return
	}
	getPresent := func(site *Site) float64 {
		return clamp(site.getEnergy()-site.getHeldEnergy(), 0, float64(site.getPendingHeadroom()))
	}
	var presentSum float64
	for index := range sites {
		presentSum += getPresent(&sites[index]) * sites[index].Efficiency
	}
	for index := range sites {
		site := &sites[index]
		site.addPendingShare(units.WattHours(getPresent(site) * pending / max(presentSum, pending)))
	}
	hours := computeChargingHours(sites, pending-presentSum)
	for index := 0; hours > 0 && index < len(sites); index++ {
		site := &sites[index]
		charged := max(site.getChargingRate()*hours-site.getRaiseDeficit(), 0)
		site.addPendingShare(min(units.WattHours(charged), site.getPendingHeadroom()))
	}
}

// computeChargingHours returns the time in which the shares of sites gain energy, after losses, or all are full.
// A site first charges for its raises, so each pass leaves out those that the previous result shows to add nothing.
func computeChargingHours(sites []Site, energy float64) float64 {
	for maxHours := math.Inf(1); ; {
		hours, isExact := boundChargingHours(sites, energy, maxHours), true
		for index := range sites {
			if site := &sites[index]; site.reachesRaisesWithin(maxHours) && !site.reachesRaisesWithin(hours) {
				isExact = false
			}
		}
		if isExact {
			return hours
		}
		maxHours = hours
	}
}

// boundChargingHours returns an upper bound of computeChargingHours, in which the sites also gain the whole deficit of
// their raises. It leaves out the sites that need more than maxHours for that.
func boundChargingHours(sites []Site, energy, maxHours float64) (hours float64) {
	for energy >= 1 {
		missing, rateSum := energy, 0.0
		for index := range sites {
			site := &sites[index]
			if !site.reachesRaisesWithin(maxHours) {
				continue
			}
			rate, headroom := site.getChargingRate(), float64(site.getPendingHeadroom())
			charged := rate*hours - site.getRaiseDeficit()
			missing -= min(charged, headroom) * site.Efficiency
			if charged < headroom {
				rateSum += rate * site.Efficiency
			}
		}
		if missing < 1 || rateSum == 0 {
			break
		}
		hours += missing / rateSum
	}
	return hours
}

// EstimatePendingChargeTime returns the time in which the sites could charge all of their pending shares.
func (s *Supply) EstimatePendingChargeTime() time.Duration {
	var energy, rate float64
	for index := range s.Sites {
		energy, rate = energy+float64(s.Sites[index].pending), rate+s.Sites[index].getChargingRate()
	}
	return time.Duration(min(energy/max(rate, 1), fleet.ScheduleHorizon.Hours()) * float64(time.Hour))
}

// getChargingRate returns the positive power at which the site can store energy beside its present load.
func (s *Site) getChargingRate() float64 {
	power := -s.Power.Min
	if s.Import.IsSet {
		power = min(power, s.Import.Power-s.Load)
	}
	return max(float64(power)*s.Efficiency, 1)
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
	key := cohortKey{region: s.Region, hasOutlook: s.Outlook != nil, onlyRecharges: s.OnlyRecharges}
	ratios := [len(key.classes)]float64{s.getEnergy() / capacity, capacity / rated, maxPower / rated, -minPower / rated}
	for _, raise := range slices.Backward(s.Raises) {
		key.raiseHash, ratios[4] = key.raiseHash*1_000_003+int(raise.ID), float64(raise.Target)/capacity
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
	c.UnshareableCapacity += site.UnshareableCapacity
	c.NearTarget += site.NearTarget
	c.pending += site.pending
	c.Power.Min += site.Power.Min
	c.Power.Max += site.Power.Max
	c.freeEnergy += max(site.getEnergy(), 0)
	if c.Raises == nil {
		c.Raises = slices.Clone(site.Raises)
		return
	}
	for index, raise := range site.Raises {
		c.Raises[index].Held += raise.Held
		c.Raises[index].Target += raise.Target
	}
}

// listLimits returns the limits of each cohort in a slot. The caller must not modify them.
func (s *Supply) listLimits(current *slot, variant assumptions) []limits {
	first := current.outlookSlot - current.outlookSlot%limitBlockSize
	block := s.limits[variant.index][first : first+limitBlockSize]
	if current.isNear {
		first, variant.keepsLoad = current.outlookSlot, true
		block = s.nearLimits[variant.index][first : first+1]
	}
	if block[0] == nil {
		for offset := range block {
			block[offset] = make([]limits, len(s.cohorts))
		}
		for index, cohortIndex := range s.cohortIndexes {
			for offset, sums := range block {
				bounds, sum := s.Sites[index].getLimits(first+offset, variant), &sums[cohortIndex]
				sum.minPower += bounds.minPower
				sum.maxPower += bounds.maxPower
				sum.peakEnergy += bounds.peakEnergy
			}
		}
	}
	return block[current.outlookSlot-first]
}

// Share returns a supply for another computation, with the same immutable sites and cohorts.
func (s *Supply) Share() *Supply {
	return &Supply{Sites: s.Sites, cohorts: s.cohorts, cohortIndexes: s.cohortIndexes, hasPending: s.hasPending}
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
	return c.outlookScale * convertKilo(c.Outlook.Slots[current.outlookSlot].PowerKW)
}

// dividePower returns a site's part of a power of its cohort.
func (c *cohort) dividePower(site *Site, power float64) float64 {
	return power * float64(site.Power.Min) / float64(min(c.Power.Min, -1))
}
