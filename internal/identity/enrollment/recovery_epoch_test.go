package enrollment_test

import (
	"crypto/tls"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/center/config"
)

// recoverCluster replaces all nodes by those of a forced recovery, and starts the new voters.
func (c *cluster) recoverCluster() {
	c.stopAllNodes()
	_, err := backup.ForceRecovery(config.GetNodeFile(c.directory, 1), backup.Options{
		ClusterSpec: config.ClusterSpec{Voters: c.addresses[:voterCount]}, ClusterDirectory: c.directory,
		KeptTokens: []string{"operator"},
	})
	require.NoError(c, err)
	c.idOffset = nodeCount
	for index := range voterCount {
		c.startNode(index)
	}
	c.waitForReports(voterCount)
}

func TestProfileThatHasReachedARecoveredClusterRefusesEarlierNodes(t *testing.T) {
	t.Parallel()
	c := initCluster(t)
	removed, profile := c.loadNode(0), c.copyProfile(config.GetProfileFile(c.directory))
	content, err := os.ReadFile(profile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(profile, append([]byte("# Night shift\n"), content...), 0o600))
	c.recoverCluster()
	for range 2 {
		_, err = c.runCommandAs(profile, "cluster status")
		require.NoError(t, err)
	}
	c.stopAllNodes()
	require.ErrorContains(t, c.requestStatusFromNodeKey(t, removed, profile), "a recovery has removed node 1")
	content, err = os.ReadFile(profile)
	require.NoError(t, err)
	require.Contains(t, string(content), "# Night shift")
}

func TestSiteThatHasReachedARecoveredClusterRefusesEarlierNodes(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	removedAddress, settings := c.serveAsNode(c.loadNode(voterCount)), c.enrollSeparately("running")
	dialNode := func(address string) error { // It loads the site's files, as a restart does.
		connection, err := tls.Dial("tcp", address, c.loadSiteCredentials(settings).NewClientConfig())
		if err == nil {
			_ = connection.Close()
		}
		return err
	}
	c.recoverCluster()
	require.NoError(t, dialNode(removedAddress))
	c.startSite(settings)
	c.waitForSuccess(func() error {
		if dialNode(removedAddress) == nil {
			return errors.New("the site accepts the removed node")
		}
		return nil
	})
	require.ErrorContains(t, dialNode(removedAddress), "node 4 was removed from the cluster")
	require.NoError(t, dialNode(c.serveAsNode(c.loadNode(0))))

	removed := settings
	removed.Nodes = []string{removedAddress}
	require.ErrorContains(t, c.enrollSite(removed, c.createSecret("running")), "node 4 was removed from the cluster")

	other := initCluster(t).startFleet()
	moved := other.enrollSeparately("running")
	moved.Sites[0].CertificateFile = c.copyFile(settings.Sites[0].CertificateFile)
	require.NoError(t, other.enrollSite(moved, other.createSecret("running")), "enrollment in another cluster")
}
