package position

import (
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// AwardDeviation holds what decides the error for which the awards of a scope answer (C1).
type AwardDeviation struct {
	// own is the excess of the scope, and outer that of the outermost target around it.
	own, outer targetExcess
	// outerOnTop is the power that the scope may carry for the targets around it.
	outerOnTop units.Watts
	// target is that of the scope, without what its inner targets lack beyond their reach.
	target units.Watts
	reach  lease.PowerRange
	// AbsorbedSignal is a result of ComputeAbsorbedSignal, which ComputeError adds.
	AbsorbedSignal units.Watts
}

// targetExcess is the power of a scope less its target, without what its inner targets lack beyond their reach.
type targetExcess struct {
	power units.Watts
	// lacking bounds what they lack besides, because they may also carry that power for the scope.
	lacking lease.PowerRange
}

func (e *targetExcess) computePower(shift units.Watts) units.Watts {
	return e.power + shift - e.lacking.Clamp(e.power+shift)
}

// ScopePowers describes the sites of each scope that has a target.
type ScopePowers struct {
	GetPower func(scope int) units.Watts
	GetReach func(scope int) lease.PowerRange
}

// MeasureAwardDeviation returns the deviation of scope from its element of targets. As in settlement, the power that
// another scope lacks of its target is that scope's own error.
func MeasureAwardDeviation(targets []dispatch.Target, scope int, powers ScopePowers) (deviation AwardDeviation) {
	var outermost *dispatch.Target
	for index := range targets {
		if target := &targets[index]; target.Region != scope && scopetree.Contains(target.Region, scope) {
			outermost, deviation.outerOnTop = target, deviation.outerOnTop+target.OnTop
		}
	}
	measureExcess := func(target *dispatch.Target) targetExcess {
		excess := targetExcess{power: powers.GetPower(target.Region) - target.Power}
		for _, child := range dispatch.ListChildren(targets, target.Region) {
			if !target.AddsToRegions || scopetree.Contains(child.Region, scope) {
				continue
			}
			unreachable := computeUnreachablePower(child.Power, powers.GetReach(child.Region))
			rest := units.LimitAmount(powers.GetPower(child.Region)-child.Power-unreachable, -child.Power-unreachable)
			excess.power -= unreachable
			excess.lacking.Min, excess.lacking.Max = excess.lacking.Min+min(rest, 0), excess.lacking.Max+max(rest, 0)
		}
		return excess
	}
	if deviation.own = measureExcess(dispatch.FindTarget(targets, scope)); outermost != nil {
		deviation.outer = measureExcess(outermost)
	}
	deviation.target, deviation.reach = powers.GetPower(scope)-deviation.own.power, powers.GetReach(scope)
	return deviation
}

// computeUnreachablePower returns the excess, between zero and -target, that a scope with reach cannot avoid.
func computeUnreachablePower(target units.Watts, reach lease.PowerRange) units.Watts {
	return units.LimitAmount(reach.Clamp(target)-target, -target)
}

// ComputeError returns the error if the power of the scope is higher by shift, and that of the other sites around it by
// outerShift. It rises with both. Carried power is an error only as far as the targets around the scope do not need it.
func (d *AwardDeviation) ComputeError(shift, outerShift units.Watts) units.Watts {
	own, carried := d.divideExcess(shift)
	return own + units.LimitAmount(d.outer.computePower(shift+outerShift-own), carried) + d.AbsorbedSignal
}

// divideExcess returns the scope's own error, and the power that it may be carrying for the targets around it. It
// carries none of the power that it is unable to deliver.
func (d *AwardDeviation) divideExcess(shift units.Watts) (own, carried units.Watts) {
	excess := d.own.computePower(shift)
	unreachable := units.LimitAmount(excess, computeUnreachablePower(d.target, d.reach))
	carried = units.LimitAmount(excess-unreachable, d.outerOnTop)
	return excess - carried, carried
}

// ComputeAbsorbedSignal returns the change of the carried power that signal causes at the end of the scope's reach.
// The batteries then respond that much less. d must be measured with the setpoints, which have no delay.
func (d *AwardDeviation) ComputeAbsorbedSignal(signal units.Watts) units.Watts {
	own, carried := d.divideExcess(0)
	outerExcess := d.outer.computePower(-own)
	carried -= units.LimitAmount(outerExcess, carried)
	lacking := units.LimitAmount(units.LimitAmount(-outerExcess, d.outerOnTop-carried), signal)
	// The scope would carry what the outer targets lack only if nothing but its reach keeps it from that.
	demanded := d.target + carried + lacking
	needed := carried + units.LimitAmount(demanded-d.reach.Clamp(demanded), lacking)
	getCarried := func(target units.Watts) units.Watts { return d.reach.Clamp(target+needed) - d.reach.Clamp(target) }
	return getCarried(d.target) - getCarried(d.target-signal)
}
