package capability

import (
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// awardTolerance is the fraction of an award that counts as rounding error.
	awardTolerance = 0.001
	// awardRiskTolerance is the fraction that it may lack without a risk. The energy that its signal has moved is only
	// known to the last saved record.
	awardRiskTolerance = 0.02
)

// awardShortfall is the capacity that an award lacks in a slot, for want of power or of energy.
type awardShortfall struct {
	award   *awardParts
	slot    int
	missing sides
}

// listAwardShortfalls returns those above a fraction of the award, by award and slot.
func (s *solution) listAwardShortfalls(tolerance float64) (shortfalls []awardShortfall) {
	for index := range s.holds.awards {
		award := &s.holds.awards[index]
		for slotIndex, power := range award.powers {
			if power == (sides{}) {
				continue
			}
			missing := s.computeMissingCapacity(award, slotIndex)
			for side := range missing {
				if missing[side] = min(missing[side], power[side]); missing[side] <= 1+tolerance*power[side] {
					missing[side] = 0
				}
			}
			if missing != (sides{}) {
				shortfalls = append(shortfalls, awardShortfall{award, slotIndex, missing})
			}
		}
	}
	return shortfalls
}

func (s *solution) computeMissingCapacity(award *awardParts, slotIndex int) sides {
	current, missing, energy := &s.slots[slotIndex], award.unheld[slotIndex], award.getEnergy(slotIndex)
	var deficit sides
	for index, cohortIndex := range award.cohorts {
		for side, lacking := range s.getLackingFractions(slotIndex, cohortIndex) {
			deficit[side] += lacking * award.fractions[index][side] * energy[side]
		}
	}
	for side := range missing {
		missing[side] = max(missing[side], deficit[side]/award.hours[side])
	}
	if current.hasCall {
		missing[charge] = math.Inf(1) // No scope charges during a call (D5).
		headroom := -float64(dispatch.FindTarget(current.targets, dispatch.FleetRegion).Power)
		for cohortIndex := range s.supply.cohorts {
			headroom += s.plan.GetLimits(slotIndex, cohortIndex).MaxPower
		}
		if current.hasOnlyCalls() {
			missing[discharge] = max(missing[discharge], award.powers[slotIndex][discharge]-headroom)
		}
	}
	return missing
}

// getLackingFractions returns the fraction of its held energy that a cohort lacks in a slot.
func (s *solution) getLackingFractions(slotIndex, cohortIndex int) (fractions sides) {
	held, kept := s.holds.bySlot[slotIndex][cohortIndex].energy, &s.holds.kept[slotIndex][cohortIndex]
	deficit := s.plan.GetDeficit(slotIndex, cohortIndex)
	// The cohort may also keep energy for a later slot, which lacks it first.
	for side, rest := range (sides{kept.Energy - deficit.Energy, kept.Capacity - deficit.Capacity}) {
		if held[side] > 0 {
			fractions[side] = clamp(1-rest/held[side], 0, 1)
		}
	}
	return fractions
}

// sumMissedAwards returns the energy that the awards lack in their worst slots. It leaves out the time of calls.
func (s *solution) sumMissedAwards() (energy float64) {
	byAward := map[*awardParts]float64{}
	for _, found := range s.listAwardShortfalls(awardRiskTolerance) {
		if !s.slots[found.slot].hasCall {
			missed := found.missing[discharge]*found.award.hours[discharge] + found.missing[charge]*found.award.hours[charge]
			byAward[found.award] = max(byAward[found.award], missed)
		}
	}
	for index := range s.holds.awards {
		energy += byAward[&s.holds.awards[index]]
	}
	return energy
}

// AwardRisks holds the first shortfall of each award that has one.
type AwardRisks map[fleet.AwardID]fleet.AwardRisk

func (s *solution) listAwardRisks() AwardRisks {
	risks := AwardRisks{}
	for _, found := range slices.Backward(s.listAwardShortfalls(awardRiskTolerance)) {
		current := &s.slots[found.slot]
		risk := fleet.AwardRisk{At: current.start}
		risk.Up, risk.Down = found.missing.convert(s.targetFactor)
		for _, claim := range current.claims {
			if claim.Kind == position.KindCall {
				risk.Call = fleet.CallID(claim.ID)
			}
		}
		risks[fleet.AwardID(found.award.claim.ID)] = risk
	}
	return risks
}

// findNewAwardShortfall returns the first shortfall of an award that is larger than in the result of getBaseline, which
// has the same slots, or nil.
func (s *solution) findNewAwardShortfall(getBaseline func() *solution) (first *shortfall) {
	shortfalls := s.listAwardShortfalls(awardTolerance)
	if len(shortfalls) == 0 {
		return nil
	}
	type key struct {
		id   uint64
		slot int
	}
	tolerated := map[key]sides{}
	for _, old := range getBaseline().listAwardShortfalls(0) {
		tolerated[key{old.award.claim.ID, old.slot}] = old.missing
	}
	for _, found := range shortfalls {
		old, at := tolerated[key{found.award.claim.ID, found.slot}], s.slots[found.slot].start
		for side, missing := range found.missing {
			increase := missing - old[side]
			if increase > 1+awardTolerance*found.award.powers[found.slot][side] && (first == nil || at < first.at) {
				first = &shortfall{slot: found.slot, at: at, missing: units.Watts(increase / s.targetFactor)}
			}
		}
	}
	return first
}

// Curtailment is the power that the trades within Scope cannot get from Start to End, because an award holds its energy.
type Curtailment struct {
	Scope      int
	Start, End fleet.UnixMilli
	Power      units.Watts
	// IncludesSales is true if the trades that may spend sold energy yield, and false if orders and signals do.
	IncludesSales bool
	// AwaitsBands is set if the curtailment applies only once the bands withhold power from the target of Scope. Until then
	// the sites have more power or energy for it than the plan divides.
	AwaitsBands bool
}

// listCurtailments returns, for the near slots, what the targets beside a hold lack for want of energy. With
// includesSales that is the part of the schedules, and otherwise that of the orders.
func (s *solution) listCurtailments(includesSales bool) (curtailments []Curtailment) {
	if includesSales && s.isWithinAwardTolerance() {
		return nil
	}
	nearCount := s.countNearSlots()
	for _, found := range s.shortfalls {
		if found.slot >= nearCount || s.holds.bySlot == nil {
			break
		}
		current, power := &s.slots[found.slot], found.missing
		if !found.lacksEnergy() {
			power = units.LimitAmount(power, s.sumUnreplacedPower(&found))
		}
		power -= units.LimitAmount(s.sumUnoffsetRecharge(&found), power)
		if !includesSales {
			power = units.LimitAmount(power, found.target.Optional)
		}
		if float64(power.Abs()) > getTolerance(found.target.Power) && s.holdsEnergy(&found, includesSales) {
			curtailments = append(curtailments,
				Curtailment{found.target.Region, current.start, current.end, power, includesSales, !includesSales})
		}
	}
	return curtailments
}

// isWithinAwardTolerance reports whether the awards would stay without a risk if the targets took all that they lack.
// The division among the cohorts changes with every signal, and so small a difference must not curtail an accepted sale.
func (s *solution) isWithinAwardTolerance() bool {
	var held float64
	for index := range s.holds.awards {
		energy := s.holds.awards[index].getEnergy(0)
		held += (energy[discharge] + energy[charge]) / 2
	}
	return s.sumMissedAwards() == 0 && s.sumLackingEnergy() <= held*awardRiskTolerance/2
}

// sumUnreplacedPower returns what the targets inside that of found lack for want of energy, if that is an order. The order
// asks its other sites for that power (D4), so it is curtailed too as far as those cannot reach it.
func (s *solution) sumUnreplacedPower(found *shortfall) (power units.Watts) {
	for _, inner := range s.shortfalls {
		if inner.isInside(found) && inner.lacksEnergy() && !found.target.AddsToRegions {
			power += inner.missing
		}
	}
	return power
}

// sumUnoffsetRecharge returns the magnitude of the net recharge of the sites that the target of found steers, unless its
// inner targets may offset that. They deliver only its claims (D4), so it would lack that power after any curtailment.
func (s *solution) sumUnoffsetRecharge(found *shortfall) units.Watts {
	current := &s.slots[found.slot]
	hasFirmChild := slices.ContainsFunc(dispatch.ListChildren(current.targets, found.target.Region),
		func(child dispatch.Target) bool { return child.IsFirm() })
	if !found.target.AddsToRegions || found.target.CarriesRecharge(hasFirmChild) {
		return 0
	}
	var power float64
	for index, battery := range s.supply.batteries {
		if target := current.targetByRegion[battery.Scope]; target >= 0 && current.targets[target] == found.target {
			power += s.plan.TraceBattery(index, false, nil)[found.slot].Power
		}
	}
	return units.Watts(max(min(float64(found.target.OnTop), 0)-power, 0) / s.targetFactor)
}

// holdsEnergy reports whether an award keeps energy that a shortfall could use. Unless includesLater, that award must
// hold capacity in the shortfall's slot, and around its target, because no order lands on the sites of an inner target.
func (s *solution) holdsEnergy(found *shortfall, includesLater bool) bool {
	return slices.ContainsFunc(s.holds.awards, func(award awardParts) bool {
		if !award.claim.Concerns(found.target.Region) ||
			!includesLater && !scopetree.Contains(award.claim.Scope, found.target.Region) {
			return false
		}
		if award.powers[found.slot] != (sides{}) {
			return true
		}
		// Once an award has ended, the energy that it leaves is free.
		return includesLater && slices.ContainsFunc(award.powers[found.slot:], func(later sides) bool {
			return later != sides{}
		}) && slices.ContainsFunc(award.cohorts, func(cohortIndex int) bool {
			held := &s.holds.kept[found.slot][cohortIndex]
			return found.missing > 0 && held.Energy > 0 || found.missing < 0 && held.Capacity > 0
		})
	})
}

// listOverriddenOrders curtails the orders and signals in the scope of an award, in each near slot in which a site of
// that scope recharges against them. A band alone would make the award answer for that power.
func (e *Reservation) listOverriddenOrders() (curtailments []Curtailment) {
	for _, current := range e.planned.slots[:len(e.allowances)] {
		var recharges []Allowance
		for _, claim := range current.claims {
			if claim.Kind != position.KindCapacity {
				continue
			}
			if recharges == nil {
				recharges = e.ListRecharges(current.start)
			}
			var curtailed lease.PowerRange
			for _, recharge := range recharges {
				if site, _ := e.planned.supply.findSite(recharge.Site); scopetree.Contains(claim.Scope, site.Region) {
					if recharge.Power.Max <= 0 || recharge.Power.Min > 0 {
						curtailed.Max = math.MaxInt64
					}
					if recharge.Power.Min >= 0 || recharge.Power.Max < 0 {
						curtailed.Min = -math.MaxInt64
					}
				}
			}
			curtailments = append(curtailments,
				Curtailment{claim.Scope, current.start, current.end, curtailed.Max, false, false},
				Curtailment{claim.Scope, current.start, current.end, curtailed.Min, false, false})
		}
	}
	return slices.DeleteFunc(curtailments, func(curtailment Curtailment) bool { return curtailment.Power == 0 })
}
