package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

// minDeliveryTime is the time for which sites must hold a power for it to count as deliverable.
const minDeliveryTime = time.Minute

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
}

// EstimateOrder returns the estimate for an open order. It returns false for any other order, and for one that starts
// after fleet.ScheduleHorizon.
func (f *Fleet) EstimateOrder(id fleet.OrderID) (OrderEstimate, bool) {
	claims, horizonEnd := f.Position.GetPlanned(), f.Position.Time.Add(fleet.ScheduleHorizon)
	isOrder := func(claim position.Claim) bool { return claim.Kind == position.KindOrder && claim.ID == uint64(id) }
	index := slices.IndexFunc(claims.Claims, isOrder)
	if index < 0 || claims.Claims[index].Start >= horizonEnd {
		return OrderEstimate{}, false
	}
	order := claims.Claims[index]
	start, end := max(order.Start, claims.Time), min(order.End, horizonEnd)
	// Sites discharge ahead only to make room for a sold charge.
	estimator := &Fleet{Supply: f.Supply, keepsCharge: order.Power < 0 && !f.Position.HasSoldCharge()}
	var solved *solution
	findShortfall := func(power units.Watts, extra ...fleet.UnixMilli) (first *shortfall) {
		edited := claims.Edit(func(claim *position.Claim) {
			if isOrder(*claim) {
				claim.Power = power
			}
		})
		solved = estimator.solveClaims(edited, exact, extra...)
		for _, found := range solved.shortfalls {
			// A region's order is the first to lack the power that its sites give to the fleet's claims (D1).
			isCarried := float64(found.target.OnTop)*float64(power) > 0 && float64(found.missing)*float64(power) > 0
			if (found.target.Region == order.Scope || isCarried) && start <= found.at && found.at < end {
				first = &found
				break
			}
		}
		if displaced := solved.findDisplacement(
			isOrder,
		); displaced != nil &&
			(first == nil || displaced.at <= first.at) {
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
	order.End = end
	if unsoldEnd := f.findUnsoldEnd(order); unsoldEnd < end {
		end, estimate.IsComplete, estimate.YieldsToSales = unsoldEnd, false, true
	}
	estimate.Power, estimate.Duration = order.Power, (end - order.Start).GetOffset()
	return estimate, true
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
	for _, claim := range f.Position.Claims {
		if claim.Kind == position.KindSignal && claim.Scope == scope && claim.Power != 0 &&
			claim.End > f.Position.Time {
			end := f.findUnsoldEnd(claim)
			return (end - f.Position.Time).GetOffset(), end < claim.End
		}
	}
	return 0, false
}

// findUnsoldEnd returns the time until which an order or a signal takes nothing that the schedules need with their
// margin (D4).
func (f *Fleet) findUnsoldEnd(order position.Claim) fleet.UnixMilli {
	if order.IsFirm() || !f.hasPromises() && !f.Position.Has(position.KindCall) {
		return order.End
	}
	end := f.searchUnsoldEnd(f.getFirm(f.Position), order)
	if _, needsRecharge := f.solveServed(exact); needsRecharge {
		// A site spreads its recharge over a whole slot.
		latest := f.searchUnsoldEnd(f.getFirm(f.getServed().RemoveOptional()), order)
		if latest < order.End {
			end = min(end, latest-latest%fleet.UnixMilli(OutlookStep.Milliseconds()))
		}
	}
	return max(end, order.Start, f.Position.Time)
}

// sumMissedEnergy returns what the schedules, calls and raises lack for want of energy. No band keeps power for them.
func (s *solution) sumMissedEnergy() float64 {
	energy := s.plan.MissingReserve
	for _, found := range s.shortfalls {
		if found.missing -= found.unreachable; len(s.listSales(&found)) > 0 {
			energy += float64(found.missing.Abs()) * s.slots[found.slot].hours
		} else if s.slots[found.slot].hasCall {
			energy += s.getMissedFirmEnergy(&found)
		}
	}
	return energy
}

// searchUnsoldEnd returns the latest end of order at which it costs the schedules of claims nothing.
func (f *Fleet) searchUnsoldEnd(claims position.Position, order position.Claim) fleet.UnixMilli {
	start := max(order.Start, f.Position.Time)
	length := float64(order.End - start)
	order.Power = scalePower(order.Power, 1/marginFactor)
	tolerated := addSearchTolerance(f.solveClaims(claims, firm).sumMissedEnergy())
	return start + fleet.UnixMilli(length*searchFraction(1, func(fraction float64) bool {
		order.End = start + fleet.UnixMilli(length*fraction)
		return f.solveClaims(claims.Add(order), firm).sumMissedEnergy() <= tolerated
	}))
}
