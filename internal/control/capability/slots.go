package capability

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// noTarget is the element of slot.targetByRegion for a region whose sites follow their own plans.
const noTarget = -1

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
	// targetByRegion holds the index of the first target that steers each region's sites, or noTarget.
	targetByRegion []int
	// isShared is true if the fleet's target also steers the sites of the regions that have one of their own.
	isShared bool
	// hasFleetOrder is true if an order of the fleet makes up for what the regions lack of their targets.
	hasFleetOrder bool
	// precedesDischarge is true if a discharge target follows without a slot in which all sites are free to charge.
	precedesDischarge bool
	// keptHours holds, by region, the time at rated power that the region's own later targets need of its present
	// charge. Its sites count without that energy when the fleet's target is divided. It is nil if there is none.
	keptHours []float64
	// saleHours is the longest time at rated power that any region's own targets need of its charge at start.
	saleHours float64
	// releasedEnergy is what the active calls have taken from the commitment by the end of the slot. followsCall is
	// true from the start of the first call on.
	releasedEnergy float64
	followsCall    bool
	// hasActiveCall is true if one of the slot's calls has begun, so that it may have released energy already.
	hasActiveCall bool
	// callStart is the earliest start of the slot's calls, or else start.
	callStart fleet.UnixMilli
	// needsRefill is true for a discharge after a call or beside a pending commitment. Either takes the free charge of
	// every site first.
	needsRefill bool
	// followsRefill is needsRefill for a sale of the fleet, or for a regional one without a target of the fleet. The
	// sites must have charged for the whole refill by its start.
	followsRefill bool
	// isRefillDue is true for a slot without a call in which an outstanding refill would override the targets (D1).
	isRefillDue bool
}

// listRefillPeriods returns the periods in which a refill overrides the targets, unless the sites have charged for it
// before. Each ends with the next call, which has a deadline of its own.
func (s *Supply) listRefillPeriods(claims position.Position) (periods []fleet.RunPeriod) {
	var chargingPower float64
	for index := range s.cohorts {
		chargingPower -= float64(s.cohorts[index].Power.Min)
	}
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
// them, the times at which refills become due, and the ends of recharges under a target. It ends with the last claim on
// power or extra time, and at the latest after fleet.ScheduleHorizon.
func (s *Supply) listBoundaries(positions []position.Position, extra ...fleet.UnixMilli) []fleet.UnixMilli {
	now, step := positions[0].Time, fleet.UnixMilli(OutlookStep.Milliseconds())
	times := append([]fleet.UnixMilli{now}, extra...)
	end, rechargeEnds := slices.Max(times), s.listRechargeEnds(now)
	for _, period := range s.listRefillPeriods(positions[0]) {
		times = append(times, period.Start)
	}
	for _, claims := range positions {
		for _, claim := range claims.Claims {
			times = append(times, claim.Start, claim.End)
			if claim.Kind == position.KindRaise {
				times = append(times, claim.End.Add(raiseReleaseTime))
			}
			if !claim.Kind.HasPower() {
				continue
			}
			end = max(end, claim.End)
			for _, rechargeEnd := range rechargeEnds {
				if claim.Start < rechargeEnd && rechargeEnd < claim.End {
					times = append(times, rechargeEnd)
				}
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
	slots, followsCall := make([]slot, len(boundaries)-1), false
	refillPeriods := s.listRefillPeriods(claims)
	for index, interval := range claims.ListIntervals(boundaries...)[:len(slots)] {
		current := &slots[index]
		*current = slot{
			start: interval.Start, end: interval.End, hours: (interval.End - interval.Start).GetOffset().Hours(),
			outlookSlot: FindOutlookSlot(interval.Start), claims: interval.Claims,
			callStart: interval.Start, isNear: interval.Start < claims.Time.Add(loadPersistence),
		}
		current.setTargets(position.ComputeTargets(interval.Claims), claims.RegionCount)
		var commitment float64
		for _, claim := range interval.Claims {
			if claim.Kind == position.KindOrder && claim.Scope == dispatch.FleetRegion {
				current.hasFleetOrder = true
			}
			if claim.Kind == position.KindCommitment {
				commitment = float64(claim.Energy)
			}
			if claim.Kind == position.KindCall {
				progress := float64(current.end-claim.Start) / float64(claim.End-claim.Start)
				current.releasedEnergy, followsCall = current.releasedEnergy+progress*float64(claim.Energy), true
				current.hasActiveCall = current.hasActiveCall || claim.Start <= claims.Time
				current.callStart = min(current.callStart, claim.Start)
			}
		}
		current.releasedEnergy, current.followsCall = min(current.releasedEnergy, commitment), followsCall
		current.needsRefill = (followsCall || s.hasPending) && !current.hasClaim(position.KindCall) &&
			slices.ContainsFunc(current.targets, func(target dispatch.Target) bool { return target.Power > 0 })
		hasFleetTarget := dispatch.FindTarget(current.targets, dispatch.FleetRegion) != nil
		isAffectedSale := func(claim position.Claim) bool {
			return claim.IsSale() && (claim.Scope == dispatch.FleetRegion || claim.Power > 0 && !hasFleetTarget)
		}
		current.followsRefill = current.needsRefill && slices.ContainsFunc(current.claims, isAffectedSale)
		current.isRefillDue = !current.hasClaim(position.KindCall) &&
			slices.ContainsFunc(refillPeriods, func(period fleet.RunPeriod) bool {
				return period.Start <= current.start && current.start < period.End
			})
	}
	for index := len(slots) - 1; index > 0; index-- {
		next := &slots[index]
		slots[index-1].precedesDischarge = slices.ContainsFunc(next.targets, func(target dispatch.Target) bool {
			return target.Power > 0 || next.precedesDischarge
		})
	}
	s.setKeptHours(slots, claims.RegionCount)
	return slots
}

// setKeptHours sets saleHours, and keptHours in the slots in which the fleet has a target.
func (s *Supply) setKeptHours(slots []slot, regionCount int) {
	rated, kept := make([]float64, regionCount), make([]float64, regionCount)
	for index := range s.cohorts {
		rated[s.cohorts[index].Region] -= float64(s.cohorts[index].Power.Min)
	}
	isPositive := func(hours float64) bool { return hours > 0 }
	for index := len(slots) - 1; index >= 0; index-- {
		current := &slots[index]
		if dispatch.FindTarget(current.targets, dispatch.FleetRegion) != nil && slices.ContainsFunc(kept, isPositive) {
			current.keptHours = slices.Clone(kept)
		}
		for region, targetIndex := range current.targetByRegion {
			if targetIndex == noTarget {
				kept[region] = max(kept[region]-preparationFraction*current.hours, 0)
			} else if target := current.targets[targetIndex]; target.Region == region {
				kept[region] = max(kept[region]+float64(target.Power)/max(rated[region], 1)*current.hours, 0)
			}
			current.saleHours = max(current.saleHours, kept[region])
		}
	}
}

func (s *slot) setTargets(targets []dispatch.Target, regionCount int) {
	s.targets, s.targetByRegion = targets, slices.Repeat([]int{noTarget}, regionCount)
	s.isOptional = make([]bool, len(targets))
	for index, target := range slices.Backward(targets) {
		s.isOptional[index] = !slices.ContainsFunc(s.claims, func(claim position.Claim) bool {
			isPlaceholder := claim.Kind == position.KindSchedule && !claim.IsSale()
			return claim.Scope == target.Region && claim.Kind.HasPower() && !isPlaceholder
		})
		if target.Region == dispatch.FleetRegion {
			s.targetByRegion, s.isShared = slices.Repeat([]int{index}, regionCount), target.OnTop != 0
		} else {
			s.targetByRegion[target.Region] = index
		}
	}
}

func (s *slot) hasClaim(kind position.Kind) bool {
	return slices.ContainsFunc(s.claims, func(claim position.Claim) bool { return claim.Kind == kind })
}

// isSolvedLike reports whether s and other, which start at the same time, give the same result from the same state.
func (s *slot) isSolvedLike(other *slot) bool {
	return s.end == other.end && slices.Equal(s.targets, other.targets) && s.hasFleetOrder == other.hasFleetOrder &&
		slices.Equal(s.isOptional, other.isOptional) && slices.Equal(s.keptHours, other.keptHours) &&
		(s.precedesDischarge == other.precedesDischarge || len(s.targets) == 0)
}
