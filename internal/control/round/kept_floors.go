package round

import "zephra.example/zephra/internal/protocol/units"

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
