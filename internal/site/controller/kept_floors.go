package controller

import (
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// selectFloors returns the floors to enforce under grant. With wire.Grant.KeepsFloors, none of them falls (E5).
func (c *controller) selectFloors(grant *wire.Grant) lease.Floors {
	floors := grant.Envelope.Floors
	if !grant.KeepsFloors {
		return floors
	}
	floors.MakerMinimum = max(floors.MakerMinimum, c.floors.MakerMinimum)
	floors.ClientReserve = max(floors.ClientReserve, c.floors.ClientReserve)
	floors.Share = max(floors.Share, c.floors.Share)
	if floors.Total() < c.floors.Total() {
		floors.Accounting = c.floors.Accounting
	}
	return floors
}

func (c *controller) keepsFloors() bool { return c.floors != c.envelope.Floors }

// getKeptShareOffset returns wire.Status.KeptShareOffset.
func (c *controller) getKeptShareOffset() units.WattHours {
	if !c.keepsFloors() {
		return 0
	}
	return c.floors.Accounting.GetShareOffset(c.floors.Base())
}

// describeSavedFloors returns history.Apply.Saved.
func (c *controller) describeSavedFloors() *history.SavedFloors {
	if !c.keepsFloors() {
		return nil
	}
	saved := &c.envelope.Floors
	return &history.SavedFloors{MakerMinimum: saved.MakerMinimum, ClientReserve: saved.ClientReserve}
}
