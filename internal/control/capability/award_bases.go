package capability

import (
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// restorationTime is the time in which a base would return the energy that the signal has moved. A base is stated
	// over 5 minutes ahead, so a shorter time would overshoot.
	restorationTime = 10 * time.Minute
	// minRestoredFraction is the part of an award's energy below which nothing is restored.
	minRestoredFraction = 0.02
	// baseLeadTime is the time before its deadline from which a base is computed. It covers a failover.
	baseLeadTime = 90 * time.Second
)

// GetBaseEnd returns the time until which the bases of awards should be stated at now.
func GetBaseEnd(now fleet.UnixMilli) fleet.UnixMilli {
	latest := now.Add(baseLeadTime) + fleet.AwardPeriod
	return latest - latest%fleet.AwardPeriod + fleet.AwardPeriod
}

// AwardBases holds the bases of awards, from the end of their claims of position.KindAward to Until.
type AwardBases struct {
	ByAward map[fleet.AwardID][]fleet.AwardBase
	Until   fleet.UnixMilli
}

// listBases returns the bases that the position lacks before GetBaseEnd (C1).
func (s *solution) listBases() AwardBases {
	if len(s.holds.awards) == 0 {
		return AwardBases{}
	}
	bases := AwardBases{ByAward: map[fleet.AwardID][]fleet.AwardBase{}, Until: GetBaseEnd(s.slots[0].start)}
	slotCount := s.countSlotsBefore(bases.Until)
	isStated := func(award *awardParts, slotIndex int) (position.Claim, bool) {
		claims := s.slots[slotIndex].claims
		index := slices.IndexFunc(claims, func(claim position.Claim) bool {
			return claim.Kind == position.KindAward && claim.ID == award.claim.ID
		})
		return claims[max(index, 0)], index >= 0
	}
	var cohortPowers [][]cohortPower
	for index := range s.holds.awards {
		award := &s.holds.awards[index]
		id, debt := fleet.AwardID(award.claim.ID), award.getDebt(0)
		for slotIndex, power := range award.powers[:slotCount] {
			if slotIndex == award.debtEnd {
				debt = 0
			}
			if power == (sides{}) {
				continue
			}
			current := &s.slots[slotIndex]
			stated, exists := isStated(award, slotIndex)
			base := fleet.AwardBase{
				Start: current.start, End: min(current.end, bases.Until), Restoration: stated.Capacity.Restoration,
			}
			if !exists {
				if cohortPowers == nil {
					cohortPowers = s.predictCohortPowers(slotCount)
				}
				s.fillBase(&base, index, slotIndex, cohortPowers[slotIndex], debt)
				bases.ByAward[id] = append(bases.ByAward[id], base)
			}
			debt += float64(base.Restoration) * (base.End - base.Start).GetOffset().Hours()
		}
	}
	return bases
}

// fillBase sets the powers of the base of the award at awardIndex in a slot. debt is the energy left to restore.
func (s *solution) fillBase(base *fleet.AwardBase, awardIndex, slotIndex int, powers []cohortPower, debt float64) {
	award := &s.holds.awards[awardIndex]
	headroom, plans := award.spare[slotIndex], 0.0
	for _, cohortIndex := range award.cohorts {
		predicted := &powers[cohortIndex]
		// Each site is in the base of one award: the first of the innermost scope.
		isInEarlierBase := slices.ContainsFunc(s.holds.awards[:awardIndex], func(other awardParts) bool {
			return other.powers[slotIndex] != sides{} &&
				scopetree.Contains(other.claim.Scope, s.supply.cohorts[cohortIndex].Region)
		})
		if predicted.isFree && !isInEarlierBase {
			plans += predicted.power
		}
		headroom[discharge] += predicted.limits.High - predicted.power
		headroom[charge] += predicted.power - predicted.limits.Low
	}
	base.Plans, base.Restoration = units.Watts(plans), 0
	power := award.powers[slotIndex]
	energy := power[discharge]*award.hours[discharge] + power[charge]*award.hours[charge]
	if peak := max(power[discharge], power[charge]); math.Abs(debt) > minRestoredFraction*energy {
		restoration := clamp(
			-debt/restorationTime.Hours(),
			-min(headroom[charge], peak),
			min(headroom[discharge], peak),
		)
		base.Restoration = units.Watts(restoration / s.targetFactor)
	}
}

// cohortPower is the expected power of a cohort in a slot, without the signals of awards.
type cohortPower struct {
	power float64
	// limits is the power that the awards leave.
	limits energyplan.Range
	// isFree is set if no trade steers the cohort, and no stated base, which already has its plans.
	isFree bool
}

// predictCohortPowers returns the powers in the first slotCount slots, by slot and cohort. A cohort without a target
// follows the plans of its sites, as far as that leaves it the charge and the power for every claim.
func (s *solution) predictCohortPowers(slotCount int) [][]cohortPower {
	supply, bySlot := s.supply, make([][]cohortPower, slotCount)
	safeLimits := supply.listLimits(s.slots[:slotCount], peakSafe)
	for slotIndex := range bySlot {
		bySlot[slotIndex] = supply.sumPlannedPowers(s.slots[slotIndex].outlookSlot)
	}
	var ratedPower float64
	for index := range supply.cohorts {
		ratedPower -= float64(supply.cohorts[index].Power.Min)
	}
	var steps []energyplan.Step
	for cohortIndex := range supply.cohorts {
		sum, battery := &supply.cohorts[cohortIndex], &supply.batteries[cohortIndex]
		steps = s.plan.TraceBattery(cohortIndex, true, steps)
		// The contingency is no claim of the plan, and sites without a target charge for it (D1).
		unmet := float64(supply.reserve.MissingContingency) * float64(-sum.Power.Min) / max(ratedPower, 1)
		energy := battery.Energy
		for slotIndex := range bySlot {
			step, predicted, hours := &steps[slotIndex], &bySlot[slotIndex][cohortIndex], s.slots[slotIndex].hours
			predicted.limits = energyplan.Range{Low: step.MinPower, High: step.MaxPower}
			predicted.isFree = !step.HasTarget && !s.slots[slotIndex].hasTrade(sum.Region)
			if !step.HasTarget {
				lowest := max(safeLimits[slotIndex][cohortIndex].safeMinPower, step.MinPower)
				preferred := min(predicted.power, battery.ComputePower(energy-step.Floor, hours))
				if unmet > 0 {
					preferred = min(preferred, battery.ComputePower(-unmet, restorationTime.Hours()))
				}
				highest := battery.ComputePower(energy-max(step.Required.Low, min(step.Floor, energy)), hours)
				power := clamp(max(preferred, min(lowest, predicted.power)),
					battery.ComputePower(energy-step.Required.High, hours), highest)
				step.Power = clamp(power, step.MinPower/s.targetFactor, step.MaxPower/s.targetFactor)
			}
			predicted.power = step.Power
			energy -= battery.ComputeDrain(step.Power, hours)
		}
	}
	return bySlot
}

// sumPlannedPowers returns the power of the sites' own plans in a quarter hour, by cohort.
func (s *Supply) sumPlannedPowers(outlookSlot int) []cohortPower {
	powers := make([]cohortPower, len(s.cohorts))
	for index, cohortIndex := range s.cohortIndexes {
		if site := &s.Sites[index]; site.Outlook != nil && !site.OnlyRecharges {
			powers[cohortIndex].power += convertKilo(site.Outlook.getValue(fieldPower, outlookSlot))
		}
	}
	return powers
}
