package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// movesAtRenewal reports whether a renewal would finish a pending move of site.
func (v *View) movesAtRenewal(site units.SiteIndex) bool {
	return v.State.MayHaveMovingSites() && v.State.Sites[site].IsChangingGroup() &&
		v.State.Offline.FindPart(site) == nil
}

// confirmMove adds a site that has applied an envelope of its newest move to command.MoveConfirmations (G1).
func (v *View) confirmMove(site units.SiteIndex, command *fleet.Command) {
	saved := &v.State.Sites[site]
	hasDeparted := v.State.MayHaveMovingSites() && len(saved.FormerPaths) > 0
	if hasDeparted && v.State.TracksPresence() && v.hasAppliedInEpoch(site, saved.MoveVersion) {
		command.MoveConfirmations.Add(site, int64(saved.MoveVersion.Index))
	}
}
