package fleet

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// ProjectFloors returns the total floors that updates would give their sites, without changing the state. It
// leaves out a floor that its battery cannot hold.
func (s *State) ProjectFloors(updates []ReserveUpdate) (totals SiteValues[units.WattHours], hasLowering bool) {
	for _, update := range updates {
		index, exists := s.FindSite(update.Site)
		if !exists {
			continue
		}
		resolved, floors := s.resolveFloors(update, index), s.GetFloors(index)
		hasLowering = hasLowering || resolved.isLowering
		floors.MakerMinimum, floors.ClientReserve = resolved.makerMinimum, resolved.clientReserve
		if escrow.ValidateBase(s.Ledger.Rows[index].Capacity, floors.Base()) == nil {
			totals.Add(index, floors.Total())
		}
	}
	return totals, hasLowering
}
