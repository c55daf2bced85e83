package claimcheck

import (
	"cmp"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// delivery is what the batteries gave one sale or call, by the rules of settlement. Its energies are magnitudes.
type delivery struct {
	// The claim runs from the step first to before the step end.
	first, end int
	dueWh      float64
	// missingWh holds the energy that each step lacked, from first on. It omits what an order displaced.
	missingWh []float64
	// displacedWh is what orders replaced, and suspendedWh the part of missingWh that the position showed as
	// displaced by a call.
	displacedWh, suspendedWh float64
	// exceededWh is what the scope of a sale ran beyond its target, as in a purchase beside a forced recharge.
	exceededWh float64
	// overcreditedWh is what the rules of settlement gave a sale beyond the bound of boundSalePower.
	overcreditedWh float64
	// toleranceWh is 1% of dueWh, and two steps of the highest power, by which the model can start and end late.
	toleranceWh float64
}

func (d *delivery) sumMissing() (energyWh float64) {
	for _, missingWh := range d.missingWh {
		energyWh += missingWh
	}
	return energyWh
}

// findShortStep returns the step in which the missing energy comes to exceed the tolerance, or -1.
func (d *delivery) findShortStep() int {
	var energyWh float64
	for offset, missingWh := range d.missingWh {
		if energyWh += missingWh; energyWh > d.toleranceWh {
			return d.first + offset
		}
	}
	return -1
}

// measureDelivery measures the accepted request of a schedule or a call.
func (r *run) measureDelivery(accepted *request) delivery {
	if accepted.change.PlaceCall != nil {
		return r.measureCall(accepted)
	}
	return r.measureSale(accepted)
}

func (s *sample) findClaim(kind position.Kind, id uint64) int {
	return slices.IndexFunc(s.claims, func(claim position.Claim) bool { return claim.Kind == kind && claim.ID == id })
}

func (r *run) measureSale(accepted *request) delivery {
	intervals := accepted.change.SetSchedule.Intervals
	d := delivery{first: convertToStep(intervals[0].Start), end: convertToStep(intervals[len(intervals)-1].End)}
	d.missingWh = make([]float64, d.end-d.first)
	for _, interval := range intervals {
		dueWh := convertToEnergy(interval.Power.Abs())
		d.toleranceWh = max(d.toleranceWh, 2*dueWh)
		for step := convertToStep(interval.Start); step < min(convertToStep(interval.End), len(r.samples)); step++ {
			s, missingWh := &r.samples[step], dueWh
			if index := s.findClaim(position.KindSchedule, uint64(accepted.result.Schedule)); index >= 0 {
				switch displacer := position.FindDisplacer(s.claims, &s.claims[index]); {
				case displacer == nil:
					missingWh = convertToEnergy(s.computeSaleShortfall(index).Abs())
					d.overcreditedWh += max(dueWh-missingWh-convertToEnergy(s.boundSalePower(&s.claims[index])), 0)
					excess := limitToDirection(-s.getTargetError(s.claims[index].Scope), interval.Power)
					d.exceededWh += convertToEnergy(excess.Abs())
				case displacer.Kind == position.KindOrder:
					d.displacedWh, missingWh = d.displacedWh+dueWh, 0
				default:
					d.suspendedWh += dueWh
				}
			}
			d.dueWh, d.missingWh[step-d.first] = d.dueWh+dueWh, missingWh
		}
	}
	d.toleranceWh += d.dueWh / 100
	return d
}

// computeSaleShortfall returns the power that the sale s.claims[index] lacks. As in settlement, the calls take their
// power first, also from the regions' sales.
func (s *sample) computeSaleShortfall(index int) units.Watts {
	shortfalls := position.ComputeSaleShortfalls(s.claims, scopetree.ByRegion(s.regionPower))
	var calledPower, soldPower, regionalPower units.Watts
	for other, claim := range s.claims {
		switch delivered := claim.Power - shortfalls[other]; {
		case claim.Kind == position.KindCall:
			calledPower += claim.Power
		case position.FindDisplacer(s.claims, &claim) != nil:
		case claim.Kind == position.KindOrder && claim.Scope == dispatch.FleetRegion:
			return shortfalls[index] // That order includes the regions' sales (D4).
		case claim.Kind != position.KindSchedule:
		case claim.Scope != dispatch.FleetRegion && delivered > 0:
			soldPower, regionalPower = soldPower+delivered, regionalPower+delivered
		default:
			soldPower += delivered
		}
	}
	delivered := s.claims[index].Power - shortfalls[index]
	if calledPower == 0 || s.claims[index].Scope == dispatch.FleetRegion || delivered <= 0 {
		return shortfalls[index]
	}
	taken := units.LimitAmount(calledPower+soldPower-s.sumPower(), regionalPower)
	return shortfalls[index] + units.Watts(float64(taken)*float64(delivered)/float64(regionalPower))
}

// boundSalePower returns the most that the batteries can have given sale, as a magnitude: the power of its scope, and
// what opposite claims can have offset there. It uses no code of the product, unlike computeSaleShortfall.
func (s *sample) boundSalePower(sale *position.Claim) (bound units.Watts) {
	sign, isFleetSale := units.Watts(cmp.Compare(sale.Power, 0)), sale.Scope == dispatch.FleetRegion
	hasOwnClaim := map[int]bool{}
	for _, claim := range s.claims {
		if claim.Kind.HasPower() && (isFleetSale || claim.Scope == sale.Scope || claim.Scope == dispatch.FleetRegion) {
			bound, hasOwnClaim[claim.Scope] = bound+max(-sign*claim.Power, 0), true
		}
	}
	for region, power := range s.regionPower {
		switch {
		case isFleetSale && hasOwnClaim[region]: // Its power against the sale is the error of that claim.
			bound += max(sign*power, 0)
		case isFleetSale || region == sale.Scope:
			bound += sign * power
		}
	}
	return max(bound, 0)
}

// getCallSteps returns the steps in which an accepted call is due.
func getCallSteps(accepted *request) (first, end int) {
	call := accepted.change.PlaceCall
	first = convertToStep(max(call.Start, accepted.result.Time))
	return first, first + countSteps(call.Duration)
}

// measureCall gives the fleet's discharge to the running calls first, in proportion to their power.
func (r *run) measureCall(accepted *request) delivery {
	var d delivery
	d.first, d.end = getCallSteps(accepted)
	dueWh, calls := convertToEnergy(accepted.change.PlaceCall.Power), r.listAccepted()
	calls = slices.DeleteFunc(calls, func(other *request) bool { return other.change.PlaceCall == nil })
	for step := d.first; step < min(d.end, len(r.samples)); step++ {
		var calledPower units.Watts
		for _, call := range calls {
			if first, end := getCallSteps(call); first <= step && step < end {
				calledPower += call.change.PlaceCall.Power
			}
		}
		fraction := float64(units.LimitAmount(r.samples[step].sumPower(), calledPower)) / float64(calledPower)
		d.dueWh, d.missingWh = d.dueWh+dueWh, append(d.missingWh, dueWh*(1-fraction))
	}
	d.toleranceWh = d.dueWh/100 + 2*dueWh
	return d
}

// getTargetError returns the target of scope less the power that serves it. The fleet's calls and sales precede a
// region's order.
func (s *sample) getTargetError(scope int) units.Watts {
	target := dispatch.FindTarget(position.ComputeTargets(s.claims), scope)
	if scope == dispatch.FleetRegion {
		return target.Power - s.sumPower()
	}
	return target.Power - position.ComputeSettledPowers(s.claims, scopetree.ByRegion(s.regionPower)).Sum(scope)
}

// getMissingPower returns what the true power of scope lacks of its target, in that target's direction. A region lacks
// no more than the fleet does, because it may carry an opposite claim of the fleet.
func (s *sample) getMissingPower(targets []dispatch.Target, scope int) units.Watts {
	target, total := dispatch.FindTarget(targets, scope), dispatch.FindTarget(targets, dispatch.FleetRegion)
	switch {
	case target == nil:
		return 0
	case scope == dispatch.FleetRegion:
		return limitToDirection(target.Power-s.sumPower(), target.Power)
	case total == nil:
		return limitToDirection(target.Power-s.regionPower[scope], target.Power)
	}
	missing := limitToDirection(target.Power-s.regionPower[scope], target.Power)
	return units.LimitAmount(missing, total.Power-s.sumPower())
}

// limitToDirection returns power if it has the sign of direction, and otherwise 0.
func limitToDirection(power, direction units.Watts) units.Watts {
	if direction == 0 || math.Signbit(float64(power)) != (direction < 0) {
		return 0
	}
	return power
}

func isAnyChange(*fleet.Change) bool { return true }

// isReserveChange reports whether change can raise a floor or the commitment.
func isReserveChange(change *fleet.Change) bool {
	return change.SetReserves != nil || change.StartRaise != nil || change.SetSettings != nil
}

// outranksSales reports whether change may take sold energy (D1, D4).
func outranksSales(change *fleet.Change) bool {
	return isReserveChange(change) || change.PlaceCall != nil ||
		change.PlaceOrder != nil && change.PlaceOrder.TakesSoldEnergy
}
