package alarming

import (
	"fmt"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

// findUnfinishedRecovery also names the sites whose reported reserve has become their regular one.
func findUnfinishedRecovery(view *round.View, _ []replica.MemberProgress) (message string, scope alarmlog.Scope) {
	if !view.State.AwaitsCommitment {
		return "", scope
	}
	for site := range units.SiteIndex(len(view.State.Sites)) {
		if view.State.Sites[site].HasAdoptedReserve {
			addSiteToScope(&scope, view, site)
		}
	}
	message = "the cluster was recovered, and lowers no share until the commitment is set again"
	if scope.SiteCount > 0 {
		message += fmt.Sprintf("; at %d of the sites, a higher reported reserve became the regular one: "+
			"set it again if it came from a raise", scope.SiteCount)
	}
	return message, scope
}
