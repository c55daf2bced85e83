package api_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
	"zephra.example/zephra/internal/control/fleet"
)

// openEventSource sends the request of a standard EventSource to node 1.
func openEventSource(t *testing.T, cluster *apitest.Cluster, token string) *http.Response {
	url := "https://" + cluster.Profile.Endpoints[0] + "/v1/events"
	request := requireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))(t)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Accept", "text/event-stream")
	transport := &http.Transport{TLSClientConfig: cluster.ClientTLS, DisableKeepAlives: true}
	return requireValue(transport.RoundTrip(request))(t)
}

func TestStreamDisablesTheBufferOfAProxy(t *testing.T) {
	cluster, _ := startFleet(t, 1)
	response := openEventSource(t, cluster, cluster.ReadOnlyToken)
	defer response.Body.Close()
	require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))
}

func TestEventSourceGetsAnEmptyStreamDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster, _ := startFleet(t, 1)
	refusal := openEventSource(t, cluster, "unknown-token")
	defer refusal.Body.Close()
	require.Equal(t, http.StatusUnauthorized, refusal.StatusCode)

	cluster.SetLeader(0)
	response := openEventSource(t, cluster, cluster.ReadOnlyToken)
	defer response.Body.Close()
	body := requireValue(io.ReadAll(response.Body))(t)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	require.Regexp(t, `^: \{.*"no_quorum".*\}\n$`, string(body))
}

func TestSavedChangeNamesItsSiteStopOrLimit(t *testing.T) {
	cluster, operator := startFleet(t, 3)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	siteID := requireValue(operator.ListSites(t.Context(), client.SiteQuery{}))(t).Sites[1].ID
	limit := client.LimitRequest{Scope: "fleet", LimitPowers: client.LimitPowers{Charge: new(client.Watts(2000))}}
	const siteFields = `"site_count":1,"site_ids":["`
	for _, test := range []struct {
		submit   func() (client.Change, error)
		expected string
	}{
		{func() (client.Change, error) { return operator.RetireSite(t.Context(), siteID) }, siteFields + siteID + `"]`},
		{func() (client.Change, error) { return operator.SetLimit(t.Context(), "feeder", limit) }, `"limit":"feeder"`},
		{func() (client.Change, error) {
			return operator.Stop(t.Context(), client.StopRequest{Scope: "fleet", Reason: "inspection"})
		}, `"stop_id":1`},
	} {
		cursor := requireValue(operator.ListChanges(t.Context(), ""))(t).NextCursor
		requireValue(test.submit())(t)
		_, body := sendRequest(t, cluster, 1, cluster.ReadOnlyToken, "GET /v1/changes?cursor="+cursor)
		require.Contains(t, string(body), test.expected)
	}
}

func TestReadOnlyTokenSeesTheStateOfTheNewestSignalValue(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	cluster.ApplyCommand(fleet.Command{ClusterVersion: fleet.SupportedVersion})
	reader := newTokenClient(t, cluster, cluster.ReadOnlyToken)
	for _, power := range []client.Watts{1_000, 2_000} {
		key := requireValue(
			operator.SendSignal(t.Context(), client.SignalValue{Power: power, TimeoutMS: 30_000}),
		)(
			t,
		).Key
		expected := requireValue(operator.GetChange(t.Context(), key))(t)
		actual, _ := reader.GetChange(t.Context(), key)
		require.Equal(t, expected, actual)
	}
}
