package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// importState replaces a voter's control log with a state of one site, after editState has changed it.
func (f *fixture) importState(id units.NodeID, editState func(*fleet.State)) *config.Node {
	settings, err := config.LoadNode(config.GetNodeFile(f.clusterDirectory, id))
	require.NoError(f.t, err)
	state, sites := fleet.NewState(), []fleet.SiteDefinition{{ID: "clinic", Region: "north", Capacity: 600_000}}
	state.Apply(10, 1, &fleet.Command{Requests: []fleet.Request{{Change: fleet.Change{Key: "add", AddSites: sites}}}})
	editState(state)
	directory := filepath.Join(settings.DataDirectory, config.ControlDirectory)
	require.NoError(f.t, os.RemoveAll(directory))
	membership := consensus.Membership{Index: state.Version.Index, Members: settings.ListVoters()}
	require.NoError(f.t, consensus.ImportState(directory, membership, state.EncodeSnapshot()))
	return settings
}

func TestDivergedReplicaRaisesAnAlarm(t *testing.T) {
	f := newFixture(t)
	for id, weight := range map[units.NodeID]float64{1: 1, 2: 1, 3: 2} {
		f.startNode(f.importState(id, func(state *fleet.State) { state.Sites[0].Weight = weight }))
	}
	f.waitUntil(func(t *assert.CollectT) {
		f.sendRequest(t, request{Operation: "DELETE /v1/sites/clinic/certificate"})
		require.Contains(t, string(f.sendRequest(t, request{Operation: "GET /v1/alarms"})), "state of node 3 differs")
	})
	require.NotContains(t, string(f.sendRequest(t, request{Operation: "GET /v1/alarms"})), "state of node 2 differs")
}

func TestNodeStopsAtTheCheckpointOfANewerVersion(t *testing.T) {
	f := newFixture(t)
	settings := f.importState(1, func(state *fleet.State) { state.ClusterVersion = fleet.SupportedVersion + 1 })
	err := node.Run(t.Context(), node.Options{Node: settings, WallClock: clock.New(0, 0), Logger: f.logger})
	require.ErrorContains(t, err, "this program supports at most")
}
