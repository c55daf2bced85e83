package api

import (
	"fmt"
	"strings"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

func describeDivergences(view *round.View) string {
	return strings.Join(convertAll(view.Divergences, func(divergence contact.Divergence) string {
		return fmt.Sprintf("the state of node %d differs from this node's at log index %d",
			divergence.Node, divergence.Index)
	}), "; ")
}

func describeOutdatedVoters(view *round.View) string {
	if len(view.OutdatedVoters) == 0 {
		return ""
	}
	return fmt.Sprintf("the cluster stays at version %d until nodes %d support version %d; upgrade or replace them",
		view.State.ClusterVersion, view.OutdatedVoters, fleet.SupportedVersion)
}
