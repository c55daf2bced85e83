package tracking

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// precisionTolerance is the least difference between a reported and a true precision that is a violation.
const precisionTolerance = 0.005

// ReportedPrecision is what the center's report says about the precision of an award.
type ReportedPrecision struct {
	// Low and High bound the true precision outside the time Unobserved.
	Value, Low, High float64
	Unobserved       time.Duration
}

// CheckPrecision returns an error unless reported has the true precision, and a range that contains it. The center sees
// each step up to responseTime late, and only its range must cover that.
func (o *AwardOutcome) CheckPrecision(reported ReportedPrecision, responseTime time.Duration) error {
	if !o.IsAlone {
		return nil
	}
	unseenWh := float64(o.Up+o.Down)*reported.Unobserved.Hours() + o.HiddenWh
	low, high := o.boundPrecision(float64(o.Mileage)*responseTime.Hours() + unseenWh)
	if reported.Value < low-precisionTolerance || reported.Value > high+precisionTolerance {
		return fmt.Errorf("award %d has the reported precision %.4f, expected %.4f to %.4f around the true %.4f",
			o.ID, reported.Value, low-precisionTolerance, high+precisionTolerance, o.GetPrecision())
	}
	low, high = o.boundPrecision(o.TimingWh + unseenWh)
	if reported.High < low-precisionTolerance || reported.Low > high+precisionTolerance {
		return fmt.Errorf(
			"award %d has the reported precision range %.4f to %.4f, which excludes the true %.4f to %.4f",
			o.ID,
			reported.Low,
			reported.High,
			low,
			high,
		)
	}
	return nil
}

// boundPrecision returns the range of the true precision if its error is uncertain by a further uncertainWh.
func (o *AwardOutcome) boundPrecision(uncertainWh float64) (low, high float64) {
	signalWh := max(o.SignalWh, 1)
	return o.GetPrecision() - (o.ErrorAboveWh+uncertainWh)/signalWh,
		max(1-(o.ErrorWh-o.ErrorBelowWh-uncertainWh)/signalWh, 0)
}

// boundStepTimeError returns how much later than t the center may have made a step of a target at t.
func (f *Fleet) boundStepTimeError(t units.Instant) time.Duration {
	var delay time.Duration
	for index := range f.claims {
		claim := &f.claims[index]
		for _, change := range [...]Interval{claim.Start, claim.End, claim.Cancellation} {
			if change.Start == t && change.End != Never {
				delay = max(delay, change.getDuration())
			}
		}
	}
	return f.OnsetError + delay
}

// awardError is the state of an award's scope while a value is in force.
type awardError struct {
	due                                PowerRange
	power, value, tolerance, curtailed units.Watts
}

// measureUnneededCarry returns the mean magnitude in window of the power that scope could carry for the targets around it,
// as far as those have a surplus. That leaves out the scope's own error, and what other regions lack.
func (f *Fleet) measureUnneededCarry(scope *Scope, window Interval, sample awardError) units.Watts {
	t := window.Start
	outer, own := scope.FindOutermostActive(t), scope.FindTarget(t)
	carried := own.addition.clamp(sample.power - (own.Power - sample.curtailed))
	if outer == nil || outer == scope || carried == 0 {
		return 0
	}
	ownError, due := sample.power-sample.due.clamp(sample.power), outer.FindTarget(t).Power
	for _, other := range outer.listActiveInner(t) {
		if !other.includes(scope.Region) && !f.getRequested(t).hasOrder(outer) {
			due += f.computeUnreachablePower(other, t)
		}
	}
	for _, around := range scope.ancestors {
		if around != outer && f.getRequested(t).hasOrder(around) && !f.getRequested(t).hasOrder(outer) {
			due += f.computeUnreachableOffset(around, t)
		}
	}
	var energy float64
	for part, power := range outer.IteratePower(window) {
		energy += float64(units.LimitAmount(power-due-ownError, carried).Abs()) * part.getDuration().Hours()
	}
	return units.Watts(energy / max(window.getDuration(), 1).Hours())
}

// computeUnreachableOffset returns the error of the order of scope at t that its sites without an inner target cannot
// avoid. They alone deliver it (D4), so that error is no surplus of the power that an inner target carries.
func (f *Fleet) computeUnreachableOffset(scope *Scope, t units.Instant) units.Watts {
	power, heldRegions := scope.FindTarget(t).Power, map[string]bool{}
	for _, inner := range scope.listActiveInner(t) {
		power, heldRegions[inner.Region] = power-inner.FindTarget(t).Power, true
	}
	reach := f.sumSiteLimits(scope, limitsQuery{t, f.findTargetAge(scope, t, t)}, heldRegions).active.correctable
	return reach.include(0).clamp(power) - power
}

// addAwardError adds the error of sample in window to outcome, and returns it. The error of an award that a call
// displaces is its whole value. That is certain while it would make the remaining trades charge (D5). It is possible while the power
// does not show the value, because a call that needs all the energy displaces every trade (D1).
func (f *Fleet) addAwardError(outcome *AwardOutcome, scope *Scope, window Interval, sample awardError) float64 {
	t, hours := window.Start, window.getDuration().Hours()
	probable, calls := sample.due.getDistance(sample.power), f.listOpenCalls(t)
	if len(calls) == 0 {
		probable += f.measureUnneededCarry(scope, window, sample)
	}
	possible := newPoint(probable)
	if len(calls) > 0 {
		outcome.HasCall = true
		isRunning := slices.ContainsFunc(calls, func(call *Claim) bool { return t < call.End.Start && !call.IsUnknown })
		own, value := &f.getRequested(t)[scope.index], sample.value.Abs()
		isCharging := own.getLowerBesideCall(own.getBase(), idle).add(own[Award]).getHull().Low < 0
		switch {
		case isRunning && isCharging && sample.curtailed == 0:
			probable, possible = value, newPoint(value)
		case !isRunning || sample.power > sample.due.High && f.isCallCatchingUp(t): // The center has raised the target.
			possible = possible.include(0).include(value)
		case isCharging || sample.curtailed != 0 || probable > sample.tolerance || value <= 2*sample.tolerance,
			sample.due.Low < sample.due.High: // A region's part of the call is unknown.
			possible = possible.include(value)
		}
	}
	outcome.ErrorWh += float64(probable) * hours
	outcome.ErrorBelowWh += float64(probable-possible.Low) * hours
	outcome.ErrorAboveWh += float64(possible.High-probable) * hours
	return float64(probable) * hours
}
