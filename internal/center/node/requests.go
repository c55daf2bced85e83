package node

import (
	"context"
	"errors"

	"zephra.example/zephra/internal/center/api"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/consensus"
)

// maxWaiterCount bounds the changes that a leader has accepted and not yet decided.
const maxWaiterCount = 1_000

var errLeadershipLost = errors.New("the leader changed before the change was committed")

type changeIdentity struct {
	key    string
	digest uint64
}

// waiter is shared by all attempts of one change. result is nil if leadership ended first.
type waiter struct {
	done   chan struct{}
	result *fleet.Result
}

// Submit implements api.Backend.
func (n *node) Submit(ctx context.Context, change fleet.Change) (*fleet.Result, error) {
	pending, err := n.queueChange(change)
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-pending.done:
	}
	if pending.result == nil {
		return nil, errLeadershipLost
	}
	return pending.result, nil
}

func (n *node) queueChange(change fleet.Change) (*waiter, error) {
	digest, err := change.ComputeDigest()
	if err != nil {
		return nil, err
	}
	identity := changeIdentity{key: change.Key, digest: digest}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case n.waiters[identity] != nil:
	case len(n.waiters) >= maxWaiterCount && !change.IsDispatch(), len(n.waiters) >= 2*maxWaiterCount:
		return nil, consensus.ErrOverloaded
	case !n.replica.Submit(change):
		return nil, consensus.ErrNotLeader
	default:
		n.waiters[identity] = &waiter{done: make(chan struct{})}
		n.planSignal.notify()
	}
	return n.waiters[identity], nil
}

// completeWaiter delivers result to the change's waiter, if any. The caller holds the mutex.
func (n *node) completeWaiter(identity changeIdentity, result *fleet.Result) {
	if pending := n.waiters[identity]; pending != nil {
		pending.result = result
		close(pending.done)
		delete(n.waiters, identity)
	}
}

// Read implements api.Backend.
func (n *node) Read(ctx context.Context, read func(*round.View)) error {
	if !api.HasReadIndex(ctx) {
		if err := n.group.WaitForRead(ctx); err != nil {
			return err
		}
	}
	if err := n.waitForSiteStatuses(ctx); err != nil {
		return err
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	read(n.replica.GetView(n.readClocks()))
	return nil
}

// Progress implements api.Backend.
func (n *node) Progress() consensus.Progress {
	if n.group != nil {
		return n.group.Progress()
	}
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return consensus.Progress{CommitIndex: n.replica.State.Version.Index, AppliedIndex: n.replica.State.Version.Index}
}
