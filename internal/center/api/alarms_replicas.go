package api

import (
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/control/alarmlog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

func findDivergences(view *round.View, _ []replica.MemberProgress) (_ string, scope alarmlog.Scope) {
	var messages []string
	for _, divergence := range view.Divergences {
		scope.Nodes = append(scope.Nodes, divergence.Node)
		messages = append(messages, fmt.Sprintf("the state of node %d differs from the others' at log index %d",
			divergence.Node, divergence.Index))
	}
	return strings.Join(messages, "; "), scope
}

func findOutdatedVoters(view *round.View, _ []replica.MemberProgress) (message string, scope alarmlog.Scope) {
	scope.Nodes = slices.Clone(view.OutdatedVoters)
	if len(scope.Nodes) > 0 {
		message = fmt.Sprintf(
			"the cluster stays at version %d until nodes %d support version %d; upgrade or replace them",
			view.State.ClusterVersion,
			scope.Nodes,
			fleet.SupportedVersion,
		)
	}
	return message, scope
}

// findInactiveReplicas ignores a member that has yet to join, or is leaving.
func findInactiveReplicas(_ *round.View, members []replica.MemberProgress) (message string, scope alarmlog.Scope) {
	for _, member := range members {
		if !member.IsActive && !member.IsLearner && !member.IsLeaving {
			message = "the leader gets no response from a voter"
			scope.Nodes = append(scope.Nodes, member.ID)
		}
	}
	return message, scope
}
