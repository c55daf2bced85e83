package web_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/center/web"
	"zephra.example/zephra/internal/control/fleet"
)

func TestLocalServerForwardsOnlyWithSessionToken(t *testing.T) {
	cluster := apitest.StartCluster(t)
	server, err := web.StartLocalServer(0, cluster.NewClient(t, 2), nil)
	require.NoError(t, err)
	defer server.Close()
	origin, token, _ := strings.Cut(server.URL, "/#token=")
	require.Regexp(t, `^http://127\.0\.0\.1:\d+$`, origin)

	for _, test := range []struct {
		method, path, token, body string
		expectedStatus            int
		expectedText              string
	}{
		{"GET", "/", "", "", 200, "<title>Zephra"},
		{"GET", "/assets/0123456789abcdef/main.js", "", "", 404, "not found"},
		{"GET", "/v1/fleet", "", "", 401, "session token"},
		{"PUT", "/demo/cuts/north", "", "", 401, "session token"},
		{"POST", "/v1/orders", cluster.Profile.Token, `{"power_w":2}`, 401, "session token"},
		{"PUT", "/demo/cuts/north", token, "", 404, "not found"},
		{"POST", "/v1/orders", token, `{"power_w":1}`, 200, `"idempotency_key":"trade-1"`},
		{"POST", "/v1/orders", token, strings.Repeat(" ", 1<<20+1), 400, "too large"},
		{"GET", "/v1/sites?region=south", token, "", 404, `region \"south\" does not exist`},
		{"GET", "/v1/sites/a%2Fb%3F", token, "", 404, `site \"a/b?\" does not exist`},
	} {
		request, err := http.NewRequestWithContext(
			t.Context(),
			test.method,
			origin+test.path,
			strings.NewReader(test.body),
		)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+test.token)
		request.Header.Set(client.HeaderIdempotencyKey, "trade-1")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatus, response.StatusCode, "%s %s: %s", test.method, test.path, body)
		require.Contains(t, string(body), test.expectedText)
		if test.path == "/" {
			require.Regexp(
				t,
				"^default-src 'none'; .*require-trusted-types-for",
				response.Header.Get("Content-Security-Policy"),
			)
		}
	}
}

func TestLocalServerForwardsTheFingerprint(t *testing.T) {
	cluster := apitest.StartCluster(t)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	server, err := web.StartLocalServer(0, cluster.NewClient(t, 2), nil)
	require.NoError(t, err)
	defer server.Close()
	origin, token, _ := strings.Cut(server.URL, "/#token=")
	for _, sequence := range []string{"1", "2"} {
		body := strings.NewReader(`{"power_w":1,"source":"tab","sequence":` + sequence + "}")
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, origin+"/v1/orders", body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set(client.HeaderIdempotencyKey, "trade-1")
		request.Header.Set(client.HeaderFingerprint, "trade-1")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "sequence %s", sequence)
	}
}
