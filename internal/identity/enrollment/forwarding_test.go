package enrollment_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/identity/auth"
)

// A gateway refuses a request that is marked as forwarded, and passes any other to the leader. The same mark exempts a
// request from load shedding.
func TestOnlyANodeMarksARequestAsForwarded(t *testing.T) {
	t.Parallel()
	c := initCluster(t).startFleet()
	c.waitUntilCaughtUp(voterCount, true)
	profile, err := config.LoadProfile(config.GetProfileFile(c.directory))
	require.NoError(t, err)
	voter, site := c.loadNode(0), c.configureOfflineSite(siteID).Sites[0]
	asNode := c.loadCredentials(voter.CertificateFile, voter.KeyFile).NewClientConfig()
	asSite := c.loadCredentials(site.CertificateFile, site.KeyFile).NewClientConfig()
	for name, test := range map[string]struct {
		config         *tls.Config
		expectedStatus int
	}{
		"browser":  {&tls.Config{RootCAs: asNode.RootCAs}, http.StatusOK},
		"operator": {&tls.Config{RootCAs: asNode.RootCAs, ServerName: auth.NodeServerName}, http.StatusOK},
		"site":     {asSite, http.StatusOK},
		"node":     {asNode, http.StatusServiceUnavailable},
	} {
		transport := &http.Transport{TLSClientConfig: test.config, ForceAttemptHTTP2: true}
		defer transport.CloseIdleConnections()
		url := "https://" + c.addresses[voterCount].API + "/v1/sites"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+profile.Token)
		request.Header.Set("Zephra-Forwarded", "true")
		response, err := transport.RoundTrip(request)
		require.NoError(t, err, name)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatus, response.StatusCode, name)
		require.Equal(t, 2, response.ProtoMajor, name)
	}
}
