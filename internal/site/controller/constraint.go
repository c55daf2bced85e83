package controller

import (
	"math"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// constraint is a named bound on the battery's power.
type constraint struct {
	name  wire.Limit
	power lease.PowerRange
}

func requireAtMost(name wire.Limit, power units.Watts) constraint {
	return constraint{name, lease.PowerRange{Min: math.MinInt64, Max: power}}
}

func requireAtLeast(name wire.Limit, power units.Watts) constraint {
	return constraint{name, lease.PowerRange{Min: power, Max: math.MaxInt64}}
}

// solveConstraints intersects constraints in order of priority: one that conflicts with its predecessors
// selects their nearest value. It also names the constraint that keeps the power from setpoint.
func solveConstraints(constraints []constraint, setpoint units.Watts) (lease.PowerRange, wire.Limit) {
	allowed, binding := lease.PowerRange{Min: math.MinInt64, Max: math.MaxInt64}, wire.LimitNone
	for _, next := range constraints {
		narrowed := allowed.ClampRange(next.power)
		if narrowed.Clamp(setpoint) != allowed.Clamp(setpoint) {
			binding = next.name
		}
		allowed = narrowed
	}
	return allowed, binding
}
