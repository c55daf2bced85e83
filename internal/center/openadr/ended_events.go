package openadr

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/openadrstate"
)

const (
	// scanWaitTimeout bounds the time for which a poll waits for the scan that it has started.
	scanWaitTimeout = time.Second
	scanTimeout     = 10 * time.Minute
	// A scan that took over scanWaitTimeout is followed by a pause of scanPauseFactor times its duration.
	scanPauseFactor = 10
)

// endedEventScan finds the events that a server's filter for active ones omits. It must read the program's whole
// history for that, so it runs beside the polls.
type endedEventScan struct {
	// results is nil unless a scan is running.
	results <-chan scanResult
	latest  scanResult
	// isActive holds the IDs that the polls have listed since the running scan started. It may have older versions.
	isActive map[string]bool
}

type scanResult struct {
	events      []openadrstate.Event
	err         error
	nextStartAt time.Time
}

// listEndedEvents returns the events of the latest scan that no poll has listed since. active are this poll's events.
func (c *connection) listEndedEvents(
	ctx context.Context, active []openadrstate.Event, now fleet.UnixMilli, mayStartScan bool,
) ([]openadrstate.Event, error) {
	scan := &c.scan
	if mayStartScan && scan.results == nil && !time.Now().Before(scan.latest.nextStartAt) {
		scan.results, scan.isActive = c.startScan(ctx, now), map[string]bool{}
		select {
		case scan.latest = <-scan.results:
			scan.results = nil
		case <-time.After(scanWaitTimeout):
		}
	} else if len(scan.results) > 0 {
		scan.latest, scan.results = <-scan.results, nil
	}
	for _, event := range active {
		scan.isActive[event.ID] = true
	}
	scan.latest.events = slices.DeleteFunc(scan.latest.events,
		func(event openadrstate.Event) bool { return scan.isActive[event.ID] })
	return scan.latest.events, scan.latest.err
}

// startScan runs on a copy of c. It omits an event that starts "now", which would run if it were received. After an
// error it keeps the earlier events that it has not reached.
func (c *connection) startScan(ctx context.Context, now fleet.UnixMilli) <-chan scanResult {
	copied, earlier, results := *c, slices.Clone(c.scan.latest.events), make(chan scanResult, 1)
	go func() {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(ctx, scanTimeout)
		defer cancel()
		var ended eventList
		var sizeErr error
		err := copied.visitEvents(ctx, false, now, func(received openadrstate.Event, parsed parsedEvent) {
			if parsed.end != 0 && parsed.end <= now && !parsed.startsOnReceipt {
				sizeErr = cmp.Or(sizeErr, ended.addEvent(received))
			}
		})
		result := scanResult{err: sizeErr}
		if err != nil {
			result.err = fmt.Errorf("list the ended events: %w", err)
			for _, event := range earlier {
				_ = ended.addEvent(event) // result.err is the one to report.
			}
		}
		result.events = ended.events
		if duration := time.Since(startedAt); duration > scanWaitTimeout {
			result.nextStartAt = time.Now().Add(scanPauseFactor * duration)
		}
		results <- result
	}()
	return results
}
