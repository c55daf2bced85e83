package runner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

func TestClockStepIsHeldThroughARestartUntilItIsAccepted(t *testing.T) {
	const step = 3 * time.Hour
	o := newClusterOperator(t, t.ArtifactDir())
	source, err := scenario.Parse(
		[]byte("{duration: 5m, replicas: 3, commitment_mwh: 1, fleet: {regions: {a: 6, b: 6}}}"),
	)
	require.NoError(t, err)
	options := deployment.Options{Executable: o.executable, Directory: t.ArtifactDir()}
	target, err := deployment.Prepare(scenario.NewSetup(source), options)
	require.NoError(t, err)
	t.Cleanup(target.Stop)
	require.NoError(t, runner.Launch(t.Context(), target, func(string) {}))
	waitForClocks := func(expectedOffset, expectedStep time.Duration) {
		o.waitUntil(func(c *assert.CollectT) {
			for _, node := range target.Nodes {
				clock, err := node.Client.GetClock(t.Context())
				require.NoError(c, err)
				require.WithinDuration(c, time.Now().Add(expectedOffset), clock.Time, time.Second)
				require.InDelta(c, expectedStep.Milliseconds(), clock.HeldStepMS, 1000)
			}
		})
	}

	o.runCommand(0, "orders", "place", "--power", "100kW", "--for", "1h")
	for _, node := range target.Nodes {
		require.NoError(t, node.StepClock(step))
	}
	waitForClocks(0, step)
	require.Contains(t, o.runCommand(0, "alarms"), "3h0m0s ahead of calendar time")
	require.Contains(t, o.runCommand(1, "clock", "accept", "--step", "-1h"), "the held step is 3h0m0s")
	for _, node := range target.Nodes {
		node.Kill()
	}
	for _, node := range target.Nodes {
		require.NoError(t, node.Restart())
	}
	waitForClocks(0, step)
	require.Contains(t, o.runCommand(0, "clock"), "3h0m0s")
	require.Contains(t, o.runCommand(0, "orders", "show", "1"), "active")

	o.runCommand(0, "clock", "accept", "--step", "3h")
	waitForClocks(step, 0)
	require.NotContains(t, o.runCommand(0, "alarms"), "clock_step")
	o.waitUntil(func(c *assert.CollectT) {
		require.Contains(c, o.runCommand(0, "orders", "show", "1"), "completed")
	})
}
