package fleet

import (
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/protocol/units"
)

// rebuildLimitIndex calls allowance.Book.Rebuild with the paths in which each site has a Presence.
func (s *State) rebuildLimitIndex(now UnixMilli) (changed []units.SiteIndex) {
	return s.Limits.Rebuild(len(s.Sites), func(site units.SiteIndex) allowance.Member {
		row := &s.Ledger.Rows[site]
		member := allowance.Member{
			ID:              s.Sites[site].ID,
			Path:            s.GetPath(site),
			RatedPower:      s.Sites[site].RatedPower,
			IsRetired:       row.State == escrow.Retired,
			MayHoldEnvelope: s.MayHavePower(site),
			IsDisconnected:  s.Sites[site].IsDisconnected,
			FormerPaths:     s.Sites[site].FormerPaths,
		}
		if s.TracksPresence() && s.Sites[site].IsChangingGroup() && member.MayHoldEnvelope &&
			!s.Sites[site].IsArrivalReleased {
			member.NextPath = s.getNextPath(site)
		}
		return member
	}, s.Version, now)
}
