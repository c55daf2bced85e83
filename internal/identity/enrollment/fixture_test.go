package enrollment_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/cli"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/auth/authtest"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/platform/atomicfile"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/siteconfig"
)

const (
	// nodeCount includes one gateway, which has the last index.
	nodeCount    = 4
	voterCount   = nodeCount - 1
	siteID       = "clinic-7"
	pollInterval = 20 * time.Millisecond
)

// cluster is three voters and a gateway with real disks and sockets, and the sites of examples/sites.csv.
type cluster struct {
	*testing.T
	directory string
	addresses []config.Addresses
	// idOffset is added to each node ID after a restore.
	idOffset int
	stopNode [nodeCount]func()
	logger   *slog.Logger
}

func initCluster(t *testing.T) *cluster {
	c := &cluster{T: t, directory: t.TempDir()}
	for range nodeCount {
		c.addresses = append(
			c.addresses,
			config.Addresses{
				API:  loopbacktest.ReserveAddress(t),
				Site: loopbacktest.ReserveAddress(t),
				Peer: loopbacktest.ReserveAddress(t),
			},
		)
	}
	require.NoError(
		t,
		config.InitCluster(
			c.directory,
			config.ClusterSpec{Voters: c.addresses[:voterCount], Gateways: c.addresses[voterCount:]},
		),
	)
	logFile, err := os.Create(filepath.Join(c.directory, "all.log"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	c.logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug}))
	return c
}

func (c *cluster) startFleet() *cluster {
	for index := range nodeCount {
		c.startNode(index)
	}
	c.requireCommand("sites import ../../../examples/sites.csv")
	return c
}

func (c *cluster) loadNode(index int) *config.Node {
	node, err := config.LoadNode(config.GetNodeFile(c.directory, units.NodeID(c.idOffset+index+1)))
	require.NoError(c, err)
	return node
}

func (c *cluster) startNode(index int) { c.runNode(index, c.loadNode(index)) }

func (c *cluster) runNode(index int, nodeConfig *config.Node) {
	ctx, cancel := context.WithCancel(context.Background())
	options := node.Options{Node: nodeConfig, WallClock: new(clock.Clock), Logger: c.logger}
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, options) }()
	c.stopNode[index] = sync.OnceFunc(func() {
		cancel()
		assert.NoError(c, <-result)
	})
	c.Cleanup(c.stopAllNodes)
}

func (c *cluster) stopAllNodes() {
	var group sync.WaitGroup
	for _, stop := range c.stopNode {
		if stop != nil {
			group.Go(stop)
		}
	}
	group.Wait()
}

func (c *cluster) runCommand(line string) (string, error) {
	return c.runCommandAs(config.GetProfileFile(c.directory), line)
}

func (c *cluster) runCommandAs(profilePath, line string) (string, error) {
	var output strings.Builder
	root := &cobra.Command{SilenceErrors: true, SilenceUsage: true}
	root.AddCommand(cli.NewCommands()...)
	root.SetArgs(
		append(
			strings.Fields(line),
			"--profile",
			profilePath,
			"--timeout",
			authtest.Timeout.String(),
		),
	)
	root.SetOut(&output)
	err := root.ExecuteContext(c.Context())
	return output.String(), err
}

func (c *cluster) requireCommand(line string) string {
	c.Helper()
	output, err := c.runCommand(line)
	require.NoError(c, err, line)
	return output
}

// newClient returns a client that uses one node only.
func (c *cluster) newClient(profilePath string, nodeIndex int) *client.Client {
	profile, err := config.LoadProfile(profilePath)
	require.NoError(c, err)
	profile.Endpoints, profile.Timeout = []string{c.addresses[nodeIndex].API}, authtest.Timeout
	api, err := client.New(profile)
	require.NoError(c, err)
	c.Cleanup(api.Close)
	return api
}

func (c *cluster) createSecret(flags string) string {
	path := filepath.Join(c.TempDir(), "token")
	c.requireCommand("sites create-tokens " + flags + " --output " + path)
	data, err := os.ReadFile(path)
	require.NoError(c, err)
	tokens, err := enrollment.ReadTokens(bytes.NewReader(data))
	require.NoError(c, err)
	return tokens[0].Secret
}

// configureSite returns the configuration of a controller that has no key yet.
func (c *cluster) configureSite() siteconfig.Config {
	directory := c.TempDir()
	settings := siteconfig.Config{
		CAFile:           config.GetCAFile(c.directory),
		BatteryStateFile: "batteries",
		Sites: []siteconfig.Site{{
			ID: siteID, CertificateFile: "site.pem", KeyFile: "keys/site.key", DataDirectory: "data",
			Battery: siteconfig.Battery{Capacity: 600_000, RatedPower: 250_000, InitialCharge: 500_000},
		}},
	}
	for _, addresses := range c.addresses {
		settings.Nodes = append(settings.Nodes, addresses.Site)
	}
	require.NoError(c, siteconfig.Save(filepath.Join(directory, "site.json"), settings))
	settings, err := siteconfig.Load(filepath.Join(directory, "site.json"))
	require.NoError(c, err)
	return settings
}

// configureOfflineSite returns the configuration of a controller whose certificate is from the CA key.
func (c *cluster) configureOfflineSite(id string) siteconfig.Config {
	settings := c.configureSite()
	files := &settings.Sites[0]
	files.ID, files.KeyFile = id, filepath.Join(c.TempDir(), "site.key")
	issuer, err := config.OpenSiteIssuer(c.directory)
	require.NoError(c, err)
	require.NoError(c, issuer.Issue(id, files.CertificateFile, files.KeyFile))
	return settings
}

func (c *cluster) enrollSite(settings siteconfig.Config, secret string) error {
	return enrollment.EnrollSite(c.Context(), settings.GetEnrollmentSettings(settings.Sites[0]), secret)
}

func (c *cluster) loadCredentials(certificateFile, keyFile string) *auth.Credentials {
	credentials, err := auth.LoadCredentials(config.GetCAFile(c.directory), certificateFile, keyFile)
	require.NoError(c, err)
	return credentials
}

func (c *cluster) waitForSuccess(attempt func() error) {
	c.Helper()
	deadline := time.Now().Add(authtest.Timeout)
	for err := attempt(); err != nil; err = attempt() {
		require.True(c, time.Now().Before(deadline), "last error: %v", err)
		time.Sleep(pollInterval)
	}
}

// siteConnection is a site's end of one connection to a node.
type siteConnection struct {
	stream *tls.Conn
	reader wire.FrameReader
}

func (c *cluster) dialNode(settings siteconfig.Config, nodeIndex int, first wire.Message) *siteConnection {
	plain, err := net.Dial("tcp", c.addresses[nodeIndex].Site)
	require.NoError(c, err)
	c.Cleanup(func() { _ = plain.Close() })
	require.NoError(c, plain.SetDeadline(time.Now().Add(authtest.Timeout)))
	stream := tls.Client(
		plain,
		c.loadCredentials(settings.Sites[0].CertificateFile, settings.Sites[0].KeyFile).NewClientConfig(),
	)
	require.NoError(c, wire.WriteFrame(stream, first))
	return &siteConnection{stream: stream}
}

func (c *cluster) waitForWelcome(settings siteconfig.Config, nodeIndex int) (connection *siteConnection) {
	c.waitForSuccess(func() error {
		connection = c.dialNode(settings, nodeIndex, wire.NewHello(settings.Sites[0].ID))
		message, err := connection.reader.ReadFrame(connection.stream)
		if _, isWelcome := message.(*wire.Welcome); err == nil && !isWelcome {
			err = fmt.Errorf("the first message is %+v, expected Welcome", message)
		}
		return err
	})
	return connection
}

// requireRevocation reads until the node gives revocation as the reason and closes the connection.
func (c *cluster) requireRevocation(connection *siteConnection) {
	c.Helper()
	for {
		message, err := connection.reader.ReadFrame(connection.stream)
		require.NoError(c, err)
		if refusal, isRefusal := message.(*wire.Refusal); isRefusal {
			require.Contains(c, refusal.Reason, "revoked or replaced")
			_, err = connection.reader.ReadFrame(connection.stream)
			require.Error(c, err)
			require.NotErrorIs(c, err, os.ErrDeadlineExceeded)
			return
		}
	}
}

// setExpiry signs the first certificate of certificateFile again, with another end of validity.
func (c *cluster) setExpiry(certificateFile string, expiresAt time.Time) {
	root := c.loadCredentials(config.GetCAFile(c.directory), filepath.Join(c.directory, "ca-key.pem")).GetCertificate()
	data, err := os.ReadFile(certificateFile)
	require.NoError(c, err)
	block, chain := pem.Decode(data)
	leaf, err := x509.ParseCertificate(block.Bytes)
	require.NoError(c, err)
	leaf.NotAfter = expiresAt
	block.Bytes, err = x509.CreateCertificate(rand.Reader, leaf, root.Leaf, leaf.PublicKey, root.PrivateKey)
	require.NoError(c, err)
	require.NoError(c, atomicfile.Replace(certificateFile, append(pem.EncodeToMemory(block), chain...)))
}

// requireOnlyHashStored stops the nodes, and searches their disks and logs.
func (c *cluster) requireOnlyHashStored(secret string) {
	c.stopAllNodes()
	hasHash := false
	require.NoError(c, filepath.WalkDir(c.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		assert.False(c, bytes.Contains(data, []byte(secret)), "%s contains the secret", path)
		hasHash = hasHash || bytes.Contains(data, []byte(auth.HashSecret(secret)))
		return err
	}))
	require.True(c, hasHash, "no file contains the hash, so the search cannot find a secret either")
}
