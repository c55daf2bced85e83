package openadr

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

const (
	// scanWaitTimeout bounds the time for which a poll waits for its page of the scan.
	scanWaitTimeout = time.Second
	// scanPausePollCount is the number of polls without a page after status 429.
	scanPausePollCount = 6
)

// endedEventScan finds the events that a server's filter for active ones omits. It cycles through the program's whole
// history at one page a poll, so that it neither delays a call nor exhausts a rate limit.
type endedEventScan struct {
	// pages is nil unless a page was requested and has not been merged.
	pages chan scannedPage
	// queryIndex and skipCount select the next page. firstID is that of the previous page's first object.
	queryIndex, skipCount int
	firstID               string
	pausedPollCount       int
}

type scannedPage struct {
	// ended omits an event that starts "now", which would run if it were received.
	ended       []openadrstate.Event
	objectCount int
	firstID     string
	err         error
}

// requestScanPage must be a poll's last request. pollFailure is the poll's own error, or nil.
func (c *connection) requestScanPage(ctx context.Context, now fleet.UnixMilli, pollFailure error) {
	scan := &c.scan
	if errors.Is(pollFailure, statusError(http.StatusTooManyRequests)) {
		scan.pausedPollCount = scanPausePollCount
	}
	if scan.pausedPollCount > 0 {
		scan.pausedPollCount--
		return
	}
	if scan.pages != nil || c.token == nil {
		return
	}
	copied, done := *c, make(chan struct{})
	pages := make(chan scannedPage, 1)
	scan.pages = pages
	go func() {
		defer close(done)
		pages <- copied.fetchScanPage(ctx, now)
	}()
	select {
	case <-done:
	case <-time.After(scanWaitTimeout):
	}
}

func (c *connection) fetchScanPage(ctx context.Context, now fleet.UnixMilli) (page scannedPage) {
	query, ended := c.listEventQueries()[c.scan.queryIndex], eventList{}
	query.Set("limit", strconv.Itoa(pageSize))
	query.Set("skip", strconv.Itoa(c.scan.skipCount))
	page.err = c.sendOnce(ctx, http.MethodGet, "/events?"+query.Encode(), nil, decodeArray(func(encoded []byte) {
		received, parsed, isRelevant := c.parseListedEvent(encoded, now)
		if page.objectCount++; page.objectCount == 1 {
			page.firstID = received.ID
		}
		if isRelevant && parsed.hasFixedEndBefore(now) && objectIDPattern.MatchString(received.ID) {
			_ = ended.addEvent(received) // mergeScannedPage could save no more than that limit either.
		}
	}))
	page.ended = ended.events
	return page
}

// mergeScannedPage adds the ended events of a page that has arrived to progress, unless the poll knows a newer state.
func (c *connection) mergeScannedPage(
	progress *openadrstate.Progress, isListed map[string]bool, now fleet.UnixMilli,
) (failure error) {
	if len(c.scan.pages) == 0 {
		return nil
	}
	page := <-c.scan.pages
	failure = c.advanceScan(&page)
	byteCount := 0
	for _, saved := range progress.Events {
		byteCount += len(saved.JSON)
	}
	for _, received := range page.ended {
		if index := findLatestVersion(progress.Events, received.ID); index >= 0 {
			saved := progress.Events[index]
			parsed, _ := parseEvent(saved, nil) // Only the times matter.
			if isListed[saved.ID] || !saved.IsDeleted && (saved.JSON == received.JSON || now < parsed.end) {
				continue
			}
		}
		if byteCount+len(received.JSON) > maxEventBytes {
			return eventSizeError(received.ID)
		}
		byteCount, received.ReceivedAt = byteCount+len(received.JSON), now
		c.mergeEvent(progress, received)
	}
	return failure
}

// confirmEndedEvent requests one of the unlisted events that have a problem, in rotation, so that a deletion clears its
// alarm. After confirmUnlistedEvents these have all ended. After a failure the event stays.
func (c *connection) confirmEndedEvent(ctx context.Context, progress *openadrstate.Progress, isListed map[string]bool) {
	var candidates []*openadrstate.Event
	for index, saved := range progress.Events {
		if saved.Problem != "" && !saved.IsDeleted && !isListed[saved.ID] {
			candidates = append(candidates, &progress.Events[index])
		}
	}
	if len(candidates) == 0 || c.scan.pausedPollCount > 0 || c.token == nil {
		return
	}
	c.confirmationCount++
	saved := candidates[c.confirmationCount%len(candidates)]
	ctx, cancel := context.WithTimeout(ctx, scanWaitTimeout)
	defer cancel()
	switch err := c.sendOnce(ctx, http.MethodGet, "/events/"+saved.ID, nil, decodeInto(&struct{}{})); {
	case errors.Is(err, statusError(http.StatusNotFound)):
		markDeleted(saved)
	case errors.Is(err, statusError(http.StatusTooManyRequests)):
		c.scan.pausedPollCount = scanPausePollCount
	}
}

// advanceScan selects the page after page, or the same one after an error.
func (c *connection) advanceScan(page *scannedPage) error {
	scan := &c.scan
	scan.pages = nil
	isPastEnd := scan.skipCount > 0 && errors.Is(page.err, statusError(http.StatusNotFound))
	switch {
	case errors.Is(page.err, statusError(http.StatusTooManyRequests)):
		scan.pausedPollCount = scanPausePollCount
	case errors.Is(page.err, errObjectTooLarge) && scan.skipCount < maxObjectCount:
		scan.skipCount += page.objectCount + 1
	case page.err != nil && !isPastEnd:
		return fmt.Errorf("list the ended events: %w", page.err)
	case page.objectCount == 0 || page.firstID == scan.firstID:
		*scan = endedEventScan{queryIndex: (scan.queryIndex + 1) % len(c.listEventQueries())}
	default:
		scan.skipCount, scan.firstID = scan.skipCount+page.objectCount, page.firstID
	}
	return nil
}

// hasFixedEndBefore reports whether the event has ended by now, and would not start again if it were received.
func (e *parsedEvent) hasFixedEndBefore(now fleet.UnixMilli) bool {
	return e.end != 0 && e.end <= now && !e.startsOnReceipt
}
