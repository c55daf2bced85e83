package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// callSlotCount divides a call beside a raise, whose floor rises while the call draws the sites down to it.
const callSlotCount = 8

// slot is a time in which no claim and no forecast changes.
type slot struct {
	start, end  fleet.UnixMilli
	hours       float64
	outlookSlot int
	// isNear is true if the slot starts within loadPersistence.
	isNear bool
	claims []position.Claim
	// targets ends with the fleet's, if there is one.
	targets []dispatch.Target
	// isOptional is indexed like targets. It marks those that only stand for orders and signals (Position.GetFirm).
	isOptional []bool
	// targetByRegion holds the index of the target that steers each of zones, or energyplan.NoTarget.
	zones          scopetree.Partition
	targetByRegion []int
	// hasOrder is indexed like targets. It marks those with an order, which makes up for what their inner targets lack.
	hasOrder []bool
	// parents is the result of dispatch.ListParents for targets.
	parents []int
	// releasedEnergy is what the slot's calls have taken from the commitment by its end, and displacedReserve is the
	// result of Supply.sumDisplacedShares.
	releasedEnergy, displacedReserve float64
	hasCall                          bool
	// endsCalls is true if all of the slot's calls end with it. Only then does releasedEnergy return to the commitment.
	endsCalls bool
	// activeCallFraction is the part of Reserve.Released that belongs to the slot's calls.
	activeCallFraction float64
	// callStart is the earliest start of the slot's calls, or else start.
	callStart fleet.UnixMilli
	// isRefillDue is true for a slot without a call in which an outstanding refill would override the targets (D1).
	isRefillDue bool
	// isDisplacementDue is true if the slot ends at one of Supply.listDisplacementDeadlines.
	isDisplacementDue bool
	// followsPurchase is true from the first slot on in which a claim charges.
	followsPurchase bool
	// isRanked is false if the claims are served by time alone, as dispatch does without a reservation.
	isRanked bool
	// yieldingRegions is energyplan.Slot.YieldingScopes. sparePowers is nil, or holds the SparePower of each target.
	yieldingRegions []bool
	sparePowers     []units.Watts
}

// listRefillPeriods returns the periods in which a refill overrides the targets, unless the sites have charged for it
// before. Each ends with the next call, which has a deadline of its own.
func (s *Supply) listRefillPeriods(claims position.Position) (periods []fleet.RunPeriod) {
	chargingPower := s.sumChargingPower()
	for _, claim := range claims.Claims {
		period := fleet.RunPeriod{Start: claim.OverridesAt, End: position.NoEnd}
		if claim.Kind == position.KindCall && claim.RefillTime != 0 {
			hours := min(float64(claim.Energy)/max(chargingPower, 1), claim.RefillTime.Hours())
			delay := fleet.EstimateOverrideDelay(time.Duration(hours*float64(time.Hour)), claim.RefillTime)
			period.Start = claim.End.Add(delay)
		}
		if period.Start == 0 {
			continue
		}
		for _, next := range claims.Claims {
			if next.Kind == position.KindCall && next.Start >= period.Start {
				period.End = min(period.End, next.Start)
			}
		}
		periods = append(periods, period)
	}
	return periods
}

// listBoundaries returns the starts and ends of the claims of positions, the extra times, the quarter hours between
// them, and the times at which refills and raises become due. It ends with the last claim on power, extra time or
// displacement deadline, and at the latest after fleet.ScheduleHorizon.
func (s *Supply) listBoundaries(positions []position.Position, extra ...fleet.UnixMilli) []fleet.UnixMilli {
	now, step := positions[0].Time, fleet.UnixMilli(OutlookStep.Milliseconds())
	times := slices.Concat([]fleet.UnixMilli{now}, extra, s.listDisplacementDeadlines(now))
	end, hasRaise := slices.Max(times), positions[0].Has(position.KindRaise)
	for _, period := range s.listRefillPeriods(positions[0]) {
		times = append(times, period.Start)
	}
	for _, claims := range positions {
		for _, claim := range claims.Claims {
			times = append(times, claim.Start, claim.End)
			if claim.Kind == position.KindRaise {
				times = append(times, claim.Start.Add(-fleet.ForcedChargeMargin), claim.End.Add(raiseReleaseTime))
			}
			if claim.Kind == position.KindCall && hasRaise {
				for part := range fleet.UnixMilli(callSlotCount) {
					times = append(times, claim.Start+(claim.End-claim.Start)*part/callSlotCount)
				}
			}
			if claim.Kind.HasPower() || claim.Kind == position.KindCapacity {
				end = max(end, claim.End)
			}
		}
	}
	end = min(end, now.Add(fleet.ScheduleHorizon))
	for quarter := now - now%step + step; quarter < end; quarter += step {
		times = append(times, quarter)
	}
	for index := range times {
		times[index] = min(max(times[index], now), end)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// buildSlots divides claims at boundaries, which include their starts and ends.
func (s *Supply) buildSlots(claims position.Position, boundaries []fleet.UnixMilli) []slot {
	slots := make([]slot, len(boundaries)-1)
	refillPeriods, deadlines := s.listRefillPeriods(claims), s.listDisplacementDeadlines(claims.Time)
	var activeEnergy, endedEnergy float64
	for _, claim := range claims.Claims {
		if claim.Kind == position.KindCall && claim.Start <= claims.Time {
			activeEnergy += float64(claim.Energy)
		}
	}
	for index, interval := range claims.ListIntervals(boundaries...)[:len(slots)] {
		current := &slots[index]
		*current = slot{
			start: interval.Start, end: interval.End, hours: (interval.End - interval.Start).GetOffset().Hours(),
			outlookSlot: FindOutlookSlot(interval.Start), claims: interval.Claims,
			callStart: interval.Start, isNear: interval.Start < claims.Time.Add(loadPersistence),
			isDisplacementDue: slices.Contains(deadlines, interval.End),
		}
		current.zones = scopetree.Partition{RegionCount: claims.RegionCount, Groups: s.zones.Groups}
		current.setTargets(position.ComputeTargets(interval.Claims))
		current.followsPurchase = index > 0 && slots[index-1].followsPurchase ||
			slices.ContainsFunc(interval.Claims, func(claim position.Claim) bool { return claim.Power < 0 })
		endedEnergy = current.setCalls(claims.Time, activeEnergy, endedEnergy)
		current.displacedReserve = s.sumDisplacedShares(current)
		current.isRefillDue = !current.hasCall &&
			slices.ContainsFunc(refillPeriods, func(period fleet.RunPeriod) bool {
				return period.Start <= current.start && current.start < period.End
			})
	}
	return slots
}

// setCalls sets the fields for the slot's calls. activeEnergy is that of all calls that have begun by now. Calls that
// overlap share one commitment, of which those before the slot have released endedEnergy. It returns that energy for the
// next slot.
func (s *slot) setCalls(now fleet.UnixMilli, activeEnergy, endedEnergy float64) float64 {
	var commitment float64
	continuesCall := false
	s.releasedEnergy = endedEnergy
	for _, claim := range s.claims {
		if claim.Kind == position.KindCommitment {
			commitment = float64(claim.Energy)
		}
		if claim.Kind != position.KindCall {
			continue
		}
		s.hasCall, s.callStart = true, min(s.callStart, claim.Start)
		energy := float64(claim.Energy + claim.Power.For(fleet.CallOverrunTime))
		s.releasedEnergy += energy * float64(s.end-claim.Start) / float64(claim.End-claim.Start)
		if claim.End == s.end {
			endedEnergy += energy
		}
		continuesCall = continuesCall || claim.End > s.end
		if claim.Start <= now {
			s.activeCallFraction += float64(claim.Energy) / max(activeEnergy, 1)
		}
	}
	s.endsCalls, s.releasedEnergy = s.hasCall && !continuesCall, min(s.releasedEnergy, commitment)
	if !continuesCall {
		return 0
	}
	return endedEnergy
}

func (s *slot) setTargets(targets []dispatch.Target) {
	s.targets, s.parents = targets, dispatch.ListParents(targets)
	s.targetByRegion = slices.Repeat([]int{energyplan.NoTarget}, s.zones.Len())
	s.isOptional, s.hasOrder = slices.Repeat([]bool{true}, len(targets)), make([]bool, len(targets))
	indexes := dispatch.IndexTargets(targets)
	for zone := range s.targetByRegion {
		if index, exists := scopetree.FindEnclosing(indexes, s.zones.GetScope(zone)); exists {
			s.targetByRegion[zone] = index
		}
	}
	for _, claim := range s.claims {
		index, exists := indexes[claim.Scope]
		if !exists || !claim.Kind.HasPower() {
			continue
		}
		s.isOptional[index] = s.isOptional[index] && claim.IsPlaceholder()
		s.hasOrder[index] = s.hasOrder[index] || claim.Kind == position.KindOrder
		if claim.IsPlaceholder() && (claim.Scope == dispatch.FleetRegion || slices.Contains(s.parents, index)) {
			targets[index].OnTop -= claim.Power // No inner scope carries an order's power.
		}
	}
}

// hasInnerDischarge reports whether a target inside scope discharges.
func (s *slot) hasInnerDischarge(scope int) bool {
	return slices.ContainsFunc(s.targets, func(target dispatch.Target) bool {
		return target.Region != scope && target.Power > 0 && scopetree.Contains(scope, target.Region)
	})
}

// hasOnlyCalls reports whether the slot has a call, and no other claim on a discharge.
func (s *slot) hasOnlyCalls() bool {
	return s.hasCall && !slices.ContainsFunc(s.claims, func(claim position.Claim) bool {
		return claim.Kind != position.KindCall && claim.Power > 0
	})
}

// includes reports whether claim applies at the start of the slot.
func (s *slot) includes(claim *position.Claim) bool {
	return claim.Start <= s.start && s.start < claim.End
}
