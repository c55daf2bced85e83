package lease

import "zephra.example/zephra/internal/protocol/units"

// restDivisor is the ratio of rated power to the measured power of a stopped inverter, which has its own consumption.
const restDivisor = 100

// IsStop reports whether the site is out of service, and must keep its battery at rest whatever its floors (S5).
// The empty power range states that, because a gateway of an earlier release would drop a new field.
func (e *Envelope) IsStop() bool { return e.Power == PowerRange{} }

// IsAtRest reports whether a measured power counts as none for a stop.
func IsAtRest(power, ratedPower units.Watts) bool { return power.Abs() <= ratedPower/restDivisor }
