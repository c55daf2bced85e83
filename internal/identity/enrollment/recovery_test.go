package enrollment_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/backup"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/cli"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

func (c *cluster) addSite(id string) {
	c.requireCommand(
		"sites add " + id + " --region test --capacity 600kWh --power 250kW --maker-minimum 5% --client-reserve 10% --wait 0s",
	)
}

func (c *cluster) enrollNewKey(id string) siteconfig.Config {
	settings := c.configureSite()
	settings.Sites[0].ID = id
	require.NoError(c, c.enrollSite(settings, c.createSecret(id)))
	return settings
}

func (c *cluster) waitForLogLines(text string, minCount int) {
	c.waitForSuccess(func() error {
		log, err := os.ReadFile(filepath.Join(c.directory, "all.log"))
		if count := strings.Count(string(log), text); err == nil && count < minCount {
			err = fmt.Errorf("the log has %q %d times, expected %d", text, count, minCount)
		}
		return err
	})
}

func TestRestoreAcceptsNoCredentialThatMayHaveBeenRevoked(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	for _, id := range []string{"enrolled", "revoked", "enrolled-later", "offline"} {
		c.addSite(id)
	}
	enrolled, revoked := c.enrollNewKey("enrolled"), c.enrollNewKey("revoked")
	offline := c.configureOfflineSite("offline")
	files := offline.Sites[0]
	c.setExpiry(files.CertificateFile, time.Now().Add(time.Hour))
	enrollment.StartRenewal(
		t.Context(),
		offline.GetEnrollmentSettings(files),
		c.loadCredentials(files.CertificateFile, files.KeyFile),
		c.logger,
	)
	c.waitForLogLines("certificate renewed", 1) // Its issuer is now a node.
	revokedProfile, keptProfile := filepath.Join(c.directory, "alice.yaml"), filepath.Join(c.directory, "bob.yaml")
	backupPath := filepath.Join(t.TempDir(), "backup.zip")
	c.requireCommand("tokens create alice --role operator --output " + revokedProfile)
	c.requireCommand("tokens create bob --output " + keptProfile)
	initialOperator, earlierGateway := c.newClient(config.GetProfileFile(c.directory), 0), c.loadNode(voterCount)

	c.requireCommand("cluster backup " + backupPath)
	enrolledLater := c.enrollNewKey("enrolled-later")
	commandLines := []string{
		"tokens revoke alice",
		"sites revoke-certificate revoked",
		"sites revoke-certificate enrolled-later",
	}
	for _, line := range commandLines {
		c.requireCommand(line)
	}
	c.waitForLogLines(`msg="site key changed" site=revoked index=`, nodeCount+1)
	c.stopAllNodes()
	restored, err := backup.Restore(backupPath, backup.Options{
		ClusterSpec:      config.ClusterSpec{Voters: c.addresses[:voterCount], Gateways: c.addresses[voterCount:]},
		ClusterDirectory: c.directory, KeptTokens: []string{"bob"}, RevokedSites: []string{"revoked"},
	})
	require.NoError(t, err)
	c.idOffset = nodeCount
	for index := range nodeCount {
		c.startNode(index)
	}

	for index := range nodeCount {
		_, err = c.newClient(keptProfile, index).ListTokens(t.Context())
		require.NoError(t, err)
		c.waitForWelcome(enrolled, index)
		c.waitForWelcome(offline, index)
		for _, refused := range []siteconfig.Config{revoked, enrolledLater} {
			c.requireRevocation(c.dialNode(refused, index, wire.NewHello(refused.Sites[0].ID)))
		}
		_, err = c.newClient(revokedProfile, index).PlaceOrder(t.Context(), client.OrderRequest{Power: 1})
		require.ErrorContains(t, err, `token "alice" is revoked`)
	}
	_, err = initialOperator.ListTokens(t.Context())
	require.ErrorContains(t, err, `token "operator" is revoked`)
	c.waitForWelcome(c.enrollNewKey("enrolled-later"), 0) // This uses the new profile.

	c.stopNode[voterCount]()
	earlierGateway.Members = restored.Nodes[0].Members
	c.runNode(voterCount, earlierGateway)
	c.waitForLogLines(fmt.Sprintf("node %d was removed from the cluster", earlierGateway.ID), 1)
}

func TestRestoreRefusesASiteKeyThatWasRevokedLater(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	c.addSite("revoked")
	c.addSite("renewed")
	revoked, backupPath := c.enrollNewKey("revoked"), filepath.Join(t.TempDir(), "backup.zip")
	c.requireCommand("sites revoke-certificate renewed")
	renewed := c.enrollNewKey("renewed")
	c.requireCommand("cluster backup " + backupPath)
	c.requireCommand("sites revoke-certificate revoked")
	c.stopAllNodes()
	for index := range voterCount {
		require.NoError(t, os.RemoveAll(c.loadNode(index).DataDirectory))
	}
	_, err := backup.Restore(backupPath, backup.Options{
		ClusterSpec:      config.ClusterSpec{Voters: c.addresses[:voterCount], Gateways: c.addresses[voterCount:]},
		ClusterDirectory: c.directory,
	})
	require.NoError(t, err)
	c.idOffset = nodeCount
	for index := range nodeCount {
		c.startNode(index)
	}
	c.waitUntilCaughtUp(0, true)
	c.waitForWelcome(renewed, 0)
	c.requireRevocation(c.dialNode(revoked, 0, wire.NewHello("revoked")))
}

// revokeAfterBackup revokes the site "revoked" through the API, which leaves no note in the cluster directory, and
// stops all nodes. The site "kept" keeps its key.
func revokeAfterBackup(t *testing.T) (c *cluster, backupPath string, revoked, kept siteconfig.Config) {
	c = initCluster(t).startFleet()
	c.addSite("revoked")
	c.addSite("kept")
	revoked, kept = c.enrollNewKey("revoked"), c.enrollNewKey("kept")
	backupPath = filepath.Join(t.TempDir(), "backup.zip")
	c.requireCommand("cluster backup " + backupPath)
	_, err := c.newClient(config.GetProfileFile(c.directory), 0).RevokeCertificate(t.Context(), "revoked")
	require.NoError(t, err)
	c.stopAllNodes()
	return c, backupPath, revoked, kept
}

// restoreWithTrustedKeys returns all output of the command. That cannot express the test's addresses, so the
// nodes that start are those of a second recovery.
func (c *cluster) restoreWithTrustedKeys(backupPath string) string {
	arguments := []string{"cluster", "restore", backupPath, "--cluster", c.directory, "--trust-site-keys",
		"--voter", "a.example:7410,b.example:7410,c.example:7410"}
	var output strings.Builder
	root := &cobra.Command{}
	root.AddCommand(cli.NewCommands()...)
	root.SetArgs(arguments)
	root.SetOut(&output)
	root.SetErr(&output)
	require.NoError(c, root.ExecuteContext(c.Context()))
	_, err := backup.Restore(backupPath, backup.Options{
		ClusterSpec:      config.ClusterSpec{Voters: c.addresses[:voterCount], Gateways: c.addresses[voterCount:]},
		ClusterDirectory: c.directory,
	})
	require.NoError(c, err)
	c.idOffset = nodeCount + voterCount
	for index := range nodeCount {
		c.startNode(index)
	}
	c.waitUntilCaughtUp(0, true)
	return output.String()
}

// The revocation is on at least two voters. The first voter's log is corrupt, and the others are under other names.
func TestRestoreRefusesASiteKeyThatWasRevokedThroughTheAPI(t *testing.T) {
	t.Parallel()
	c, backupPath, revoked, kept := revokeAfterBackup(t)
	require.NoError(t, os.RemoveAll(filepath.Join(c.loadNode(0).DataDirectory, config.ControlDirectory, "log")))
	for _, name := range []string{"node-2", "node-3"} {
		require.NoError(t, os.Rename(filepath.Join(c.directory, name), filepath.Join(c.directory, name+".old")))
	}
	output := c.restoreWithTrustedKeys(backupPath)
	require.Regexp(t, `Revoked by a log +revoked\n`, output)
	require.Regexp(t, `the log of \S+/node-1/node.yaml is in use or corrupt`, output)
	c.waitForWelcome(kept, 0)
	c.requireRevocation(c.dialNode(revoked, 0, wire.NewHello("revoked")))
}

// Without any voter's disk or log, nothing contradicts the operator's statement.
func TestRestoreWithTrustedKeysAdmitsARevokedKeyAndWarns(t *testing.T) {
	t.Parallel()
	c, backupPath, revoked, _ := revokeAfterBackup(t)
	for index := range voterCount {
		require.NoError(t, os.RemoveAll(c.loadNode(index).DataDirectory))
	}
	output := c.restoreWithTrustedKeys(backupPath)
	require.NotContains(t, output, "Revoked by a log")
	require.Regexp(t, `admitted with their keys as of control index \d+, even if you revoked`, output)
	connection := c.waitForWelcome(revoked, 0)
	c.requireCommand("sites revoke-certificate revoked")
	c.requireRevocation(connection)
}

// requestStatusFromNodeKey sends an operator's request to a test server that has the certificate of node.
func (c *cluster) requestStatusFromNodeKey(t *testing.T, node *config.Node, profile string) error {
	listener, err := tls.Listen("tcp", c.addresses[0].API,
		c.loadCredentials(node.CertificateFile, node.KeyFile).NewAPIServerConfig())
	require.NoError(t, err)
	server := &http.Server{Handler: http.NotFoundHandler(), ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	_, err = c.newClient(profile, 0).GetClusterStatus(t.Context())
	return err
}

func TestOperatorRefusesTheKeyOfANodeThatARecoveryRemoved(t *testing.T) {
	c := initCluster(t)
	removed := c.loadNode(0)
	_, err := backup.ForceRecovery(config.GetNodeFile(c.directory, removed.ID), backup.Options{
		ClusterSpec: config.ClusterSpec{Voters: c.addresses[:voterCount]}, ClusterDirectory: c.directory,
	})
	require.NoError(t, err)
	profile := config.GetProfileFile(c.directory)
	require.ErrorContains(t, c.requestStatusFromNodeKey(t, removed, profile), "certificate")

	credentials := c.loadCredentials(removed.CertificateFile, removed.KeyFile)
	issuer, err := credentials.OpenIssuer()
	require.NoError(t, err)
	renamed := *credentials.GetCertificate().Leaf
	renamed.Subject.CommonName = "node-99"
	chain, err := issuer.RenewCertificate(&renamed)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(removed.CertificateFile, chain, 0o600))
	require.ErrorContains(t, c.requestStatusFromNodeKey(t, removed, profile), "a recovery has removed node 1")
}

// A copy of a profile from before a recovery has no min_node_id.
func TestOperatorRefusesTheKeyOfARemovedNodeAfterAReplacement(t *testing.T) {
	t.Parallel()
	c := initCluster(t)
	removed := c.loadNode(0)
	profile := c.copyProfile(config.GetProfileFile(c.directory))
	_, err := backup.ForceRecovery(config.GetNodeFile(c.directory, removed.ID), backup.Options{
		ClusterSpec: config.ClusterSpec{Voters: c.addresses[:voterCount]}, ClusterDirectory: c.directory,
		KeptTokens: []string{"operator"},
	})
	require.NoError(t, err)
	requestStatus := func() error { return c.requestStatusFromNodeKey(t, removed, profile) }
	require.ErrorContains(t, requestStatus(), "HTTP status 404", "only the replacement may end the trust")
	c.idOffset = nodeCount
	for index := range voterCount {
		c.startNode(index)
	}
	c.waitForReports(voterCount)
	c.requireCommand("authority replace --nodes 5,6,7 --cluster " + c.directory)
	_, err = c.runCommandAs(profile, "authority trust")
	require.NoError(t, err)
	c.stopAllNodes()
	require.ErrorContains(t, requestStatus(), "unknown authority")
}
