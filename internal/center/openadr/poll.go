package openadr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

// These bound the deleted events that are kept for their time of receipt.
const (
	deletedEventRetention = 7 * 24 * time.Hour
	maxDeletedEventBytes  = maxEventBytes / 2
)

var errSuperseded = errors.New("the leader or the settings changed during the poll")

// PollServer saves the server's events, their limits, prices and their problems, and sends the due reports, once in each poll
// interval. A failure of the server is saved for the alarm, and is not returned.
func (c *Client) PollServer(ctx context.Context) error {
	state := c.readSnapshot()
	if state == nil || state.Settings.URL == "" {
		c.connection = nil // Its pending responses would be out of date when this node polls again.
		return nil
	}
	if c.connection == nil || !reflect.DeepEqual(c.connection.settings, state.Settings) {
		c.connection = newConnection(state.Settings, c.loadKey)
	} else if (state.now-c.polledAt).GetOffset().Abs() < time.Duration(state.Settings.PollSeconds)*time.Second &&
		!c.connection.hasLateReportAnswer() {
		return nil
	}
	c.polledAt, c.connection.isRecovered = state.now, state.recoveryEpoch != 0
	c.connection.savesFormerLimits = state.savesFormerLimits
	progress := state.Progress
	progress.Events = state.markOutrankedEvents()
	isListed, failure := c.connection.fetchEvents(ctx, &progress, state.now)
	if state.savesEventHistory && progress.ListedEpoch != state.recoveryEpoch {
		state.markPossibleRepetitions(progress.Events)
		if isListed != nil {
			progress.ListedEpoch = state.recoveryEpoch
		}
	}
	state, err := c.saveProgress(ctx, state, progress)
	if err != nil {
		return err
	}
	events := state.parseEvents()
	for _, save := range []func() error{
		func() error { return c.saveLimit(ctx, state, events, allowance.Discharge, isListed != nil) },
		func() error { return c.saveLimit(ctx, state, events, allowance.Charge, isListed != nil) },
		func() error { return c.savePrices(ctx, state, events) },
	} {
		err = save()
		if _, isRefused := errors.AsType[refusalError](err); err != nil && !isRefused {
			return err
		}
		failure = errors.Join(failure, err)
	}
	progress = openadrstate.Progress{
		HasPolled: true, ProgramUnits: state.Progress.ProgramUnits, ListedEpoch: state.Progress.ListedEpoch,
	}
	callProblems := state.findCallProblems(events, *c.refusals.Load())
	deletedByteCount := 0
	c.connection.resumeReports(state.Progress.Events)
	for index, current := range events {
		if findLatestVersion(state.Progress.Events, current.ID) != index {
			continue
		}
		saved := current.Event
		saved.StartsOnReceipt = current.startsOnReceipt // Cluster version 3 did not save it.
		saved.IsApplied, saved.Problem = true, current.describeProblem(state, callProblems[saved.ID])
		isPending, err := c.reportEvent(ctx, state, current, &saved)
		if errors.Is(err, errSuperseded) {
			return err
		}
		failure = cmp.Or(failure, err)
		// The prices of an ended event still outrank others, and a new problem must reach the audit log.
		isNeeded := isPending || saved.Problem != current.Problem && saved.Problem != "" ||
			!saved.IsDeleted && current.hasPrices() && state.now < current.end.Add(retentionTime)
		// The scan for ended events would otherwise find it again, as a new one.
		isNeeded = isNeeded ||
			!saved.IsDeleted && current.hasFixedEndBefore(state.now) && !current.hasExpired(state.now)
		// Wrong settings hide an event as a deletion does. One that starts "now" must not start again when it returns.
		if saved.IsDeleted && current.startsOnReceipt && state.now < saved.ReceivedAt.Add(deletedEventRetention) {
			deletedByteCount += len(saved.JSON)
			isNeeded = isNeeded || deletedByteCount <= maxDeletedEventBytes
		}
		if isNeeded || isListed == nil || isListed[saved.ID] {
			progress.Events = append(progress.Events, saved)
		}
	}
	if failure != nil {
		progress.Failure = c.connection.describeFailure(failure)
	}
	progress.Revision = state.Progress.Revision
	if _, err = c.saveProgress(ctx, state, progress); err == nil && isListed != nil {
		c.connection.requestScanPage(ctx, state.now, failure)
	}
	return err
}

// markPossibleRepetitions takes the events of the first list after a recovery. A new one that starts on receipt, and that
// has no report, may have run in the time that the recovery has lost.
func (s *snapshot) markPossibleRepetitions(events []openadrstate.Event) {
	for index := len(s.Progress.Events); index < len(events); index++ {
		event := &events[index]
		parsed, _ := parseEvent(*event, s.Settings.Mappings) // PollServer reports the error.
		event.MayRepeat = event.StartsOnReceipt && event.ReceivedAt == s.now && !event.IsReported &&
			slices.ContainsFunc(parsed.segments[client.OpenADRStandbyCall], segment.requestsPower)
	}
}

// savedEvent is a saved event and its content under the present mappings.
type savedEvent struct {
	openadrstate.Event
	parsedEvent
	parseErr error
}

func (s *snapshot) parseEvents() (events []*savedEvent) {
	for _, saved := range s.Progress.Events {
		parsed, err := parseEvent(saved, s.Settings.Mappings, s.Progress.ProgramUnits...)
		if saved.AwaitsProgram && hasUnknownUnits(saved, s.Settings.Mappings, s.Progress.ProgramUnits) {
			parsed.segments, parsed.failures, err = nil, nil, cmp.Or(err, errUnknownUnits)
		}
		events = append(events, &savedEvent{Event: saved, parsedEvent: parsed, parseErr: err})
	}
	return events
}

// describeProblem returns the reasons why parts of the event are not followed, or "".
func (e *savedEvent) describeProblem(state *snapshot, callProblem error) string {
	_, reportProblem := e.listReportMappings(&state.State)
	_, dayAheadProblem := e.listPrices(client.OpenADRDayAheadPrice)
	_, realTimeProblem := e.listPrices(client.OpenADRRealTimePrice)
	problems := []error{e.parseErr, callProblem, dayAheadProblem, realTimeProblem, reportProblem}
	err := errors.Join(append(problems, e.omissions...)...)
	if err == nil || e.IsDeleted {
		return ""
	}
	return fmt.Sprintf("%.500s", strings.ReplaceAll(err.Error(), "\n", "; "))
}

// saveProgress returns the state with progress. It writes no log entry if nothing differs.
func (c *Client) saveProgress(ctx context.Context, state *snapshot, progress openadrstate.Progress) (*snapshot, error) {
	if !state.savesEventDetails {
		progress = progress.ConvertToVersion3()
	}
	if progress.HasSameContent(state.Progress) {
		return state, nil
	}
	if err := c.submitChange(ctx, fleet.Change{UpdateOpenADR: &progress}); err != nil {
		return nil, err
	}
	saved := c.readSnapshot()
	if saved == nil || !reflect.DeepEqual(saved.Settings, state.Settings) || !progress.HasSameContent(saved.Progress) {
		return nil, errSuperseded
	}
	return saved, nil
}
