package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

// getWithholdings returns the times in which dispatch does not deliver sales. Until a new leader has a reservation, it
// continues those of the saved risks.
func (l *leader) getWithholdings() (withheld position.Withholdings) {
	if l.sales.reservation != nil {
		return l.sales.reservation.GetWithholdings()
	}
	for _, risk := range l.State.Schedules.Risks {
		if call := l.State.Calls.ListOpen().Find(fleet.CallID(risk.YieldsToID)); call != nil {
			withheld = append(withheld, position.Withholding{
				Scope: l.State.Schedules.Find(risk.Schedule).Scope, Start: risk.At, End: call.End,
				Kind: risk.YieldsTo, ID: risk.YieldsToID,
			})
		}
	}
	return withheld
}
