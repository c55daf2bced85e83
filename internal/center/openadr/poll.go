package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
)

// maxEventBytes bounds the JSON of the listed events, which one log entry holds.
const maxEventBytes = 512 << 10

var (
	objectIDPattern = regexp.MustCompile(`^[a-zA-Z0-9_-]{1,128}$`)
	errSuperseded   = errors.New("the leader or the settings changed during the poll")
	marketsByAction = map[string]fleet.Market{
		client.OpenADRDayAheadPrice: fleet.DayAhead, client.OpenADRRealTimePrice: fleet.RealTime,
	}
)

// PollServer saves the server's events and their prices, and sends the due reports, once in each poll interval.
// A failure of the server is saved for the alarm, and is not returned.
func (c *Client) PollServer(ctx context.Context) error {
	state := c.readSnapshot()
	if state == nil || state.Settings.URL == "" {
		return nil
	}
	if c.connection == nil || !reflect.DeepEqual(c.connection.settings, state.Settings) {
		c.connection = newConnection(state.Settings)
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
	progress = fleet.OpenADRProgress{Revision: state.Progress.Revision, HasPolled: true}
	for _, saved := range state.Progress.Events {
		if err := c.applyEvent(ctx, state, &saved); err != nil {
			return err
		}
		isPending, err := c.reportEvent(ctx, state, &saved)
		failure = cmp.Or(failure, err)
		if isPending || isListed == nil || isListed[saved.ID] {
			progress.Events = append(progress.Events, saved)
		}
	}
	if failure != nil {
		cause := strings.ReplaceAll(failure.Error(), state.Settings.ClientSecret, "(secret)")
		progress.Failure = fmt.Sprintf("the OpenADR poll failed: %.500s", cause)
	}
	_, err = c.saveProgress(ctx, state, progress)
	return err
}

// saveProgress returns the state with progress. It writes no log entry if nothing differs.
func (c *Client) saveProgress(ctx context.Context, state *snapshot, progress fleet.OpenADRProgress) (*snapshot, error) {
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

// fetchEvents updates progress.Events. isListed is nil if the list failed. An event that the list lacks is deleted
// only if the server confirms that by ID, because pages can shift between requests.
func (c *connection) fetchEvents(
	ctx context.Context, progress *fleet.OpenADRProgress, now fleet.UnixMilli,
) (isListed map[string]bool, failure error) {
	query := url.Values{"programID": {c.settings.ProgramID}, "active": {"true"}, "targets": c.settings.Targets}
	listed, err := listObjects[json.RawMessage](ctx, c, "/events", query)
	if err != nil {
		return nil, err
	}
	isListed = map[string]bool{}
	byteCount := 0
	for _, encoded := range listed {
		switch id := decodeHeader(encoded).ID; {
		case !objectIDPattern.MatchString(id):
			failure = fmt.Errorf("event ID %.128q is invalid", id)
		case byteCount+len(encoded) > maxEventBytes:
			failure = fmt.Errorf("event %q exceeds the limit of %d bytes for all events", id, maxEventBytes)
		default:
			byteCount += len(encoded)
			isListed[id] = true
			mergeEvent(progress, id, encoded, now)
		}
	}
	for _, saved := range slices.Clone(progress.Events) {
		if isListed[saved.ID] || saved.IsDeleted {
			continue
		}
		var encoded json.RawMessage
		err := c.sendRequest(ctx, http.MethodGet, "/events/"+saved.ID, nil, &encoded)
		switch {
		case errors.Is(err, statusError(http.StatusNotFound)):
			progress.Events[slices.Index(progress.Events, saved)].IsDeleted = true
		case err != nil:
			return nil, err
		default:
			mergeEvent(progress, saved.ID, encoded, now)
		}
	}
	return isListed, failure
}

type eventHeader struct {
	ID             string
	IntervalPeriod struct{ Start string }
	Intervals      [1]struct{ IntervalPeriod struct{ Start string } }
}

func decodeHeader(encoded []byte) (header eventHeader) {
	_ = json.Unmarshal(encoded, &header) // The ID is validated, and parseEvent reports any other error.
	return header
}

// mergeEvent appends a new or modified event. "Now" keeps its meaning unless the modification changes the start.
func mergeEvent(progress *fleet.OpenADRProgress, id string, encoded []byte, now fleet.UnixMilli) {
	merged := fleet.OpenADREvent{ID: id, JSON: strings.ToValidUTF8(string(encoded), "?"), ReceivedAt: now}
	index := slices.IndexFunc(progress.Events, func(saved fleet.OpenADREvent) bool { return saved.ID == id })
	if index >= 0 {
		saved := progress.Events[index]
		if saved.JSON == merged.JSON && !saved.IsDeleted {
			return
		}
		if decodeHeader([]byte(saved.JSON)) == decodeHeader(encoded) {
			merged.ReceivedAt = saved.ReceivedAt
		}
		progress.Events = slices.Delete(progress.Events, index, index+1)
	}
	progress.Events = append(progress.Events, merged)
}

// applyEvent validates a new or modified event and saves its prices in every region.
func (c *Client) applyEvent(ctx context.Context, state *snapshot, saved *fleet.OpenADREvent) error {
	if saved.IsApplied {
		return nil
	}
	parsed, problem := parseEvent(*saved, state.Settings.Mappings)
	for action, market := range marketsByAction {
		if len(parsed.segments[action]) == 0 {
			continue
		}
		update, err := convertPrices(parsed.segments[action])
		if err != nil {
			problem = err
			continue
		}
		update.Market = market
		for index, region := range state.regions {
			update.Region = region
			err := c.submitChange(ctx, fleet.Change{
				Key:       fmt.Sprintf("openadr-%s-%d-%d-%s", action, state.Progress.Revision, index, saved.ID),
				Economics: &fleet.EconomicsUpdate{SetPrices: new(update)},
			})
			if refusal, isRefused := errors.AsType[refusalError](err); isRefused {
				problem = refusal
			} else if err != nil {
				return err
			}
		}
	}
	_, reportProblem := parsed.listReportMappings(state.Settings.Mappings)
	saved.IsApplied, saved.Problem = true, ""
	if err := cmp.Or(problem, reportProblem); err != nil {
		saved.Problem = fmt.Sprintf("%.500s", err)
	}
	return nil
}

// reportEvent sends the event's report if it is due. isPending is set while the event has work left.
func (c *Client) reportEvent(ctx context.Context, state *snapshot, saved *fleet.OpenADREvent) (bool, error) {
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
