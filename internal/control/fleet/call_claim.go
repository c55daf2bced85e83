package fleet

import (
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
)

// GetCallClaim returns a call's claim, which it has from the moment at which it is announced (D5).
func (s *State) GetCallClaim(call *Call) position.Claim {
	return position.Claim{
		Kind: position.KindCall, ID: uint64(call.ID), Scope: dispatch.FleetRegion, Start: call.Start, End: call.End,
		Power: call.GetPower(), Energy: min(call.GetEnergy(), s.Ledger.Policy.Commitment),
		IsExclusive: call.SuspendsOrders,
	}
}
