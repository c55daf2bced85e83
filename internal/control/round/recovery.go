package round

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/wire"
)

// planTradeCancellation proposes the first entry of a recovery epoch. Nothing else is planned until it is applied,
// so no recovered trade is dispatched.
func (l *leader) planTradeCancellation(view *View) Proposal {
	if l.isInFlight[fleet.KindOperator] {
		return Proposal{}
	}
	l.isInFlight[fleet.KindOperator] = true
	return Proposal{Commands: []*fleet.Command{newCommand(fleet.KindOperator, view)}}
}

// needsCapacityEdit reports whether a recovered row is too small for the floors that the site's larger battery
// enforces. Any envelope would lower them, so the site stays in fallback until its capacity is edited.
func needsCapacityEdit(row *escrow.Row, status *wire.Status) bool {
	floors := &status.InheritedFloors
	return row.AwaitsFloors && status.Capacity > row.Capacity &&
		max(floors.Base(), floors.Share) > escrow.GetUsableCapacity(row.Capacity)
}
