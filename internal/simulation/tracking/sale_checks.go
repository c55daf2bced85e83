package tracking

import (
	"fmt"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// CheckDelivery returns an error unless the sale is delivered, or its shortfall has a cause and an alarm named it (D4).
// hasDisruption is the result of Disruptions.Affects for its time.
func (o *SaleOutcome) CheckDelivery(hasDisruption, isNamedByAlarm bool) error {
	switch {
	case o.IsShort() && !o.HasHigherClaim && !hasDisruption:
		return fmt.Errorf("schedule %d lacks %.0f of its %.0f Wh without a higher claim or a loss of sites",
			o.ID, o.MissingWh, o.SoldWh)
	case o.NeedsAlarm() && !isNamedByAlarm:
		return fmt.Errorf("no alarm named schedule %d, although of its %.0f Wh, %.0f were displaced and %.0f missing",
			o.ID, o.SoldWh, o.DisplacedWh, o.MissingWh)
	}
	return nil
}

// CheckSettlement returns an error unless a sale that nothing displaced is settled at its energy. attributionErrorWh
// sums Fleet.BoundSettlementError over its time.
func (o *SaleOutcome) CheckSettlement(settledWh, attributionErrorWh float64) error {
	toleranceWh := targetTolerance*o.SoldWh + o.UncertainWh + o.OverrunWh + attributionErrorWh
	if math.Abs(settledWh-o.NetWh) > toleranceWh {
		return fmt.Errorf("schedule %d is settled at %.0f Wh, expected %.0f Wh within %.0f Wh",
			o.ID, settledWh, o.NetWh, toleranceWh)
	}
	return nil
}

// MeasureEnergy returns the net energy of the scope's batteries in window.
func (s *Scope) MeasureEnergy(window Interval) (energyWh float64) {
	for part, power := range s.IteratePower(window) {
		energyWh += float64(power) * part.getDuration().Hours()
	}
	return energyWh
}

// BoundSettlementError bounds the energy that a sale in region can gain or lose in window: the error of its scope that
// no order or signal bears (D1), that of the fleet beside a call, and the steps at the ends of window, whose times are
// uncertain by OnsetError. The trades are due for calendarDuration, which differs from that of window by the drift of
// the center's clocks. Each scope's energy is rounded to whole watt-hours.
func (f *Fleet) BoundSettlementError(
	region string,
	window Interval,
	calendarDuration time.Duration,
) (energyWh float64) {
	drift := (window.getDuration() - calendarDuration).Abs()
	hasCall := len(f.listOpenCalls(window.Start)) > 0 || slices.ContainsFunc(f.claims, func(claim Claim) bool {
		return claim.Kind == Call && window.Start <= claim.Start.Start && claim.Start.Start <= window.End
	})
	// Settlement divides energies, so a region can keep what it carried for an error of the fleet at any time in
	// window.
	var meanErrors PowerRange
	ancestors := findByPath(f.scopesByPath, region).ancestors
	for _, outer := range ancestors {
		meanErrors = meanErrors.add(newPoint(0).include(outer.measureMeanError(window)))
	}
	for _, scope := range f.Scopes {
		energyWh += 0.5
		isOwn := ContainsPath(region, scope.Region)
		hasTarget := scope.FindTarget(window.Start).Kind == Active || scope.findNextChange(window.Start) < window.End
		if !isOwn && (!scope.includes(region) || !hasTarget && !hasCall) {
			continue
		}
		energyWh += float64(scope.getPower((window.Start+window.End)/2).Abs()) * drift.Hours()
		for _, t := range [...]units.Instant{window.Start, window.End} {
			step := scope.getPower(t.Add(f.ResponseTime)) - scope.getPower(t.Add(-f.ResponseTime))
			energyWh += float64(step.Abs()) * f.OnsetError.Hours()
		}
		if !isOwn && !hasCall { // The fleet's steps count too, because the region may carry a part of them.
			continue
		}
		for t := window.Start; t < window.End; t = t.Add(limitsInterval) {
			target := scope.FindTarget(t)
			if target.Kind != Active {
				continue
			}
			bearable, overrunPower := f.getBearableShortfall(scope, t), units.Watts(0)
			if scope.index == fleetIndex {
				overrunPower = f.sumCallOverruns(t)
			}
			var outerErrors PowerRange
			for _, outer := range scope.ancestors {
				if outer.index == fleetIndex || outer.FindTarget(t).Kind == Active {
					outerErrors = outerErrors.add(newPoint(0).include(outer.getPower(t) - outer.FindTarget(t).Power))
				}
			}
			own := findByPath(f.scopesByPath, region)
			ownError := own.getPower(t) - own.FindTarget(t).Power
			unreachable := f.computeUncarriedShortfall(scope, target, t)
			for part, power := range scope.IteratePower(Interval{t, t.Add(limitsInterval)}) {
				shortfall := target.getRange().clamp(power) - power
				shortfall += units.LimitAmount(
					units.LimitAmount(target.Power-power, unreachable)-shortfall,
					unreachable,
				)
				// What a region carries of the fleet's claims cannot be told from its own shortfall, or from an error
				// of the fleet in that direction.
				carriable := outerErrors.cover(meanErrors)
				carried := carriable.clamp(power + shortfall - target.Power)
				unassigned := carried.Abs() +
					max(bearable.getDistance(shortfall), bearable.getDistance(shortfall+overrunPower))
				if isOwn && scope != own { // What other sites make up for this scope is metered as the sale's.
					unassigned = max(unassigned, newPoint(0).include(shortfall).clamp(shortfall+ownError).Abs())
				}
				energyWh += float64(unassigned) * part.getDuration().Hours()
			}
		}
	}
	return energyWh
}

// computeUncarriedShortfall returns what the batteries of scope cannot deliver of target at t, if an opposite claim
// around it would otherwise explain that (G1).
func (f *Fleet) computeUncarriedShortfall(scope *Scope, target Target, t units.Instant) units.Watts {
	if scope.index == fleetIndex || target.addition.clamp(-target.Power) == 0 {
		return 0
	}
	permitted := f.computeLimits(scope, t, f.findTargetAge(scope, t, t)).permitted
	return units.LimitAmount(target.Power-permitted.clamp(target.Power), target.Power)
}

// getBearableShortfall returns the shortfalls of scope at t that orders and signals bear in place of sales (D1).
//
// A fleet order bears only what it adds to the regions' targets. A region's order and signal yield to the fleet's
// calls and sales in their direction, and otherwise bear only the region's own shortfall.
func (f *Fleet) getBearableShortfall(scope *Scope, t units.Instant) PowerRange {
	p := f.getRequested(t)
	if scope.index != fleetIndex && len(scope.children) == 0 {
		sums := p.sumByKind(scope)
		return sums[Order].add(sums[Signal])
	}
	fleet := &p[scope.index]
	bearable, addedPower := fleet[Signal].getHull().include(0), fleet[Order].getHull().Low
	soldPower := fleet[Sale].add(fleet[Call]).getHull().Low
	for _, region := range scope.listActiveInner(t) {
		target := region.FindTarget(t)
		addedPower -= target.Power
		regional := f.getBearableShortfall(region, t)
		yielded := regional.High
		if soldPower < 0 {
			yielded = regional.Low
		}
		bearable = bearable.add(newPoint(0).include(yielded).include(regional.clamp(target.Power - region.getPower(t))))
	}
	if !fleet[Order].mayBeIdle {
		bearable = bearable.add(newPoint(0).include(addedPower))
	}
	return bearable
}

// callStopTime is the time that a center has to end a call once it has all of its energy.
const callStopTime = time.Second

// sumCallOverruns returns the power of the calls that may run on at t because they owed energy callStopTime before.
func (f *Fleet) sumCallOverruns(t units.Instant) (power units.Watts) {
	for _, call := range f.listOpenCalls(t) {
		if t < call.End.Start || !f.isCallBehind(call, t) {
			continue
		}
		run := Interval{call.Start.Start, call.End.Start}
		deliveredWh := f.getCallEnergy(call, run, max(t.Add(-callStopTime), run.End))
		if deliveredWh < float64(call.Power)*run.getDuration().Hours() {
			power += call.Power
		}
	}
	return power
}

// measureMeanError returns the mean of the scope's power less its target, which is zero while it has no target.
func (s *Scope) measureMeanError(window Interval) units.Watts {
	var mean float64
	for part, power := range s.IteratePower(window) {
		if target := s.FindTarget(part.Start); target.Kind == Active && part.End > part.Start {
			mean += float64(power-target.Power) * float64(part.getDuration()) / float64(window.getDuration())
		}
	}
	return units.Watts(mean)
}
