package dispatch

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// CompensationBound limits the power with which the other sites of an order replace what its inner targets lack.
type CompensationBound struct {
	IsSet bool
	// Excess is the part of the inner targets that the order does not offset. Their shortfall cancels it first.
	Excess units.Watts
	// Range bounds the compensation, and contains zero.
	Range lease.PowerRange
}

// getInnerShortfall returns what the solved child lacks of its target, regardless of the power that it carries.
func (s *scope) getInnerShortfall(child *scope) units.Watts {
	return child.excused + child.shortfall + child.getCarriedPart(s.getMaxOnTop(child.getDeparture()))
}

// limitCompensation excuses the part of innerShortfall that the members must not replace. It follows every addChild.
func (s *scope) limitCompensation() {
	if bound := &s.target.Compensation; bound.IsSet {
		excused := s.innerShortfall - bound.Range.Clamp(s.innerShortfall-bound.Excess)
		s.shortfall, s.excused = s.shortfall-excused, s.excused+excused
	}
}
