package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// getWithholdings returns the times in which dispatch does not deliver sales. Until a new leader has a reservation, it
// continues those of the saved risks.
func (l *leader) getWithholdings() position.Withholdings {
	if l.sales.reservation != nil {
		return l.sales.reservation.GetWithholdings()
	}
	return listSavedWithholdings(l.State)
}

// GetWithholdings returns the times in which dispatch does not deliver sales. The caller must not change the result.
func (v *View) GetWithholdings() position.Withholdings {
	if v.leader != nil {
		return v.leader.getWithholdings()
	}
	return listSavedWithholdings(v.State)
}

func listSavedWithholdings(state *fleet.State) (withheld position.Withholdings) {
	for _, risk := range state.Schedules.Risks {
		if call := state.Calls.ListOpen().Find(fleet.CallID(risk.YieldsToID)); call != nil {
			withheld = append(withheld, position.Withholding{
				Scope: state.Schedules.Find(risk.Schedule).Scope, Start: risk.At, End: call.End,
				Kind: risk.YieldsTo, ID: risk.YieldsToID,
			})
		}
	}
	return withheld
}
