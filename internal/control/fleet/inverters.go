package fleet

import (
	"slices"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// CountsEachInverterOnce reports whether an expired site loses its confirmed share to a leased site with the same
// inverter (P6).
func (s *State) CountsEachInverterOnce() bool { return s.hasVersion6() }

// renewsExpiredSite reports whether the command, which is yet to be applied, gives an expired site a lease.
func (t *transaction) renewsExpiredSite() bool {
	return slices.ContainsFunc(t.command.Renewals, func(renewal SiteValue[lease.Anchor]) bool {
		return t.Ledger.Rows[renewal.Site].State == escrow.Expired
	})
}

// updateInverters saves the command's inverter IDs. An expired site's share is enforced because its battery keeps that
// floor, which no longer holds once another site commands the battery. An ID of over two sites is taken for a maker's
// placeholder, and a match between two leased sites is left to their drivers, which can observe each other.
func (t *transaction) updateInverters(hasRenewedExpiredSite bool) {
	if !hasRenewedExpiredSite && len(t.command.InverterIDs)+len(t.command.Expiries) == 0 {
		return
	}
	for _, id := range t.command.InverterIDs {
		t.Sites[id.Site].InverterID = id.Value
	}
	sitesByID := map[int64][]units.SiteIndex{}
	for index := range t.Sites {
		if id := t.Sites[index].InverterID; id != 0 && t.Ledger.Rows[index].State != escrow.Retired {
			sitesByID[id] = append(sitesByID[id], units.SiteIndex(index))
		}
	}
	isLeased := func(site units.SiteIndex) bool { return t.Ledger.Rows[site].State == escrow.Leased }
	for _, sites := range sitesByID { // The groups are disjoint, so their order has no effect.
		if len(sites) == 2 && slices.ContainsFunc(sites, isLeased) {
			for _, site := range sites {
				t.Sites[site].HasSharedInverter = true
				t.Ledger.DiscardExpiredShare(site)
			}
		}
	}
}
