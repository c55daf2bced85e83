package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"zephra.example/zephra/client"
)

const (
	eventsPath      = "/v1/events"
	eventsOperation = "watch-events"
	eventsMediaType = "text/event-stream"
	// A stream asks the leader for changes at changePollInterval, and for totals and alarms at totalsInterval.
	changePollInterval = 200 * time.Millisecond
	totalsInterval     = 2 * time.Second
	// eventWriteTimeout is the time after which a reader that accepts no data is disconnected.
	eventWriteTimeout = 10 * time.Second
	// maxStreamCount and maxTokenStreamCount bound the streams of one node.
	maxStreamCount      = 64
	maxTokenStreamCount = 16
)

func (s *Server) registerEvents(api huma.API) {
	registerOperation(api, http.MethodGet, changesPath, "list-changes", "Saved changes after a cursor", s.listChanges)
	api.OpenAPI().AddOperation(&huma.Operation{
		Method: http.MethodGet, Path: eventsPath, OperationID: eventsOperation,
		Summary: "Stream saved changes, alarms and totals as server-sent events",
		Responses: map[string]*huma.Response{
			"200": {Description: "OK", Content: map[string]*huma.MediaType{eventsMediaType: {}}},
		},
	})
}

// eventStream answers one request. It reads from the leader with the request's token, so it survives an election, ends
// with the token, and buffers at most one page.
type eventStream struct {
	server  *Server
	request *http.Request
	writer  http.ResponseWriter
	cursor  string
	// paddingCount is the streamPadding.requestCount that the stream has served.
	paddingCount uint64
}

type namedEvent struct {
	name string
	data any
}

func (s *Server) serveEvents(writer http.ResponseWriter, request *http.Request, actor string) {
	for _, limit := range []struct {
		actor string
		count int64
	}{{actor, maxTokenStreamCount}, {"", maxStreamCount}} {
		slots := s.reads.getSlots(readQueue{eventsOperation, limit.actor}, limit.count)
		if !slots.TryAcquire(1) {
			s.padding.requestPadding()
			refuseRequest(writer, request, newRefusal(
				client.CodeOverloaded,
				"node %d serves at most %d streams, and %d for one token",
				s.node.ID,
				maxStreamCount,
				maxTokenStreamCount,
			))
			return
		}
		defer slots.Release(1)
	}
	ctx, cancel := context.WithCancel(context.WithValue(request.Context(), actorKey{}, actor))
	defer cancel()
	stream := eventStream{server: s, request: request.WithContext(ctx), writer: writer}
	stream.paddingCount = s.padding.requestCount.Load()
	stream.cursor = cmp.Or(request.Header.Get("Last-Event-ID"), request.URL.Query().Get("cursor"))
	page, failure := stream.readChanges()
	if failure != nil {
		refuseRequest(writer, request, failure)
		return
	}
	writer.Header().Set("Content-Type", eventsMediaType)
	writer.Header().Set("X-Accel-Buffering", "no") // By default, nginx forwards only full buffers.
	stream.cursor = cmp.Or(stream.cursor, page.NextCursor)
	if http.NewResponseController(writer).SetReadDeadline(time.Time{}) == nil {
		_ = stream.writeEvents(page) // The client's next request learns the cause of a lasting failure.
	}
}

// refuseRequest is writeError, except for a temporary failure of an EventSource's request. That client never reconnects
// after a status other than 200, so it gets a stream that ends after a comment with the failure.
func refuseRequest(writer http.ResponseWriter, request *http.Request, failure *client.Error) {
	isEventSource := request.Method == http.MethodGet && request.URL.Path == eventsPath &&
		strings.Contains(request.Header.Get("Accept"), eventsMediaType)
	if !isEventSource || failure.Status < http.StatusInternalServerError {
		writeError(writer, failure)
		return
	}
	writer.Header().Set("Content-Type", eventsMediaType)
	// No empty line follows, because that would dispatch an event without an ID, and so could reset Last-Event-ID.
	_, _ = writer.Write([]byte(": "))
	_ = json.NewEncoder(writer).Encode(failure)
}

// readResource decodes the leader's answer to a GET request.
func (e *eventStream) readResource(target url.URL, result any) *client.Error {
	ctx, cancel := context.WithTimeout(e.request.Context(), requestTimeout)
	defer cancel()
	request := e.request.Clone(ctx)
	request.URL = &target
	if _, failure := e.server.authenticateRequest(
		request.Clone(ctx),
	); failure != nil { // The read must be linearizable.
		return failure
	}
	response, failure := e.server.routeToLeader(request, nil)
	if failure != nil {
		return failure
	}
	if err := json.Unmarshal(response, result); err != nil {
		return newRefusal(client.CodeInternal, "decode the leader's response to %s: %v", target.Path, err)
	}
	return nil
}

func (e *eventStream) readChanges() (page client.ChangePage, failure *client.Error) {
	failure = e.readResource(url.URL{Path: changesPath, RawQuery: url.Values{"cursor": {e.cursor}}.Encode()}, &page)
	return page, failure
}

// writeEvents starts with page, and returns when the client or the leader is lost.
func (e *eventStream) writeEvents(page client.ChangePage) error {
	summaries := make(chan namedEvent)
	go e.pollSummaries(summaries)
	polls, keepalives := time.Tick(changePollInterval), time.Tick(totalsInterval)
	err := e.writeEvent(namedEvent{client.EventReady, struct{}{}})
	for err == nil {
		for _, change := range page.Changes {
			e.cursor = change.Cursor
			if err := e.writeEvent(namedEvent{client.EventChange, change}); err != nil {
				return err
			}
		}
		e.cursor = page.NextCursor
		for isPollDue := page.HasMore; !isPollDue && err == nil; {
			select {
			case <-polls:
				isPollDue = true
			case <-keepalives:
				err = e.writeKeepalive()
			case event := <-summaries:
				err = e.writeEvent(event)
			case <-e.request.Context().Done():
				err = e.request.Context().Err()
			}
		}
		var failure *client.Error
		if page, failure = e.readChanges(); failure != nil {
			return failure
		}
	}
	return err
}

// pollSummaries runs beside the changes, because its reads pass over the fleet. It skips one that the leader sheds.
func (e *eventStream) pollSummaries(summaries chan<- namedEvent) {
	done := e.request.Context().Done()
	send := func(name string, data any) {
		select {
		case summaries <- namedEvent{name, data}:
		case <-done:
		}
	}
	var sentAlarms []client.Alarm
	for ticks := time.Tick(totalsInterval); ; {
		var alarms client.AlarmList
		if e.readResource(url.URL{Path: alarmsPath}, &alarms) == nil &&
			!reflect.DeepEqual(alarms.Alarms, sentAlarms) {
			sentAlarms = alarms.Alarms
			send(client.EventAlarms, alarms)
		}
		var status client.FleetStatus
		if e.readResource(url.URL{Path: fleetPath}, &status) == nil {
			send(client.EventTotals, client.TotalsEvent{
				Time:    status.Time,
				Fleet:   client.Region{Totals: status.Totals},
				Regions: status.Regions,
				Claims:  status.Claims,
				Target:  status.Target,
			})
		}
		select {
		case <-ticks:
		case <-done:
			return
		}
	}
}

// writeEvent relies on JSON having no line break, so no text of a user can end the event.
func (e *eventStream) writeEvent(event namedEvent) error {
	data, err := json.Marshal(event.data)
	if err != nil {
		return err
	}
	return e.writeText(fmt.Sprintf("id: %s\nevent: %s\ndata: %s\n\n", e.cursor, event.name, data))
}

func (e *eventStream) writeText(text string) error {
	controller := http.NewResponseController(e.writer)
	if err := controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout)); err != nil {
		return err
	}
	if _, err := e.writer.Write([]byte(text)); err != nil {
		return err
	}
	return controller.Flush()
}
