package node

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/replication/consensus"
)

func newLeadingQueue() *changeQueue {
	plane := controlplane.New(1, contact.NewExchange(1, 1), idleHost{}, slog.New(slog.DiscardHandler))
	plane.StartLeading(1, 1, 1)
	return &changeQueue{plane: plane, waiters: map[changeIdentity]*waiter{}, auditedSequence: new(atomic.Uint64)}
}

func TestLargeChangeWaitsForTheAuditLog(t *testing.T) {
	queue := newLeadingQueue()
	queue.plane.State.Audit.AddChange(
		&fleet.Change{Actor: strings.Repeat("x", maxUnauditedBytes)},
		&fleet.Result{},
		nil,
	)
	large := fleet.Change{Key: "large", SetReserves: make([]fleet.ReserveUpdate, 1_000)}
	_, err := queue.queueChange(large)
	require.ErrorIs(t, err, consensus.ErrOverloaded)
	_, err = queue.queueChange(fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{}})
	require.NoError(t, err)

	_, err = retryWhileBacklogged(t.Context(), func() (*waiter, error) {
		defer queue.auditedSequence.Store(1)
		return queue.queueChange(large)
	})
	require.NoError(t, err)
}

func TestFullHistoryRefusesOrdersButNotCalls(t *testing.T) {
	queue := newLeadingQueue()
	queue.plane.State.Orders.Closed = make([]fleet.Order, 60_000)
	_, err := queue.queueChange(fleet.Change{Key: "order", PlaceOrder: &fleet.OrderRequest{}})
	require.ErrorIs(t, err, consensus.ErrOverloaded)
	require.ErrorContains(t, err, "60000 orders wait for settlement")
	_, err = queue.queueChange(fleet.Change{Key: "call", PlaceCall: &fleet.CallRequest{}})
	require.NoError(t, err)
}

func TestNoBacklogRefusesAStop(t *testing.T) {
	queue := newLeadingQueue()
	queue.plane.State.Apply(1, 1, &fleet.Command{ClusterVersion: fleet.SupportedVersion})
	for range urgentChangeFactor * maxUnauditedCount {
		queue.plane.State.Audit.AddChange(&fleet.Change{}, &fleet.Result{}, nil)
	}
	for digest := range uint64(2 * maxWaiterCount) {
		queue.waiters[changeIdentity{digest: digest}] = &waiter{}
	}
	_, err := queue.queueChange(fleet.Change{Key: "call", PlaceCall: &fleet.CallRequest{}})
	require.ErrorIs(t, err, errAuditBacklog)
	_, err = queue.queueChange(fleet.Change{Key: "stop", Stop: &fleet.StopRequest{}})
	require.NoError(t, err)
}

func TestSmallChangeWaitsForTheAuditLogDuringAnUpgrade(t *testing.T) {
	queue := newLeadingQueue()
	state := queue.plane.State
	state.ClusterVersion = 3
	state.Audit.AddChange(&fleet.Change{Actor: strings.Repeat("x", maxUnauditedBytes)}, &fleet.Result{}, nil)
	require.ErrorIs(t, queue.checkBacklogs(&fleet.Change{PlaceOrder: &fleet.OrderRequest{}}, 100), errAuditBacklog)
	require.NoError(t, queue.checkBacklogs(&fleet.Change{PlaceCall: &fleet.CallRequest{}}, 100))
}
