package runner_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
)

// All nodes lose power under orders, and voter 1 does not start again until the others serve.
func TestOperatorEndsTheWaitForAVoterAfterAPowerLoss(t *testing.T) {
	f := startRecoveryFixture(t, t.ArtifactDir())
	siteID := f.plan.Sites[0].ID
	f.runCommand(0, "reserve", "set", siteID, "201kWh", "--wait", "0s")
	sequences := f.listSequences(2)
	for _, node := range f.nodes {
		node.Kill()
	}
	for id := range uint64(3) {
		for _, directory := range []string{config.ControlDirectory, config.TelemetryDirectory} {
			require.NoError(t, os.RemoveAll(f.loadNode(id+1).GetWitnessPath(directory)))
		}
	}
	for _, id := range []uint64{2, 3, 4} {
		require.NoError(t, f.nodes[id].Restart())
	}
	for _, id := range []uint64{2, 3} {
		api := f.newNodeClient(id)
		f.waitUntil(func(t *assert.CollectT) {
			status, err := api.GetClusterStatus(f.t.Context())
			require.NoError(t, err)
			require.Contains(t, status.WaitingReason, "zephra cluster trust-disks --missing 1 ")
		})
	}
	trustDisks := func(expectedCode int, missing string) string {
		return f.runCommand(expectedCode, "cluster", "trust-disks", "--missing", missing, "--reason", "blackout")
	}
	require.Contains(t, trustDisks(1, "3"), "waits for voters [1]")
	require.Contains(t, trustDisks(1, "1,3"), "no majority runs")
	trustDisks(0, "1")

	f.waitUntil(func(t *assert.CollectT) {
		status, err := f.api.GetFleetStatus(f.t.Context())
		require.NoError(t, err)
		require.Equal(t, len(f.plan.Sites), status.LeasedCount)
		require.NotZero(t, status.Power)
	})
	require.Regexp(t, "Client reserve +201", f.runCommand(0, "sites", "show", siteID))
	require.Subset(t, f.listSequences(len(sequences)+1), sequences)
	f.waitUntil(func(t *assert.CollectT) {
		require.Regexp(t, `trust-disks +saved .*blackout`, f.runCommand(0, "audit", "--search", "trust-disks"))
	})
	require.NoError(t, f.nodes[1].Restart())
	f.waitForVoters(1, 2, 3)
}
