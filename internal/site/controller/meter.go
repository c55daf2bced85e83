package controller

import (
	"math"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// minRechargeDivisor is the ratio of rated power to the recharge that overrides the import limit, so that
// self-discharge cannot breach a floor (S2).
const minRechargeDivisor = 200

// ApplyMeterLimits returns the power at which a leased site runs under load, within what its battery allows.
func ApplyMeterLimits(limits lease.MeterLimits, battery lease.PowerRange, load, setpoint units.Watts) units.Watts {
	return battery.Clamp(computeMeterRange(limits, createPointRange(load)).Clamp(setpoint))
}

// computeMeterRange returns the powers that the export, import and demand limits allow under loads.
func computeMeterRange(limits lease.MeterLimits, loads lease.PowerRange) lease.PowerRange {
	constraints := appendConnectionLimits(make([]constraint, 0, 3), limits, loads)
	allowed, _ := solveConstraints(appendImportLimit(constraints, wire.LimitDemand, limits.Demand, loads), 0)
	return allowed
}

// appendConnectionLimits applies each limit to the value among loads that puts its bound nearest to zero power.
// A doubtful reading can therefore stop the battery at once, and cannot start it.
func appendConnectionLimits(constraints []constraint, limits lease.MeterLimits, loads lease.PowerRange) []constraint {
	if export := limits.Export; export.IsSet {
		constraints = append(constraints, requireAtMost(wire.LimitExport, loads.Clamp(-export.Power)+export.Power))
	}
	return appendImportLimit(constraints, wire.LimitImport, limits.Import, loads)
}

// limitWithoutMeter stops each direction of power that an unknown load could take beyond one of limits.
func limitWithoutMeter(limits lease.MeterLimits) constraint {
	limit := constraint{wire.LimitUnknownLoad, lease.PowerRange{Min: math.MinInt64, Max: math.MaxInt64}}
	if limits.Export.IsSet {
		limit.power.Max = 0
	}
	if limits.BoundsImport() {
		limit.power.Min = 0
	}
	return limit
}

func appendImportLimit(
	constraints []constraint, name wire.Limit, limit lease.MeterLimit, loads lease.PowerRange,
) []constraint {
	if limit.IsSet {
		constraints = append(constraints, requireAtLeast(name, loads.Clamp(limit.Power)-limit.Power))
	}
	return constraints
}

// areMeterLimitsValid rejects negative limits, with which a site would export in fallback.
func areMeterLimitsValid(limits lease.MeterLimits) bool {
	return min(limits.Import.Power, limits.Export.Power, limits.Demand.Power, limits.FallbackDemand.Power,
		limits.ToggledDemand) >= 0
}

// selectFallbackPower is selectPower without a lease (L5). The site discharges only to hold a limit, and then
// returns to the charge that it had before. constraints holds the limits that apply in every mode.
func (r *regulator) selectFallbackPower(
	now units.Instant, constraints []constraint, target goal,
) (power units.Watts, isForced bool) {
	r.available, _ = solveConstraints(constraints, 0)
	var setpoint units.Watts
	if r.getCharge()+r.deadband < r.refillLevel {
		setpoint = target.fallbackPower.Min
	} else {
		r.refillLevel = 0
	}
	constraints = append(constraints, constraint{wire.LimitPower, target.fallbackPower})
	loads := r.loadEstimator.getRange()
	constraints = appendImportLimit(constraints, wire.LimitDemand, target.meter.FallbackDemand, loads)
	allowed, binding := solveConstraints(constraints, setpoint)
	r.limit = binding
	if binding == wire.LimitNone {
		r.limit = wire.LimitNoLease
	}
	allowed = lease.PowerRange{Min: math.MinInt64, Max: max(loads.Min, 0)}.ClampRange(allowed)
	target.meter.Demand = target.meter.FallbackDemand
	power = r.loadEstimator.addProbe(now, allowed.Clamp(setpoint), allowed, target.meter)
	if power > 0 {
		r.refillLevel = max(r.refillLevel, r.getCharge())
	}
	return power, binding == wire.LimitRecharge
}
