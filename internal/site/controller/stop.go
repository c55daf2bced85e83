package controller

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// faultsWithoutRest mean that another client can start the inverter, or that its power is not measured.
const faultsWithoutRest = wire.FaultConflict | wire.FaultSharedInverter | wire.FaultPowerUnknown

// StopMarker keeps the stop of a site that is out of service across restarts (S5). Its methods do not block.
type StopMarker interface {
	// WasSet reports whether the marker was set when this boot began.
	WasSet() bool
	// Save starts to store isSet unless that is done or under way, and reports whether it is durable.
	Save(isSet bool) (isDurable bool)
}

// updateRest follows a step's command. A rest is a measured power of zero while no command can be running. An islanded
// inverter may start by itself with the building's load.
func (r *regulator) updateRest(now units.Instant, isStop bool) {
	isAtRest := isStop && r.hasSample && r.deviceFaults&faultsWithoutRest == 0 && !r.island.isActive() &&
		lease.IsAtRest(r.power, r.nameplate.RatedPower) && now >= max(r.chargeEnd, r.dischargeEnd)
	r.restSince = updateRunStart(r.restSince, now, isAtRest)
}

// hasLastingRest reports whether the rest is older than any measurement that the device can still repeat.
func (r *regulator) hasLastingRest() bool {
	return r.restSince != 0 &&
		r.sampledAt.Instant.Sub(r.restSince) >= r.nameplate.ResponseDelay+r.nameplate.PowerUpdateInterval
}

// getStopLimit returns the wire.Status.Limit of a site that has a stop.
func (c *controller) getStopLimit() wire.Limit {
	if c.isStopDurable && c.regulator.hasLastingRest() {
		return wire.LimitStopped
	}
	return wire.LimitStopping
}
