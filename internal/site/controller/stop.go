package controller

import (
	"math"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/device"
)

// StopMarker keeps the stop of a site's newest envelope across restarts (S5, G3). Its methods do not block.
type StopMarker interface {
	// Load returns the stop of the previous boot. isInDoubt is true if that may have been lease.StopOutOfService,
	// although kind is not. The site then starts no power until its first envelope.
	Load() (kind lease.StopKind, isInDoubt bool)
	// Save starts to store kind unless that is done or under way, and reports whether it is durable.
	Save(kind lease.StopKind) (isDurable bool)
}

// updateRest follows a step's command. A rest is a measured power of zero while no command can be running. An islanded
// inverter may start by itself with the building's load.
func (r *regulator) updateRest(now units.Instant, isStop bool) {
	isAtRest := isStop && r.hasSample && r.deviceFaults&wire.FaultsWithoutRest == 0 && !r.island.isActive() &&
		lease.IsAtRest(r.power, r.nameplate.RatedPower) && now >= max(r.chargeEnd, r.dischargeEnd)
	r.restSince = updateRunStart(r.restSince, now, isAtRest)
}

// hasLastingRest reports whether the rest is older than any measurement that the device can still repeat.
func (r *regulator) hasLastingRest() bool {
	return r.restSince != 0 &&
		r.sampledAt.Instant.Sub(r.restSince) >= r.nameplate.ResponseDelay+r.nameplate.PowerUpdateInterval
}

// recordStart precedes the write of command, which may take effect even if it fails.
func (r *regulator) recordStart(command device.Command) {
	rated, running := r.nameplate.RatedPower, r.getCommandedPower(command.IssuedAt)
	isStart := !lease.IsAtRest(command.Power, rated) &&
		(lease.IsAtRest(running, rated) || (running < 0) != (command.Power < 0))
	if isStart && r.nameplate.PowerUpdateInterval > 0 {
		r.startMeasuredAt = command.IssuedAt.Add(r.nameplate.ResponseDelay + r.nameplate.PowerUpdateInterval)
	}
}

// updateStopLevel sets the charge that a site keeps under an operator's stop, or an allowance, while it is further below
// its floor than self-discharge explains. The level follows a blackout or a loss down, because refills wait,
// and a recharge up. It follows no other rise, because noise would then raise the charge in steps.
func (r *regulator) updateStopLevel(target goal) {
	switch charge := r.getCharge(); {
	case !target.isOperatorStop && target.allowance == nil || r.island.isActive() || r.rechargePower == 0:
		r.stopLevel = 0
	case r.isChargeValid() && (r.stopLevel == 0 || r.stopLevel-charge > r.guardBand):
		r.stopLevel = charge
	case r.isChargeValid() && r.chargesWithinAllowance:
		r.stopLevel = max(r.stopLevel, charge)
	}
}

// getOperatorStopPower returns the charging power that replaces self-discharge under an operator's stop (G3).
func (r *regulator) getOperatorStopPower() units.Watts {
	switch charge := r.getCharge(); {
	case r.rechargePower == 0:
		return 0
	case r.restLevel-charge <= 3*r.guardBand, r.stopLevel-charge > r.deadband:
		return -max(r.nameplate.RatedPower/minRechargeDivisor, r.getSelfDischargePower(), 1)
	default:
		return -r.getSelfDischargePower()
	}
}

// getSelfDischargePower returns the magnitude of the charging power that the battery's stated self-discharge takes.
func (r *regulator) getSelfDischargePower() units.Watts {
	return units.Watts(math.Ceil(float64(r.nameplate.SelfDischarge) / r.nameplate.Efficiency))
}

// getStopLimit returns the wire.Status.Limit of a site that has a stop.
func (c *controller) getStopLimit() wire.Limit {
	if c.stop == lease.StopByOperator {
		return wire.LimitOperatorStop
	}
	if c.isStopDurable && c.regulator.hasLastingRest() {
		return wire.LimitStopped
	}
	return wire.LimitStopping
}
