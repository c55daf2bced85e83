package escrow

import (
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// StartEpoch prepares a ledger that may be older than the sites' envelopes. Nothing stays confirmed, and
// no site is renewed before AdoptFloors.
func (l *Ledger) StartEpoch(version lease.Version) {
	for site := range units.SiteIndex(len(l.Rows)) {
		l.updateRow(site, func(row *Row) {
			if row.State == Leased {
				row.State = Expired
			}
			row.Confirmed, row.Counted, row.Acknowledged = 0, false, Acknowledgement{}
			row.Anchor, row.FloorsVersion, row.AwaitsFloors = lease.Anchor{}, version, true
		})
	}
}

// AdoptFloors raises a row that awaits them to the floors that the site enforces, so that its next
// envelope lowers no floor and no total. A saved base above the site's is pending (E7).
func (l *Ledger) AdoptFloors(site units.SiteIndex, enforced lease.Floors, version lease.Version) {
	row, accounting := &l.Rows[site], l.Policy.Accounting
	if !row.AwaitsFloors || row.State == Retired {
		return
	}
	l.ShareCapacity -= row.GetReserveLimit(accounting)
	row.MakerMinimum = max(row.MakerMinimum, enforced.MakerMinimum)
	row.ClientReserve = max(row.ClientReserve, enforced.ClientReserve)
	row.Granted = max(row.Granted, enforced.Share)
	if row.GetFloors(accounting).Total() < enforced.Total() { // The accounting modes differ.
		row.Granted = enforced.Total() - accounting.GetShareOffset(row.GetBase())
	}
	if row.Deferral.limitFloors(enforced) != enforced { // A lost entry has ended the deferral.
		row.Deferral = Deferral{}
	}
	row.ActiveBase, row.AwaitsFloors = enforced.Base(), false
	l.ShareCapacity += row.GetReserveLimit(accounting)
	l.recordFloorChange(row, version)
}

// DiscardSavedShare makes AdoptFloors keep only the share that the site enforces. It needs AdoptFloors in the same
// entry, and has no effect on a row that does not await it.
func (l *Ledger) DiscardSavedShare(site units.SiteIndex) {
	if row := &l.Rows[site]; row.AwaitsFloors && row.State != Retired {
		row.Granted = 0
	}
}

// LimitActiveBase makes the part of a site's base above limit pending, so that it follows the share (E1). It needs a
// row that has confirmed nothing.
func (l *Ledger) LimitActiveBase(site units.SiteIndex, limit units.WattHours) {
	l.Rows[site].ActiveBase = min(l.Rows[site].ActiveBase, limit)
}

// ComputeFloorsHolding returns the row's floors with the share that covers held, as far as capacity allows.
// They stand for the unknown floors of a site that has restarted (S3).
func (r *Row) ComputeFloorsHolding(held units.WattHours, accounting lease.Accounting) lease.Floors {
	floors := r.GetFloors(accounting)
	floors.Share = max(min(held-accounting.GetShareOffset(floors.Base()), r.GetShareLimit(accounting)), 0)
	return floors
}
