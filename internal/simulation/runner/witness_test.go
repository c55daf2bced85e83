package runner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
)

// waitForBothLogs waits until api has saved a change in the control log and read from the telemetry log.
func (o *clusterOperator) waitForBothLogs(api *client.Client, siteID string) {
	o.waitUntil(func(c *assert.CollectT) {
		site := client.SiteSpec{ID: siteID, Region: "north", Capacity: 600_000, RatedPower: 1000}
		_, err := api.AddSites(client.WithIdempotencyKey(o.t.Context(), siteID), []client.SiteSpec{site})
		require.NoError(c, err)
		_, err = api.ListReadings(o.t.Context(), siteID, client.ReadingQuery{})
		require.NoError(c, err)
	})
}

func TestRestartWithIntactDiskNeedsNoElectionAndNoThirdVoter(t *testing.T) {
	o := newClusterOperator(t, t.ArtifactDir())
	initial := o.startEmptyCluster()
	first, second := initial.Members[initial.LeaderID%3], initial.Members[(initial.LeaderID+1)%3]
	api := o.newClient(first.APIAddress)
	for _, member := range initial.Members {
		o.waitForBothLogs(o.newClient(member.APIAddress), "a")
	}
	before, err := api.GetClusterStatus(t.Context())
	require.NoError(t, err)

	o.nodes[first.ID].Kill()
	o.startNodes(first.ID)
	o.waitForBothLogs(api, "b")
	after, err := api.GetClusterStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, before.Term, after.Term)

	o.nodes[second.ID].Kill()
	o.nodes[first.ID].Kill()
	o.startNodes(first.ID)
	o.waitForBothLogs(api, "c")
}

func requireNoWitness(t *testing.T, nodeFile string) {
	node, err := config.LoadNode(nodeFile)
	require.NoError(t, err)
	require.NoFileExists(t, node.GetWitnessPath(config.ControlDirectory))
}
