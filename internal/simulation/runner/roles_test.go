package runner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/scenario"
)

func TestFollowerWithSteppedClockIsTheLastResort(t *testing.T) {
	tracker := &roleTracker{voterCount: 3}
	for _, step := range []struct {
		action          scenario.Action
		nodes, expected []int
	}{
		{scenario.StepClock, []int{1}, []int{2}},
		{scenario.KillReplica, []int{2}, []int{1}},
		{scenario.PauseReplica, []int{1}, nil},
	} {
		tracker.activeEvents = append(
			tracker.activeEvents,
			&firing{Event: scenario.Event{Action: step.action}, nodeIndexes: step.nodes},
		)
		require.ElementsMatch(t, step.expected, tracker.resolveReplica(scenario.Follower))
	}
}
