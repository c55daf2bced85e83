package runner_test

import (
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/process"
)

const (
	operationsScenario = "testdata/operations.yaml"
	operationTimeout   = time.Minute
)

// clusterOperator runs `zephra cluster` commands and center processes.
type clusterOperator struct {
	t                     *testing.T
	executable, directory string
	// nodes holds the processes by node ID.
	nodes map[uint64]*process.Process
}

func newClusterOperator(t *testing.T, deploymentDirectory string) *clusterOperator {
	if testing.Short() {
		t.Skip("the cluster runs in real time")
	}
	t.Parallel()
	return &clusterOperator{
		t:          t,
		executable: buildPrograms(t),
		directory:  filepath.Join(deploymentDirectory, "cluster"),
		nodes:      map[uint64]*process.Process{},
	}
}

func (o *clusterOperator) runCommand(expectedCode int, arguments ...string) string {
	o.t.Helper()
	return runProgram(
		o.t,
		expectedCode,
		o.executable,
		append(arguments, "--profile", config.GetProfileFile(o.directory))...)
}

// newClient returns a client of endpoints or, without any, of the profile's.
func (o *clusterOperator) newClient(endpoints ...string) *client.Client {
	profile, err := config.LoadProfile(config.GetProfileFile(o.directory))
	require.NoError(o.t, err)
	if len(endpoints) > 0 {
		profile.Endpoints = endpoints
	}
	api, err := client.New(profile)
	require.NoError(o.t, err)
	o.t.Cleanup(api.Close)
	return api
}

// reserveAddress returns the first of the three consecutive addresses of a node.
func (o *clusterOperator) reserveAddress() string { return loopbacktest.ReserveAddresses(o.t, 3)[0] }

func (o *clusterOperator) getNodeFile(id uint64) string {
	return config.GetNodeFile(o.directory, units.NodeID(id))
}

func (o *clusterOperator) startNodes(ids ...uint64) {
	for _, id := range ids {
		path := o.getNodeFile(id)
		o.nodes[id] = &process.Process{
			Arguments: []string{o.executable, "center", "--config", path},
			LogPath:   filepath.Join(filepath.Dir(path), "node.log"),
		}
		require.NoError(o.t, o.nodes[id].Start())
		o.t.Cleanup(o.nodes[id].Kill)
	}
}

// addNode runs `cluster add` or `cluster replace NODE`, and starts the new node.
func (o *clusterOperator) addNode(expectedID uint64, arguments ...string) {
	o.t.Helper()
	options := []string{"--cluster", o.directory, "--voter", o.reserveAddress()}
	output := o.runCommand(0, slices.Concat([]string{"cluster"}, arguments, options)...)
	require.Contains(o.t, output, o.getNodeFile(expectedID))
	o.startNodes(expectedID)
}

func (o *clusterOperator) waitUntil(check func(*assert.CollectT)) {
	o.t.Helper()
	require.EventuallyWithT(o.t, check, operationTimeout, 50*time.Millisecond)
}

// waitForVoters waits until exactly expectedIDs are the members and voters of both logs.
func (o *clusterOperator) waitForVoters(expectedIDs ...uint64) {
	o.t.Helper()
	api, startedAt := o.newClient(), time.Now()
	o.waitUntil(func(t *assert.CollectT) {
		status, err := api.GetClusterStatus(o.t.Context())
		require.NoError(t, err)
		require.True(t, status.CaughtUp)
		require.Len(t, status.Members, len(expectedIDs))
		for _, member := range status.Members {
			require.Contains(t, expectedIDs, member.ID)
			require.Equal(t, client.MemberVoter, member.State)
		}
	})
	o.t.Logf("voters %v after %v", expectedIDs, time.Since(startedAt))
}

func requireNoFallback(t *testing.T, outputDirectory string) {
	scanHistory(
		t,
		outputDirectory,
		func(record history.Record) { require.Nil(t, record.Fallback, "site %s", record.Site) },
	)
}

func TestRollingRestartSendsNoSiteToFallback(t *testing.T) {
	outputDirectory := t.ArtifactDir()
	o := newClusterOperator(t, outputDirectory)
	runProgram(
		t,
		0,
		o.executable,
		"sim",
		"run",
		filepath.Join(moduleRoot, "scenarios", "small", "rolling-restart.yaml"),
		"--output",
		outputDirectory,
	)
	requireNoFallback(t, outputDirectory)
}

// The history checker judges the run. Nodes 1 to 3 are the scenario's voters, and node 4 is its gateway.
func TestClusterCommandsKeepEveryPromise(t *testing.T) {
	outputDirectory := t.ArtifactDir()
	o := newClusterOperator(t, filepath.Join(outputDirectory, "deployment"))
	var run sync.WaitGroup
	t.Cleanup(run.Wait)
	run.Go(func() {
		command := newCommand(t, o.executable, "sim", "run", operationsScenario, "--output", outputDirectory)
		output, err := command.CombinedOutput()
		assert.NoError(t, err)
		t.Log(string(output))
	})
	o.waitUntil(func(t *assert.CollectT) { require.FileExists(t, filepath.Join(o.directory, "read-only.yaml")) })
	api := o.newClient()
	o.waitUntil(func(t *assert.CollectT) {
		status, _ := api.GetFleetStatus(o.t.Context())
		require.NotEmpty(t, status.Orders, "the load has not started")
	})

	require.Contains(t, o.runCommand(1, "cluster", "remove", "1"), "would have 2 voters")
	require.Contains(t, o.runCommand(1, "cluster", "transfer-leadership", "4"), "not an active voter")
	o.addNode(5, "add")
	o.waitForVoters(1, 2, 3, 5)
	o.addNode(6, "add")
	o.waitForVoters(1, 2, 3, 5, 6)
	require.Contains(t, o.runCommand(0, "cluster", "transfer-leadership", "5", "--json"), `"leader_id": 5`)
	o.runCommand(0, "cluster", "backup", filepath.Join(outputDirectory, "backup.zip"))
	time.Sleep(2 * time.Second) // The load knows nodes 1 to 3, which must forward its changes to node 5.
	o.addNode(7, "replace", "5")
	o.waitForVoters(1, 2, 3, 6, 7)
	o.waitUntil(func(t *assert.CollectT) { require.ErrorContains(t, o.nodes[5].CheckExit(), "exit status 0") })
	o.nodes[6].Kill()
	o.addNode(8, "replace", "6")
	o.waitForVoters(1, 2, 3, 7, 8)

	// Node 9 never starts.
	o.runCommand(0, "cluster", "replace", "7", "--cluster", o.directory, "--voter", o.reserveAddress())
	require.Contains(t, o.runCommand(1, "cluster", "remove", "8"), "still joining or leaving")
	o.runCommand(0, "cluster", "remove", "9")
	o.waitForVoters(1, 2, 3, 7, 8)
	o.runCommand(0, "cluster", "remove", "7")
	o.waitForVoters(1, 2, 3, 8)
	o.runCommand(0, "cluster", "remove", "8")
	o.waitForVoters(1, 2, 3)
	run.Wait()
	requireNoFallback(t, outputDirectory)
}
