package capability

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// Limit names what keeps a scope from selling more.
type Limit uint8

// Values of Limit.
const (
	// LimitPower is the batteries' rated power.
	LimitPower Limit = iota
	// LimitMeter is the import or export limit of the grid connections.
	LimitMeter
	// LimitEnergy is the charge above the floors, or the room below the capacity.
	LimitEnergy
	// LimitRaise is the charge that a temporary raise of client reserves needs.
	LimitRaise
	// LimitSoldPower and LimitSoldEnergy are what calls, schedules and orders need at the same time, and at any time.
	LimitSoldPower
	LimitSoldEnergy
	// LimitScope is a limit on the summed power of a scope (G2).
	LimitScope
	limitCount
)

// Window is a future time in a scope, divided into intervals. The last interval may be shorter than Step.
type Window struct {
	// Scope is a scope index.
	Scope      int
	Start, End fleet.UnixMilli
	Step       time.Duration
}

// Offer is the most power that a new schedule can sell in one direction. Its powers are negative for a charge.
type Offer struct {
	Power units.Watts
	// PeakSafePower is the part of Power that raises no client's demand peak.
	PeakSafePower units.Watts
	// Cost is what the sites' plans would lose at Power, by their marginal costs and demand charges.
	Cost  float64
	Limit Limit
	// Binding is the claim behind Limit. It is nil if the equipment binds.
	Binding *position.Claim
}

// IntervalOffers holds the offers for one interval, if nothing else in its window is sold.
type IntervalOffers struct {
	Start, End fleet.UnixMilli
	Up, Down   Offer
}

// direction is the index of a side in an offer.
type direction int

const (
	discharge direction = iota
	charge
)

func (d direction) getSign() float64 { return float64(1 - 2*d) }

// period is a range of slots for which offers are computed.
type period struct{ first, end int }

// ComputeOffers returns the offers for each interval of window, and for a constant power throughout it.
// AdmitSchedule accepts the latter. The former are estimates if there are other claims, which it may divide
// differently.
func (f *Fleet) ComputeOffers(window Window) (intervals []IntervalOffers, block IntervalOffers) {
	f.includeScopes(window.Scope)
	var boundaries []fleet.UnixMilli
	for start := window.Start; start < window.End; start = start.Add(window.Step) {
		intervals = append(intervals, IntervalOffers{Start: start, End: min(start.Add(window.Step), window.End)})
		boundaries = append(boundaries, start)
	}
	all := append(intervals, IntervalOffers{Start: window.Start, End: window.End})
	boundaries = append(boundaries, window.End)
	claims := f.Position.GetPlanned()
	firmOffers := f.sumOffers(f.solveClaims(claims, firm, boundaries...), window.Scope, all)
	safeOffers := f.sumOffers(f.solveClaims(claims, peakSafe, boundaries...), window.Scope, all)
	for _, side := range []direction{discharge, charge} {
		request := window.newBlock(units.Watts(side.getSign()), window.End)
		if isOpposed := request.addTo(claims).SelectOpposedOuter(window.Scope); isOpposed != nil {
			alone := f.solveClaims(claims.Remove(isOpposed), firm, boundaries...)
			limitOffers(firmOffers, f.sumOffers(alone, window.Scope, all), side)
		}
		f.refineBlock(window, side, firmOffers)
		for index := range all {
			offer, safePower := &firmOffers[index][side], safeOffers[index][side].Power
			offer.PeakSafePower = units.Watts(side.getSign()) * min(safePower.Abs(), offer.Power.Abs())
			offer.Binding = findBinding(claims, window.Scope, all[index].Start, side, offer.Limit)
		}
	}
	for index := range all {
		all[index].Up, all[index].Down = firmOffers[index][discharge], firmOffers[index][charge]
	}
	return all[:len(intervals)], all[len(intervals)]
}

// limitOffers replaces one side of each of offers with that of limits, if it has less power.
func limitOffers(offers, limits [][2]Offer, side direction) {
	for index := range offers {
		if limit := limits[index][side]; limit.Power.Abs() < offers[index][side].Power.Abs() {
			offers[index][side] = limit
		}
	}
}

// refineBlock replaces the power of the last of offers with the most that AdmitSchedule accepts. The sum over sites
// is too low if their limits vary, because they can then take turns.
func (f *Fleet) refineBlock(window Window, side direction, offers [][2]Offer) {
	block := &offers[len(offers)-1][side]
	var bound units.Watts
	for index := range f.cohorts {
		if sum := &f.cohorts[index]; scopetree.Contains(window.Scope, sum.Region) {
			bound += units.Watts(side.getSign()) * (sum.Power.Max - sum.Power.Min)
		}
	}
	if bound == 0 {
		return
	}
	estimate := float64(block.Power) / float64(bound)
	power := scalePower(bound, f.searchBlock(window, bound, estimate))
	block.Cost *= float64(power.Abs()) / float64(max(block.Power.Abs(), 1))
	block.Power = power
}

// newBlock returns a request for a constant power from the window's start.
func (w Window) newBlock(power units.Watts, end fleet.UnixMilli) Sale {
	return Sale{Scope: w.Scope, Intervals: []fleet.ScheduleInterval{{Start: w.Start, End: end, Power: power}}}
}

// findBinding returns the first claim from start on that sets limit for a sale in scope, or nil.
func findBinding(
	claims position.Position, scope int, start fleet.UnixMilli, side direction, limit Limit,
) *position.Claim {
	index := slices.IndexFunc(claims.Claims, func(claim position.Claim) bool {
		switch {
		case claim.End <= start || !claim.Concerns(scope):
			return false
		case limit == LimitSoldPower || limit == LimitSoldEnergy:
			return claim.Kind == position.KindCall || claim.Kind == position.KindCapacity ||
				claim.Kind.HasPower() && side.getSign()*float64(claim.Power) > 0
		case limit == LimitEnergy:
			return side == discharge && claim.Kind == position.KindCommitment && claim.Energy > 0
		default:
			return limit == LimitRaise && claim.Kind == position.KindRaise
		}
	})
	if index < 0 && limit == LimitEnergy {
		return findBinding(claims, scope, start, side, LimitSoldEnergy)
	}
	if index < 0 {
		return nil
	}
	return &claims.Claims[index]
}

// FindLongestDuration returns the longest time from the start of window, and within it, for which power can be sold.
func (f *Fleet) FindLongestDuration(window Window, power units.Watts) time.Duration {
	f.includeScopes(window.Scope)
	length := (window.End - window.Start).GetOffset()
	failure := f.findFailure(window.newBlock(power, window.End), firm)
	if failure == nil {
		return length
	}
	scaleLength := func(fraction float64) time.Duration {
		return time.Duration(fraction * float64(length)).Truncate(time.Second)
	}
	estimate := float64(failure.at-window.Start) / float64(window.End-window.Start)
	return scaleLength(searchFraction(estimate, func(fraction float64) bool {
		return f.findFailure(window.newBlock(power, window.Start.Add(scaleLength(fraction))), firm) == nil
	}))
}

// offerSum adds up the sites' parts of an Offer.
type offerSum struct {
	power, cost float64
	// lossByLimit holds the rated power that each limit takes from the offer.
	lossByLimit [limitCount]units.Watts
}

// sumOffers returns, for each of intervals and each direction, the constant power that the sites of scope can add
// to solved without taking anything from a later slot.
func (f *Fleet) sumOffers(solved *solution, scope int, intervals []IntervalOffers) [][2]Offer {
	periods, sums := make([]period, len(intervals)), make([][2]offerSum, len(intervals))
	for index, interval := range intervals {
		periods[index] = period{solved.countSlotsBefore(interval.Start), solved.countSlotsBefore(interval.End)}
	}
	var steps []energyplan.Step
	for cohortIndex := range f.cohorts {
		site := &f.cohorts[cohortIndex]
		if site.OnlyRecharges || !scopetree.Contains(scope, site.Region) {
			continue
		}
		steps = solved.plan.TraceBattery(cohortIndex, false, steps)
		for index, slots := range periods {
			for side := range sums[index] {
				if solved.keepsPeaks && direction(side) == charge &&
					isUnderInnerDischarge(solved.slots[slots.first:slots.end], scope, site.Region) {
					continue // Dispatch exceeds the other sites' demand limits before it cancels that discharge.
				}
				sums[index][side].addCohort(
					site,
					direction(side),
					solved.slots[slots.first:slots.end],
					steps[slots.first:],
					func(current *slot) float64 { return f.getCeiling(current, cohortIndex)[side] },
				)
			}
		}
	}
	offers := make([][2]Offer, len(intervals))
	for index := range offers {
		for side, sum := range sums[index] {
			sign := direction(side).getSign()
			offers[index][side] = Offer{
				Power: units.Watts(sign * sum.power / solved.targetFactor),
				Cost:  sum.cost / solved.targetFactor,
				Limit: Limit(slices.Index(sum.lossByLimit[:], slices.Max(sum.lossByLimit[:]))),
			}
		}
	}
	return offers
}

// isUnderInnerDischarge reports whether, in one of slots, the sites of siteScope discharge for a target inside scope.
func isUnderInnerDischarge(slots []slot, scope, siteScope int) bool {
	return slices.ContainsFunc(slots, func(current slot) bool {
		target := dispatch.FindSteeringTarget(current.targets, siteScope)
		return target != nil && target.Power > 0 && target.Region != scope && scopetree.Contains(scope, target.Region)
	})
}

func (s *solution) countSlotsBefore(at fleet.UnixMilli) int {
	count, _ := slices.BinarySearchFunc(s.slots, at, func(current slot, at fleet.UnixMilli) int {
		return int(current.start - at)
	})
	return count
}

// addCohort adds the most constant power that site can add throughout slots. steps starts with the first of them.
func (o *offerSum) addCohort(
	site *cohort,
	side direction,
	slots []slot,
	steps []energyplan.Step,
	getCeiling func(*slot) float64,
) {
	power, binding, sign := math.Inf(1), LimitPower, side.getSign()
	applyLimit := func(limit Limit, bound float64) {
		if sign*bound < power-1 {
			power, binding = sign*bound, limit
		}
	}
	var hours, soldDrain float64
	battery := site.getBattery()
	for index := range slots {
		current, step := &slots[index], &steps[index]
		hours += current.hours
		soldDrain += battery.ComputeDrain(step.Power, current.hours)
		rating, meter, start := site.Power.Max, step.MaxPower, steps[0].Before.High
		required := max(step.Required.Low, step.Floor+step.KeptEnergy)
		end, raised := min(step.ShareChange, step.Floor), step.Floor
		held := step.GetHeldPower().High
		if side == charge {
			held = step.GetHeldPower().Low
			rating, meter, start = site.getMinPower(), step.MinPower, steps[0].Before.Low
			end, raised, required = site.getUsableCapacity(), site.getUsableCapacity(), step.Required.High
		}
		// A sale in the other direction extends the limits of the equipment.
		opposedPower, opposedDrain := sign*min(sign*step.Power, 0), sign*min(sign*soldDrain, 0)
		applyLimit(LimitPower, float64(rating)-opposedPower)
		applyLimit(LimitScope, sign*getCeiling(current)-opposedPower)
		applyLimit(LimitMeter, meter+held-opposedPower)
		applyLimit(LimitEnergy, battery.ComputePower(start-opposedDrain-end, hours))
		applyLimit(LimitRaise, battery.ComputePower(start-opposedDrain-raised, hours))
		applyLimit(LimitSoldPower, meter-step.Power)
		applyLimit(LimitSoldEnergy, battery.ComputePower(start-soldDrain-required, hours))
		if side == charge && current.hasCall {
			applyLimit(LimitSoldPower, 0) // The call would displace the sale.
		}
	}
	power = max(power, 0)
	o.power += power
	o.lossByLimit[binding] += max(-site.Power.Min-units.Watts(power), 0) + 1
	var addedPeakCost float64
	for index := range slots {
		sold := steps[index].Power
		energyCost, peakCost := site.computeCosts(&slots[index], sold+sign*power)
		if steps[index].HasTarget {
			soldEnergyCost, soldPeakCost := site.computeCosts(&slots[index], sold)
			energyCost, peakCost = energyCost-soldEnergyCost, peakCost-soldPeakCost
		}
		o.cost += energyCost
		addedPeakCost = clamp(peakCost, addedPeakCost, math.MaxFloat64) // Only the highest peak is billed.
	}
	o.cost += addedPeakCost
}

// computeCosts returns what the plans of the cohort's sites lose if it runs at power in a slot.
func (s *cohort) computeCosts(current *slot, power float64) (energyCost, peakCost float64) {
	if s.Outlook == nil {
		return 0, 0
	}
	planned, powerKW := s.Outlook.GetSlot(current.outlookSlot), power/s.outlookScale/float64(units.Kilowatt)
	if excessKW := float64(planned.LoadKW-planned.DemandLimitKW) - powerKW; excessKW > 0 {
		peakCost = s.outlookScale * excessKW * float64(planned.PeakCostPerKW)
	}
	extraKWh := s.outlookScale * (powerKW - float64(planned.PowerKW)) * current.hours
	if extraKWh > 0 {
		return extraKWh * float64(planned.DischargeCostPerKWh), peakCost
	}
	return -extraKWh * float64(planned.ChargeCostPerKWh), peakCost
}
