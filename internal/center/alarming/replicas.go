package alarming

import (
	"fmt"
	"slices"
	"strings"
	"time"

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

// findInactiveReplicas ignores a member that has yet to join. One that is leaving votes until it is removed.
func findInactiveReplicas(_ *round.View, members []replica.MemberProgress) (message string, scope alarmlog.Scope) {
	for _, member := range members {
		if !member.IsActive && !member.IsLearner {
			message = "the leader gets no response from a voter"
			scope.Nodes = append(scope.Nodes, member.ID)
		}
	}
	return message, scope
}

func describeHeldStep(view *round.View) string {
	if view.HeldStep == 0 {
		return ""
	}
	direction := "ahead of"
	if view.HeldStep < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("the clocks of most voters are %v %s calendar time; correct them, or accept the step",
		view.HeldStep.Abs().Round(time.Second), direction)
}
