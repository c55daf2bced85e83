package offline

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// toleranceDivisor is the ratio of a power to the error of its parts that changes no envelope.
	toleranceDivisor = 1000
	// maxUndeliverableFraction is the part of the due energy that may lie with sites that cannot deliver it.
	maxUndeliverableFraction = 0.005
	// minSpareFraction keeps a region whose own trades need all of its batteries in the division of the fleet's.
	minSpareFraction = 0.01
	// trimStepCount is the number of steps in which trades yield to a call. Each step changes every envelope.
	trimStepCount = 20
)

// slotSums holds the sums over some sites in one slot.
type slotSums struct {
	// counted and current sum Site.getCounted and Site.getCurrent.
	counted, current lease.PowerRange
	// silent is the power of the silent sites, and held that which the others hold throughout the slot.
	silent, held units.Watts
	// deliveredWh is the energy that the parts deliver within the profile's duration.
	deliveredWh float64
}

func (s *slotSums) add(other *slotSums) {
	s.counted, s.current = addRanges(s.counted, other.counted), addRanges(s.current, other.current)
	s.silent, s.held, s.deliveredWh = s.silent+other.silent, s.held+other.held, s.deliveredWh+other.deliveredWh
}

// scopeSums holds the sums over the sites of a region, or of the fleet.
type scopeSums struct {
	shape shape
	slots []slotSums
	// own sums the weights for shape. fleet sums those of a region's sites for the fleet's shape.
	own, fleet weights
	// unassigned holds, by slot, the scope's power that no silent site delivers.
	unassigned []units.Watts
	siteCount  int
}

// getSpareFraction returns the part of a region's batteries that its own trades leave.
func (s *scopeSums) getSpareFraction() float64 {
	if weight := s.own[s.own.selectLevel()]; weight > 0 {
		return max(1-1/weight, minSpareFraction)
	}
	return 1
}

// Division divides one profile in two passes over the sites: AddSite for each, FinishSurvey, and then AssignPart for
// each. Between the calls, a site's counted power may only fall, other than through AssignPart.
//
// The parts are escrow: a part rises only by what the counted parts leave of the profile. So a part moves by lower,
// confirm, raise, and the fleet never delivers too much, whichever of their versions the sites hold.
type Division struct {
	profile Profile
	// The division treats each of zones like a region.
	zones scopetree.Partition
	// scopes is indexed like Slot.Powers.
	scopes []scopeSums
	// bounds and errors hold the results of Slot.getBounds and hasError, from the end of the survey on.
	bounds []lease.PowerRange
	errors []bool
	// freeWh is the energy that the sites can discharge. undeliverableWh is that of their parts which they cannot.
	freeWh, undeliverableWh float64
}

// NewDivision starts the survey. profile must be one of regionCount regions.
func NewDivision(profile Profile, regionCount int) *Division {
	profile.Slots = slices.Clone(profile.Slots)
	zones := scopetree.Partition{RegionCount: regionCount, Groups: profile.Groups}
	d := &Division{profile: profile, zones: zones, scopes: make([]scopeSums, zones.Len()+1)}
	for scope := range d.scopes {
		d.scopes[scope] = scopeSums{shape: newShape(profile.Slots, scope), slots: make([]slotSums, len(profile.Slots))}
	}
	return d
}

func (d *Division) getFleet() *scopeSums { return &d.scopes[len(d.scopes)-1] }

// getDueEnd returns the end of the part of slot that a loss of contact at the start of the profile would deliver.
func (d *Division) getDueEnd(slot *Slot) time.Duration {
	return max(min(slot.End, d.profile.Slots[0].Start+d.profile.Duration), slot.Start)
}

// AddSite counts a site.
func (d *Division) AddSite(site Site) {
	site.Region = d.zones.FindZone(site.Region)
	region, fleet := &d.scopes[site.Region], d.getFleet()
	if !site.IsSilent {
		region.siteCount, fleet.siteCount = region.siteCount+1, fleet.siteCount+1
		region.own.addScaled(site.computeWeights(&region.shape), 1)
		region.fleet.addScaled(site.computeWeights(&fleet.shape), 1)
		d.freeWh += float64(site.Free) * site.Efficiency
	}
	for index := range d.profile.Slots {
		slot := &d.profile.Slots[index]
		site.skipTo(slot.Start)
		planned, delivered := site.transferEnergy(slot.Start, d.getDueEnd(slot))
		sums := slotSums{counted: site.getCounted(slot), current: site.getCurrent(slot), deliveredWh: delivered}
		if site.IsSilent {
			sums.silent = sums.counted.Min + sums.counted.Max
			d.freeWh += max(delivered, 0)
		} else {
			sums.held = site.getHeld(slot)
		}
		d.undeliverableWh += math.Abs(planned - delivered)
		region.slots[index].add(&sums)
		fleet.slots[index].add(&sums)
	}
}

// listDueScopes returns the range of scopes whose sums in slot show an error. A region's sites may also serve the fleet,
// so a region counts only while the fleet has no power of its own.
func (d *Division) listDueScopes(slot *Slot) (first, end int) {
	if slot.getFleetPower() != 0 {
		return len(d.scopes) - 1, len(d.scopes)
	}
	return 0, len(d.scopes) - 1
}

// getDuePower returns the power that all sites of scope owe in slot.
func (d *Division) getDuePower(slot *Slot, scope int) units.Watts {
	if bounds := slot.getBounds(); scope == len(d.scopes)-1 {
		return bounds.Min + bounds.Max
	}
	return slot.Powers[scope]
}

// Coverage compares the saved parts with the trades, for a loss of contact now. Both energies are magnitudes.
type Coverage struct{ Due, Covered units.WattHours }

// ComputeCoverage follows the last AddSite, and precedes FinishSurvey.
func (d *Division) ComputeCoverage() Coverage {
	coverage, omittedWh := d.computeSlotCoverage(), 0.0
	for index := range d.profile.OmittedSlots {
		slot := &d.profile.OmittedSlots[index]
		for scope, end := d.listDueScopes(slot); scope < end; scope++ {
			omittedWh += math.Abs(d.computeDueWh(slot, scope))
		}
	}
	coverage.Due += units.WattHours(math.Round(omittedWh))
	return coverage
}

func (d *Division) computeDueWh(slot *Slot, scope int) float64 {
	return float64(d.getDuePower(slot, scope)) * (d.getDueEnd(slot) - slot.Start).Hours()
}

// computeSlotCoverage is ComputeCoverage without Profile.OmittedSlots.
func (d *Division) computeSlotCoverage() Coverage {
	var dueWh, coveredWh float64
	for index := range d.profile.Slots {
		slot := &d.profile.Slots[index]
		for scope, end := d.listDueScopes(slot); scope < end; scope++ {
			due := d.computeDueWh(slot, scope)
			delivered := d.scopes[scope].slots[index].deliveredWh * math.Copysign(1, due)
			dueWh, coveredWh = dueWh+math.Abs(due), coveredWh+min(max(delivered, 0), math.Abs(due))
		}
	}
	return Coverage{units.WattHours(math.Round(dueWh)), units.WattHours(math.Round(coveredWh))}
}

// HasExcess reports whether the sites of the survey may hold more than the profile in any slot.
func (d *Division) HasExcess() bool {
	for index := range d.profile.Slots {
		slot := &d.profile.Slots[index]
		for scope := range d.scopes {
			bounds := slot.getBounds()
			if scope < len(d.scopes)-1 {
				bounds = slot.getRegionBounds(scope)
			}
			if bounds.Join(d.scopes[scope].slots[index].counted) != bounds {
				return true
			}
		}
	}
	return false
}

// FinishSurvey takes the energy that only the active standby calls may spend. It reports whether sites hold parts that
// they cannot deliver.
func (d *Division) FinishSurvey(reservedForCalls units.WattHours) (hasUndeliverableParts bool) {
	hasUndeliverableParts = d.undeliverableWh > maxUndeliverableFraction*float64(d.computeSlotCoverage().Due)
	if reservedForCalls > 0 {
		d.trimSales(d.freeWh - float64(reservedForCalls))
	}
	regions, fleet := d.scopes[:len(d.scopes)-1], d.getFleet()
	for region := range regions {
		fleet.own.addScaled(regions[region].fleet, regions[region].getSpareFraction())
	}
	for index, slot := range d.profile.Slots {
		d.bounds, d.errors = append(d.bounds, slot.getBounds()), append(d.errors, d.hasError(index))
		silent := fleet.slots[index].silent
		for region := range regions {
			own := units.LimitAmount(regions[region].slots[index].silent, slot.Powers[region])
			regions[region].unassigned, silent = append(regions[region].unassigned, slot.Powers[region]-own), silent-own
		}
		fleet.unassigned = append(
			fleet.unassigned,
			slot.getFleetPower()-units.LimitAmount(silent, slot.getFleetPower()),
		)
	}
	return hasUndeliverableParts
}

// trimSales lowers the discharge of schedules to spareWh in all, because a call outranks them (D1).
func (d *Division) trimSales(spareWh float64) {
	for index := range d.profile.Slots {
		slot := &d.profile.Slots[index]
		sold := slices.Clone(slot.Powers)
		sold[len(sold)-1] -= slot.CalledPower
		soldWh := float64((&Slot{Powers: sold}).getBounds().Max) * slot.getHours()
		if soldWh > max(spareWh, 0) {
			keptStepCount := units.Watts(trimStepCount * max(spareWh, 0) / soldWh)
			for scope, power := range sold {
				sold[scope] = min(power, power*keptStepCount/trimStepCount)
			}
			sold[len(sold)-1] += slot.CalledPower
			slot.Powers = sold
		}
		spareWh -= soldWh
	}
}

// AssignPart returns the next part of a site in contact that has no Previous, and false if Current may stay.
// With movesParts the site gets its proportion of the profile. Otherwise only a slot with an error changes.
func (d *Division) AssignPart(site Site, movesParts bool) (part lease.OfflineTimetable, isChanged bool) {
	site.Region = d.zones.FindZone(site.Region)
	var buffer [lease.MaxOfflineChangeCount]units.Watts
	powers := buffer[:len(d.profile.Slots)]
	isChanged = d.selectPowers(site, movesParts, powers)
	if slices.ContainsFunc(powers, func(power units.Watts) bool { return power != 0 }) {
		part.Duration = d.profile.Duration
	}
	if !isChanged && part.Duration == site.Current.Duration {
		return lease.OfflineTimetable{}, false
	}
	changes, previous := make(lease.PowerChanges, 0, len(powers)+1), units.Watts(0)
	for index, power := range powers {
		slot := &d.profile.Slots[index]
		site.skipTo(slot.Start)
		current := site.getCurrent(slot)
		for _, sums := range [...]*slotSums{&d.scopes[site.Region].slots[index], &d.getFleet().slots[index]} {
			sums.counted = addRanges(sums.counted, subtractRanges(current.Extend(power), current))
		}
		if power != previous {
			changes, previous = append(changes, lease.PowerChange{Offset: slot.Start, Power: power}), power
		}
	}
	if previous != 0 {
		changes = append(changes, lease.PowerChange{Offset: d.profile.Slots[len(powers)-1].End})
	}
	if part.IsSet() {
		part.Setpoints.Changes = changes
	}
	return part, true
}

// selectPowers sets the site's next power in each slot, and reports whether those differ from Current.
func (d *Division) selectPowers(site Site, movesParts bool, powers []units.Watts) (isChanged bool) {
	region, fleet := &d.scopes[site.Region], d.getFleet()
	ownFraction := region.own.getFraction(site.computeWeights(&region.shape))
	fleetFraction := fleet.own.getFraction(site.computeWeights(&fleet.shape)) * region.getSpareFraction()
	var end time.Duration
	for index := range powers {
		slot := &d.profile.Slots[index]
		site.skipTo(slot.Start)
		current, held := site.getCurrent(slot), site.getHeld(slot)
		desired := site.Power.Clamp(units.Watts(
			ownFraction*float64(region.unassigned[index]) + fleetFraction*float64(fleet.unassigned[index])))
		headroom, isExcess := d.getHeadroom(index, site.Region)
		switch bounds := d.bounds[index]; {
		case movesParts || isExcess:
		case !d.errors[index]:
			desired = held
		case bounds.Min == 0 || bounds.Max == 0: // Lowering another part would only delay the missing power.
			extended := current.Extend(desired)
			desired = extended.Min + extended.Max
		}
		// Without headroom, even a power that the site holds in a part of the slot may not extend to all of it.
		raised := addRanges(current, headroom)
		power := lease.PowerRange{Min: min(raised.Min, 0), Max: max(raised.Max, 0)}.Extend(held).Clamp(desired)
		tolerance := power.Abs() / toleranceDivisor / 2
		isChanged = isChanged || isExcess && spanPower(power).Join(current) != spanPower(power) ||
			(power-held).Abs() > tolerance || current.Max-current.Min > power.Abs()+tolerance
		powers[index], end = power, slot.End
	}
	return isChanged || site.Current.Setpoints.GetRange(end) != (lease.PowerRange{})
}

// getHeadroom returns what the counted parts leave for region in the slot at index. A bound that they exceed has the
// opposite sign. isExcess is true if the newest parts alone exceed the trades there.
func (d *Division) getHeadroom(index, region int) (headroom lease.PowerRange, isExcess bool) {
	slot := &d.profile.Slots[index]
	headroom = lease.PowerRange{Min: math.MinInt64, Max: math.MaxInt64}
	limit := func(bounds lease.PowerRange, sums *slotSums) {
		left := subtractRanges(bounds, sums.counted)
		headroom = lease.PowerRange{Min: max(headroom.Min, left.Min), Max: min(headroom.Max, left.Max)}
		isExcess = isExcess || bounds.Join(sums.current) != bounds
	}
	limit(d.bounds[index], &d.getFleet().slots[index])
	limit(slot.getRegionBounds(region), &d.scopes[region].slots[index])
	return headroom, isExcess
}

// hasError reports whether the parts miss a scope's power in the slot at index. Each site rounds by up to a watt.
func (d *Division) hasError(index int) bool {
	slot := &d.profile.Slots[index]
	for scope, end := d.listDueScopes(slot); scope < end; scope++ {
		due, sums := d.getDuePower(slot, scope), &d.scopes[scope].slots[index]
		if (due - sums.silent - sums.held).Abs() > max(
			due.Abs()/toleranceDivisor,
			units.Watts(d.scopes[scope].siteCount),
		) {
			return true
		}
	}
	return false
}
