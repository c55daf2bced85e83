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
	measureExcess := func(target *dispatch.Target, onTop units.Watts) targetExcess {
		excess := targetExcess{power: powers.GetPower(target.Region) - target.Power}
		for _, child := range dispatch.ListChildren(targets, target.Region) {
			if !target.AddsToRegions || scopetree.Contains(child.Region, scope) {
				continue
			}
			unreachable := units.LimitAmount(powers.GetReach(child.Region).Clamp(child.Power)-child.Power, -child.Power)
			// Dispatch nets sold power against an opposite claim on top, and the child then delivers both.
			netted := units.LimitAmount(unreachable-units.LimitAmount(unreachable, -child.Optional), onTop)
			rest := units.LimitAmount(powers.GetPower(child.Region)-child.Power-unreachable, -child.Power-unreachable)
			excess.power, onTop = excess.power-(unreachable-netted), onTop-netted
			excess.lacking.Min, excess.lacking.Max = excess.lacking.Min+min(rest, 0), excess.lacking.Max+max(rest, 0)
		}
		return excess
	}
	own := dispatch.FindTarget(targets, scope)
	if deviation.own = measureExcess(own, own.OnTop+deviation.outerOnTop); outermost != nil {
		deviation.outer = measureExcess(outermost, outermost.OnTop)
	}
	return deviation
}

// ComputeError returns the error if the power of the scope is higher by shift, and that of the other sites around it by
// outerShift. It rises with both. Carried power is an error only as far as the targets around the scope do not need it.
func (d *AwardDeviation) ComputeError(shift, outerShift units.Watts) units.Watts {
	excess := d.own.computePower(shift)
	carried := units.LimitAmount(excess, d.outerOnTop)
	own := excess - carried
	return own + units.LimitAmount(d.outer.computePower(shift+outerShift-own), carried)
}
