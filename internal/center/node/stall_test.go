package node_test

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/protocol/units"
)

// blockingHandler blocks at the log record of a revocation, which a node writes while it applies that entry.
type blockingHandler struct {
	slog.Handler
	release <-chan struct{}
}

func (h blockingHandler) WithAttrs([]slog.Attr) slog.Handler { return h }

func (h blockingHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "site key changed" {
		<-h.release
	}
	return h.Handler.Handle(ctx, record)
}

func (f *fixture) getReadinessCode(t require.TestingT, settings *config.Node) int {
	response, err := (&http.Client{Transport: f.transport}).Get("https://" + settings.Listen.API + "/readyz")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func (f *fixture) getLeader(t require.TestingT) units.NodeID {
	var status client.ClusterStatus
	require.NoError(t, json.Unmarshal(f.sendRequest(t, request{Operation: "GET /v1/cluster"}), &status))
	return units.NodeID(status.LeaderID)
}

func TestStalledLeaderIsNotReadyAndResigns(t *testing.T) {
	t.Parallel()
	f, release := newFixture(t), make(chan struct{})
	releaseStall := sync.OnceFunc(func() { close(release) })
	defer releaseStall()
	var stalled *config.Node
	for id := units.NodeID(1); id <= 3; id++ {
		settings, err := config.LoadNode(config.GetNodeFile(f.clusterDirectory, id))
		require.NoError(t, err)
		starter := *f
		if id == 3 {
			stalled, starter.logger = settings, slog.New(blockingHandler{f.logger.Handler(), release})
		}
		starter.startNode(settings)
	}
	f.waitUntilReady()
	f.waitUntil(func(t *assert.CollectT) {
		f.sendRequest(
			t,
			request{Operation: "POST /v1/sites", Key: "sites", Body: `{"sites":[{"id":"clinic","region":"north",
			"capacity_wh":600000,"rated_power_w":200000,"maker_minimum_wh":0,"client_reserve_wh":0}]}`},
		)
		f.sendRequest(t, request{Operation: "PUT /v1/cluster/leader/3"})
		require.Equal(t, stalled.ID, f.getLeader(t))
		require.Equal(t, http.StatusOK, f.getReadinessCode(t, stalled))
	})
	f.waitUntil(func(t *assert.CollectT) {
		f.sendRequest(t, request{Operation: "DELETE /v1/sites/clinic/certificate", Key: "revocation"})
	})

	f.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, http.StatusServiceUnavailable, f.getReadinessCode(t, stalled))
	})
	f.waitUntil(func(t *assert.CollectT) {
		f.sendRequest(t, request{Operation: "POST /v1/orders", Key: "order", Body: `{"power_w":1000}`})
	})
	require.NotEqual(t, stalled.ID, f.getLeader(t))

	releaseStall()
	require.Eventually(
		t,
		func() bool { return f.getReadinessCode(t, stalled) == http.StatusOK },
		time.Minute,
		time.Millisecond,
	)
}
