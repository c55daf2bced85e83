package fleet

import "zephra.example/zephra/internal/control/alarmlog"

// KeepsMissCauses reports whether entries may say why an order is missed.
func (s *State) KeepsMissCauses() bool { return s.hasVersion6() }

func (t *transaction) saveMissCauses(missed []alarmlog.MissedOrder) {
	for _, item := range missed {
		if order := t.Orders.Find(OrderID(item.ID)); order != nil {
			order.MissCause = item.Cause
		}
	}
}
