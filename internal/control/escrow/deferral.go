package escrow

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Deferral keeps the pending part of a site's floors out of its envelopes while standby calls run. A share precedes a
// pending floor (E1), but a site that is below its total floor would charge, and keep whatever a call releases.
type Deferral struct {
	IsActive bool
	// ClientReserve and Accounting are the active values at the start of the deferral.
	ClientReserve units.WattHours
	Accounting    lease.Accounting
}

func (d Deferral) limitFloors(floors lease.Floors) lease.Floors {
	if d.IsActive {
		floors.ClientReserve = min(floors.ClientReserve, d.ClientReserve)
		if d.Accounting == lease.Overlapping {
			floors.Accounting = lease.Overlapping
		}
	}
	return floors
}

// GetEnvelopeFloors returns the floors that a site's envelope carries.
func (l *Ledger) GetEnvelopeFloors(site units.SiteIndex) lease.Floors {
	return l.Rows[site].getEnvelopeFloors(l.Policy.Accounting)
}

func (r *Row) getEnvelopeFloors(accounting lease.Accounting) lease.Floors {
	return r.Deferral.limitFloors(r.GetFloors(accounting))
}

// DefersAccounting reports whether a deferral keeps a site in the previous accounting mode.
func (l *Ledger) DefersAccounting(site units.SiteIndex) bool {
	return l.Rows[site].Deferral.IsActive && l.GetEnvelopeFloors(site).Accounting != l.Policy.Accounting
}

// computeDeferral returns the site's deferral, or the one that DeferPendingFloors would start.
func (l *Ledger) computeDeferral(site units.SiteIndex) Deferral {
	row := &l.Rows[site]
	isPending := row.HasPendingBase() || l.ActiveAccounting != l.Policy.Accounting
	if row.Deferral.IsActive || !isPending || row.Acknowledged.Held >= row.GetFloors(l.Policy.Accounting).Total() {
		return row.Deferral
	}
	reached := row.ActiveBase
	if l.ActiveAccounting == lease.Overlapping { // The energy of the share also serves the client.
		reached = max(reached, row.Acknowledged.Held)
	}
	return Deferral{IsActive: true, ClientReserve: min(row.ClientReserve, reached), Accounting: l.ActiveAccounting}
}

// GetCallFloors returns the floors that a site has after DeferPendingFloors.
func (l *Ledger) GetCallFloors(site units.SiteIndex) lease.Floors {
	return l.computeDeferral(site).limitFloors(l.Rows[site].GetFloors(l.Policy.Accounting))
}

// DeferPendingFloors starts a deferral, and reports whether the site has a pending floor that was not yet deferred.
// The maker's minimum is never deferred.
func (l *Ledger) DeferPendingFloors(site units.SiteIndex, version lease.Version) bool {
	row, deferral := &l.Rows[site], l.computeDeferral(site)
	if row.State != Leased || deferral == row.Deferral {
		return false
	}
	row.Deferral = deferral
	l.recordFloorChange(row, version)
	return true
}

// EndDeferral returns a site to its saved floors, and reports whether it had a deferral.
func (l *Ledger) EndDeferral(site units.SiteIndex) (wasActive bool) {
	row := &l.Rows[site]
	wasActive, row.Deferral = row.Deferral.IsActive, Deferral{}
	return wasActive
}
