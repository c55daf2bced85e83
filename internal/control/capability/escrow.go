package capability

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// allowanceHorizon and maxAllowanceSlotCount bound the slots for which an Escrow holds allowances.
	allowanceHorizon      = 3 * time.Minute
	maxAllowanceSlotCount = 16
	// preparationFraction leaves a site time to make up for a lost contact or an unexpected load.
	preparationFraction = 0.8
)

// Escrow says what each site must keep so that the fleet can deliver its claims (D4). It is immutable.
type Escrow struct {
	// Risks lists the schedules that the sites cannot deliver even without the margin.
	Risks []fleet.ScheduleRisk
	// OverridesDemandLimits is true if the claims do not fit under the demand limits of the sites' plans.
	OverridesDemandLimits bool
	// Holdings lists what no reserve share may take.
	Holdings []Holding

	revision uint64
	sites    []Site
	solution *solution
	// allowances is indexed like the first of solution.slots.
	allowances [][]Allowance
	// fitting is the newest division, up to this one, that had the whole margin. It is nil if there was none.
	fitting *division
}

// division is a solution with the sites for which it was found.
type division struct {
	sites    []Site
	solution *solution
}

// Holding is the part of a site's battery that its part of all claims needs.
type Holding struct {
	Site units.SiteIndex
	// Energy is the most that the site must have above its floor at any time, after losses.
	Energy units.WattHours
	// MaxFloor is the highest floor that leaves enough capacity, which a sold charge needs too.
	MaxFloor units.WattHours
}

// Allowance is the power that leaves a site enough charge, and enough room, for its part of all claims.
type Allowance struct {
	Site  units.SiteIndex
	Power lease.PowerRange
}

// ComputeEscrow divides the fleet's claims among its sites. previous may be nil.
func (f *Fleet) ComputeEscrow(previous *Escrow) *Escrow {
	escrow := &Escrow{revision: f.Claims.GetSchedules().Revision, sites: f.Sites}
	escrow.solution = f.solveClaims(f.Claims, peakSafe)
	if len(escrow.solution.shortfalls) > 0 {
		escrow.solution, escrow.OverridesDemandLimits = f.solveClaims(f.Claims, firm), true
	}
	makesRoom := f.hasSoldCharge()
	escrow.allowances, escrow.Holdings = escrow.computeAllowances(escrow.solution.traceSite, makesRoom)
	schedules := f.Claims.GetSchedules().Open
	switch {
	case len(escrow.solution.shortfalls) == 0:
		escrow.fitting = &division{f.Sites, escrow.solution}
	case len(schedules) > 0:
		if previous != nil && makesRoom {
			escrow.keepDivision(previous.fitting)
		}
		// Sites keep as much of the margin as they can, but a schedule is at risk only if it falls short without one.
		expected := f.solveClaims(f.Claims, exact)
		escrow.Risks = expected.listRisks(schedules)
		needed, _ := escrow.computeAllowances(expected.traceSite, makesRoom)
		escrow.narrowAllowances(needed)
	}
	return escrow
}

// keepDivision returns to an earlier division of the same claims. With both directions, the solver is not optimal: it
// can fail from a state that one of its own solutions permitted, and which that solution still serves.
func (e *Escrow) keepDivision(earlier *division) {
	if earlier == nil {
		return
	}
	passedCount := max(len(earlier.solution.slots)-len(e.solution.slots), 0)
	isSameSlot := func(x, y slot) bool { return x.isSolvedLike(&y) }
	if !slices.EqualFunc(earlier.solution.slots[passedCount:], e.solution.slots, isSameSlot) {
		return
	}
	newest := e.allowances
	e.fitting = earlier
	e.allowances, _ = e.computeAllowances(func(site *Site, steps []siteStep) []siteStep {
		old := findSite(earlier.sites, site.Index)
		if old == nil || old.Floor != site.Floor {
			return e.solution.traceSite(site, steps)
		}
		return slices.Delete(earlier.solution.traceSite(old, steps), 0, passedCount)
	}, true)
	e.narrowAllowances(newest)
}

// findSite returns the element of sites with the given Index, or nil.
func findSite(sites []Site, index units.SiteIndex) *Site {
	position, exists := slices.BinarySearchFunc(sites, index, func(site Site, index units.SiteIndex) int {
		return cmp.Compare(site.Index, index)
	})
	if !exists {
		return nil
	}
	return &sites[position]
}

// hasSoldCharge reports whether a schedule has yet to charge.
func (f *Fleet) hasSoldCharge() bool {
	isCharge := func(interval fleet.ScheduleInterval) bool { return interval.Power < 0 }
	return slices.ContainsFunc(f.Claims.GetSchedules().Open, func(schedule fleet.Schedule) bool {
		return slices.ContainsFunc(schedule.ListRemaining(f.Claims.Time), isCharge)
	})
}

// listRisks returns the first shortfall within each of schedules that has one.
func (s *solution) listRisks(schedules []fleet.Schedule) (risks []fleet.ScheduleRisk) {
	for _, schedule := range schedules {
		for _, found := range s.shortfalls {
			if _, isSold := schedule.FindPower(found.at); isSold && found.target.Region == schedule.Scope {
				risks = append(risks,
					fleet.ScheduleRisk{Schedule: schedule.ID, At: found.at, Shortfall: found.missing.Abs()})
				break
			}
		}
	}
	return risks
}

// narrowAllowances makes the sites without a target also prepare for another division of the claims, as far as
// their allowances permit.
func (e *Escrow) narrowAllowances(needed [][]Allowance) {
	for index, allowances := range e.allowances {
		for position := range allowances {
			if e.solution.slots[index].targetByRegion[e.sites[position].Region] == noTarget {
				power, bounds := &allowances[position].Power, needed[index][position].Power
				*power = power.ClampRange(bounds)
			}
		}
	}
}

// computeAllowances lets each site go to either end of its prepared range in every slot. So the allowances of a later
// slot hold whatever the site did within those of the earlier ones. A site keeps its room for any later charge, but
// discharges to make room only if makesRoom, which an order alone does not justify.
func (e *Escrow) computeAllowances(
	traceSite func(*Site, []siteStep) []siteStep, makesRoom bool,
) (bySlot [][]Allowance, holdings []Holding) {
	s, sites := e.solution, e.sites
	for index := range min(len(s.slots), maxAllowanceSlotCount) {
		if s.slots[index].start < s.slots[0].start.Add(allowanceHorizon) {
			bySlot = append(bySlot, make([]Allowance, len(sites)))
		}
	}
	var steps []siteStep
	for position := range sites {
		site := &sites[position]
		steps = traceSite(site, steps)
		holdings = append(holdings, s.computeHolding(site, steps))
		s.prepareEarly(site, steps)
		state := reach{site.getEnergy(), site.getEnergy()}
		for index, allowances := range bySlot {
			required, hours := steps[index].required, s.slots[index].hours
			if required.low == 0 {
				state.low = max(state.low, 0) // No sale makes a site below its floor charge.
			}
			power := lease.PowerRange{
				Min: site.Power.Clamp(units.Watts(site.computePower(state.high-required.high, hours))),
				Max: site.Power.Clamp(units.Watts(site.computePower(state.low-required.low, hours))),
			}
			power.Min = min(power.Min, power.Max)
			if !makesRoom {
				power.Min = min(power.Min, 0)
			}
			allowances[position] = Allowance{Site: site.Index, Power: power}
			state.low -= site.computeDrain(float64(power.Max), hours)
			state.high -= site.computeDrain(float64(power.Min), hours)
		}
	}
	return bySlot, holdings
}

// prepareEarly narrows the required ranges of steps, as far as the site can reach them, so that preparing for a target
// needs only preparationFraction of its power.
func (s *solution) prepareEarly(site *Site, steps []siteStep) {
	for index := len(steps) - 1; index > 0; index-- {
		step, required := &steps[index], &steps[index-1].required
		early := site.computeRequiredBefore(step, s.slots[index].hours, preparationFraction)
		required.low = clamp(min(early.low, step.before.high), required.low, required.high)
		required.high = clamp(max(early.high, step.before.low), required.low, required.high)
	}
}

func (s *solution) computeHolding(site *Site, steps []siteStep) Holding {
	energy, spareCapacity := 0.0, site.getUsableCapacity()
	if len(s.shortfalls) > 0 {
		spareCapacity = 0 // Another division of the claims may need it to regain the margin.
	}
	for index := range steps {
		required, drain := steps[index].required, site.computeDrain(steps[index].power, s.slots[index].hours)
		energy = max(energy, required.low+drain)
		spareCapacity = min(spareCapacity, required.high-required.low, required.high+drain)
	}
	return Holding{site.Index, units.WattHours(energy * site.Efficiency), site.Floor + units.WattHours(spareCapacity)}
}

// ListAllowances returns the allowances at the given time. It returns nil after the time that e covers.
func (e *Escrow) ListAllowances(at fleet.UnixMilli) []Allowance {
	for index, allowances := range e.allowances {
		if at < e.solution.slots[index].end {
			return allowances
		}
	}
	return nil
}

// GetRevision returns the fleet.ScheduleBook.Revision for which e was computed, or 0 if e is nil.
func (e *Escrow) GetRevision() uint64 {
	if e == nil {
		return 0
	}
	return e.revision
}

// CountSteps returns the product of the sites and the slots, to which the time of ComputeEscrow is proportional.
func (e *Escrow) CountSteps() int { return len(e.sites) * len(e.solution.slots) }

// Duty is a site's part of the claims in one interval.
type Duty struct {
	// MinCharge is the charge that the site must have at the end of the interval. It is zero if nothing is sold.
	MinCharge units.WattHours
	// IsSold is true if the site is under a target throughout the interval. Power is then its mean power.
	IsSold bool
	Power  units.Watts
}

// ListDuties returns a site's duties in count intervals of length step from start, or nil if it has none.
// e may be nil.
func (e *Escrow) ListDuties(index units.SiteIndex, start fleet.UnixMilli, step time.Duration, count int) []Duty {
	if e == nil {
		return nil
	}
	site := findSite(e.sites, index)
	if site == nil {
		return nil
	}
	duties, soldTimes := make([]Duty, count), make([]time.Duration, count)
	steps := e.solution.traceSite(site, nil)
	e.solution.prepareEarly(site, steps)
	for slotIndex, traced := range steps {
		current := &e.solution.slots[slotIndex]
		last := min(int(((current.end-start).GetOffset()-1)/step), count-1)
		for dutyIndex := max(int((current.start-start).GetOffset()/step), 0); dutyIndex <= last; dutyIndex++ {
			duty, end := &duties[dutyIndex], start.Add(time.Duration(dutyIndex+1)*step)
			from := max(end.Add(-step), e.solution.slots[0].start)
			overlap := max(min(end, current.end)-max(from, current.start), 0).GetOffset()
			lowestPower := traced.minPower
			if traced.hasTarget {
				soldTimes[dutyIndex] += overlap
				duty.IsSold = soldTimes[dutyIndex] == (end - from).GetOffset()
				duty.Power += units.Watts(traced.power * float64(overlap) / float64((end - from).GetOffset()))
				lowestPower = traced.power
			}
			energy := traced.required.low + site.computeDrain(lowestPower, (current.end-end).GetOffset().Hours())
			if end <= current.end && energy > 0 {
				duty.MinCharge = site.Floor + units.WattHours(energy)
			}
		}
	}
	return duties
}
