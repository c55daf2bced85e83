package capability

import (
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// findUnsoldEnd returns the time until which an order or a signal takes nothing that the schedules need with their
// margin, or that a call needs (D4).
func (f *Fleet) findUnsoldEnd(order position.Claim) fleet.UnixMilli {
	firmPower := computePowerRange(f.Position.RemoveOptional().Claims)
	onlyHelps := order.Power < 0 && firmPower.Min == 0 ||
		order.Power > 0 && firmPower.Max == 0 && len(f.listDisplacementDeadlines(f.Position.Time)) == 0
	if order.IsFirm() || onlyHelps || !f.hasPromises() && !f.Position.Has(position.KindCall) {
		return order.End
	}
	end := f.searchUnsoldEnd(f.listCompetitors(order), order)
	f.limitWork()
	if _, needsRecharge := f.solveServed(exact); needsRecharge {
		// A site spreads its recharge over a whole slot.
		recharging := &Fleet{Supply: f.Supply, Position: f.getServed().RemoveOptional(), work: f.work}
		if latest := recharging.searchUnsoldEnd(nil, order); latest < order.End {
			end = min(end, latest-latest%fleet.UnixMilli(OutlookStep.Milliseconds()))
		}
		f.work = recharging.work
	}
	return max(end, order.Start, f.Position.Time)
}

// listCompetitors returns the other optional orders before the end of order, each for the time in which it alone would
// take no sold energy. It leaves out those for which maxEstimateWork does not suffice.
func (f *Fleet) listCompetitors(order position.Claim) (others []position.Claim) {
	for _, other := range f.Position.GetPlanned().Claims {
		if other.Kind == position.KindOrder && !other.IsFirm() && !isSameTrade(other, order) &&
			other.Start < order.End && f.work < maxEstimateWork {
			other.End = min(other.End, order.End)
			other.End = f.searchUnsoldEnd(nil, other)
			others = append(others, other)
		}
	}
	return others
}

func isSameTrade(x, y position.Claim) bool {
	return x.Kind == y.Kind && x.ID == y.ID && x.Scope == y.Scope
}

// sumMissedEnergy returns what the schedules, calls and raises lack for want of energy. No band keeps power for them.
func (s *solution) sumMissedEnergy() float64 {
	energy := s.sumMissedAwards() + s.plan.MissingReserve
	for _, found := range s.shortfalls {
		if found.missing -= found.unreachable; len(s.listSales(&found)) > 0 {
			energy += float64(found.missing.Abs()) * s.slots[found.slot].hours
		} else if s.slots[found.slot].hasCall {
			energy += s.getMissedFirmEnergy(&found)
		}
	}
	return energy
}

// searchUnsoldEnd returns the first time at which order has taken energy that the firm claims need after that time.
// A schedule keeps its energy until an order displaces it, so that need is highest at the ends of a displacement.
func (f *Fleet) searchUnsoldEnd(others []position.Claim, order position.Claim) fleet.UnixMilli {
	start, checkpoints := max(order.Start, f.Position.Time), []fleet.UnixMilli{order.End}
	for _, displacement := range f.Position.ListDisplacements() {
		checkpoints = append(checkpoints, displacement.Start, displacement.End)
	}
	checkpoints = slices.DeleteFunc(checkpoints, func(at fleet.UnixMilli) bool { return at <= start || at > order.End })
	slices.Sort(checkpoints)
	for _, end := range slices.Compact(checkpoints) {
		if f.work >= maxEstimateWork && end < order.End {
			continue
		}
		length := float64(end - start)
		if fraction := searchFraction(1, func(fraction float64) bool {
			return f.leavesSoldEnergy(others, order, start+fleet.UnixMilli(length*fraction))
		}); fraction < 1 {
			return start + fleet.UnixMilli(length*fraction)
		}
		start = end
	}
	return order.End
}

// leavesSoldEnergy reports whether the firm claims lack no more if order runs until end than without its power. Until
// then it runs beside others and the served schedules, all without a margin. After that every optional order rests,
// and displaces no schedule. An order that f.Position lacks also takes the time in which its sites could charge.
func (f *Fleet) leavesSoldEnergy(others []position.Claim, order position.Claim, end fleet.UnixMilli) bool {
	f.limitWork()
	variant := firm
	if !f.hasPromises() {
		variant = exact // An active call suspends the orders only once it needs all that is left.
	}
	later := f.getFirm(f.Position).Edit(func(claim *position.Claim) {
		if claim.IsSale() || claim.IsPlaceholder() && claim.Power != 0 {
			claim.Start = max(claim.Start, end)
		}
	})
	sumMissed := func(orders ...position.Claim) float64 {
		earlier := f.getServed().Remove(func(claim position.Claim) bool { return !claim.IsSale() }).Add(orders...).
			Edit(func(claim *position.Claim) {
				claim.Power, claim.End = scalePower(claim.Power, 1/variant.targetFactor), min(claim.End, end)
			})
		return f.solveWithPresentLoad(later.Add(earlier.Claims...), variant, end).sumMissedEnergy()
	}
	missed := sumMissed(append(slices.Clip(others), order)...)
	return missed <= addSearchTolerance(0) || missed <= addSearchTolerance(sumMissed(others...))
}
