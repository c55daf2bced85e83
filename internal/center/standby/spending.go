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

// estimateDelivery counts the time without a sample of the fleet's power at the call's own.
func estimateDelivery(call *fleet.Call, now fleet.UnixMilli) units.WattHours {
	unsampled := (min(now, call.End) - call.Start).GetOffset() - call.Run.Observed
	return max(call.Run.GetEnergy(), 0) + call.Power.For(max(unsampled, 0))
}

// measureSpending returns the energy that calls have spent and that is not yet refilled. It is positive for as long as
// the commitment is lowered.
func (m *spendingMeter) measureSpending(state *fleet.State, now fleet.UnixMilli) units.WattHours {
	lowering, active := state.GetCalledEnergy(), state.Calls.ListActive()
	if m.deliveredByCall == nil {
		m.spent, m.deliveredByCall = lowering, map[fleet.CallID]units.WattHours{}
		for index := range active {
			if call := &active[index]; call.HasSpent {
				m.spent -= call.GetEnergy() - call.Excess - call.Unspent + call.Carried
			}
		}
	}
	for index := range active {
		m.deliveredByCall[active[index].ID] += 0
	}
	for id, previous := range m.deliveredByCall {
		call := state.Calls.Find(id)
		if call != nil {
			m.deliveredByCall[id] = estimateDelivery(call, now)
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
