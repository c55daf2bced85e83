package fleet

import "zephra.example/zephra/internal/protocol/units"

// YieldsContingencyToPendingBase reports whether a share at any site with a pending base may be lowered into the
// contingency. Before version 6, only the part that exceeded the site's capacity could be (E3).
func (s *State) YieldsContingencyToPendingBase() bool { return s.hasVersion6() }

func (t *transaction) setShare(site units.SiteIndex, share units.WattHours) error {
	if t.YieldsContingencyToPendingBase() {
		return t.Ledger.SetShareBesideBase(site, share, t.Version)
	}
	return t.Ledger.SetShare(site, share, t.Version)
}
