package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"zephra.example/zephra/client"
)

const (
	pollInterval = 25 * time.Millisecond
	// enforcementTimeout is the default of --wait. It covers saving and a round trip to every connected site. A change
	// that takes longer waits for charging, moving shares, a start time or a silent site, which can take hours.
	enforcementTimeout = 700 * time.Millisecond
	// minPollTimeout lets a change whose saving took all of --wait still report its state.
	minPollTimeout = 100 * time.Millisecond
	keyFlagName    = "idempotency-key"
)

// ErrUnknownOutcome is wrapped by the error of a command whose change may or may not be saved.
var ErrUnknownOutcome = errors.New("outcome unknown")

var stateDescriptions = map[client.ChangeState]string{
	client.StateSaved:    "a majority of replicas has it; not every site has applied it",
	client.StatePending:  "saved; batteries must still charge or stop, or shares or sites must still move",
	client.StateEnforced: "saved and in effect",

	client.StatePartlySuperseded: "later changes overwrote a part of it; the rest is in effect",
	client.StateSuperseded:       "no longer in effect; a later change replaced it",
	client.StateCancelled:        "the order, schedule or call was cancelled",
	client.StateCompleted:        "the order, schedule, signal, call or raise has reached its end",
}

// bindChange makes command send one change, wait briefly for it to be enforced, and print its state.
func bindChange(command *cobra.Command, submit action[client.Change]) *cobra.Command {
	return bindChangeWithWait(command, enforcementTimeout, submit)
}

func bindChangeWithWait(
	command *cobra.Command,
	defaultWait time.Duration,
	submit action[client.Change],
) *cobra.Command {
	return bindCheckedChange(command, defaultWait, submit, nil)
}

// bindCheckedChange also calls checkResult, unless it is nil, after the wait for a saved change.
func bindCheckedChange(
	command *cobra.Command,
	defaultWait time.Duration,
	submit action[client.Change],
	checkResult func(context.Context, invocation) error,
) *cobra.Command {
	givenKey := addKeyFlag(command)
	waitTimeout := command.Flags().Duration(
		"wait",
		defaultWait,
		"longest wait for the change to be enforced, from the start of the command",
	)
	return bindClient(command, func(ctx context.Context, call invocation) error {
		if err := runChange(ctx, call, *givenKey, *waitTimeout, submit); err != nil || checkResult == nil {
			return err
		}
		err := checkResult(ctx, call)
		if err != nil && ctx.Err() != nil {
			return errors.New("the change is saved, but --wait was interrupted, so its batteries may still run")
		}
		return err
	})
}

func addKeyFlag(command *cobra.Command) *string {
	return command.Flags().String(keyFlagName, "", "repeat an earlier change safely; random by default")
}

// changeKeyContextKey is the context key of the idempotency key that runChange has selected.
type changeKeyContextKey struct{}

// withInputs makes a repetition of a change whose body depends on the clock or on a read return the first result.
// inputs are all values, as the user gave them, from which the body is derived.
func withInputs(ctx context.Context, inputs ...any) context.Context {
	encoded, err := json.Marshal(inputs)
	if err != nil { // The client then refuses the body for the same value.
		return ctx
	}
	return client.WithFingerprint(ctx, encoded)
}

func runChange(
	ctx context.Context,
	call invocation,
	givenKey string,
	waitTimeout time.Duration,
	submit action[client.Change],
) error {
	start, changeContext, key := time.Now(), client.WithIdempotencyKey(ctx, givenKey), givenKey
	if givenKey == "" {
		changeContext, key = client.WithNewIdempotencyKey(ctx)
	}
	change, err := submit(context.WithValue(changeContext, changeKeyContextKey{}, key), call.api, call.arguments)
	switch failure, isAPIError := errors.AsType[*client.Error](err); {
	case err == nil:
		change = waitUntilEnforced(
			ctx,
			call.api,
			change,
			max(waitTimeout-time.Since(start), min(waitTimeout, minPollTimeout)),
		)
	case isAPIError && (failure.Outcome == client.OutcomeUnknown || givenKey != "" && !failure.Final):
		err = fmt.Errorf("%w (repeat the command with --idempotency-key %s): %w", ErrUnknownOutcome, key, err)
	case isAPIError && len(failure.RefusedSites) > 1:
		err = fmt.Errorf("refused for all %d sites, the first with %w", len(failure.RefusedSites), err)
	case isAPIError:
		err = fmt.Errorf("refused: %w", err)
	}
	err = writeResult(call, writeChange, change, err)
	if err == nil && len(change.RefusedSites) > 0 {
		return fmt.Errorf("refused for %d of the sites, and saved for the others", len(change.RefusedSites))
	}
	return err
}

// waitUntilEnforced returns the newest known state of change. A failed poll is ignored, because the change stays saved.
func waitUntilEnforced(
	ctx context.Context,
	api *client.Client,
	change client.Change,
	timeout time.Duration,
) client.Change {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	savedWarnings := change.Warnings // Those of an estimate are only in the first response.
	for delay := time.Duration(0); change.State.IsInProgress() && ctx.Err() == nil; delay = pollInterval {
		select {
		case <-ctx.Done():
			return change
		case <-time.After(delay):
		}
		if newest, err := api.GetChange(ctx, change.Key); err == nil {
			change.State, change.Stop, change.Limit = newest.State, newest.Stop, newest.Limit
			change.Warnings = slices.Compact(slices.Sorted(slices.Values(append(newest.Warnings, savedWarnings...))))
		}
	}
	return change
}

func newShowChangeCommand() *cobra.Command {
	command := &cobra.Command{Use: "show KEY", Short: "Show the state of a change", Args: cobra.ExactArgs(1)}
	return bindQuery(
		command,
		writeChange,
		func(ctx context.Context, api *client.Client, arguments []string) (client.Change, error) {
			return api.GetChange(ctx, arguments[0])
		},
	)
}

func writeChange(output io.Writer, change client.Change) {
	table := newTable(output)
	defer table.Flush()
	if change.Stop != nil && change.Stop.SiteCount == 0 {
		table.addRow("Effect", "none; this stop stops nothing")
	}
	if change.OrderID != 0 {
		table.addRow("Order", change.OrderID)
	}
	if change.CallID != 0 {
		table.addRow("Call", change.CallID)
	}
	if change.ScheduleID != 0 {
		table.addRow("Schedule", change.ScheduleID)
	}
	if change.AwardID != 0 {
		table.addRow("Award", change.AwardID)
	}
	if change.RaiseID != 0 {
		table.addRow("Raise", change.RaiseID)
	}
	if change.StopID != 0 {
		table.addRow("Stop", change.StopID)
	}
	if change.LoweredCount != 0 {
		table.addRow("Sites lowered", change.LoweredCount)
	}
	if estimate := change.Estimate; estimate != nil {
		table.addField("Deliverable", "%v for %v", estimate.Power, convertMilliseconds(estimate.DurationMS))
		if estimate.IsApproximate {
			table.addRow("Estimate", "approximate (it depends on the division among sites, or on other claims)")
		}
	}
	table.addField("State", "%v (%v)", change.State, stateDescriptions[change.State])
	table.addRow("Version", change.Version)
	table.addRow("Key", change.Key)
	for _, warning := range change.Warnings {
		table.addRow("Warning", warning)
	}
	for _, refusal := range change.RefusedSites {
		table.addField("Refused", "%v: %v: %v", refusal.SiteID, refusal.Code, refusal.Reason)
	}
	if change.Stop != nil {
		table.addRow()
		writeStopReport(table, *change.Stop)
	}
	if change.Limit != nil {
		table.addRow()
		writeLimitReport(table, *change.Limit)
	}
}
