package runner_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
)

// The sites have certificates from the authority's key, and never enroll. The backup predates the replacement.
func TestAuthorityIsReplacedThroughALeaderCrashAndARestore(t *testing.T) {
	outputDirectory := t.ArtifactDir()
	f := launchFleet(t, operationsScenario, outputDirectory)
	f.gateway = f.loadNode(4).Listen
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	profile, err := config.LoadProfile(config.GetProfileFile(f.directory)) // Each restore keeps this token.
	require.NoError(t, err)
	profile.Endpoints = []string{f.gateway.API}
	startClient := func() {
		f.api, err = client.New(profile)
		require.NoError(t, err)
		t.Cleanup(f.api.Close)
		trader := *f
		load.Go(func() { trader.placeOrders(t.Context()) })
	}
	startClient()
	backupPath := filepath.Join(outputDirectory, "backup.zip")
	f.runCommand(0, "cluster", "backup", backupPath)
	secretKey, err := f.loadNode(1).LoadSecretKey()
	require.NoError(t, err)
	cluster, err := f.newClient().GetClusterStatus(t.Context())
	require.NoError(t, err)
	waitForSites := func() {
		f.waitUntil(func(attempt *assert.CollectT) {
			status, err := f.api.GetAuthority(t.Context())
			require.NoError(attempt, err)
			require.Equal(attempt, len(f.plan.Sites), status.SiteCount-status.PendingSiteCount)
			require.Len(attempt, status.Nodes, 4)
			for _, node := range status.Nodes {
				require.NotNil(attempt, node.Progress)
			}
		})
	}
	waitForSites()

	leader := f.nodes[cluster.LeaderID]
	replace := newCommand(t, f.executable, "authority", "replace", "--cluster", f.directory, "--nodes", "1,2,3,4",
		"--profile", config.GetProfileFile(f.directory), "--timeout", "1m")
	replace.Stdout, replace.Stderr = t.Output(), t.Output()
	require.NoError(t, replace.Start())
	f.waitUntil(func(attempt *assert.CollectT) {
		chain, _ := os.ReadFile(f.loadNode(cluster.LeaderID).CertificateFile)
		require.NotNil(attempt, auth.ExtractReplacementBlock(chain))
	})
	leader.Kill()
	f.waitUntil(func(attempt *assert.CollectT) {
		status, _ := f.api.GetClusterStatus(t.Context())
		require.NotContains(attempt, []uint64{0, cluster.LeaderID}, status.LeaderID)
	})
	require.NoError(t, leader.Restart())
	require.NoError(t, replace.Wait())
	waitForSites()
	requireNoFallback(t, outputDirectory)

	// f.api still trusts only the previous root.
	f.recoverCluster(5, "restore", backupPath)
	waitForSites()
	profile.CACertificate, err = f.api.FetchCACertificate(t.Context())
	require.NoError(t, err)
	startClient()
	require.Contains(t, f.runCommand(0, "authority", "finish", "--cluster", f.directory), "generation 1, finished")
	f.recoverCluster(9, "restore", backupPath)
	waitForSites()
	restoredKey, err := f.loadNode(9).LoadSecretKey()
	require.NoError(t, err)
	require.Equal(t, secretKey, restoredKey)
}
