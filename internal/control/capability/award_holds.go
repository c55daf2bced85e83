package capability

import (
	"cmp"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// restorationFraction is the part of an award's power that lower claims also leave for restoring its energy.
	// journal/capacity-awards.md has the figures behind it.
	restorationFraction = 0.25
	// partSearchStepCount resolves an award's parts to a millionth.
	partSearchStepCount = 40
	// maxDivisionCount bounds the divisions of the awards that one solution tries.
	maxDivisionCount = 4
)

// sides holds a magnitude for each direction.
type sides [2]float64

// hold is what the awards keep of one cohort in one slot. The energy of a charge is empty capacity.
type hold struct{ power, energy sides }

// awardParts is one award's part of a solution.
type awardParts struct {
	// claim is the first of its claims.
	claim position.Claim
	// cohorts lists those of its scope. fractions is indexed like it, and each side of it sums to at most 1.
	cohorts   []int
	fractions []sides
	// hours is the stored energy that it keeps for each watt.
	hours sides
	// efficiency is the mean of its cohorts.
	efficiency float64
	// powers, keptPowers, unheld and spare are indexed by slot. powers is what the award holds, and keptPowers the power
	// for which it keeps energy. unheld is the part of powers that the cohorts lack, and spare what they hold beyond it.
	powers, keptPowers, unheld, spare []sides
	// debtEnd is the first slot of the first interval after a gap, or else the number of slots.
	debtEnd int
}

// awardHolds is the division of the awards among the cohorts (C1). Each cohort keeps a fixed part of an award from the
// other claims, so that no flow needs to know the signal.
type awardHolds struct {
	awards []awardParts
	// bySlot is indexed by slot and cohort. It is nil without an award.
	bySlot [][]hold
	// kept is indexed like bySlot. It also has the energy that the awards of later slots need.
	kept [][]energyplan.Hold
}

// fractionCaps holds, by award and cohort, the fractions for which an earlier division has found the charge.
type fractionCaps map[fractionKey]float64

type fractionKey struct {
	awardID      uint64
	cohort, side int
}

// selectHolds returns the division of the awards that lacks the least. Only the plan knows which cohorts the reserve and
// earlier trades leave without charge, so each further division moves the parts that the previous one lacked.
func (f *Fleet) selectHolds(slots []slot, variant assumptions, problem energyplan.Problem) (best awardHolds) {
	getLimits, caps, lowest := problem.GetLimits, fractionCaps{}, math.Inf(1)
	problem.Coverage = energyplan.CoverNone
	for range maxDivisionCount {
		holds := f.divideAwards(slots, variant, getLimits, caps)
		if len(holds.awards) == 0 {
			return holds
		}
		problem.GetLimits, problem.Slots = holds.narrowLimits(getLimits), problem.Slots[:countAwardSlots(slots)]
		trial := &solution{supply: f.Supply, slots: slots, holds: holds, plan: energyplan.Solve(&problem, nil)}
		f.work += trial.plan.Work
		var missed float64
		for _, found := range trial.listAwardShortfalls(awardTolerance) {
			if !slots[found.slot].hasCall {
				missed += (found.missing[discharge] + found.missing[charge]) * slots[found.slot].hours
				trial.lowerCaps(caps, found)
			}
		}
		if missed < lowest {
			best, lowest = holds, missed
		}
		if missed == 0 || len(caps) == 0 {
			break
		}
	}
	return best
}

// countAwardSlots returns the number of slots up to the last in which an award holds capacity, and the first later
// discharge, which changes how the initial flow divides an earlier charge.
func countAwardSlots(slots []slot) (count int) {
	for index := range slots {
		if slices.ContainsFunc(slots[index].claims, func(claim position.Claim) bool {
			return claim.Kind == position.KindCapacity
		}) {
			count = index + 1
		}
	}
	return count + 1 + slices.IndexFunc(slots[count:], func(later slot) bool {
		return slices.ContainsFunc(later.targets, func(target dispatch.Target) bool { return target.Power > 0 })
	})
}

// lowerCaps limits the fraction of each cohort to what it has of its part in the slot of found.
func (s *solution) lowerCaps(caps fractionCaps, found awardShortfall) {
	for index, cohortIndex := range found.award.cohorts {
		for side, lacking := range s.getLackingFractions(found.slot, cohortIndex) {
			key, fraction := fractionKey{found.award.claim.ID, cohortIndex, side}, found.award.fractions[index][side]
			if previous, exists := caps[key]; lacking > 0 && (!exists || fraction*(1-lacking) < previous) {
				caps[key] = fraction * (1 - lacking)
			}
		}
	}
}

// divideAwards returns the holds for slots. getLimits returns the limits of a cohort without them.
func (f *Fleet) divideAwards(
	slots []slot, variant assumptions, getLimits func(slotIndex, cohortIndex int) energyplan.Limits, caps fractionCaps,
) (holds awardHolds) {
	for slotIndex := range slots {
		for _, claim := range slots[slotIndex].claims {
			if claim.Kind == position.KindCapacity {
				up, down, factor := float64(claim.Capacity.Up), float64(claim.Capacity.Down), variant.targetFactor
				award := holds.findAward(claim, len(slots))
				award.powers[slotIndex] = sides{up * factor, down * factor}
				isOwn := func(other position.Claim) bool { return other.Kind == claim.Kind && other.ID == claim.ID }
				if slotIndex > 0 && !slices.ContainsFunc(slots[slotIndex-1].claims, isOwn) {
					award.debtEnd = min(award.debtEnd, slotIndex)
				}
			}
		}
	}
	if len(holds.awards) == 0 {
		return holds
	}
	for range slots {
		holds.bySlot = append(holds.bySlot, make([]hold, len(f.cohorts)))
	}
	// An inner scope has fewer sites to choose from.
	slices.SortStableFunc(holds.awards, func(x, y awardParts) int { return cmp.Compare(y.claim.Scope, x.claim.Scope) })
	getHoldLimits := f.excludeRecharges(slots, getLimits)
	for index := range holds.awards {
		award := &holds.awards[index]
		award.selectCohorts(f.Supply)
		award.setKeptPowers(slots)
		holds.setFractions(award, f, slots, getHoldLimits, caps)
		holds.addAward(award, getHoldLimits)
	}
	holds.setKept(f.Supply, slots, getLimits)
	return holds
}

func (h *awardHolds) findAward(claim position.Claim, slotCount int) *awardParts {
	index := slices.IndexFunc(h.awards, func(award awardParts) bool { return award.claim.ID == claim.ID })
	if index < 0 {
		index = len(h.awards)
		h.awards = append(h.awards, awardParts{
			claim: claim, powers: make([]sides, slotCount), unheld: make([]sides, slotCount),
			spare: make([]sides, slotCount), debtEnd: slotCount,
		})
	}
	return &h.awards[index]
}

func (a *awardParts) selectCohorts(s *Supply) {
	var ratedPower float64
	for index := range s.cohorts {
		if sum := &s.cohorts[index]; !sum.OnlyRecharges && scopetree.Contains(a.claim.Scope, sum.Region) {
			a.cohorts, ratedPower = append(a.cohorts, index), ratedPower-float64(sum.Power.Min)
			a.efficiency -= sum.Efficiency * float64(sum.Power.Min)
		}
	}
	a.efficiency = cmp.Or(a.efficiency/max(ratedPower, 1), 1)
	a.hours = sides{a.claim.Capacity.Hours / a.efficiency, a.claim.Capacity.Hours * a.efficiency}
}

// getDebt returns the stored energy that the award's signal has spent, and that its base has yet to restore. An interval
// after a gap starts without a debt, so it holds its whole energy.
func (a *awardParts) getDebt(slotIndex int) float64 {
	if slotIndex >= a.debtEnd {
		return 0
	}
	return float64(a.claim.Capacity.Discharged)/a.efficiency - float64(a.claim.Capacity.Charged)*a.efficiency
}

// getEnergy returns the stored energy that the award keeps in a slot. What the signal spends of one side, the other
// gains, so the rest of each battery looks the same to the other claims whatever the signal does.
func (a *awardParts) getEnergy(slotIndex int) sides {
	kept := a.keptPowers[slotIndex]
	energy := sides{kept[discharge] * a.hours[discharge], kept[charge] * a.hours[charge]}
	debt := clamp(a.getDebt(slotIndex), -energy[charge], energy[discharge])
	return sides{energy[discharge] - debt, energy[charge] + debt}
}

// setKeptPowers continues each hold of energy until its scope has had no target for the award's duration. The signal
// may spend that energy at the last moment, so no later sale may count on it before the sites could have replaced it.
// If they cannot replace it before the end of a gap, a sale in that gap leaves the energy of both intervals.
func (a *awardParts) setKeptPowers(slots []slot) {
	a.keptPowers = slices.Clone(a.powers)
	for index, power := range a.powers {
		for side := range power {
			freeHours, isInGap := 0.0, true
			for next := index + 1; next < len(slots) && freeHours < a.claim.Capacity.Hours && power[side] > 0; next++ {
				if isInGap && a.powers[next] != (sides{}) {
					isInGap = false
					a.keepBesideSales(slots, index+1, next, side, power[side]+a.powers[next][side])
				}
				if a.powers[next][side] >= power[side] || slots[next].withholdsAward(a.claim.ID) {
					break
				}
				a.keptPowers[next][side] = max(a.keptPowers[next][side], power[side])
				if !slots[next].hasTrade(a.claim.Scope) {
					freeHours += slots[next].hours
				}
			}
		}
	}
}

// keepBesideSales raises keptPowers to power in those slots from start to end in which a sale moves energy on that side.
func (a *awardParts) keepBesideSales(slots []slot, start, end, side int, power float64) {
	for index := start; index < end; index++ {
		if slices.ContainsFunc(slots[index].claims, func(claim position.Claim) bool {
			return claim.IsSale() && claim.Concerns(a.claim.Scope) && claim.Power != 0 &&
				(claim.Power > 0) == (side == int(discharge))
		}) {
			a.keptPowers[index][side] = max(a.keptPowers[index][side], power)
		}
	}
}

func (s *slot) withholdsAward(id uint64) bool {
	return slices.ContainsFunc(s.claims, func(claim position.Claim) bool {
		return claim.Capacity.IsWithheld && claim.ID == id
	})
}

// hasTrade reports whether a call, a schedule, an order or a signal steers a site of scope.
func (s *slot) hasTrade(scope int) bool {
	return slices.ContainsFunc(s.claims, func(claim position.Claim) bool {
		return claim.Kind.HasPower() && claim.Kind != position.KindAward && claim.Concerns(scope)
	})
}

// setFractions divides an award in proportion to what each cohort could hold with any charge. A cohort that cannot have
// the charge for that at the award's start gets less, as far as the others can make up for it.
func (h *awardHolds) setFractions(
	award *awardParts, f *Fleet, slots []slot, getLimits func(slotIndex, cohortIndex int) energyplan.Limits,
	caps fractionCaps,
) {
	first := slices.IndexFunc(award.powers, func(power sides) bool { return power != sides{} })
	var peak sides
	for _, power := range award.powers {
		peak = sides{max(peak[discharge], power[discharge]), max(peak[charge], power[charge])}
	}
	award.fractions = make([]sides, len(award.cohorts))
	if first < 0 {
		return
	}
	firstEnergy := award.getEnergy(first)
	var bounds [2][]fractionBounds
	for _, cohortIndex := range award.cohorts {
		battery := &f.batteries[cohortIndex]
		reach, own := energyplan.Range{Low: battery.Energy, High: battery.Energy}, [2]fractionBounds{}
		for slotIndex := range slots {
			if slotIndex >= first && award.powers[slotIndex] == (sides{}) {
				continue
			}
			limits, held := getLimits(slotIndex, cohortIndex), &h.bySlot[slotIndex][cohortIndex]
			if slotIndex < first {
				if !slots[slotIndex].hasTrade(f.cohorts[cohortIndex].Region) {
					reach.Low -= battery.ComputeDrain(max(limits.MaxPower, 0), slots[slotIndex].hours)
					reach.High -= battery.ComputeDrain(min(limits.MinPower, 0), slots[slotIndex].hours)
				}
				continue
			}
			low, high := limits.Floor+held.energy[discharge], battery.Capacity-held.energy[charge]
			free := sides{min(reach.High, high) - low, high - max(reach.Low, low)}
			if f.tradedEnergy != nil {
				traded := f.tradedEnergy[cohortIndex]
				free = sides{free[discharge] - traded[discharge], free[charge] - traded[charge]}
			}
			// This is the fraction of the whole award that the usable capacity could hold.
			scale := (high - low) / (peak[discharge]*award.hours[discharge] + peak[charge]*award.hours[charge])
			for side, power := range (sides{limits.MaxPower, -limits.MinPower}) {
				power = max(power-held.power[side], 0)
				weight := max(min(power/max(peak[side], 1), scale), 0)
				if peak[side] == 0 {
					weight = power // That side only has power and energy for the restoration.
				}
				if slotIndex == first {
					own[side] = fractionBounds{max(free[side], 0) / max(firstEnergy[side], 1), weight, weight}
				}
				own[side].charged, own[side].always = min(own[side].charged, weight), min(own[side].always, weight)
			}
		}
		for side, bound := range own {
			if highest, exists := caps[fractionKey{award.claim.ID, cohortIndex, side}]; exists {
				bound.charged = min(bound.charged, highest)
			}
			bounds[side] = append(bounds[side], bound)
		}
	}
	for side := range bounds {
		for index, fraction := range divideWithinBounds(bounds[side]) {
			award.fractions[index][side] = fraction
		}
	}
}

// fractionBounds holds ascending fractions of an award: what a cohort has the charge for at its start, what it could
// hold throughout with any charge, and what it could hold at the start with any charge.
type fractionBounds struct{ charged, always, first float64 }

// divideWithinBounds returns fractions that sum to 1 if bounds allow. They are in proportion to always, up to charged.
// Any rest raises them toward always, and then toward first.
func divideWithinBounds(bounds []fractionBounds) []float64 {
	fractions := make([]float64, len(bounds))
	sumAt := func(level float64) (sum float64) {
		for index, bound := range bounds {
			fractions[index] = min(level*bound.always, bound.charged) +
				clamp(level-1, 0, 1)*(bound.always-bound.charged) + max(level-2, 0)*(bound.first-bound.always)
			sum += fractions[index]
		}
		return sum
	}
	lower, upper := 0.0, 3.0
	for range partSearchStepCount {
		if level := (lower + upper) / 2; sumAt(level) < 1 {
			lower = level
		} else {
			upper = level
		}
	}
	sumAt(upper)
	return fractions
}

// addAward adds the parts of an award to bySlot.
func (h *awardHolds) addAward(award *awardParts, getLimits func(slotIndex, cohortIndex int) energyplan.Limits) {
	for slotIndex, power := range award.powers {
		if award.keptPowers[slotIndex] == (sides{}) {
			continue
		}
		energy, unheld := award.getEnergy(slotIndex), power
		for index, cohortIndex := range award.cohorts {
			limits, held := getLimits(slotIndex, cohortIndex), &h.bySlot[slotIndex][cohortIndex]
			for side, limit := range (sides{limits.MaxPower, -limits.MinPower}) {
				fraction := award.fractions[index][side]
				part := clamp(limit-held.power[side], 0, fraction*(power[side]+restorationFraction*power[1-side]))
				held.power[side] += part
				held.energy[side] += fraction * energy[side]
				unheld[side] -= min(part, fraction*power[side])
				award.spare[slotIndex][side] += max(part-fraction*power[side], 0)
			}
		}
		award.unheld[slotIndex] = unheld
	}
}

// setKept sets h.kept, backward in time. A call may take the energy of a later award, and a trade in the other direction
// replaces it.
func (h *awardHolds) setKept(s *Supply, slots []slot, getLimits func(slotIndex, cohortIndex int) energyplan.Limits) {
	h.kept = make([][]energyplan.Hold, len(slots))
	needed := make([]sides, len(s.cohorts))
	for slotIndex, current := range slices.Backward(slots) {
		h.kept[slotIndex] = make([]energyplan.Hold, len(s.cohorts))
		hasOnlyCalls := current.hasOnlyCalls() // They outrank the awards (D1).
		for cohortIndex := range s.cohorts {
			held, later, kept := &h.bySlot[slotIndex][cohortIndex], &needed[cohortIndex], &h.kept[slotIndex][cohortIndex]
			own := held.energy
			*kept = energyplan.Hold{
				Energy: max(own[discharge], later[discharge]), Capacity: max(own[charge], later[charge]),
				MayBeSpent: hasOnlyCalls,
			}
			if !hasOnlyCalls {
				kept.Power = energyplan.Range{Low: -held.power[charge], High: held.power[discharge]}
			}
			switch target := current.targetByRegion[s.batteries[cohortIndex].Scope]; {
			case *later == sides{}:
			case current.hasCall:
				*later = sides{}
			case target == energyplan.NoTarget:
				limits, battery := getLimits(slotIndex, cohortIndex), &s.batteries[cohortIndex]
				hours := current.hours * energyplan.PreparationFraction
				later[discharge] += battery.ComputeDrain(min(limits.MinPower, 0), hours)
				later[charge] -= battery.ComputeDrain(max(limits.MaxPower, 0), hours)
			case current.targets[target].Power < 0:
				later[discharge] = 0
			case current.targets[target].Power > 0:
				later[charge] = 0
			}
			*later = sides{max(own[discharge], later[discharge]), max(own[charge], later[charge])}
		}
	}
}

// narrowLimits returns a function that is getLimits less the holds.
func (h *awardHolds) narrowLimits(
	getLimits func(slotIndex, cohortIndex int) energyplan.Limits,
) func(slotIndex, cohortIndex int) energyplan.Limits {
	if h.kept == nil {
		return getLimits
	}
	return func(slotIndex, cohortIndex int) energyplan.Limits {
		return getLimits(slotIndex, cohortIndex).Subtract(&h.kept[slotIndex][cohortIndex])
	}
}

func (p sides) convert(divisor float64) (up, down units.Watts) {
	return units.Watts(math.Ceil(p[discharge] / divisor)), units.Watts(math.Ceil(p[charge] / divisor))
}
