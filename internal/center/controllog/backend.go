// Package controllog defines how the operator API and the periodic jobs of a node read and change the replicated state.
package controllog

import (
	"context"
	"errors"

	"zephra.example/zephra/internal/control/credential"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

// ErrCheckIncomplete is the error for a lowering whose contact check has neither passed nor failed in time (E5).
var ErrCheckIncomplete = errors.New("the center is too slow to complete the contact check that a lowering needs")

// ErrSplit is wrapped by the error for a lowering that the leader has refused without a log entry (E5).
var ErrSplit = errors.New("no reserve is lowered while the fleet is split")

// ErrUpgradeIncomplete means that the cluster saves nothing, because a member could not decode the entry (R4).
var ErrUpgradeIncomplete = errors.New("the cluster saves no change until every voter is upgraded")

// Backend is the node's replica of the control log.
type Backend interface {
	// Submit proposes change on the leader and returns its saved result. An error that wraps
	// replica.ErrNotLeader, replica.ErrOverloaded or ErrUpgradeIncomplete means that this call saves nothing.
	// After any other error the outcome is unknown.
	Submit(ctx context.Context, change fleet.Change) (*fleet.Result, error)
	// WaitForRead returns once this node has applied every entry that was committed before the call. It needs a voter.
	WaitForRead(ctx context.Context) error
	// ReadApplied calls read with a view of this node's applied state, which is valid only during the call.
	// The view is linearizable if the same request has called WaitForRead.
	// Orders wait for read, so it must not pass over the fleet.
	ReadApplied(read func(*round.View))
	// ReadFleet is ReadApplied for a pass over the fleet. No order waits for read, and an overloaded node sheds it.
	// It returns replica.ErrNotLeader unless this node has led since the call.
	ReadFleet(ctx context.Context, read func(*round.View)) error
	// IsOverloaded reports whether the control logic is behind, so that reads must yield to it. It does not block.
	IsOverloaded() bool
	// GetTokens returns the saved API tokens as of this node's applied index.
	GetTokens() credential.Tokens
	// WatchStatus returns the status and a channel that is closed when it changes.
	WatchStatus() (replica.Status, <-chan struct{})
	Progress() replica.Progress
}

// IsLeader reports whether the node of backend leads the control log.
func IsLeader(backend Backend) bool {
	status, _ := backend.WatchStatus()
	return status.IsLeader
}

// ReadFleet returns the result of convert for a view of Backend.ReadFleet. convert must not retain the view.
func ReadFleet[T any](ctx context.Context, backend Backend, convert func(*round.View) T) (result T, err error) {
	err = backend.ReadFleet(ctx, func(view *round.View) { result = convert(view) })
	return result, err
}

// ReadCommittedFleet is a linearizable ReadFleet: it first waits until this node has applied every earlier commit.
func ReadCommittedFleet[T any](ctx context.Context, backend Backend, convert func(*round.View) T) (result T, _ error) {
	if err := backend.WaitForRead(ctx); err != nil {
		return result, err
	}
	return ReadFleet(ctx, backend, convert)
}
