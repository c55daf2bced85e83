package node

import (
	"context"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/platform/clock"
)

const statusPollInterval = 5 * time.Millisecond

// statusBarrier is the state of waitForSiteStatuses.
type statusBarrier struct {
	plane *controlplane.Node
	log   *controlLog
	// passedTerm is the newest term in which this node has had the statuses.
	passedTerm atomic.Uint64
}

// waitForSiteStatuses delays a new leader's first reads, which would otherwise show live sites as unreachable.
func (b *statusBarrier) waitForSiteStatuses(ctx context.Context) error {
	for ctx.Err() == nil {
		status := b.log.getStatus()
		if !status.IsLeader || b.passedTerm.Load() == status.Term {
			break
		}
		b.plane.RLock()
		informedTerm := b.plane.GetInformedTerm(clock.Now())
		b.plane.RUnlock()
		if informedTerm == status.Term {
			b.passedTerm.Store(informedTerm)
		} else {
			time.Sleep(statusPollInterval)
		}
	}
	return ctx.Err()
}
