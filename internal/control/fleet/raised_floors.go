package fleet

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// ProjectRaisedFloors returns the total floors that updates would give their sites, without changing the state. It
// leaves out a floor that its battery cannot hold, and returns none if any update is a lowering.
func (s *State) ProjectRaisedFloors(updates []ReserveUpdate) (totals SiteValues[units.WattHours]) {
	for _, update := range updates {
		index, exists := s.FindSite(update.Site)
		if !exists {
			continue
		}
		resolved, floors := s.resolveFloors(update, index), s.GetFloors(index)
		if resolved.isLowering {
			return nil
		}
		floors.MakerMinimum, floors.ClientReserve = resolved.makerMinimum, resolved.clientReserve
		if escrow.ValidateBase(s.Ledger.Rows[index].Capacity, floors.Base()) == nil {
			totals.Add(index, floors.Total())
		}
	}
	return totals
}
