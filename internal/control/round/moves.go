package round

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// confirmMove adds a site that has applied an envelope of its newest move to command.MoveConfirmations (G1).
func (v *View) confirmMove(site units.SiteIndex, command *fleet.Command) {
	saved := &v.State.Sites[site]
	if len(saved.FormerPaths) > 0 && v.State.TracksPresence() && v.hasAppliedInEpoch(site, saved.MoveVersion) {
		command.MoveConfirmations.Add(site, int64(saved.MoveVersion.Index))
	}
}
