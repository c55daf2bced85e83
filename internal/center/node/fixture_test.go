package node_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/identity/enrollment"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/site/siteconfig"
	"zephra.example/zephra/internal/site/siteruntime"
)

// fixture runs a center and one site in this process. The center has one voter, so it dials no address from its log.
type fixture struct {
	t *testing.T
	// dataDirectory holds the data of both, and no key.
	dataDirectory string
	node          *config.Node
	site          siteconfig.Config
	transport     *http.Transport
	token         string
	logger        *slog.Logger
	// allowsRemoval makes startNode accept node.ErrRemoved as the result of node.Run.
	allowsRemoval bool
	// clusterDirectory was formed from spec.
	clusterDirectory string
	spec             config.ClusterSpec
	// configurationFiles are the paths of node.yaml, operator.yaml and site.json.
	configurationFiles []string
}

func newFixture(t *testing.T) *fixture {
	clusterDirectory, keyDirectory := t.TempDir(), t.TempDir()
	f := &fixture{t: t, dataDirectory: t.TempDir(), logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	var spec config.ClusterSpec
	for range 3 {
		addresses := loopbacktest.ReserveAddresses(t, 3)
		spec.Voters = append(spec.Voters, config.Addresses{API: addresses[0], Site: addresses[1], Peer: addresses[2]})
	}
	require.NoError(t, config.InitCluster(clusterDirectory, spec))
	profile, err := config.LoadProfile(config.GetProfileFile(clusterDirectory))
	require.NoError(t, err)
	f.node, err = config.LoadNode(config.GetNodeFile(clusterDirectory, 1))
	require.NoError(t, err)
	f.node.Members, f.node.DataDirectory = f.node.Members[:1], filepath.Join(f.dataDirectory, "center")
	credentials, err := auth.LoadCredentials(f.node.CAFile, f.node.CertificateFile, f.node.KeyFile)
	require.NoError(t, err)
	f.token, f.transport = profile.Token, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: credentials.GetRoots()}}

	sitePath := filepath.Join(keyDirectory, "site.json")
	require.NoError(t, siteconfig.Save(sitePath, siteconfig.Config{
		Version:          siteconfig.FormatVersion,
		Nodes:            []string{f.node.Listen.Site},
		CAFile:           f.node.CAFile,
		BatteryStateFile: filepath.Join(f.dataDirectory, "battery.bin"),
		Sites: []siteconfig.Site{
			{
				ID:              "clinic",
				CertificateFile: "site.pem",
				KeyFile:         "site.key",
				DataDirectory:   filepath.Join(f.dataDirectory, "site"),
				Battery:         siteconfig.Battery{Capacity: 600_000, RatedPower: 200_000, InitialCharge: 500_000},
			},
		},
	}))
	f.site, err = siteconfig.Load(sitePath)
	require.NoError(t, err)
	f.clusterDirectory, f.spec = clusterDirectory, spec
	f.configurationFiles = []string{
		config.GetNodeFile(clusterDirectory, 1), config.GetProfileFile(clusterDirectory), sitePath,
	}
	return f
}

// startCenter returns once the center is ready.
func (f *fixture) startCenter() (stopCenter func()) {
	stop := f.startNode(f.node)
	f.waitUntilReady()
	return stop
}

func (f *fixture) startNode(settings *config.Node) (stopNode func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan error)
	go func() {
		result <- node.Run(ctx, node.Options{Node: settings, WallClock: clock.New(0, 0), Logger: f.logger})
	}()
	stopNode = sync.OnceFunc(func() {
		cancel()
		if err := <-result; !f.allowsRemoval || !errors.Is(err, node.ErrRemoved) {
			assert.NoError(f.t, err, "node %d", settings.ID)
		}
	})
	f.t.Cleanup(stopNode)
	return stopNode
}

func (f *fixture) waitUntilReady() {
	f.waitUntil(func(t *assert.CollectT) { f.sendRequest(t, request{Operation: "GET /readyz"}) })
}

// startSite enrolls the site with a new key, and starts it.
func (f *fixture) startSite() (stopSite func()) {
	secret := auth.GenerateSecret()
	f.sendRequest(f.t, request{
		Operation: "POST /v1/enrollment-tokens",
		Body:      `{"lifetime_ms":600000,"tokens":[{"site_id":"clinic","sha256":"` + auth.HashSecret(secret) + `"}]}`,
	})
	require.NoError(f.t, enrollment.EnrollSite(f.t.Context(), f.site.GetEnrollmentSettings(f.site.Sites[0]), secret))
	process, err := siteruntime.Start(f.site, f.logger)
	require.NoError(f.t, err)
	stopSite = sync.OnceFunc(func() { assert.NoError(f.t, process.Close()) })
	f.t.Cleanup(stopSite)
	return stopSite
}

func (f *fixture) waitUntil(check func(*assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, check, time.Minute, 50*time.Millisecond)
}

// request is an API request. Operation is its method and path, and Key its idempotency key.
type request struct{ Operation, Key, Body string }

// sendRequest requires status 200, and returns the response body.
func (f *fixture) sendRequest(t require.TestingT, r request) []byte {
	method, path, _ := strings.Cut(r.Operation, " ")
	outgoing, err := http.NewRequestWithContext(
		f.t.Context(),
		method,
		"https://"+f.node.Listen.API+path,
		strings.NewReader(r.Body),
	)
	require.NoError(t, err)
	outgoing.Header.Set("Authorization", "Bearer "+f.token)
	outgoing.Header.Set(client.HeaderIdempotencyKey, r.Key)
	response, err := f.transport.RoundTrip(outgoing)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", r.Operation, body)
	return body
}

func (f *fixture) listReadings(t require.TestingT) []client.Reading {
	var page client.ReadingPage
	require.NoError(t, json.Unmarshal(f.sendRequest(t, request{Operation: "GET /v1/sites/clinic/readings"}), &page))
	return page.Readings
}
