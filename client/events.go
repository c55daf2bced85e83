package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tmaxmax/go-sse"
)

// The names of the events of /v1/events.
const (
	EventReady  = "ready"
	EventChange = "change"
	EventAlarms = "alarms"
	EventTotals = "totals"
)

const (
	// eventTimeout is the silence after which a stream counts as lost. A node writes at least every 2 s.
	eventTimeout = 6 * time.Second
	maxEventSize = 64 << 20
)

// SavedChange names a change that a majority has saved.
type SavedChange struct {
	Cursor     string    `json:"cursor" doc:"The position after this change."`
	Version    Version   `json:"version"`
	Time       time.Time `json:"time"`
	Operation  string    `json:"operation" doc:"As in the audit log, such as place_order."`
	Actor      string    `json:"actor" doc:"The token's name."`
	Key        string    `json:"idempotency_key,omitempty" doc:"A trader sees only its own."`
	OrderID    uint64    `json:"order_id,omitempty"`
	ScheduleID uint64    `json:"schedule_id,omitempty"`
	AwardID    uint64    `json:"award_id,omitempty"`
	CallID     uint64    `json:"call_id,omitempty"`
	RaiseID    uint64    `json:"raise_id,omitempty"`
	StopID     uint64    `json:"stop_id,omitempty"`
	Limit      string    `json:"limit,omitempty" doc:"The name of the limit that the change set or removed."`
	SiteCount  int       `json:"site_count,omitempty" doc:"Sites whose registration, floors or credentials changed."`
	SiteIDs    []string  `json:"site_ids,omitempty" doc:"The first 100 of them."`
}

// ChangePage holds saved changes, oldest first.
type ChangePage struct {
	Changes    []SavedChange `json:"changes"`
	NextCursor string        `json:"next_cursor"`
	HasMore    bool          `json:"has_more" doc:"Further changes are already saved."`
}

// TotalsEvent is the part of a FleetStatus that describes the power and the energy of each scope.
type TotalsEvent struct {
	Time time.Time `json:"time"`
	// Fleet has no name.
	Fleet   Region   `json:"fleet"`
	Regions []Region `json:"regions"`
	Claims  []Claim  `json:"claims"`
	Target  *Watts   `json:"target_w,omitempty"`
}

// Event is one event of WatchEvents. At most the field for its Name is set.
type Event struct {
	Name string `json:"event"`
	// Cursor resumes a stream after this event.
	Cursor string       `json:"cursor"`
	Change *SavedChange `json:"change,omitempty"`
	Alarms *AlarmList   `json:"alarms,omitempty"`
	Totals *TotalsEvent `json:"totals,omitempty"`
}

// ListChanges returns the changes after cursor. Without a cursor it returns none, and the present position.
func (c *Client) ListChanges(ctx context.Context, cursor string) (ChangePage, error) {
	return getResource[ChangePage](ctx, c, "/v1/changes", parameters{"cursor": cursor})
}

// WatchEvents passes each event after cursor, or from now on if that is empty, to handle. It resumes on another node
// without missing a saved change. It returns when ctx ends, handle fails, the center refuses the token or the cursor
// (CodeCursorExpired), or no node has sent a first event within Config.Timeout.
func (c *Client) WatchEvents(ctx context.Context, cursor string, handle func(Event) error) error {
	watch := eventWatch{cursor: cursor, handle: handle}
	for deadline := time.Now().Add(c.timeout); ; {
		var failures []error
		for _, endpoint := range c.endpoints {
			isFinal, err := watch.readStream(ctx, c, endpoint)
			if ctx.Err() != nil {
				return ctx.Err()
			} else if isFinal {
				return err
			}
			failures = append(failures, fmt.Errorf("endpoint %s: %w", endpoint, err))
		}
		if !watch.hasEvent && time.Now().After(deadline) {
			return errors.Join(failures...)
		}
		select {
		case <-ctx.Done():
		case <-time.After(downloadRetryDelay):
		}
	}
}

type eventWatch struct {
	cursor   string
	handle   func(Event) error
	hasEvent bool
}

// readStream always returns an error. isFinal means that no other node would continue.
func (w *eventWatch) readStream(ctx context.Context, c *Client, endpoint string) (isFinal bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The transport's read timeout starts only once the connection is open.
	dialTimer := time.AfterFunc(eventTimeout, cancel)
	response, err := c.sendHTTPRequest(ctx, c.newDownloadTransport(eventTimeout), endpoint,
		request{method: http.MethodGet, path: "/v1/events", lastEventID: w.cursor})
	dialTimer.Stop()
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode < http.StatusInternalServerError, ParseError(response.StatusCode, body)
	}
	for received, err := range sse.Read(response.Body, &sse.ReadConfig{MaxEventSize: maxEventSize}) {
		if err != nil {
			return false, err
		}
		event := Event{Name: received.Type, Cursor: received.LastEventID}
		targets := map[string]any{EventChange: &event.Change, EventAlarms: &event.Alarms, EventTotals: &event.Totals}
		if target := targets[event.Name]; target != nil {
			err = json.Unmarshal([]byte(received.Data), target)
		}
		if err == nil {
			w.cursor, w.hasEvent, err = event.Cursor, true, w.handle(event)
		}
		if err != nil {
			return true, err
		}
	}
	return false, io.ErrUnexpectedEOF
}
