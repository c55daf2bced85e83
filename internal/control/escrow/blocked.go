package escrow

import "zephra.example/zephra/internal/protocol/units"

// BlockedTotals holds the parts of a ledger's totals that stops and limits keep from the grid (G3).
type BlockedTotals struct {
	Confirmed, Enforced units.WattHours
	// RegionConfirmed lacks the last regions if they have had no blocked row.
	RegionConfirmed []units.WattHours
}

func (b *BlockedTotals) addRow(row *Row, reserve units.WattHours) {
	b.Enforced += reserve
	if row.Counted {
		for len(b.RegionConfirmed) <= row.Region {
			b.RegionConfirmed = append(b.RegionConfirmed, 0)
		}
		b.Confirmed += reserve
		b.RegionConfirmed[row.Region] += reserve
	}
}

// SetBlocked changes no floor and no share, so it needs no evidence (G3).
func (l *Ledger) SetBlocked(site units.SiteIndex, isBlocked bool) {
	l.updateRow(site, func(row *Row) { row.IsBlocked = isBlocked })
}

// SetMaxDeliverable is SetBlocked for the part of a site's reserve above energy. Without isLimited there is none.
func (l *Ledger) SetMaxDeliverable(site units.SiteIndex, isLimited bool, energy units.WattHours) {
	if !isLimited {
		energy = 0
	}
	if row := &l.Rows[site]; row.IsLimited != isLimited || row.MaxDeliverable != energy {
		l.updateRow(site, func(row *Row) { row.IsLimited, row.MaxDeliverable = isLimited, energy })
	}
}

// LimitReserve returns the part of reserve, which is after losses, that the row's limits let reach the grid.
func (r *Row) LimitReserve(reserve units.WattHours) units.WattHours {
	if r.IsLimited {
		return min(reserve, r.MaxDeliverable)
	}
	return reserve
}

// computeDeliverable returns the reserve of share that neither a stop nor a limit keeps from the grid.
func (r *Row) computeDeliverable(share units.WattHours) units.WattHours {
	if r.IsBlocked {
		return 0
	}
	return r.LimitReserve(r.Delivery.ComputeReserve(share))
}

// GetUndeliverable returns the part of GetReserve that a stop or a limit keeps from the grid.
func (r *Row) GetUndeliverable() units.WattHours {
	return r.GetReserve() - r.computeDeliverable(r.Confirmed)
}

// GetDeliverable returns the part of Confirmed that can reach the grid. Only that permits a lowering (E3).
func (l *Ledger) GetDeliverable() units.WattHours { return l.Confirmed - l.Blocked.Confirmed }

// GetRegionDeliverable is GetDeliverable for one region.
func (l *Ledger) GetRegionDeliverable(region int) units.WattHours {
	if region < len(l.Blocked.RegionConfirmed) {
		return l.RegionConfirmed[region] - l.Blocked.RegionConfirmed[region]
	}
	return l.RegionConfirmed[region]
}

// GetBlockedCommitment returns the part of the active commitment that only blocked rows enforce.
func (l *Ledger) GetBlockedCommitment() units.WattHours {
	return units.LimitAmount(max(l.ActiveCommitment-l.Enforced+l.Blocked.Enforced, 0), l.Blocked.Enforced)
}
