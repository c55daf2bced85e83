package tracking

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// Credit is the net energy at which the schedules of one scope are settled for a time.
type Credit struct {
	Interval
	EnergyWh float64
}

// CheckCredits returns an error if the batteries of the scope at path do not justify credits, within the tolerance of
// a sale (G1). It uses plain sums, and none of settlement's rules.
func (f *Fleet) CheckCredits(path string, credits []Credit) error {
	scope := f.findScope(path)
	var totalWh, excessWh, worstWh float64
	var worst Credit
	for _, credit := range credits {
		magnitudeWh := math.Abs(credit.EnergyWh)
		// The center sees a change of power or of reach within ResponseTime. Each energy is rounded to watt-hours.
		slackWh := magnitudeWh*float64(f.ResponseTime)/float64(max(credit.getDuration(), 1)) + float64(len(f.Scopes))
		unjustifiedWh := magnitudeWh - slackWh -
			f.boundCredit(scope, credit.Interval, direction(cmp.Compare(credit.EnergyWh, 0)))
		if totalWh, excessWh = totalWh+magnitudeWh, excessWh+max(unjustifiedWh, 0); unjustifiedWh > worstWh {
			worst, worstWh = credit, unjustifiedWh
		}
	}
	if excessWh > targetTolerance*totalWh {
		return fmt.Errorf("the batteries of %s do not justify %.0f of the %.0f Wh of its schedules, most at %v for %v",
			scope.formatName(), excessWh, totalWh, time.Duration(worst.Start), worst.getDuration())
	}
	return nil
}

// boundCredit returns the most energy in one direction that the schedules of scope may get in window. The opposite
// claims in scope add to the energy of its batteries. Those around it do so only as far as they were able to deliver.
func (f *Fleet) boundCredit(scope *Scope, window Interval, sign direction) (energyWh float64) {
	var innerWh, outerWh, ableWh float64
	for t := window.Start; t < window.End; t = t.Add(limitsInterval) {
		var inner, outer units.Watts
		for _, offset := range [...]time.Duration{-2 * f.OnsetError, 0, 2 * f.OnsetError} {
			nextInner, nextOuter := f.sumOppositeClaims(scope, t.Add(offset), sign)
			inner, outer = max(inner, nextInner), max(outer, nextOuter)
		}
		hours := min(limitsInterval, window.End.Sub(t)).Hours()
		innerWh, outerWh = innerWh+float64(inner)*hours, outerWh+float64(outer)*hours
		if outer > 0 {
			ableWh += float64(f.sumLimitedReach(scope, t, sign)) * hours
		} else {
			ableWh += float64(newPoint(scope.getPower(t)).getMagnitude(sign)) * hours
		}
	}
	ownWh := float64(sign) * scope.MeasureEnergy(window)
	return max(max(ownWh, min(ownWh+outerWh, ableWh))+innerWh, 0)
}

// sumOppositeClaims returns the magnitudes at t of the claims against sign, within scope and around it.
func (f *Fleet) sumOppositeClaims(scope *Scope, t units.Instant, sign direction) (inner, outer units.Watts) {
	p := f.getRequested(t)
	for kind, sum := range p.sumByKind(scope) {
		inner += sum.getMagnitude(-sign)
		for _, ancestor := range scope.ancestors {
			outer += p[ancestor.index][kind].getHull().getMagnitude(-sign)
		}
	}
	for _, own := range scope.listActiveInner(t) { // Its trades also get its power beyond their target.
		power := own.getPower(t)
		inner += newPoint(units.LimitAmount(power-own.FindTarget(t).getRange().clamp(power), power)).getMagnitude(-sign)
	}
	for _, call := range f.listOpenCalls(t) {
		switch {
		case sign > 0 || t < call.End.Start:
		case scope.index == fleetIndex: // The call may run on.
			inner += call.Power
		default:
			outer += call.Power
		}
	}
	return inner, outer
}

// sumLimitedReach returns the most power in one direction that the sites of scope could have at t under Limits, if no
// other site ran.
func (f *Fleet) sumLimitedReach(scope *Scope, t units.Instant, sign direction) (reach units.Watts) {
	r := f.newReallocation(scope, t, sign, Call)
	for index := range f.Sites {
		if site := &f.Sites[index]; scope.includes(site.Region) {
			state := site.GetState(t)
			power := r.getHeadroom(site, state.Range.cover(state.UnlimitedRange).getMagnitude(sign))
			r.addUsage(site, power)
			// Limits has guard times, in which a site may still have its allowance.
			reach += max(units.Watts(float64(power)/usableLimitFraction), state.Range.getMagnitude(sign))
		}
	}
	return reach
}
