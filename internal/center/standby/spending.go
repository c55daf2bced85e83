package standby

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// spendingMeter follows the energy that calls have taken from the commitment. The state's called energy exceeds that: a
// call lowers the commitment by all of its energy at its start, and an unused part returns only as shares are confirmed.
// The zero value has made no observation.
type spendingMeter struct {
	spent units.WattHours
	// deliveredByCall holds the energy of the calls that were active at the previous observation.
	deliveredByCall map[fleet.CallID]units.WattHours
}

// estimateEarlierSpending returns what the calls that are no longer active have spent, for a term's first observation.
func estimateEarlierSpending(state *fleet.State, now fleet.UnixMilli) units.WattHours {
	spent, refill := state.GetCalledEnergy(), &state.Refill
	switch {
	case refill.CountsDelivery && state.Ledger.Policy.IsCalled:
		return refill.Delivered + state.Calls.ListPredecessors().EstimateDelivery(now)
	case refill.CountsDelivery:
		return min(spent, refill.Delivered)
	}
	for _, call := range state.Calls.ListActive() {
		if call.HasSpent {
			spent -= call.GetEnergy() - call.Excess - call.Unspent + call.Carried
		}
	}
	return spent
}

// measureSpending returns the energy that calls have spent and that is not yet refilled. It is positive for as long as
// the commitment is lowered.
func (m *spendingMeter) measureSpending(state *fleet.State, now fleet.UnixMilli) units.WattHours {
	lowering, active := state.GetCalledEnergy(), state.Calls.ListActive()
	if m.deliveredByCall == nil {
		m.spent, m.deliveredByCall = estimateEarlierSpending(state, now), map[fleet.CallID]units.WattHours{}
	}
	for index := range active {
		m.deliveredByCall[active[index].ID] += 0
	}
	for id, previous := range m.deliveredByCall {
		call := state.Calls.Find(id)
		if call != nil {
			m.deliveredByCall[id] = call.EstimateDelivery(now)
			m.spent += m.deliveredByCall[id] - previous
		}
		if call == nil || !call.IsOpen() {
			delete(m.deliveredByCall, id)
		}
	}
	if len(active) == 0 {
		m.spent = min(m.spent, lowering)
	}
	return min(max(m.spent, 1), lowering)
}
