package fleet

import (
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// getServedPower returns the part of the fleet's power that serves the active calls, which have the first claim on it.
func (l CallLog) getServedPower(regionPower []units.Watts) units.Watts {
	return min(max(sumScopePower(dispatch.FleetRegion, regionPower), 0), l.GetActivePower())
}

// GetTradedPower returns the power of scope that does not serve a standby call, so that none is counted twice (P6).
func (l CallLog) GetTradedPower(scope int, regionPower []units.Watts) units.Watts {
	switch call, power := l.GetActive(), sumScopePower(scope, regionPower); {
	case call != nil && call.SuspendsOrders:
		return 0
	case call != nil && scope == dispatch.FleetRegion:
		return power - l.getServedPower(regionPower)
	case call != nil:
		return min(power, l.GetTradedPower(dispatch.FleetRegion, regionPower))
	default:
		return power
	}
}
