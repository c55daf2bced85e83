package fleet

import (
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// rebuildLimitIndex calls allowance.Book.Rebuild.
func (s *State) rebuildLimitIndex(now UnixMilli) (changed []units.SiteIndex) {
	return s.Limits.Rebuild(len(s.Sites), func(site units.SiteIndex) allowance.Member {
		row := &s.Ledger.Rows[site]
		return allowance.Member{
			ID:              s.Sites[site].ID,
			Path:            s.GetPath(site),
			RatedPower:      s.Sites[site].RatedPower,
			IsRetired:       row.State == escrow.Retired,
			MayHoldEnvelope: row.State != escrow.NeverLeased || row.AwaitsFloors,
			IsDisconnected:  s.Sites[site].IsDisconnected,
			FormerPaths:     s.Sites[site].FormerPaths,
		}
	}, s.Version, now)
}
