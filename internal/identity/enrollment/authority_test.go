package enrollment_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/site/siteruntime"
)

func (c *cluster) copyFile(path string) string {
	content, err := os.ReadFile(path)
	require.NoError(c, err)
	copied := filepath.Join(c.TempDir(), filepath.Base(path))
	require.NoError(c, os.WriteFile(copied, content, 0o600))
	return copied
}

// copyProfile returns a profile with its own ca.pem, as on another workstation.
func (c *cluster) copyProfile(path string) string {
	copied := c.copyFile(path)
	require.NoError(c, os.Rename(c.copyFile(config.GetCAFile(c.directory)), config.GetCAFile(filepath.Dir(copied))))
	return copied
}

// enrollSeparately returns an enrolled controller with its own ca.pem.
func (c *cluster) enrollSeparately(id string) siteconfig.Config {
	c.requireCommand("sites add " + id + " --region north --capacity 600kWh --power 250kW " +
		"--maker-minimum 5% --client-reserve 20%")
	settings := c.configureSite()
	settings.Sites[0].ID, settings.CAFile = id, c.copyFile(settings.CAFile)
	require.NoError(c, c.enrollSite(settings, c.createSecret(id)))
	return settings
}

func (c *cluster) loadSiteCredentials(settings siteconfig.Config) *auth.Credentials {
	credentials, err := auth.LoadCredentials(
		settings.CAFile,
		settings.Sites[0].CertificateFile,
		settings.Sites[0].KeyFile,
	)
	require.NoError(c, err)
	return credentials
}

func (c *cluster) startSite(settings siteconfig.Config) {
	process, err := siteruntime.Start(settings, c.logger)
	require.NoError(c, err)
	c.Cleanup(func() { require.NoError(c, process.Close()) })
}

func (c *cluster) waitForAuthority(isExpected func(client.AuthorityStatus) bool) {
	c.Helper()
	api := c.newClient(config.GetProfileFile(c.directory), 1)
	c.waitForSuccess(func() error {
		status, err := api.GetAuthority(c.Context())
		if err == nil && !isExpected(status) {
			err = fmt.Errorf(
				"phase %s, pending sites %v, %d nodes",
				status.Phase,
				status.PendingSiteIDs,
				len(status.Nodes),
			)
		}
		return err
	})
}

func (c *cluster) waitForReports(expectedCount int) {
	c.waitForAuthority(func(status client.AuthorityStatus) bool {
		return len(status.Nodes) == expectedCount &&
			!slices.ContainsFunc(status.Nodes, func(node client.AuthorityNode) bool { return node.Progress == nil })
	})
}

func (c *cluster) waitForPendingSites(expected ...string) {
	c.Helper()
	c.waitForAuthority(
		func(status client.AuthorityStatus) bool { return slices.Equal(status.PendingSiteIDs, expected) },
	)
}

// serveAsNode runs a test server that has the certificate of node, and returns its address.
func (c *cluster) serveAsNode(node *config.Node) string {
	credentials, err := auth.LoadCredentials(node.CAFile, node.CertificateFile, node.KeyFile)
	require.NoError(c, err)
	listener := authtest.OpenListener(c)
	go auth.AcceptConnections(listener, 10, c.logger, func(connection net.Conn, _ func()) {
		_ = tls.Server(
			connection,
			&tls.Config{Certificates: []tls.Certificate{*credentials.GetCertificate()}},
		).Handshake()
	})
	return listener.Addr().String()
}

// sendHello returns the first answer of the node at address.
func sendHello(address, id string, config *tls.Config) (wire.Message, error) {
	connection, err := tls.Dial("tcp", address, config)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	if err := wire.WriteFrame(connection, wire.NewHello(id)); err != nil {
		return nil, err
	}
	return wire.ReadFrame(connection)
}

func TestReplacementEndsTheTrustInARemovedNode(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	removed := c.loadNode(voterCount)
	removedAddress := c.serveAsNode(removed)
	running, offline := c.enrollSeparately("running"), c.enrollSeparately("offline")
	c.startSite(running)
	profile := c.copyProfile(config.GetProfileFile(c.directory))
	dialRemoved := func(config *tls.Config) error {
		connection, err := tls.Dial("tcp", removedAddress, config)
		if err == nil {
			_ = connection.Close()
		}
		return err
	}
	c.waitForReports(nodeCount)
	replace, finish := "authority replace --cluster "+c.directory, "authority finish --cluster "+c.directory
	_, err := c.runCommand(replace + " --nodes 1,2,3")
	require.ErrorContains(t, err, "the leader knows the nodes [1 2 3 4]")
	_, err = c.runCommand(finish)
	require.ErrorContains(t, err, "no replacement of the authority was started")
	c.requireCommand("cluster remove 4")
	require.NoError(t, dialRemoved(c.loadSiteCredentials(running).NewClientConfig()))

	require.Contains(t, c.requireCommand(replace+" --nodes 1,2,3"), "generation 1, switching")
	c.waitForPendingSites("offline")
	require.ErrorContains(t, dialRemoved(c.loadSiteCredentials(running).NewClientConfig()), "unknown authority")
	_, err = c.runCommand(finish)
	require.ErrorContains(t, err, "1 of 2 sites have not confirmed the new authority, and may be locked out: offline")
	c.waitForSuccess(func() error { return c.findAlarm("authority_replacement") })

	// A new enrollment keeps the new root, although ca_file holds the previous one.
	misled := running.GetEnrollmentSettings(running.Sites[0])
	misled.Nodes = []string{removedAddress}
	require.ErrorContains(t, enrollment.EnrollSite(t.Context(), misled, "secret"), "unknown authority")

	_, err = c.runCommandAs(profile, "authority trust")
	require.NoError(t, err)
	updated, err := config.LoadProfile(profile)
	require.NoError(t, err)
	updated.Endpoints = []string{removedAddress}
	api, err := client.New(updated)
	require.NoError(t, err)
	require.ErrorContains(t, api.Connect(t.Context()), "unknown authority")

	c.startSite(offline)
	c.waitForPendingSites()
	require.Contains(t, c.requireCommand(finish), "generation 1, finished")
	audit, err := c.runCommandAs(profile, "audit")
	require.NoError(t, err)
	for _, pattern := range []string{"saved .*phase=preparing", "saved .*phase=switching", "refused .*phase=finished"} {
		require.Regexp(t, `PUT /v1/authority .*`+pattern, audit)
	}
	c.stopNode[voterCount]()
	c.runNode(voterCount, c.addGateway(5))
	c.waitUntilCaughtUp(voterCount, true)
}

func (c *cluster) findAlarm(name string) error {
	if output := c.requireCommand("alarms"); !strings.Contains(output, name) {
		return fmt.Errorf("alarm %s is absent from:\n%s", name, output)
	}
	return nil
}

func TestEarlierControllerWorksUntilTheReplacementIsForced(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	earlier := c.enrollSeparately("earlier")
	tickets := c.loadSiteCredentials(earlier).NewTicketStore()
	profile := c.copyProfile(config.GetProfileFile(c.directory))
	c.waitForReports(nodeCount)
	c.requireCommand("authority replace --nodes 1,2,3,4 --cluster " + c.directory)
	for _, addresses := range c.addresses {
		c.waitForSuccess(func() error {
			message, err := sendHello(addresses.Site, "earlier", tickets.NewClientConfig())
			if _, isWelcome := message.(*wire.Welcome); !isWelcome {
				return fmt.Errorf("the answer is %+v: %w", message, err)
			}
			return nil
		})
	}
	c.waitForPendingSites("earlier")
	require.Contains(t, c.requireCommand("authority finish --force --cluster "+c.directory), "0 of 1 have confirmed")
	require.Regexp(t, "force=true phase=finished", c.requireCommand("audit"))

	for _, addresses := range c.addresses {
		_, err := sendHello(addresses.Site, "earlier", tickets.NewClientConfig())
		require.Error(t, err, "the ticket of a certificate from the previous root is still valid")
	}
	require.ErrorContains(t, c.newClient(profile, 0).Connect(t.Context()), "unknown authority")
	earlier.CAFile = config.GetCAFile(c.directory)
	require.NoError(t, c.enrollSite(earlier, c.createSecret("earlier")))
	c.startSite(earlier)
	c.waitForPendingSites()
}

// installNode restarts a node from a copy of its files in the cluster directory, as on its own machine.
func (c *cluster) installNode(index int) {
	c.stopNode[index]()
	node := c.loadNode(index)
	node.CertificateFile = c.copyFile(node.CertificateFile)
	c.runNode(index, node)
}

func TestFilesFromTheClusterDirectoryWorkAfterAReplacement(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	c.installNode(voterCount)
	c.waitUntilCaughtUp(voterCount, true)
	originalCAFile := c.copyFile(config.GetCAFile(c.directory))
	c.waitForReports(nodeCount)
	c.requireCommand("authority replace --nodes 1,2,3,4 --cluster " + c.directory)
	c.requireCommand("authority finish --force --cluster " + c.directory)

	c.installNode(voterCount)
	site := c.configureOfflineSite(siteID)
	asSite := func(caFile string) *tls.Config {
		site.CAFile = caFile
		return c.loadSiteCredentials(site).NewClientConfig()
	}
	_, err := sendHello(c.addresses[0].Site, siteID, asSite(originalCAFile))
	require.NoError(t, err, "a new offline certificate beside the site's unchanged ca_file")
	_, err = sendHello(c.addresses[voterCount].Site, siteID, asSite(config.GetCAFile(c.directory)))
	require.NoError(t, err, "a node that was installed again")
	c.waitUntilCaughtUp(voterCount, true)
}

func TestProfileKeepsItsAccessAndItsOtherAuthorities(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	profile := c.copyProfile(config.GetProfileFile(c.directory))
	caFile := config.GetCAFile(filepath.Dir(profile))
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return string(content)
	}
	other, err := auth.NewAuthority()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(caFile, append([]byte(readFile(caFile)), other.Certificate...), 0o600))
	c.waitForReports(nodeCount)
	c.requireCommand("authority replace --nodes 1,2,3,4 --cluster " + c.directory)

	finish := "authority finish --force --cluster " + c.directory
	_, err = c.runCommandAs(profile, finish)
	require.ErrorContains(t, err, "would be locked out")
	for _, command := range []string{"authority trust", finish, "authority trust"} {
		_, err = c.runCommandAs(profile, command)
		require.NoError(t, err, command)
		require.Equal(t, readFile(config.GetCAFile(c.directory))+string(other.Certificate), readFile(caFile))
	}
}

func TestSitesKeepThePreviousRootWhileANodeLacksTheNewOne(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	c.waitForReports(nodeCount)
	c.stopNode[voterCount]()
	replace := "authority replace --nodes 1,2,3,4 --cluster " + c.directory
	_, err := c.runCommand(replace + " --wait 1s")
	require.ErrorContains(t, err, "phase preparing is not saved on")

	issuer, err := config.OpenNodeIssuer(c.directory)
	require.NoError(t, err)
	successor, err := issuer.GetAuthority().AdvancePhase(auth.PhaseSwitching)
	require.NoError(t, errors.Join(err, issuer.Close()))
	_, err = c.newClient(config.GetProfileFile(c.directory), 0).ReplaceAuthority(t.Context(), client.AuthorityRequest{
		Replacement: successor.GetReplacement().Encode(), Phase: client.AuthoritySwitching,
		SHA256: auth.HashCertificate(successor.GetReplacement().GetRoot()),
	})
	require.ErrorContains(t, err, "node 4 is in phase original of generation 0, and not ready for phase switching")
	_, err = c.runCommand("authority trust")
	require.ErrorContains(t, err, "has yet to certify every node")
	require.Nil(t, c.loadSiteCredentials(c.enrollSeparately("new")).GetReplacement())

	c.startNode(voterCount)
	require.Contains(t, c.requireCommand(replace), "generation 1, switching")
}
