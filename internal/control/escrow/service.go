package escrow

import "zephra.example/zephra/internal/protocol/units"

// ServiceState says whether an operator has taken a site out of service. It is independent of the lease.
type ServiceState uint8

const (
	// InService is the state of a new site.
	InService ServiceState = iota
	// Draining sets the share limit to zero. The confirmed share counts until other sites have replaced it.
	Draining
	// OutOfService confirms no share, whatever the site holds.
	OutOfService
)

// IsContactExpected reports whether the site's silence counts toward a split (E5) and raises an alarm.
func (r *Row) IsContactExpected() bool {
	return r.State == Leased && r.Service != OutOfService || r.State == Expired && r.Service == InService
}

// updateLimit is updateRow for an update that can change the share limit of an unretired site.
func (l *Ledger) updateLimit(site units.SiteIndex, update func(*Row)) {
	l.updateRow(site, func(row *Row) {
		if row.State != Retired {
			l.ShareCapacity -= row.GetReserveLimit(l.Policy.Accounting)
			update(row)
			l.ShareCapacity += row.GetReserveLimit(l.Policy.Accounting)
		}
	})
}

// StartDraining changes no floor and no total. It refuses a leased site without which the commitment does not fit.
// It accepts a site without a lease, whose silence could otherwise block the lowering of that commitment.
func (l *Ledger) StartDraining(site units.SiteIndex) error {
	if row := &l.Rows[site]; row.State == Leased {
		err := ValidateTarget(l.Policy.Commitment, l.ShareCapacity-row.GetReserveLimit(l.Policy.Accounting))
		if err != nil {
			return err
		}
	}
	l.updateLimit(site, func(row *Row) { row.Service = Draining })
	return nil
}

// FinishDraining takes a draining site out of service once its share has moved, and reports whether it did.
// A site without a lease keeps its share as a floor. That leaves the totals once the others hold the commitment (E3).
// With keepsBlockedShare, the same holds for a site whose share a stop blocks.
func (l *Ledger) FinishDraining(site units.SiteIndex, keepsBlockedShare bool) bool {
	row := &l.Rows[site]
	keepsShare := row.IsBlocked && keepsBlockedShare
	// A blocked share is undeliverable already, so other blocked shares may stand in for it.
	isCovered := l.checkCommitment(row, 0) == nil ||
		keepsShare && l.Confirmed-row.GetReserve() >= l.Policy.GetCommitment()
	if row.State == Leased && row.Granted > 0 && !keepsShare || row.Confirmed > 0 && !isCovered ||
		l.ValidateRemoval(site) != nil {
		return false
	}
	l.updateRow(site, func(row *Row) { row.Service, row.Confirmed = OutOfService, 0 })
	return true
}

// AdoptStop takes a site out of service that a lost entry has taken out, and so has no share to move.
func (l *Ledger) AdoptStop(site units.SiteIndex) {
	l.updateLimit(site, func(row *Row) { row.Service, row.Confirmed = OutOfService, 0 })
}

// ReturnToService lets a site hold a share again. Its next acknowledgement confirms one that it has kept (E1).
func (l *Ledger) ReturnToService(site units.SiteIndex) {
	l.updateLimit(site, func(row *Row) { row.Service = InService })
}

// EditSite sets a site's region and capacity. The caller has checked the floors with ValidateBase.
func (l *Ledger) EditSite(site units.SiteIndex, region int, capacity units.WattHours) {
	if region == len(l.RegionConfirmed) {
		l.RegionConfirmed = append(l.RegionConfirmed, 0)
	}
	l.updateLimit(site, func(row *Row) { row.Region, row.Capacity = region, capacity })
}
