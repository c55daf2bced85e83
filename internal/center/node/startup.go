package node

import (
	"context"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/lease"
)

const (
	// statusTimeout is the time in which every connected site reports and its status reaches this node.
	statusTimeout      = lease.ReportInterval + 3*contact.FlushInterval
	statusPollInterval = 20 * time.Millisecond
)

// statusBarrier is the state of waitForSiteStatuses.
type statusBarrier struct {
	deadline atomic.Int64
	isPassed atomic.Bool
}

// waitForSiteStatuses delays a restarted follower's first reads, which would otherwise show live sites as
// unreachable. The leader never waits, so a client always has a node that answers.
func (n *node) waitForSiteStatuses(ctx context.Context) error {
	barrier := &n.statusBarrier
	for !barrier.isPassed.Load() && ctx.Err() == nil {
		barrier.deadline.CompareAndSwap(0, int64(clock.Now().Add(statusTimeout)))
		if status, _ := n.WatchStatus(); status.IsLeader || int64(clock.Now()) >= barrier.deadline.Load() || n.hasAllSiteStatuses() {
			barrier.isPassed.Store(true)
		} else {
			time.Sleep(statusPollInterval)
		}
	}
	return ctx.Err()
}

func (n *node) hasAllSiteStatuses() bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for index := range n.replica.State.Ledger.Rows {
		if n.replica.State.Ledger.Rows[index].State == escrow.Leased && !n.replica.Contacts.Records[index].IsKnown() {
			return false
		}
	}
	return true
}
