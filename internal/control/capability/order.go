package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minDeliveryTime is the time for which sites must hold a power for it to count as deliverable.
	minDeliveryTime = time.Minute
	// rampSlotCount divides the time in which the floor of a raise rises under an order.
	rampSlotCount = 32
	// maxEstimateWork is the energyplan.Plan.Work that an estimate spends on exact solutions. Other answers wait for it.
	maxEstimateWork = maxSearchWork / 3
)

// OrderEstimate is what the fleet can deliver of an order, without a margin.
type OrderEstimate struct {
	// Power is the part of the order's power that can be delivered at its start, and Duration the time for which it
	// lasts, at most until the order's end.
	Power    units.Watts
	Duration time.Duration
	// IsComplete is true if the whole power lasts until the order's end.
	IsComplete bool
	// YieldsToSales is true if Duration ends where the order would begin to take the energy of a schedule or of an
	// announced call.
	YieldsToSales bool
	// IsApproximate is true if the outcome depends on decisions that the plan cannot predict.
	IsApproximate bool
}

// EstimateOrder returns the estimate for an open order. It returns false for any other order, and for one that starts
// after fleet.ScheduleHorizon.
func (f *Fleet) EstimateOrder(id fleet.OrderID) (OrderEstimate, bool) {
	f.includeScopes()
	estimator := f.withhold(f.listWithholdings(nil))
	estimator.work = 0
	defer func() { f.work += estimator.work }()
	return estimator.estimateServedOrder(id)
}

// estimateServedOrder is EstimateOrder for a copy of a fleet, which it modifies.
func (f *Fleet) estimateServedOrder(id fleet.OrderID) (OrderEstimate, bool) {
	claims, horizonEnd := f.Position.GetPlanned(), f.Position.Time.Add(fleet.ScheduleHorizon)
	isOrder := func(claim position.Claim) bool { return claim.Kind == position.KindOrder && claim.ID == uint64(id) }
	index := slices.IndexFunc(claims.Claims, isOrder)
	if index < 0 || claims.Claims[index].Start >= horizonEnd {
		return OrderEstimate{}, false
	}
	order := claims.Claims[index]
	start, end := max(order.Start, claims.Time), min(order.End, horizonEnd)
	// Sites discharge ahead only to make room for a sold charge.
	f.keepsCharge = order.Power < 0 && !f.Position.HasSoldCharge()
	var solved *solution
	rampTimes := listRampTimes(claims, start, end)
	findShortfall := func(power units.Watts, extra ...fleet.UnixMilli) *shortfall {
		edited := claims.Edit(func(claim *position.Claim) {
			if isOrder(*claim) {
				claim.Power = power
			}
		})
		f.limitWork()
		solved = f.solveWithPresentLoad(edited, exact, end, slices.Concat(extra, rampTimes)...)
		first, displaced := solved.findOrderShortfall(isOrder), solved.findDisplacement(isOrder)
		if displaced != nil && (first == nil || displaced.at <= first.at) {
			return displaced
		}
		return first
	}
	minEnd := min(start.Add(minDeliveryTime), end)
	first := findShortfall(order.Power, minEnd)
	estimate := OrderEstimate{IsComplete: first == nil}
	if first != nil && first.at < minEnd {
		held := units.LimitAmount(order.Power-first.missing, order.Power)
		if first.slot > solved.countSlotsBefore(start) && order.Power != 0 {
			// The earlier slots ran at the whole power, so held is too low for a constant one.
			held = scalePower(order.Power, searchFraction(float64(held)/float64(order.Power), func(part float64) bool {
				found := findShortfall(scalePower(order.Power, part), minEnd)
				return found == nil || found.at >= minEnd
			}))
		}
		// At exactly their summed ratings, the first site to run out would end the estimate.
		order.Power = scalePower(held, 1-searchPrecision/2)
		first = findShortfall(order.Power)
	}
	if first != nil {
		end = first.at
	}
	order.End, f.keepsCharge = end, false
	if unsoldEnd := f.findUnsoldEnd(order); unsoldEnd < end {
		end, estimate.IsComplete, estimate.YieldsToSales = unsoldEnd, false, true
	}
	// The end of the sites' energy depends on how evenly dispatch drains them.
	estimate.IsApproximate = first != nil || f.isUnpredictable(order)
	estimate.Power, estimate.Duration = order.Power, (end - order.Start).GetOffset()
	return estimate, true
}

// isUnpredictable reports whether dispatch divides order beside other trades or by the costs of the sites' plans, or
// whether the allocator or a raise takes charge.
func (f *Fleet) isUnpredictable(order position.Claim) bool {
	competes := func(claim position.Claim) bool {
		return claim.Kind != position.KindCommitment && claim.Kind != position.KindContingency &&
			!isSameTrade(claim, order)
	}
	hasPlans := slices.ContainsFunc(f.cohorts, func(sum cohort) bool { return sum.Outlook != nil })
	return slices.ContainsFunc(f.Position.Claims, competes) || f.reserve.Pending > 0 ||
		f.reserve.MissingContingency > 0 || hasPlans
}

// limitWork ends the use of networks once an estimate has spent maxEstimateWork. The initial flow may deliver less.
func (f *Fleet) limitWork() { f.skipsNetworks = f.work >= maxEstimateWork }

// listRampTimes divides the time from start to end in which a raise's floor rises. A slot has the floor of its end.
func listRampTimes(claims position.Position, start, end fleet.UnixMilli) (times []fleet.UnixMilli) {
	rampEnd := start
	for _, claim := range claims.Claims {
		if claim.Kind == position.KindRaise {
			rampEnd = max(rampEnd, min(claim.Start, end))
		}
	}
	for part := fleet.UnixMilli(1); part < rampSlotCount && rampEnd > start; part++ {
		times = append(times, start+(rampEnd-start)*part/rampSlotCount)
	}
	return times
}

// solveWithPresentLoad is solveClaims in which a site without a forecast keeps its load until the time keptUntil.
// That is the expected case, whereas a promise must also hold if that load ends.
func (f *Fleet) solveWithPresentLoad(
	claims position.Position, variant assumptions, keptUntil fleet.UnixMilli, extra ...fleet.UnixMilli,
) *solution {
	slots := f.buildSlots(claims, f.listBoundaries([]position.Position{claims}, extra...))
	for index := range slots {
		slots[index].isNear = slots[index].isNear || slots[index].start < keptUntil
	}
	return f.solveSlots(slots, variant, nil)
}

// findOrderShortfall returns the first shortfall of the order that satisfies isOrder, or nil.
func (s *solution) findOrderShortfall(isOrder func(position.Claim) bool) *shortfall {
	for _, found := range s.shortfalls {
		current := &s.slots[found.slot]
		index := slices.IndexFunc(current.claims, isOrder)
		if index < 0 || s.awaitsRelease(found.slot) {
			continue
		}
		order := &current.claims[index]
		if found.target.Region != order.Scope {
			// An order lacks the power that its sites give to the calls and schedules of a scope around it (D1). An
			// order of that scope lacks its own first.
			if units.LimitAmount(found.target.OnTop, order.Power) == 0 ||
				!scopetree.Contains(found.target.Region, order.Scope) {
				continue
			}
			found.missing -= units.LimitAmount(found.missing, current.getOrderPower(found.target))
			if units.LimitAmount(found.missing, order.Power) == 0 {
				continue
			}
		}
		// A reduced power has the error of a search, so the sites may exceed it by that.
		if found.missing.Abs() > scalePower(order.Power, searchPrecision).Abs() ||
			units.LimitAmount(found.missing, order.Power) != 0 {
			return &found
		}
	}
	return nil
}

// awaitsRelease reports whether a slot lies in the raiseReleaseTime of a raise, which is only a bound.
func (s *solution) awaitsRelease(slotIndex int) bool {
	current := &s.slots[slotIndex]
	return slices.ContainsFunc(s.supply.cohorts, func(sum cohort) bool {
		return slices.ContainsFunc(sum.Raises, func(raise Raise) bool {
			return raise.Until <= current.start && current.end <= raise.Until.Add(raiseReleaseTime)
		})
	})
}

// getOrderPower returns what the order of a target adds to its inner targets.
func (s *slot) getOrderPower(target dispatch.Target) units.Watts {
	return target.Power - target.OnTop - dispatch.SumPower(dispatch.ListChildren(s.targets, target.Region))
}

// findDisplacement returns the first time in which a call displaces the claim that satisfies matches, or nil.
func (s *solution) findDisplacement(matches func(position.Claim) bool) *shortfall {
	for index := range s.slots {
		claims := s.slots[index].claims
		if found := slices.IndexFunc(claims, matches); found >= 0 && claims[found].Power != 0 &&
			position.FindDisplacer(claims, &claims[found]) != nil {
			return &shortfall{slot: index, missing: claims[found].Power, at: s.slots[index].start}
		}
	}
	return nil
}

// EstimateSignal returns the time for which the present value of the signal of scope takes no sold energy (D4).
// isCurtailed is false if that is until the value expires.
func (f *Fleet) EstimateSignal(scope int) (_ time.Duration, isCurtailed bool) {
	f.includeScopes()
	for _, claim := range f.Position.Claims {
		if claim.Kind == position.KindSignal && claim.Scope == scope && claim.Power != 0 &&
			claim.End > f.Position.Time {
			end := (&Fleet{Supply: f.Supply, Position: f.Position}).findUnsoldEnd(claim)
			return (end - f.Position.Time).GetOffset(), end < claim.End
		}
	}
	return 0, false
}
