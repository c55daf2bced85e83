package fleet

import "zephra.example/zephra/internal/protocol/units"

// YieldsSharesToPendingBase reports whether a share that keeps its site from a pending base respects only the active
// commitment, and activates no pending one (E3). Before version 6, only the part that exceeded the site's capacity could
// use the contingency, and only once a pending commitment was complete.
func (s *State) YieldsSharesToPendingBase() bool { return s.hasVersion6() }

func (t *transaction) setShare(site units.SiteIndex, share units.WattHours) error {
	if t.YieldsSharesToPendingBase() {
		return t.Ledger.SetShareBesideBase(site, share, t.Version)
	}
	return t.Ledger.SetShare(site, share, t.Version)
}
