package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// A leader refuses a change while this many others are accepted and not yet decided. Lowerings wait for seconds, and
// must leave room for the changes that protect a reserve. Neither may refuse an order.
const (
	maxWaiterCount         = 1_000
	maxUrgentWaiterCount   = maxWaiterCount * 3 / 2
	maxDispatchWaiterCount = maxWaiterCount * 2
)

var errLeadershipLost = errors.New("the leader changed before the change was committed")

type changeIdentity struct {
	key    string
	digest uint64
}

// waiter is shared by all attempts of one change. It ends with either result or err.
type waiter struct {
	// admittedAt is a result of tracing.ReadTime.
	admittedAt units.Instant
	done       chan struct{}
	result     *fleet.Result
	err        error
	// byteCount is the size of the encoded change.
	byteCount int
}

// changeQueue hands operator changes to the leader, and their results back to the waiting requests.
type changeQueue struct {
	plane *controlplane.Node
	// waiters is protected by the replica's lock.
	waiters map[changeIdentity]*waiter
	// waitingByteCount sums waiter.byteCount, under the same lock.
	waitingByteCount int
	// auditedSequence is auditRecorder.savedSequence.
	auditedSequence *atomic.Uint64
}

// submission is a change with what can be computed of it without the replica's lock.
type submission struct {
	change   fleet.Change
	identity changeIdentity
	// byteCount is the size of the encoded change.
	byteCount int
}

func newSubmission(change fleet.Change) (*submission, error) {
	digest, err := change.ComputeDigest()
	if err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(&change) // It succeeded in ComputeDigest.
	return &submission{change, changeIdentity{key: change.Key, digest: digest}, len(encoded)}, nil
}

// Submit implements api.Backend.
func (q *changeQueue) Submit(ctx context.Context, change fleet.Change) (*fleet.Result, error) {
	arrivedAt := tracing.ReadTime()
	submitted, err := newSubmission(change)
	if err != nil {
		return nil, err
	}
	pending, err := retryWhileBacklogged(ctx, func() (*waiter, error) { return q.waitForAdmission(ctx, submitted) })
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-pending.done:
	}
	if change.PlaceOrder != nil && pending.result != nil {
		tracing.RecordSpan(history.Span{
			Kind: history.SpanAdmission, Start: min(arrivedAt, pending.admittedAt), End: pending.admittedAt,
			Index: pending.result.Version.Index,
		})
	}
	return pending.result, pending.err
}

// waitForAdmission returns the result of admitChange, which the planner's goroutine calls.
func (q *changeQueue) waitForAdmission(ctx context.Context, submitted *submission) (*waiter, error) {
	var pending *waiter
	admission := make(chan error, 1)
	q.plane.QueueSubmission(func() {
		var err error
		pending, err = q.admitChange(submitted)
		admission <- err
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-admission:
		return pending, err
	}
}

// admitChange hands a change to the leader, unless an attempt of it is waiting. The caller holds the replica's lock.
func (q *changeQueue) admitChange(submitted *submission) (*waiter, error) {
	change, identity := submitted.change, submitted.identity
	backlogErr := q.checkBacklogs(&change, submitted.byteCount)
	switch {
	case q.waiters[identity] != nil:
	case backlogErr != nil:
		return nil, backlogErr
	case !q.hasRoomFor(&change):
		return nil, consensus.ErrOverloaded
	case !q.plane.CanWriteEntries():
		return nil, fmt.Errorf("%w: nodes %d are down or run an older version",
			controllog.ErrUpgradeIncomplete, q.plane.ListOutdatedVoters())
	case !q.plane.Submit(change):
		return nil, consensus.ErrNotLeader
	default:
		q.waiters[identity] = &waiter{
			done: make(chan struct{}), byteCount: submitted.byteCount, admittedAt: tracing.ReadTime(),
		}
		q.waitingByteCount += submitted.byteCount
	}
	return q.waiters[identity], nil
}

// hasRoomFor reports whether change may join the waiting ones. The caller holds the replica's lock.
func (q *changeQueue) hasRoomFor(change *fleet.Change) bool {
	switch count := len(q.waiters); {
	case change.Stop != nil || count < maxWaiterCount:
		return true
	case change.IsDispatch():
		return count < maxDispatchWaiterCount
	default:
		return count < maxUrgentWaiterCount && (isUrgent(change) || q.plane.State.IsReserveRaise(change))
	}
}

// deliverResults completes the changes that an entry has decided. The caller holds the replica's lock.
func (q *changeQueue) deliverResults(results []*fleet.Result) {
	for _, result := range results {
		q.completeWaiter(changeIdentity{key: result.Key, digest: result.Digest}, result, nil)
	}
}

// abandonAll ends every waiting change with an unknown outcome. The caller holds the replica's lock.
func (q *changeQueue) abandonAll() {
	for identity := range q.waiters {
		q.completeWaiter(identity, nil, errLeadershipLost)
	}
}

// abandonChange ends the waiting attempts of a change, so that a repetition is submitted again.
// The caller holds the replica's lock.
func (q *changeQueue) abandonChange(abandoned *round.AbandonedChange) {
	err := controllog.ErrCheckIncomplete
	if abandoned.Split != "" {
		err = fmt.Errorf("%w: %s", controllog.ErrSplit, abandoned.Split)
	}
	digest, _ := abandoned.Change.ComputeDigest() // It succeeded in newSubmission.
	q.completeWaiter(changeIdentity{key: abandoned.Change.Key, digest: digest}, nil, err)
}

// completeWaiter delivers result or err to the change's waiter, if any. The caller holds the replica's lock.
func (q *changeQueue) completeWaiter(identity changeIdentity, result *fleet.Result, err error) {
	if pending := q.waiters[identity]; pending != nil {
		pending.result, pending.err = result, err
		q.waitingByteCount -= pending.byteCount
		close(pending.done)
		delete(q.waiters, identity)
	}
}
