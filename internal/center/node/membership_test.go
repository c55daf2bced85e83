package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/config"
	"zephra.example/zephra/internal/center/node"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/platform/loopback/loopbacktest"
	"zephra.example/zephra/internal/protocol/units"
)

// copyBlocker blocks a node at the end of its copy of the telemetry store, so that it catches up only on the control log.
type copyBlocker struct {
	slog.Handler
	isTelemetry bool
	release     <-chan struct{}
}

func (h copyBlocker) WithAttrs(attributes []slog.Attr) slog.Handler {
	h.isTelemetry = h.isTelemetry || slices.ContainsFunc(attributes, slog.String("log", "telemetry").Equal)
	return h
}

func (h copyBlocker) Handle(ctx context.Context, record slog.Record) error {
	if h.isTelemetry && record.Message == "restored a snapshot" {
		<-h.release
	}
	return h.Handler.Handle(ctx, record)
}

// selectNode returns a fixture that sends its requests to node id.
func (f *fixture) selectNode(id units.NodeID) *fixture {
	selected := *f
	var err error
	selected.node, err = config.LoadNode(config.GetNodeFile(f.clusterDirectory, id))
	require.NoError(f.t, err)
	return &selected
}

// startVoters starts the three voters and waits until they are ready.
func (f *fixture) startVoters() (stopNodes []func()) {
	for id := units.NodeID(1); id <= 3; id++ {
		stopNodes = append(stopNodes, f.startNode(f.selectNode(id).node))
	}
	for id := units.NodeID(1); id <= 3; id++ {
		f.selectNode(id).waitUntilReady()
	}
	return stopNodes
}

// startWithBlockedCopy starts f.node, whose disk must be empty, and waits until it has caught up on the control log.
func (f *fixture) startWithBlockedCopy() (releaseCopy func()) {
	release, starter := make(chan struct{}), *f
	starter.logger = slog.New(copyBlocker{Handler: f.logger.Handler(), release: release})
	starter.startNode(f.node)
	releaseCopy = sync.OnceFunc(func() { close(release) })
	f.t.Cleanup(releaseCopy)
	f.waitUntil(func(t *assert.CollectT) { require.True(t, f.getClusterStatus(t).CaughtUp) })
	return releaseCopy
}

func (f *fixture) getClusterStatus(t require.TestingT) (status client.ClusterStatus) {
	require.NoError(t, json.Unmarshal(f.sendRequest(t, request{Operation: "GET /v1/cluster"}), &status))
	return status
}

func (f *fixture) waitForVoters(expected ...uint64) {
	f.waitUntil(func(t *assert.CollectT) {
		var actual []uint64
		for _, member := range f.getClusterStatus(t).Members {
			require.Equal(t, client.MemberVoter, member.State, "node %d", member.ID)
			actual = append(actual, member.ID)
		}
		require.Equal(t, expected, actual)
	})
}

// replaceVoter saves the replacement of a voter by a node that it does not start.
func (f *fixture) replaceVoter(replaced units.NodeID) (added *fixture) {
	issuer, err := config.OpenNodeIssuer(f.clusterDirectory)
	require.NoError(f.t, err)
	defer issuer.Close()
	addresses := loopbacktest.ReserveAddresses(f.t, 3)
	id, err := issuer.IssueVoter(
		f.selectNode(1).node.Members, config.Addresses{API: addresses[0], Site: addresses[1], Peer: addresses[2]})
	require.NoError(f.t, err)
	body, err := json.Marshal(client.NewMember{ID: uint64(id), Replaces: uint64(replaced),
		APIAddress: addresses[0], SiteAddress: addresses[1], PeerAddress: addresses[2]})
	require.NoError(f.t, err)
	f.waitUntil(func(t *assert.CollectT) {
		f.sendRequest(t, request{Operation: "POST /v1/cluster/members", Body: string(body)})
	})
	return f.selectNode(id)
}

func (f *fixture) placeOrder(key string) {
	f.waitUntil(func(t *assert.CollectT) {
		f.sendRequest(t, request{Operation: "POST /v1/orders", Key: key, Body: `{"power_w":0}`})
	})
}

func TestReplacementIsCancelledDuringTelemetryCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startVoters()
	added := f.replaceVoter(3)
	added.allowsRemoval = true // Node 4 can learn of its removal before the cleanup stops it.
	added.startWithBlockedCopy()
	time.Sleep(2 * time.Second) // If the control log did not wait for the copy, voter 3 would leave meanwhile.
	f.waitUntil(func(t *assert.CollectT) { f.sendRequest(t, request{Operation: "DELETE /v1/cluster/members/4"}) })
	f.waitForVoters(1, 2, 3)
}

func TestTwoVotersRestartWhileReplacementOfThirdIsPending(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	stopNodes := f.startVoters()
	stopNodes[2]()
	added := f.replaceVoter(3)
	stopNodes[0]()
	stopNodes[1]()
	f.startNode(f.selectNode(1).node)
	f.startNode(f.selectNode(2).node)
	f.placeOrder("order")
	f.startNode(added.node)
	f.waitForVoters(1, 2, 4)
}

func TestVoterThatCopiesTelemetryNeitherLeadsNorServesBackups(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.startVoters()[2]()
	empty := f.selectNode(3)
	require.NoError(t, os.RemoveAll(empty.node.DataDirectory))
	empty.startWithBlockedCopy()

	outgoing, err := http.NewRequestWithContext(
		t.Context(), http.MethodPost, fmt.Sprintf("https://%s/v1/cluster/backup", empty.node.Listen.API), nil)
	require.NoError(t, err)
	outgoing.Header.Set("Authorization", "Bearer "+f.token)
	response, err := f.transport.RoundTrip(outgoing)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "has not caught up")

	f.waitUntil(func(t *assert.CollectT) { f.sendRequest(t, request{Operation: "PUT /v1/cluster/leader/3"}) })
	f.waitUntil(func(t *assert.CollectT) {
		require.Contains(t, []units.NodeID{1, 2}, f.getLeader(t))
		f.sendRequest(t, request{Operation: "GET /v1/audit"})
	})
}

func TestDataDirectoryOfAnotherClusterIsRefused(t *testing.T) {
	f, other := newFixture(t).selectNode(1), newFixture(t).selectNode(1)
	f.node.DataDirectory = other.node.DataDirectory
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // A node that accepts the directory stops at once, without an error.
	err := node.Run(ctx, node.Options{Node: f.node, WallClock: clock.New(0, 0), Logger: f.logger})
	require.ErrorContains(t, err, fmt.Sprintf("belongs to cluster %d", other.node.ClusterID))
}

func TestEveryRunningVoterNamesTheAwaitedOne(t *testing.T) {
	for _, directory := range []string{config.ControlDirectory, config.TelemetryDirectory} {
		t.Run(directory, func(t *testing.T) {
			f := newFixture(t)
			stopNodes, emptied := f.startVoters(), f.selectNode(2)
			stopNodes[2]()
			stopNodes[1]()
			require.NoError(t, os.RemoveAll(filepath.Join(emptied.node.DataDirectory, directory)))
			f.startNode(emptied.node)
			for _, id := range []units.NodeID{1, 2} {
				f.waitUntil(func(t *assert.CollectT) {
					assert.Contains(t, f.selectNode(id).getClusterStatus(t).WaitingReason, "waits for voters [3]")
				})
			}
		})
	}
}
