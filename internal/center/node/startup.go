package node

import (
	"context"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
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
	replica  *controlplane.Node
	log      *controlLog
	deadline atomic.Int64
	isPassed atomic.Bool
}

// waitForSiteStatuses delays a restarted follower's first reads, which would otherwise show live sites as
// unreachable. The leader never waits, so a client always has a node that answers.
func (b *statusBarrier) waitForSiteStatuses(ctx context.Context) error {
	for !b.isPassed.Load() && ctx.Err() == nil {
		b.deadline.CompareAndSwap(0, int64(clock.Now().Add(statusTimeout)))
		if b.log.getStatus().IsLeader || int64(clock.Now()) >= b.deadline.Load() || b.hasAllSiteStatuses() {
			b.isPassed.Store(true)
		} else {
			time.Sleep(statusPollInterval)
		}
	}
	return ctx.Err()
}

func (b *statusBarrier) hasAllSiteStatuses() bool {
	b.replica.RLock()
	defer b.replica.RUnlock()
	for index := range b.replica.State.Ledger.Rows {
		if b.replica.State.Ledger.Rows[index].State == escrow.Leased && !b.replica.Contacts.Records[index].IsKnown() {
			return false
		}
	}
	return true
}
