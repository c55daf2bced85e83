// Package openadr is an OpenADR 3.1 polling client that runs on the leader. It saves the utility's events in the
// control log, and derives standby calls, limits, prices and reports from the saved events only.
package openadr

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/identity/auth"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// JobInterval is the period of PollServer and ReconcileCalls.
	JobInterval = 250 * time.Millisecond
	actor       = openadrstate.Actor
)

// Backend is the part of api.Backend that the client uses.
type Backend interface {
	Submit(ctx context.Context, change fleet.Change) (*fleet.Result, error)
	ReadApplied(read func(*round.View))
	WaitForRead(ctx context.Context) error
	WatchStatus() (replica.Status, <-chan struct{})
}

// Client does nothing unless its node leads. Neither of its methods may run concurrently with itself.
type Client struct {
	backend    Backend
	connection *connection
	polledAt   fleet.UnixMilli
	loadKey    func() (auth.SecretKey, error)
	// refusals holds the latest refusals of calls, by reference. ReconcileCalls replaces the map and never modifies it.
	refusals atomic.Pointer[map[string]callRefusal]
}

// NewClient returns a client that takes its settings from the replicated state. loadKey opens their secret.
func NewClient(backend Backend, loadKey func() (auth.SecretKey, error)) *Client {
	c := &Client{backend: backend, loadKey: loadKey}
	c.refusals.Store(&map[string]callRefusal{})
	return c
}

// snapshot is a copy of the replicated state that the client needs.
type snapshot struct {
	openadrstate.State
	now       fleet.UnixMilli
	regions   []string
	calls     fleet.CallLog
	economics commercial.Inputs
	// limits holds the client's limit in each direction, or nil.
	limits     [2]*allowance.SavedLimit
	limitNames [2]string
	// coversSavedLimit holds the result of coversLimit for each of limits.
	coversSavedLimit [2]bool
	// These flags are the results of fleet.State's version predicates.
	allowsOverlappingCalls, allowsCallReplacement, allowsPriceOverrides bool
	savesEventDetails, savesEventHistory                                bool
	savesFormerLimits, boundsImports                                    bool
	// recoveryEpoch is 0 unless the cluster has been recovered.
	recoveryEpoch uint64
	lostPeriods   []fleet.LostPeriod
	// endedCalls holds the client's calls that an operator ended or cancelled.
	endedCalls fleet.CallLog
}

// readSnapshot returns nil unless this node leads and the client has ever been configured.
func (c *Client) readSnapshot() (state *snapshot) {
	if status, _ := c.backend.WatchStatus(); !status.IsLeader {
		return nil
	}
	c.backend.ReadApplied(func(view *round.View) {
		if view.State.OpenADR.Progress.Revision == 0 {
			return
		}
		// Calls and events move only with the entry that follows an accepted step.
		pendingStep := view.State.Calendar.AcceptedSteps - view.State.Calendar.Steps.Accepted
		state = &snapshot{
			State: view.State.OpenADR, now: fleet.UnixMilli(view.Time.Add(-pendingStep).UnixMilli()),
			regions: slices.Clone(view.State.Regions), calls: slices.Clone(view.State.Calls),
			economics: view.State.Economics, allowsPriceOverrides: view.State.AllowsPriceOverrides(),
			allowsOverlappingCalls: view.State.AllowsOverlappingCalls(),
			allowsCallReplacement:  view.State.AllowsCallReplacement(),
			savesEventDetails:      view.State.SavesOpenADRDetails(),
			savesEventHistory:      view.State.SavesOpenADRHistory(),
			savesFormerLimits:      view.State.SavesFormerLimits(),
			boundsImports:          view.State.BoundsImports(),
		}
		for direction := range state.limits {
			state.limitNames[direction], state.limits[direction] = findOwnLimit(view.State, direction)
			state.coversSavedLimit[direction] = coversLimit(view.State, direction, state.limits[direction])
		}
		if view.State.Version.Epoch > lease.FirstEpoch {
			state.recoveryEpoch, state.lostPeriods = view.State.Version.Epoch, slices.Clone(view.State.LostPeriods)
		}
		for _, call := range state.calls {
			if call.Actor != actor || call.IsOpen() || call.State == fleet.CallCompleted || call.EndedBy == actor {
				continue
			}
			// Cluster version 3 saved who ended a call only in the result of the request.
			if call.EndedBy != "" || view.State.Results.FindForActor(actor, formatEndKey(&call)) == nil {
				state.endedCalls = append(state.endedCalls, call)
			}
		}
	})
	return state
}

// refusalError is the reason for which the state machine refused a change.
type refusalError string

func (e refusalError) Error() string { return string(e) }

func (c *Client) submitChange(ctx context.Context, change fleet.Change) error {
	change.Actor = actor
	result, err := c.backend.Submit(ctx, change)
	if err == nil && result.Refusal != nil {
		return refusalError(result.Refusal.Reason)
	}
	return err
}
