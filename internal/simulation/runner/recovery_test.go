package runner_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/simulation/deployment"
	"zephra.example/zephra/internal/simulation/runner"
	"zephra.example/zephra/internal/simulation/scenario"
)

// recoveryFixture is a fleet whose center the test replaces. It receives an order every 200 ms.
type recoveryFixture struct {
	*clusterOperator
	plan   *scenario.Setup
	target *deployment.Deployment
	// gateway holds the addresses of node 4. Every later gateway takes them, so the sites need no new address.
	gateway config.Addresses
	api     *client.Client
}

// launchFleet starts the processes of a scenario, but none of its events or load.
func launchFleet(t *testing.T, scenarioPath, outputDirectory string) *recoveryFixture {
	source, err := scenario.ReadFile(scenarioPath)
	require.NoError(t, err)
	f := &recoveryFixture{clusterOperator: newClusterOperator(t, outputDirectory), plan: scenario.NewSetup(source)}
	options := deployment.Options{
		Executable:       f.executable,
		Directory:        outputDirectory,
		HistoryDirectory: filepath.Join(outputDirectory, "history"),
	}
	require.NoError(t, os.Mkdir(options.HistoryDirectory, 0o700))
	target, err := deployment.Prepare(f.plan, options)
	require.NoError(t, err)
	t.Cleanup(target.Stop)
	require.NoError(t, runner.Launch(t.Context(), target, func(string) {}))
	for index, node := range target.Nodes {
		f.nodes[uint64(index+1)] = &node.Process
	}
	f.target = target
	return f
}

func startRecoveryFixture(t *testing.T, outputDirectory string) *recoveryFixture {
	f := launchFleet(t, operationsScenario, outputDirectory)
	f.gateway, f.api = f.loadNode(4).Listen, f.newNodeClient(4)
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() { f.placeOrders(t.Context()) })
	return f
}

func (f *recoveryFixture) placeOrders(ctx context.Context) {
	for power := client.Watts(1_000_000); ctx.Err() == nil; power = -power {
		_, _ = f.api.PlaceOrder(ctx, client.OrderRequest{Power: power}) // Orders fail while the center is down.
		time.Sleep(200 * time.Millisecond)
	}
}

// recoverCluster kills every node, runs command, starts three voters and a gateway from firstID, and returns the epoch.
func (f *recoveryFixture) recoverCluster(firstID uint64, command, path string) (epoch uint64) {
	for _, node := range f.nodes {
		node.Kill()
	}
	f.runRecoveryCommand(0, command, path)
	gatewayFile := f.getNodeFile(firstID + 3)
	gateway := f.loadNode(firstID + 3)
	text, err := os.ReadFile(gatewayFile)
	require.NoError(f.t, err)
	replacer := strings.NewReplacer(gateway.Listen.API, f.gateway.API, gateway.Listen.Site, f.gateway.Site)
	require.NoError(f.t, os.WriteFile(gatewayFile, []byte(replacer.Replace(string(text))), 0o600))

	startedAt := time.Now()
	f.startNodes(firstID, firstID+1, firstID+2, firstID+3)
	f.waitUntil(func(t *assert.CollectT) {
		status, err := f.api.GetFleetStatus(f.t.Context())
		require.NoError(t, err)
		require.Equal(t, len(f.plan.Sites), status.LeasedCount)
		require.GreaterOrEqual(t, status.EnforcedReserve, status.Settings.Commitment)
		require.True(t, status.AwaitsCommitment)
		require.NotZero(t, status.Power)
		epoch = status.Version.Epoch
	})
	f.t.Logf("%s: every site is leased in epoch %d after %v", command, epoch, time.Since(startedAt))
	return epoch
}

func (f *recoveryFixture) runRecoveryCommand(expectedCode int, command, path string) string {
	voters := strings.Join([]string{f.reserveAddress(), f.reserveAddress(), f.reserveAddress()}, ",")
	return runProgram(
		f.t,
		expectedCode,
		f.executable,
		"cluster",
		command,
		path,
		"--cluster",
		f.directory,
		"--voter",
		voters,
		"--gateway",
		f.reserveAddress(),
		"--keep-token",
		"operator",
		"--trust-site-keys",
	)
}

// listSequences returns the sequence numbers of the first site's stored readings, once there are minCount.
func (f *recoveryFixture) listSequences(minCount int) (sequences []uint64) {
	f.waitUntil(func(t *assert.CollectT) {
		page, err := f.api.ListReadings(f.t.Context(), f.plan.Sites[0].ID, client.ReadingQuery{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(page.Readings), minCount)
		for _, reading := range page.Readings {
			sequences = append(sequences, reading.Sequence)
		}
	})
	return sequences
}

func (f *recoveryFixture) loadNode(id uint64) *config.Node {
	node, err := config.LoadNode(f.getNodeFile(id))
	require.NoError(f.t, err)
	return node
}

func (f *recoveryFixture) newNodeClient(id uint64) *client.Client {
	return f.newClient(f.loadNode(id).Listen.API)
}

// corruptTelemetryTables restarts a node with damage in the first block of each table.
func (f *recoveryFixture) corruptTelemetryTables(id uint64) {
	f.nodes[id].Kill()
	paths, err := filepath.Glob(
		filepath.Join(f.loadNode(id).DataDirectory, config.TelemetryDirectory, "store", "*.sst"),
	)
	require.NoError(f.t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(f.t, err)
		data[100]++
		require.NoError(f.t, os.WriteFile(path, data, 0o600))
	}
	require.NoError(f.t, f.nodes[id].Restart())
}

func TestFleetSurvivesReplacementRestoreAndForcedRecovery(t *testing.T) {
	outputDirectory := t.ArtifactDir()
	f := startRecoveryFixture(t, outputDirectory)
	sequences := f.listSequences(2)
	for id, voters := range [][]uint64{{2, 3, 5}, {3, 5, 6}, {5, 6, 7}} {
		f.addNode(voters[2], "replace", fmt.Sprint(id+1))
		f.waitForVoters(voters...)
	}
	// The sites now reach only the gateway, whose file lists none of the voters.
	backupSequences := f.listSequences(len(f.listSequences(0)) + 1)
	require.Subset(t, backupSequences, sequences)

	backupPath := filepath.Join(outputDirectory, "backup.zip")
	f.runCommand(0, "cluster", "backup", backupPath)
	f.runCommand(0, "reserve", "set", f.plan.Sites[0].ID, "35%", "--wait", "0s")
	f.runCommand(0, "commitment", "set", "5MWh", "--wait", "0s")
	f.waitUntil(func(t *assert.CollectT) { // The sites then hold higher shares than the backup.
		status, err := f.api.GetFleetStatus(f.t.Context())
		require.NoError(t, err)
		require.True(t, status.Contingency.Met)
	})
	require.Contains(
		t,
		f.runRecoveryCommand(1, "force-recovery", f.getNodeFile(5)),
		"not the directory of a stopped voter",
	)

	lostSequences := f.listSequences(len(f.listSequences(0)) + 2)
	firstEpoch := f.recoverCluster(8, "restore", backupPath)
	secondEpoch := f.recoverCluster(12, "restore", backupPath)
	f.waitUntil(
		func(t *assert.CollectT) { // The site sends again what the backup lacks, and no reading is listed twice.
			sequences = f.listSequences(len(lostSequences) + 1)
			for index, sequence := range slices.Sorted(slices.Values(sequences)) {
				require.EqualValues(t, index+1, sequence)
			}
		},
	)

	f.runCommand(0, "sites", "add", "late", "--region", "north", "--capacity", "600kWh", "--power", "200kW",
		"--maker-minimum", "5%", "--client-reserve", "10%", "--wait", "0s")
	// Both of its logs are now current.
	_, err := f.newNodeClient(13).ListReadings(t.Context(), "late", client.ReadingQuery{})
	require.NoError(t, err)
	thirdEpoch := f.recoverCluster(16, "force-recovery", f.getNodeFile(13))
	require.IsIncreasing(t, []uint64{1, firstEpoch, secondEpoch, thirdEpoch})
	require.Subset(t, f.listSequences(len(sequences)+1), sequences)
	f.runCommand(0, "sites", "show", "late")
	require.NotContains(t, f.runCommand(0, "sites", "list"), "lost-")
	f.waitUntil(func(attempt *assert.CollectT) { // Sites buffer their records.
		applied := requireNoLoweringAfterRecovery(t, outputDirectory)
		for _, site := range f.plan.Sites {
			require.Equal(attempt, thirdEpoch, applied[site.ID].Version[0], "site %s", site.ID)
		}
	})

	f.corruptTelemetryTables(17)
	f.waitUntil(func(t *assert.CollectT) {
		// The damaged block holds the oldest audit records, and also readings only if those records do not fill it.
		api := f.newNodeClient(17)
		_, err := api.TransferLeadership(f.t.Context(), 17) // Only the leader answers reads from its store.
		require.NoError(t, err)
		audit, err := api.ListAuditRecords(f.t.Context(), client.AuditQuery{Limit: 10_000})
		require.NoError(t, err)
		require.NotEmpty(t, audit.Records)
		page, err := api.ListReadings(f.t.Context(), f.plan.Sites[0].ID, client.ReadingQuery{})
		require.NoError(t, err)
		require.Greater(t, len(page.Readings), len(sequences))
	})
	log, err := os.ReadFile(f.nodes[17].LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "recovering it from the other voters")

	before, err := f.api.GetFleetStatus(t.Context())
	require.NoError(t, err)
	f.runCommand(0, "commitment", "set", "4MWh")
	f.waitUntil(func(t *assert.CollectT) {
		after, err := f.api.GetFleetStatus(f.t.Context())
		require.NoError(t, err)
		require.Less(t, after.GrantedReserve, before.GrantedReserve)
	})
}

// requireNoLoweringAfterRecovery checks the envelopes that the sites recorded, and returns the last one of each.
func requireNoLoweringAfterRecovery(t *testing.T, outputDirectory string) map[string]history.Apply {
	applied := map[string]history.Apply{}
	scanHistory(t, outputDirectory, func(record history.Record) {
		if record.Apply == nil {
			return
		}
		if previous := applied[record.Site]; record.Apply.Version[0] > 1 {
			require.GreaterOrEqual(t, record.Apply.ClientReserve, previous.ClientReserve, "site %s", record.Site)
			require.GreaterOrEqual(t, record.Apply.Share, previous.Share, "site %s", record.Site)
		}
		applied[record.Site] = *record.Apply
	})
	return applied
}
