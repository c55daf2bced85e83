package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/readreplica"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/consensus"
)

// apiBackend implements controllog.Backend.
type apiBackend struct {
	*changeQueue
	*controlLog
	plane    *controlplane.Node
	reads    *readreplica.Replica
	barrier  statusBarrier
	watchdog *watchdog
	// tokens holds the credential.Tokens of the applied state.
	tokens atomic.Value
	// readMutex lets one read at a time wait for the replica's lock. Planning would otherwise wait until every read
	// that an outage has accumulated has been scheduled, at each acquisition. See journal/quorum-return.md.
	readMutex sync.Mutex
}

// WatchStatus presents a stalled node as one that is not caught up, so it is not ready and clients try another.
func (b *apiBackend) WatchStatus() (consensus.Status, <-chan struct{}) {
	status, changed := b.controlLog.WatchStatus()
	if b.watchdog.isStalled.Load() {
		status = consensus.Status{Term: status.Term}
	}
	return status, changed
}

func (b *apiBackend) IsOverloaded() bool { return b.plane.IsOverloaded() }

func (b *apiBackend) WaitForRead(ctx context.Context) error {
	if err := b.group.WaitForRead(ctx); err != nil {
		return err
	}
	return b.barrier.waitForSiteStatuses(ctx)
}

func (b *apiBackend) ReadApplied(read func(*round.View)) {
	_ = b.barrier.waitForSiteStatuses(context.Background()) // Only the end of the context is an error.
	b.readMutex.Lock()
	defer b.readMutex.Unlock()
	b.plane.ReadView(read)
}

func (b *apiBackend) ReadFleet(ctx context.Context, read func(*round.View)) error {
	if err := b.barrier.waitForSiteStatuses(ctx); err != nil {
		return err
	}
	// A read can wait for its view across an election. Without the leader's records, every site would look silent.
	term, termErr := b.barrier.passedTerm.Load(), consensus.ErrNotLeader
	err := b.reads.Read(ctx, func(view *round.View) {
		if term != 0 && view.GetLeaderTerm() == term {
			termErr = nil
			read(view)
		}
	})
	return cmp.Or(err, termErr)
}
