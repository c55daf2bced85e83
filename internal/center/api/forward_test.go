package api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/api/apitest"
)

func TestForwardedRequestsShareHandshakes(t *testing.T) {
	cluster := apitest.StartCluster(t)
	var dialCount atomic.Int64
	cluster.InterceptDial = func() {
		dialCount.Add(1)
		time.Sleep(200 * time.Millisecond) // A new leader is slow to accept.
	}
	follower := cluster.NewClient(t, 2)
	var group errgroup.Group
	for range 80 {
		group.Go(func() error {
			_, err := follower.ListOrders(t.Context(), 1)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.LessOrEqual(t, dialCount.Load(), int64(4))
}

func TestRequestsReachALeaderOnEitherPort(t *testing.T) {
	for name, configure := range map[string]func(*apitest.Cluster){
		"blocked API port":             func(cluster *apitest.Cluster) { cluster.IsAPIPortBlocked = true },
		"leader of an earlier release": func(cluster *apitest.Cluster) { cluster.IgnoresStreams = true },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := apitest.StartCluster(t)
			configure(cluster)
			follower, gateway := cluster.NewClient(t, 2), cluster.NewClient(t, apitest.GatewayID)
			requireValue(follower.PlaceOrder(t.Context(), client.OrderRequest{}))(t)
			require.Len(t, requireValue(gateway.ListOrders(t.Context(), 1))(t).Orders, 1)
		})
	}
}

func TestLeaderSavesOnlyTheRaisesThatAFollowerHasShed(t *testing.T) {
	cluster, operator := startFleet(t, 1)
	site := requireValue(operator.ListSites(t.Context(), client.SiteQuery{}))(t).Sites[0]
	for reserve, expected := range map[client.WattHours]int{
		site.Capacity / 2: http.StatusOK, 0: http.StatusServiceUnavailable,
	} {
		body := fmt.Sprintf(`{"reserves": [{"site_id": %q, "client_reserve_wh": %d}]}`, site.ID, reserve)
		url := "https://" + cluster.Profile.Endpoints[1] + "/v1/client-reserves"
		request := requireValue(
			http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)),
		)(
			t,
		)
		request.Header.Set("Authorization", "Bearer "+cluster.Profile.Token)
		request.Header.Set("Zephra-Shed", "true")
		transport := &http.Transport{TLSClientConfig: cluster.ClientTLS.Clone(), DisableKeepAlives: true}
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, "a reserve of %d Wh", reserve)
	}
}

func TestRelayedRefusalOfAnUnknownFieldIsFinalUnderACurrentLeader(t *testing.T) {
	cluster := apitest.StartCluster(t)
	url := "https://" + cluster.Profile.Endpoints[1] + "/v1/orders"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"typo":1}`))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+cluster.Profile.Token)
	transport := &http.Transport{TLSClientConfig: cluster.ClientTLS.Clone(), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	failure := client.ParseError(response.StatusCode, requireValue(io.ReadAll(response.Body))(t))
	require.True(t, failure.IsUnknownToNode(), failure.Reason)
	require.True(t, failure.Final)
}
