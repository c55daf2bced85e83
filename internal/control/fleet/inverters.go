package fleet

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// CountsEachInverterOnce reports whether an expired site loses its confirmed share to a leased site with the same
// inverter (P6).
func (s *State) CountsEachInverterOnce() bool { return s.hasVersion6() }

// maxConflictDelay is the time within which one of two leased sites of one inverter is in Command.SharedInverters.
const maxConflictDelay = 30 * time.Second

// listResumedSites returns the expired sites to which the command, which is yet to be applied, gives a lease.
func (t *transaction) listResumedSites() (sites []units.SiteIndex) {
	for _, renewal := range t.command.Renewals {
		if t.Ledger.Rows[renewal.Site].State == escrow.Expired {
			sites = append(sites, renewal.Site)
		}
	}
	return sites
}

// updateInverters saves what the command says of inverters. An expired site's share is enforced because its battery keeps
// that floor, which no longer holds once another site commands the battery. An ID of over two sites is taken for a maker's
// placeholder, and a match between two leased sites is left to their drivers, which can observe each other.
func (t *transaction) updateInverters(resumedSites []units.SiteIndex) {
	for _, site := range t.command.SharedInverters {
		t.Sites[site].HasSharedInverter = true
	}
	if len(resumedSites)+len(t.command.InverterIDs)+len(t.command.Expiries) == 0 {
		return
	}
	for _, id := range t.command.InverterIDs {
		t.Sites[id.Site].InverterID = id.Value
		resumedSites = append(resumedSites, id.Site)
	}
	for _, index := range resumedSites {
		if site := &t.Sites[index]; site.InverterID != 0 {
			site.InverterSince = site.AnchorTime
		}
	}
	sitesByID := map[int64][]units.SiteIndex{}
	for index := range t.Sites {
		if id := t.Sites[index].InverterID; id != 0 && t.Ledger.Rows[index].State != escrow.Retired {
			sitesByID[id] = append(sitesByID[id], units.SiteIndex(index))
		}
	}
	isLeased := func(site units.SiteIndex) bool { return t.Ledger.Rows[site].State == escrow.Leased }
	for _, sites := range sitesByID { // The groups are disjoint, so their order has no effect.
		if len(sites) == 2 && slices.ContainsFunc(sites, isLeased) &&
			!haveDistinctInverters(&t.Sites[sites[0]], &t.Sites[sites[1]]) {
			t.Ledger.DiscardExpiredShare(sites[0])
			t.Ledger.DiscardExpiredShare(sites[1])
		}
	}
}

// haveDistinctInverters reports whether two sites were leased together without a conflict. Their equal InverterID is
// then a placeholder.
func haveDistinctInverters(a, b *Site) bool {
	return !a.HasSharedInverter && !b.HasSharedInverter &&
		min(a.AnchorTime, b.AnchorTime) > max(a.InverterSince, b.InverterSince).Add(maxConflictDelay)
}
