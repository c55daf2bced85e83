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
	byteCount, needsProgram := 0, false
	for _, received := range listed {
		switch {
		case isListed[received.ID]:
		case !objectIDPattern.MatchString(received.ID):
			failure = cmp.Or(failure, fmt.Errorf("event ID %.128q is invalid", received.ID))
		case byteCount+len(received.JSON) > maxEventBytes:
			failure = cmp.Or[error](failure, eventSizeError(received.ID))
		default:
			byteCount += len(received.JSON)
			isListed[received.ID] = true
			if c.isRecovered && findLatestVersion(progress.Events, received.ID) < 0 {
				c.restoreReceipt(ctx, &received)
			}
			if c.mergeEvent(progress, received) && hasUnknownUnits(received, c.settings.Mappings, nil) {
				needsProgram = true
			}
		}
	}
	savedCount := len(progress.Events)
	scanErr := c.mergeScannedPage(progress, isListed, now)
	needsProgram = needsProgram || slices.ContainsFunc(progress.Events[savedCount:],
		func(scanned openadrstate.Event) bool { return hasUnknownUnits(scanned, c.settings.Mappings, nil) })
	awaitsProgram := func(saved openadrstate.Event) bool { return saved.AwaitsProgram && !saved.IsDeleted }
	hasEvents := len(isListed) > 0 || needsProgram ||
		listErr == nil && slices.ContainsFunc(progress.Events, awaitsProgram)
	if slices.ContainsFunc(progress.Events, c.lacksUnits) && hasEvents && c.token != nil {
		earlierUnits := progress.ProgramUnits
		failure = cmp.Or(failure, c.fetchProgramUnits(ctx, progress, needsProgram))
		c.markCorrectedEvents(progress, earlierUnits)
	} else {
		c.programResponses, c.programFailure = nil, nil // They would be out of date for a later event.
	}
	if _, isOverLimit := errors.AsType[eventSizeError](listErr); listErr != nil && !isOverLimit {
		return nil, listErr
	}
	failure = cmp.Or(listErr, failure, c.confirmUnlistedEvents(ctx, progress, isListed, now), scanErr)
	if failure == nil {
		c.confirmEndedEvent(ctx, progress, isListed)
	}
	return isListed, failure
}

// markCorrectedEvents applies again the events that only the program's earlier units made invalid.
func (c *connection) markCorrectedEvents(progress *openadrstate.Progress, earlierUnits []openadrstate.PayloadUnits) {
	if slices.Equal(earlierUnits, progress.ProgramUnits) {
		return
	}
	for index, saved := range progress.Events {
		if _, err := parseEvent(saved, c.settings.Mappings, earlierUnits...); err != nil && !saved.IsDeleted {
			progress.Events[index].IsApplied = false
		}
	}
}

// eventSizeError is the ID of an event that is not saved.
type eventSizeError string

func (e eventSizeError) Error() string {
	return fmt.Sprintf("event %.128q exceeds the limit of %d bytes for all events", string(e), maxEventBytes)
}

// confirmUnlistedEvents requests the saved events that the list lacked, and adds those that still exist to isListed.
// An ended one matters only while it could start again or awaits its report, and for at most retentionTime.
func (c *connection) confirmUnlistedEvents(
	ctx context.Context, progress *openadrstate.Progress, isListed map[string]bool, now fleet.UnixMilli,
) (failure error) {
	earlier := c.unlistedSince
	c.unlistedSince = map[string]fleet.UnixMilli{}
	for _, saved := range slices.Clone(progress.Events) {
		if isListed[saved.ID] || saved.IsDeleted {
			continue
		}
		parsed, _ := parseEvent(saved, nil) // Only the times matter.
		hasEnded := parsed.end != 0 && parsed.end <= now
		if hasEnded {
			since := cmp.Or(earlier[saved.ID], now)
			c.unlistedSince[saved.ID] = since
			if !saved.AwaitsReport && (!parsed.startsOnReceipt || since.Add(retentionTime) <= now) {
				continue
			}
		}
		switch encoded, err := c.fetchEvent(ctx, saved.ID); {
		case errors.Is(err, statusError(http.StatusNotFound)) || err == nil && !isFollowed(&c.settings, encoded):
			markDeleted(&progress.Events[findLatestVersion(progress.Events, saved.ID)])
			continue
		case err == nil:
			c.mergeEvent(progress, newReceivedEvent(saved.ID, encoded, now))
		case !hasEnded:
			failure = cmp.Or(failure, err)
		}
		isListed[saved.ID] = true
	}
	return failure
}

func (c *connection) fetchEvent(ctx context.Context, id string) (encoded json.RawMessage, _ error) {
	path := "/events/" + id
	if err := c.sendRequest(ctx, http.MethodGet, path, nil, decodeInto(&encoded)); err != nil {
		return nil, err
	}
	if actual := decodeHeader(encoded).ID; actual != id {
		return nil, fmt.Errorf("GET %s: the response has the ID %.128q", path, actual)
	}
	if len(encoded) > maxEventBytes {
		return nil, eventSizeError(id)
	}
	return encoded, nil
}

// listEvents returns the fleet's active events that have not expired, with those of standby calls first. With an error
// it returns those that it has received. A server may ignore the filter for active events.
func (c *connection) listEvents(ctx context.Context, now fleet.UnixMilli) ([]openadrstate.Event, error) {
	var calls, others eventList
	var sizeErr error
	addEvent := func(encoded []byte) {
		switch received, parsed, isRelevant := c.parseListedEvent(encoded, now); {
		case !isRelevant:
		case len(parsed.segments[client.OpenADRStandbyCall]) > 0 && now < parsed.end:
			sizeErr = cmp.Or(sizeErr, calls.addEvent(received))
		default:
			sizeErr = cmp.Or(sizeErr, others.addEvent(received))
		}
	}
	var err error
	for _, query := range c.listEventQueries() {
		query.Set("active", "true")
		err = cmp.Or(err, c.visitObjects(ctx, "/events", query, addEvent))
	}
	return append(calls.events, others.events...), cmp.Or(err, sizeErr)
}

// listEventQueries returns the queries for the fleet's events. A server answers one for targets without the events for
// the whole program.
func (c *connection) listEventQueries() (queries []url.Values) {
	for _, targets := range slices.CompactFunc([][]string{c.settings.Targets, nil}, slices.Equal) {
		queries = append(queries, url.Values{"programID": {c.settings.ProgramID}, "targets": targets})
	}
	return queries
}

// parseListedEvent sets isRelevant for an event of the fleet that has not expired.
func (c *connection) parseListedEvent(
	encoded []byte, now fleet.UnixMilli,
) (received openadrstate.Event, parsed parsedEvent, isRelevant bool) {
	received = newReceivedEvent(decodeHeader(encoded).ID, encoded, now)
	parsed, _ = parseEvent(received, c.settings.Mappings) // PollServer reports the error.
	return received, parsed, !parsed.hasExpired(now) && isFollowed(&c.settings, encoded)
}

// eventList holds events with distinct IDs, of at most maxEventBytes in total.
type eventList struct {
	events    []openadrstate.Event
	byteCount int
}

func (l *eventList) addEvent(received openadrstate.Event) error {
	switch {
	case findLatestVersion(l.events, received.ID) >= 0:
	case l.byteCount+len(received.JSON) > maxEventBytes:
		return eventSizeError(received.ID)
	default:
		l.events, l.byteCount = append(l.events, received), l.byteCount+len(received.JSON)
	}
	return nil
}

// isFollowed is false if the event names another program, or names targets and settings have only others.
func isFollowed(settings *openadrstate.Settings, encoded []byte) bool {
	var header struct {
		ProgramID string
		Targets   []string
	}
	_ = json.Unmarshal(encoded, &header) // An invalid field excludes nothing.
	if header.ProgramID != "" && !strings.EqualFold(header.ProgramID, settings.ProgramID) {
		return false
	}
	return len(header.Targets) == 0 || len(settings.Targets) == 0 ||
		slices.ContainsFunc(header.Targets, func(name string) bool { return slices.Contains(settings.Targets, name) })
}

type eventHeader struct {
	ID, CreatedDateTime string
	IntervalPeriod      struct{ Start string }
	Intervals           [1]struct{ IntervalPeriod struct{ Start string } }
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
func (c *connection) mergeEvent(progress *openadrstate.Progress, received openadrstate.Event) (isAppended bool) {
	now := received.ReceivedAt
	var earlier parsedEvent
	received.AwaitsProgram = true
	if index := findLatestVersion(progress.Events, received.ID); index >= 0 {
		saved := &progress.Events[index]
		if saved.JSON == received.JSON && !saved.IsDeleted {
			return false
		}
		if decodeHeader([]byte(saved.JSON)) == decodeHeader([]byte(received.JSON)) {
			received.ReceivedAt, received.MayRepeat = saved.ReceivedAt, saved.MayRepeat
		}
		received.ReceiptShift = saved.ReceiptShift // The references of all versions must be comparable.
		received.OutrankedUntil = saved.OutrankedUntil
		received.AwaitsReport, received.ReportSentAt = saved.AwaitsReport, saved.ReportSentAt
		received.MissedUntil, received.AwaitsProgram = saved.MissedUntil, saved.AwaitsProgram || saved.IsDeleted
		earlier, _ = parseEvent(*saved, c.settings.Mappings, progress.ProgramUnits...)
		for direction, action := range limitActions {
			received.FormerLimits[direction] = c.savesFormerLimits && !saved.IsDeleted &&
				(saved.FormerLimits[direction] || len(earlier.segments[action]) > 0 || earlier.failures[action] != nil)
		}
		markDeleted(saved)
	}
	parsed, _ := parseEvent(received, c.settings.Mappings) // PollServer reports the error.
	received.StartsOnReceipt = parsed.startsOnReceipt
	for _, part := range parsed.listEndedSegments(client.OpenADRStandbyCall, now) {
		wasAnnounced := slices.ContainsFunc(earlier.segments[client.OpenADRStandbyCall], func(other segment) bool {
			return other.requestsPower() && other.start < part.end && part.start < other.end
		})
		if part.requestsPower() && !wasAnnounced && !received.IsReported {
			received.MissedUntil = max(received.MissedUntil, part.end)
		}
	}
	received.AwaitsProgram = received.AwaitsProgram &&
		hasUnknownUnits(received, c.settings.Mappings, progress.ProgramUnits)
	progress.Events = append(progress.Events, received)
	return true
}
