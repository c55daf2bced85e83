package dispatch

import "zephra.example/zephra/internal/protocol/units"

const (
	// The tolerance is the larger of these parts of a scope's target and of its rated power.
	targetToleranceDivisor = 100
	ratedToleranceDivisor  = 2000
	// deadbandDivisor is the ratio of the tolerance to the error that needs no correction.
	deadbandDivisor = 10
	// stepDivisor is the ratio of the tolerance to a step that moves power between sites. Two sites never change at
	// quite the same time, so each step is a brief error. Two of them and the deadband stay within the tolerance.
	stepDivisor = 3
)

// Tolerance is the error within which a scope is on its target.
type Tolerance units.Watts

// ComputeTolerance returns the tolerance of a target in a scope of ratedPower. It is positive.
func ComputeTolerance(target, ratedPower units.Watts) Tolerance {
	return Tolerance(max(target.Abs()/targetToleranceDivisor, ratedPower/ratedToleranceDivisor, 1))
}

// GetStep returns the power that should move between sites at one time. It is positive.
func (t Tolerance) GetStep() units.Watts { return max(units.Watts(t)/stepDivisor, 1) }

func (t Tolerance) getDeadband() units.Watts { return units.Watts(t) / deadbandDivisor }

// getTolerance takes half of the width of the Available ranges for the rated power.
func (s *scope) getTolerance() Tolerance { return ComputeTolerance(s.target.Power, s.width/2) }
