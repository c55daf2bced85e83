package node

import (
	"context"
	"sync"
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
	// pollMutex lets one request poll for all. Thousands would keep the awaited statuses from the replica's lock.
	pollMutex sync.Mutex
}

// waitForSiteStatuses delays a new leader's first reads, which would otherwise show live sites as unreachable.
func (b *statusBarrier) waitForSiteStatuses(ctx context.Context) error {
	if b.isOpen() {
		return ctx.Err()
	}
	b.pollMutex.Lock()
	defer b.pollMutex.Unlock()
	for ctx.Err() == nil && !b.isOpen() {
		b.plane.RLock()
		informedTerm := b.plane.GetInformedTerm(clock.Now())
		b.plane.RUnlock()
		b.passedTerm.Store(informedTerm)
		if !b.isOpen() {
			time.Sleep(statusPollInterval)
		}
	}
	return ctx.Err()
}

func (b *statusBarrier) isOpen() bool {
	status := b.log.getStatus()
	return !status.IsLeader || b.passedTerm.Load() == status.Term
}
