package lease

import "zephra.example/zephra/internal/protocol/units"

// restDivisor is the ratio of rated power to the measured power of a stopped inverter, which has its own consumption.
const restDivisor = 100

// StopKind says why a site must keep its battery at rest.
type StopKind uint8

// Values of StopKind.
const (
	StopNone StopKind = iota
	// StopByOperator leaves only the backup in a blackout and the replacement of self-discharge (G3).
	StopByOperator
	// StopOutOfService leaves no power, whatever the floors (S5).
	StopOutOfService
	// StopUntilAllowance is in no envelope. A site with an Allowance saves it, and after a restart enforces it like
	// StopByOperator until its first envelope (G2).
	StopUntilAllowance
)

// operatorStopRange has no discharge, and differs from the empty range by 1 W.
var operatorStopRange = PowerRange{Min: -1}

// GetPowerRange returns Envelope.Power and Envelope.FallbackPower for a site with this stop. The ranges state a stop,
// because a gateway of an earlier release would drop a new field, and a controller of one obeys them.
func (k StopKind) GetPowerRange(ratedPower units.Watts) PowerRange {
	switch k {
	case StopOutOfService:
		return PowerRange{}
	case StopByOperator:
		return operatorStopRange
	default:
		return PowerRange{Min: -ratedPower, Max: ratedPower}
	}
}

// GetStopKind is the inverse of StopKind.GetPowerRange.
func (e *Envelope) GetStopKind() StopKind {
	switch e.Power {
	case PowerRange{}:
		return StopOutOfService
	case operatorStopRange:
		return StopByOperator
	default:
		return StopNone
	}
}

// IsAtRest reports whether a measured power counts as none for a stop.
func IsAtRest(power, ratedPower units.Watts) bool { return power.Abs() <= ratedPower/restDivisor }
