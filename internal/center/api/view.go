package api

import (
	"context"
	"errors"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/replica"
)

// readView is a linearizable read: it waits until this node has applied every earlier commit, and converts a view.
func readView[Body any](
	ctx context.Context,
	backend controllog.Backend,
	convert func(*round.View) (Body, error),
) (Body, error) {
	if err := backend.WaitForRead(ctx); err != nil {
		var empty Body
		return empty, convertBackendError(err)
	}
	return readAppliedView(backend, convert)
}

// readAppliedView converts a view without a round trip to a majority. It is linearizable in the handler of a GET
// request, because authenticateRequest has called Backend.WaitForRead. Other callers use readView.
// convert runs under the replica's read lock and must not retain the view.
func readAppliedView[Body any](
	backend controllog.Backend,
	convert func(*round.View) (Body, error),
) (body Body, err error) {
	backend.ReadApplied(func(view *round.View) { body, err = convert(view) })
	return body, err
}

// readFleetView is readAppliedView for a pass over the fleet.
func readFleetView[Body any](
	ctx context.Context, backend controllog.Backend, convert func(*round.View) (Body, error),
) (body Body, err error) {
	readError := backend.ReadFleet(ctx, func(view *round.View) { body, err = convert(view) })
	if errors.Is(readError, replica.ErrNotLeader) {
		return body, convertBackendError(readError)
	} else if readError != nil {
		return body, newRefusal(client.CodeOverloaded, "%v", readError)
	}
	return body, err
}

// readCommittedFleetView is readView for a pass over the fleet.
func readCommittedFleetView[Body any](
	ctx context.Context, backend controllog.Backend, convert func(*round.View) (Body, error),
) (body Body, _ error) {
	if err := backend.WaitForRead(ctx); err != nil {
		return body, convertBackendError(err)
	}
	return readFleetView(ctx, backend, convert)
}

// noQuorumReadTimeout bounds a read that arrives without a quorum, so that the client gets the cause before its own
// timeout.
const noQuorumReadTimeout = requestTimeout / 2

// waitForQuorumRead calls Backend.WaitForRead, and returns CodeNoQuorum if that times out for lack of a quorum.
func waitForQuorumRead(ctx context.Context, backend controllog.Backend) *client.Error {
	timeout := requestTimeout
	if status, _ := backend.WatchStatus(); !status.HasQuorum {
		timeout = noQuorumReadTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := backend.WaitForRead(ctx)
	if err == nil {
		return nil
	}
	if status, _ := backend.WatchStatus(); !status.HasQuorum && ctx.Err() != nil {
		return newRefusal(client.CodeNoQuorum, "the node has no contact with a majority of the replicas")
	}
	failure := convertBackendError(err)
	failure.Outcome = client.OutcomeRefused
	return failure
}
