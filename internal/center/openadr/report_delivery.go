package openadr

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

const (
	// reportNamePrefix identifies, with the event ID and the client name, the reports of an event.
	reportNamePrefix = "delivered-energy"
	// reportRetryDelay is the time for which a server may still store a report whose request had no answer.
	reportRetryDelay = 2 * time.Minute
	// receiptLookupTimeout bounds the time by which restoreReceipt delays a call.
	receiptLookupTimeout = 2 * time.Second
)

// reportEvent sends the event's report if it is due, and notes the outcome in saved. isPending is set while the event
// has work left.
func (c *Client) reportEvent(
	ctx context.Context, state *snapshot, event *savedEvent, saved *openadrstate.Event,
) (isPending bool, err error) {
	outgoing, isPending := state.buildReport(event)
	if outgoing != nil {
		err = c.deliverReport(ctx, state, outgoing, saved)
		saved.IsReported, isPending = err == nil, err != nil
		if errors.Is(err, errReportPending) {
			err = c.connection.reportFailures[saved.ID] // The alarm lasts until a request succeeds.
		}
		c.connection.reportFailures[saved.ID] = err
		status, _ := errors.AsType[statusError](err)
		finalStatuses := []statusError{
			http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusConflict, http.StatusGone,
		}
		if saved.IsDeleted && slices.Contains(finalStatuses, status) {
			isPending, err = false, nil // The server accepts no report for an event that it has deleted.
		}
	}
	saved.AwaitsReport = isPending && len(event.ReportDescriptors) > 0
	return isPending, err
}

// deliverReport sends the intervals that the server lacks, because a server stores a repeated report twice. It returns
// errReportPending while a request has no answer, and a later poll continues there.
func (c *Client) deliverReport(
	ctx context.Context,
	state *snapshot,
	outgoing *report,
	saved *openadrstate.Event,
) error {
	delivery := c.connection.getReportDelivery(ctx, outgoing)
	if !delivery.isPosted {
		if err := c.connection.waitForReport(delivery); err != nil {
			return err
		}
		if len(delivery.missing.Resources[0].Intervals) == 0 {
			saved.ReportSentAt = 0
			return nil
		}
		if err := c.postReport(ctx, state, delivery, saved); err != nil {
			return err
		}
	}
	err := c.connection.waitForReport(delivery)
	status, isAnswered := errors.AsType[statusError](err)
	if err == nil || isAnswered && status != http.StatusBadGateway && status != http.StatusGatewayTimeout {
		saved.ReportSentAt = 0
	}
	return err
}

// postReport starts the request that sends the missing intervals of delivery.
func (c *Client) postReport(
	ctx context.Context, state *snapshot, delivery *reportDelivery, saved *openadrstate.Event,
) error {
	if retryAt := saved.ReportSentAt.Add(reportRetryDelay); state.now < retryAt {
		return fmt.Errorf("the report of event %q had no answer, and is not repeated before %s",
			saved.ID, retryAt.FormatRFC3339())
	}
	// Some servers require a name that no other report has.
	outgoing := &delivery.missing
	start := outgoing.Resources[0].Intervals[0].Period.Start
	digest := sha256.Sum256(fmt.Append(nil, outgoing.EventID, "/", outgoing.ClientName, "/", start))
	outgoing.ReportName = fmt.Sprintf("%s-%x", reportNamePrefix, digest[:8])
	body, err := json.Marshal(outgoing)
	if err != nil {
		return err
	}
	if c.saveReportAttempt(ctx, state, saved) != nil {
		return errSuperseded
	}
	delivery.isPosted = true
	c.connection.startReportRequest(delivery, func(copied *connection) error {
		return copied.sendRequest(ctx, http.MethodPost, "/reports", body, decodeInto(&struct{}{}))
	})
	return nil
}

// saveReportAttempt lets the next leader wait for a request that is about to be sent, and keeps a deposed leader from
// sending it. It updates state.Progress.
func (c *Client) saveReportAttempt(ctx context.Context, state *snapshot, saved *openadrstate.Event) error {
	if err := c.backend.WaitForRead(ctx); err != nil {
		return err
	}
	present := c.readSnapshot() // The poll may have taken long.
	if present == nil {
		return errSuperseded
	}
	progress := state.Progress
	progress.Events = slices.Clone(progress.Events)
	progress.Events[findLatestVersion(progress.Events, saved.ID)].ReportSentAt = present.now
	updated, err := c.saveProgress(ctx, state, progress)
	if err != nil {
		return err
	}
	state.Progress, saved.ReportSentAt = updated.Progress, present.now
	return nil
}

// visitStoredReports calls visit with the interval starts, in Unix seconds, of each of the client's reports for an event.
func (c *connection) visitStoredReports(ctx context.Context, eventID string, visit func(starts []int64)) error {
	query := url.Values{"eventID": {eventID}, "clientName": {c.settings.ClientName}}
	return c.visitObjects(ctx, "/reports", query, func(encoded []byte) {
		var stored report
		_ = json.Unmarshal(encoded, &stored) // A field of another type stays empty.
		isOwn := stored.EventID == eventID && stored.ClientName == c.settings.ClientName
		if !isOwn || !strings.HasPrefix(stored.ReportName, reportNamePrefix) {
			return
		}
		var starts []int64
		for _, current := range stored.Resources {
			for _, part := range current.Intervals {
				starts = append(starts, part.getStartSecond())
			}
		}
		visit(starts)
	})
}

// removeStoredIntervals removes the intervals of outgoing whose start is in a report that the server has.
func (c *connection) removeStoredIntervals(ctx context.Context, outgoing *report) error {
	intervals := &outgoing.Resources[0].Intervals
	return c.visitStoredReports(ctx, outgoing.EventID, func(starts []int64) {
		slices.Sort(starts)
		*intervals = slices.DeleteFunc(*intervals, func(part interval) bool {
			_, isStored := slices.BinarySearch(starts, part.getStartSecond())
			return isStored || len(starts) == 0 // A report that is listed without its intervals may hold all of them.
		})
	})
}

// restoreReceipt dates back a new event that starts "now", if the server has a report for its present version. A
// recovery has then lost the event, which must not run again. After any failure the event counts as new.
func (c *connection) restoreReceipt(ctx context.Context, received *openadrstate.Event) {
	parsed, _ := parseEvent(*received, c.settings.Mappings) // PollServer reports the error.
	segments := parsed.segments[client.OpenADRStandbyCall]
	first := slices.IndexFunc(segments, segment.requestsPower)
	modifiedAt, err := time.Parse(time.RFC3339, parsed.ModificationDateTime)
	if !parsed.startsOnReceipt || first < 0 || len(parsed.ReportDescriptors) == 0 || err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, receiptLookupTimeout)
	defer cancel()
	callOffset := segments[first].start - received.ReceivedAt
	_ = c.visitStoredReports(ctx, received.ID, func(starts []int64) {
		for _, start := range starts {
			if start >= modifiedAt.Unix() {
				received.ReceivedAt = min(received.ReceivedAt, fleet.UnixMilli(start*1000)-callOffset)
				received.IsReported = true
			}
		}
	})
}

func (i interval) getStartSecond() int64 {
	start, _ := time.Parse(time.RFC3339, i.Period.Start) // An invalid time matches no call.
	return start.Unix()
}
