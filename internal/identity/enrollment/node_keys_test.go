package enrollment_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

// configureSiteFromNodeKey returns a controller of siteID with a certificate that node has issued without a token.
func (c *cluster) configureSiteFromNodeKey(node *config.Node) siteconfig.Config {
	issuer, err := c.loadCredentials(node.CertificateFile, node.KeyFile).OpenIssuer()
	require.NoError(c, err)
	pair, err := issuer.IssueSite(siteID)
	require.NoError(c, err)
	settings := c.configureSite()
	files := &settings.Sites[0]
	files.KeyFile = files.CertificateFile
	require.NoError(c, os.WriteFile(files.CertificateFile, append(pair.Certificate, pair.Key...), 0o600))
	return settings
}

func (c *cluster) waitUntilCaughtUp(nodeIndex int, expected bool) {
	api := c.newClient(config.GetProfileFile(c.directory), nodeIndex)
	c.waitForSuccess(func() error {
		status, err := api.GetClusterStatus(c.Context())
		if err == nil && status.CaughtUp != expected {
			err = fmt.Errorf("caught_up is %v at node %d", status.CaughtUp, status.NodeID)
		}
		return err
	})
}

// addGateway runs `cluster add-gateway` for the address of the cluster's gateway, and requires the ID expected.
func (c *cluster) addGateway(expected units.NodeID) *config.Node {
	address := loopbacktest.ReserveAddresses(c.T, 3)[0] // A node also uses the next two ports.
	c.requireCommand("cluster add-gateway --cluster " + c.directory + " --gateway " + address)
	node, err := config.LoadNode(config.GetNodeFile(c.directory, expected))
	require.NoError(c, err)
	node.Listen = c.addresses[voterCount]
	return node
}

func TestRemovedGatewayIsRefused(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	settings := c.configureSiteFromNodeKey(c.loadNode(voterCount))
	c.waitForWelcome(settings, voterCount)
	_, err := c.runCommand("cluster remove 5")
	require.ErrorContains(t, err, "pass --gateway")
	_, err = c.runCommand("cluster remove 2 --gateway")
	require.ErrorContains(t, err, "node 2 is a replica")

	c.requireCommand("cluster remove 4")
	c.requireCommand("cluster remove 4")
	require.Regexp(t, `Removed nodes +4 5\n`, c.requireCommand("cluster remove 5 --gateway"))
	c.waitUntilCaughtUp(voterCount, false)
	c.waitForLogLines("node 4 was removed from the cluster", 1)
	c.requireRevocation(c.dialNode(settings, 0, wire.NewHello(siteID)))

	c.stopNode[voterCount]()
	c.runNode(voterCount, c.addGateway(6))
	c.waitUntilCaughtUp(voterCount, true)
}

func TestRecoveryFromAnOutdatedDirectoryRefusesTheEarlierKeyOfAReusedID(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	issuedFile, earlierDirectory := filepath.Join(c.directory, "issued.yaml"), t.TempDir()
	outdated, err := os.ReadFile(issuedFile)
	require.NoError(t, err)
	c.addGateway(5)
	c.stopAllNodes()
	require.NoError(t, errors.Join(os.WriteFile(issuedFile, outdated, 0o600),
		os.Rename(filepath.Join(c.directory, "node-5"), filepath.Join(earlierDirectory, "node-5"))))
	earlier, err := config.LoadNode(config.GetNodeFile(earlierDirectory, 5))
	require.NoError(t, err)
	restored, err := backup.ForceRecovery(config.GetNodeFile(c.directory, 1), backup.Options{
		ClusterSpec: config.ClusterSpec{Voters: c.addresses[:voterCount]}, ClusterDirectory: c.directory,
	})
	require.NoError(t, err)
	require.Equal(t, earlier.ID, restored.Nodes[0].ID)
	err = c.requestStatusFromNodeKey(t, earlier, config.GetProfileFile(c.directory))
	require.ErrorContains(t, err, "a recovery has removed node 5")

	c.idOffset = nodeCount
	for index := range voterCount {
		c.startNode(index)
	}
	c.waitUntilCaughtUp(1, true)
	c.requireRevocation(c.dialNode(c.configureSiteFromNodeKey(earlier), 1, wire.NewHello(siteID)))
	peer, err := tls.Dial("tcp", c.addresses[1].Peer,
		c.loadCredentials(earlier.CertificateFile, earlier.KeyFile).NewClientConfig())
	require.NoError(t, err)
	defer peer.Close()
	require.NoError(t, peer.SetDeadline(time.Now().Add(authtest.Timeout)))
	_, err = peer.Write([]byte{2, 0, 0})
	require.NoError(t, err)
	_, err = peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	c.waitForLogLines("node 5 was removed from the cluster: its certificate names recovery epoch 0", 1)

	c.runNode(voterCount, c.addGateway(8))
	c.waitUntilCaughtUp(voterCount, true)
}
