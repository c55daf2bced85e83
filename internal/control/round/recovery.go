package round

import (
	"cmp"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// planFirstEntry proposes the first entry of a recovery epoch, or after an accepted clock step. Nothing else is planned
// until it is applied, so no recovered trade is dispatched, and no saved time is compared before the step has moved it.
func (l *leader) planFirstEntry(view *View) Proposal {
	if l.isInFlight[fleet.KindOperator] {
		return Proposal{}
	}
	l.isInFlight[fleet.KindOperator] = true
	return Proposal{Commands: []*fleet.Command{newCommand(fleet.KindOperator, view)}}
}

// addAdoption adds the floors that a recovered site enforces to command.
func (l *leader) addAdoption(site units.SiteIndex, status *wire.Status, command *fleet.Command) {
	row := &l.State.Ledger.Rows[site]
	floors := l.getEnforcedFloors(row, status)
	if !l.State.RecoversRaises() {
		floors.Raise = lease.TemporaryRaise{} // An older voter could not decode it.
		command.Adoptions.Add(site, floors)
		return
	}
	command.Adoptions.Add(site, floors)
	if status.HasStop() && l.State.StopsSitesOutOfService() {
		command.AdoptedStops = append(command.AdoptedStops, site)
	}
	// A status has one kind of stop, so a lost change of the service state may hide a stop that was saved before it.
	mayHideStop := status.HasStop() && row.Service != escrow.OutOfService && l.State.AdoptsEveryReportedStop()
	if (status.Limit == wire.LimitOperatorStop || mayHideStop) && l.State.AcceptsStops() {
		command.AdoptedOperatorStops = append(command.AdoptedOperatorStops, site)
	}
	// A share precedes a pending base (E1), but follows an active one. Only the data can show that a share came first,
	// and only if no restart or other recovery lies between. In doubt the base comes first, so that no call spends it.
	preceding := floors
	preceding.Share = min(floors.Share, row.Granted)
	if floors.Base() > row.GetBase() || status.Version.Epoch != l.State.Sites[site].Version.Epoch {
		preceding.Share = 0
	}
	heldBase := floors.Base()
	if held := cmp.Or(status.Held, status.Charge); !status.HasLastingChargeFault() {
		heldBase -= min(max(preceding.Total()-held, 0), heldBase)
	}
	command.HeldBases.Add(site, heldBase)
}

// hasForgottenFloors reports whether a site has restarted since it may have enforced floors that the recovery lost.
func (l *leader) hasForgottenFloors(row *escrow.Row, status *wire.Status) bool {
	return status.Mode == wire.ModeHold && (row.State != escrow.NeverLeased || l.State.AwaitsCommitment)
}

// getEnforcedFloors returns the floors that a site's first envelope in a recovery epoch must keep.
// If it has forgotten them, all of its charge is kept until E3 and E5 release it. A fault sets Held to zero (E8), but
// leaves the charge.
func (l *leader) getEnforcedFloors(row *escrow.Row, status *wire.Status) lease.Floors {
	switch accounting := l.State.Ledger.Policy.Accounting; {
	case l.hasForgottenFloors(row, status):
		return row.ComputeFloorsHolding(cmp.Or(status.Held, status.Charge), accounting)
	case status.Mode == wire.ModeHold:
		return row.GetFloors(accounting)
	default:
		floors := status.InheritedFloors
		if floors.Raise == (lease.TemporaryRaise{}) { // An earlier controller states none. In doubt, no raise ends it.
			floors.Raise.RegularReserve = floors.ClientReserve
		}
		return floors
	}
}

// mustDelayAdoption reports whether an envelope could lower the floors of a recovered site. One that has forgotten them
// and cannot read its charge stays in wire.ModeHold until it can.
func (l *leader) mustDelayAdoption(row *escrow.Row, status *wire.Status) bool {
	return row.AwaitsFloors &&
		(needsCapacityEdit(row, status) || l.hasForgottenFloors(row, status) && status.HasLastingChargeFault())
}

// needsCapacityEdit reports whether a recovered row is too small for the floors that the site's larger battery
// enforces. Any envelope would lower them, so the site stays in fallback until its capacity is edited.
func needsCapacityEdit(row *escrow.Row, status *wire.Status) bool {
	floors := &status.InheritedFloors
	return status.Capacity > row.Capacity && max(floors.Base(), floors.Share) > escrow.GetUsableCapacity(row.Capacity)
}
