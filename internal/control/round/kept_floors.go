package round

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// A site keeps its floors if a lowering has reached its node late, until that node applies newer evidence (E5). The
// leader gathers it even if it has nothing else to lower. See journal/lowering-in-flight.md.

// listSitesWithKeptFloors returns the reachable sites that keep floors under an envelope that followed the newest evidence.
func (l *leader) listSitesWithKeptFloors(view *View) (sites []units.SiteIndex) {
	for index := range view.Records {
		record := &view.Records[index]
		if record.Status.KeepsFloors && record.IsReachable(view.Now) &&
			!record.Status.Version.Before(l.evidenceVersion) {
			sites = append(sites, units.SiteIndex(index))
		}
	}
	return sites
}

// needsEnvelopeAfterEvidence reports whether a site keeps floors that a new envelope would let fall.
func (l *leader) needsEnvelopeAfterEvidence(view *View, index units.SiteIndex) bool {
	return view.Records[index].Status.KeepsFloors && l.State.Sites[index].Version.Before(l.evidenceVersion)
}

// mayKeepUnreportedFloors reports whether a site has yet to acknowledge floors that a previous term may have lowered.
// Its status then does not show the base that it will keep.
func (v *View) mayKeepUnreportedFloors(index units.SiteIndex) bool {
	l, applied, saved := v.leader, v.Records[index].Status.Version, v.State.Ledger.Rows[index].FloorsVersion
	return l != nil && l.evidenceEntryTerm < l.term && applied != lease.Version{} && applied.Before(saved) &&
		!l.evidenceVersion.Before(saved)
}

// getKeptBaseExcess returns the energy that a site keeps below its share in addition to the base of row.
func (v *View) getKeptBaseExcess(index units.SiteIndex, row *escrow.Row, accounting lease.Accounting) units.WattHours {
	offset := accounting.GetShareOffset(row.GetBase())
	return max(v.Records[index].Status.KeptShareOffset, offset) - offset
}

// getShareLimit is row.GetShareLimit beside a kept base. That base limits increases, but displaces no granted share.
func (v *View) getShareLimit(index units.SiteIndex, row *escrow.Row, accounting lease.Accounting) units.WattHours {
	limit := v.subtractErrorMargin(index, row.GetShareLimit(accounting), row.Capacity)
	return max(limit-v.getKeptBaseExcess(index, row, accounting), min(limit, row.Granted))
}

// excludeKeptBase returns held without the energy of a kept base, which the ledger would count as a share (E1).
// The confirmed share precedes that energy, because the kept base may have been pending.
func (v *View) excludeKeptBase(index units.SiteIndex, held units.WattHours) units.WattHours {
	row, accounting := &v.State.Ledger.Rows[index], v.State.Ledger.ActiveAccounting
	confirmed := lease.Floors{ClientReserve: row.ActiveBase, Share: row.Confirmed, Accounting: accounting}
	return max(held-v.getKeptBaseExcess(index, row, accounting), min(held, confirmed.Total()))
}

// sumKeptEnergy returns the increase of sumUsableEnergy once the kept floors fall. That energy is not lost, and the
// evidence that a further release would need frees it too (D5).
func (s *callSupply) sumKeptEnergy() (sum units.WattHours) {
	state := s.view.State
	for index := range units.SiteIndex(len(s.sites)) {
		record, site := &s.view.Records[index], &s.sites[index]
		if !record.Status.KeepsFloors || !record.IsReachable(s.view.Now) {
			continue
		}
		kept := state.GetDelivery(index).SubtractLoss(max(record.Status.Held-state.GetFloors(index).Total(), 0))
		sum += min(kept, max(site.power.For(s.horizon)-site.free, 0))
	}
	return sum
}
