package openadr

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

var errSuperseded = errors.New("the leader or the settings changed during the poll")

// PollServer saves the server's events, their prices and their problems, and sends the due reports, once in each poll
// interval. A failure of the server is saved for the alarm, and is not returned.
func (c *Client) PollServer(ctx context.Context) error {
	state := c.readSnapshot()
	if state == nil || state.Settings.URL == "" {
		return nil
	}
	if c.connection == nil || !reflect.DeepEqual(c.connection.settings, state.Settings) {
		c.connection = newConnection(state.Settings, c.loadKey)
	} else if (state.now - c.polledAt).GetOffset().Abs() < time.Duration(state.Settings.PollSeconds)*time.Second {
		return nil
	}
	c.polledAt = state.now
	progress := state.Progress
	progress.Events = slices.Clone(progress.Events)
	isListed, failure := c.connection.fetchEvents(ctx, &progress, state.now)
	state, err := c.saveProgress(ctx, state, progress)
	if err != nil {
		return err
	}
	events := state.parseEvents()
	err = c.savePrices(ctx, state, events)
	if _, isRefused := errors.AsType[refusalError](err); err != nil && !isRefused {
		return err
	}
	failure = cmp.Or(failure, err)
	progress = openadrstate.Progress{Revision: state.Progress.Revision, HasPolled: true}
	callProblems := state.findCallProblems(events, *c.refusals.Load())
	for index, current := range events {
		saved := current.Event
		if findLatestVersion(state.Progress.Events, saved.ID) != index {
			continue
		}
		saved.IsApplied, saved.Problem = true, current.describeProblem(state, callProblems[saved.ID])
		isPending, err := c.reportEvent(ctx, state, &saved)
		failure = cmp.Or(failure, err)
		// The prices of an ended event still outrank others, and a new problem must reach the audit log.
		isNeeded := isPending || saved.Problem != current.Problem && saved.Problem != "" ||
			!saved.IsDeleted && current.hasPrices() && state.now < current.end.Add(retentionTime)
		if isNeeded || isListed == nil || isListed[saved.ID] {
			progress.Events = append(progress.Events, saved)
		}
	}
	if failure != nil {
		progress.Failure = c.connection.describeFailure(failure)
	}
	_, err = c.saveProgress(ctx, state, progress)
	return err
}

// savedEvent is a saved event and its content under the present mappings.
type savedEvent struct {
	openadrstate.Event
	parsedEvent
	parseErr error
}

func (s *snapshot) parseEvents() (events []*savedEvent) {
	for _, saved := range s.Progress.Events {
		parsed, err := parseEvent(saved, s.Settings.Mappings)
		events = append(events, &savedEvent{Event: saved, parsedEvent: parsed, parseErr: err})
	}
	return events
}

// describeProblem returns the reasons why parts of the event are not followed, or "".
func (e *savedEvent) describeProblem(state *snapshot, callProblem error) string {
	_, reportProblem := e.listReportMappings(state.Settings.Mappings)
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
	old := state.Progress
	hasSameOutcome := old.Failure == progress.Failure && old.HasPolled == progress.HasPolled
	if hasSameOutcome && slices.Equal(old.Events, progress.Events) {
		return state, nil
	}
	if err := c.submitChange(ctx, fleet.Change{UpdateOpenADR: &progress}); err != nil {
		return nil, err
	}
	saved := c.readSnapshot()
	if saved == nil || !reflect.DeepEqual(saved.Settings, state.Settings) {
		return nil, errSuperseded
	}
	return saved, nil
}

// reportEvent sends the event's report if it is due. isPending is set while the event has work left.
func (c *Client) reportEvent(ctx context.Context, state *snapshot, saved *openadrstate.Event) (bool, error) {
	outgoing, isPending := state.buildReport(*saved)
	if outgoing == nil {
		return isPending, nil
	}
	// A majority confirms the leadership, so that a deposed leader does not send the report too.
	if c.backend.WaitForRead(ctx) != nil || c.readSnapshot() == nil {
		return true, errSuperseded
	}
	err := c.connection.sendReport(ctx, outgoing)
	saved.IsReported = err == nil
	status, _ := errors.AsType[statusError](err)
	finalStatuses := []statusError{http.StatusBadRequest, http.StatusNotFound, http.StatusConflict}
	if saved.IsDeleted && slices.Contains(finalStatuses, status) {
		return false, nil // The server accepts no report for an event that it has deleted.
	}
	return err != nil, err
}
