package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

// maxEventBytes bounds the JSON of the listed events, which one log entry holds.
const maxEventBytes = 512 << 10

var objectIDPattern = regexp.MustCompile(`^[a-zA-Z0-9_-]{1,128}$`)

// fetchEvents updates progress.Events. isListed is nil if the list failed. An event that the list lacks is deleted
// only if the server confirms that by ID, because pages can shift between requests.
func (c *connection) fetchEvents(
	ctx context.Context, progress *openadrstate.Progress, now fleet.UnixMilli,
) (isListed map[string]bool, failure error) {
	listed, listErr := c.listEvents(ctx, now)
	isListed = map[string]bool{}
	byteCount := 0
	for _, received := range listed {
		switch {
		case isListed[received.ID]:
		case !objectIDPattern.MatchString(received.ID):
			failure = errors.Join(failure, fmt.Errorf("event ID %.128q is invalid", received.ID))
		case byteCount+len(received.JSON) > maxEventBytes:
			failure = cmp.Or(failure,
				fmt.Errorf("event %q exceeds the limit of %d bytes for all events", received.ID, maxEventBytes))
		default:
			byteCount += len(received.JSON)
			isListed[received.ID] = true
			mergeEvent(progress, received)
		}
	}
	if listErr != nil {
		return nil, listErr
	}
	for _, saved := range slices.Clone(progress.Events) {
		parsed, _ := parseEvent(saved, nil) // Only the end matters.
		if isListed[saved.ID] || saved.IsDeleted || parsed.end != 0 && parsed.end <= now {
			continue
		}
		var encoded json.RawMessage
		err := c.sendRequest(ctx, http.MethodGet, "/events/"+saved.ID, nil, &encoded)
		switch {
		case errors.Is(err, statusError(http.StatusNotFound)) || err == nil && !c.isTargeted(encoded):
			markDeleted(&progress.Events[findLatestVersion(progress.Events, saved.ID)])
		case err != nil:
			failure = cmp.Or(failure, err)
			isListed[saved.ID] = true
		default:
			mergeEvent(progress, newReceivedEvent(saved.ID, encoded, now))
			isListed[saved.ID] = true
		}
	}
	return isListed, failure
}

// listEvents returns the fleet's events that have not expired, with those of standby calls first. With an error it
// returns those that it has received. A server answers a query for targets without the events for the whole program,
// and may ignore the filter for active events.
func (c *connection) listEvents(ctx context.Context, now fleet.UnixMilli) (_ []openadrstate.Event, err error) {
	var calls, others []openadrstate.Event
	addEvent := func(encoded json.RawMessage) {
		received := newReceivedEvent(decodeHeader(encoded).ID, encoded, now)
		parsed, _ := parseEvent(received, c.settings.Mappings) // PollServer reports the error.
		switch {
		case parsed.hasExpired(now) || !c.isTargeted(encoded):
		case len(parsed.segments[client.OpenADRStandbyCall]) > 0 && now < parsed.end:
			calls = append(calls, received)
		default:
			others = append(others, received)
		}
	}
	for _, targets := range slices.CompactFunc([][]string{c.settings.Targets, nil}, slices.Equal) {
		query := url.Values{"programID": {c.settings.ProgramID}, "active": {"true"}, "targets": targets}
		err = cmp.Or(err, visitObjects(ctx, c, "/events", query, addEvent))
	}
	return append(calls, others...), err
}

// isTargeted is false if the event names targets, and the fleet has only others.
func (c *connection) isTargeted(encoded []byte) bool {
	var header struct{ Targets []string }
	if json.Unmarshal(encoded, &header) != nil || len(header.Targets) == 0 || len(c.settings.Targets) == 0 {
		return true
	}
	return slices.ContainsFunc(header.Targets,
		func(name string) bool { return slices.Contains(c.settings.Targets, name) })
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

func newReceivedEvent(id string, encoded []byte, now fleet.UnixMilli) openadrstate.Event {
	return openadrstate.Event{ID: id, JSON: strings.ToValidUTF8(string(encoded), "?"), ReceivedAt: now}
}

// findLatestVersion returns the index of the last event with the given ID, or -1.
func findLatestVersion(events []openadrstate.Event, id string) int {
	index := len(events) - 1
	for index >= 0 && events[index].ID != id {
		index--
	}
	return index
}

func markDeleted(saved *openadrstate.Event) { saved.IsDeleted, saved.IsApplied = true, false }

// mergeEvent appends a new or modified event. The earlier version stays as a deleted event until its prices are
// removed. "Now" keeps its meaning unless the modification changes the start.
func mergeEvent(progress *openadrstate.Progress, received openadrstate.Event) {
	if index := findLatestVersion(progress.Events, received.ID); index >= 0 {
		saved := &progress.Events[index]
		if saved.JSON == received.JSON && !saved.IsDeleted {
			return
		}
		if decodeHeader([]byte(saved.JSON)) == decodeHeader([]byte(received.JSON)) {
			received.ReceivedAt = saved.ReceivedAt
		}
		markDeleted(saved)
	}
	progress.Events = append(progress.Events, received)
}
