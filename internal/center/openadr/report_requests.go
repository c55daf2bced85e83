package openadr

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/openadrstate"
)

// reportWaitTimeout bounds the time for which one poll waits for all of its requests for reports.
const reportWaitTimeout = 2 * time.Second

var errReportPending = errors.New("a request for the report has no answer yet")

// reportDelivery is the lookup of the stored reports of an event, and then the request that sends the rest.
type reportDelivery struct {
	// complete has all intervals. The lookup removes the stored ones from missing.
	complete  *report
	missing   report
	isPosted  bool
	startedAt time.Time
	result    chan error
	// isAwaited is set from the end of a poll's wait for result until the next poll.
	isAwaited bool
}

// resumeReports starts a poll's time for reports, and forgets those of events that are no longer saved.
func (c *connection) resumeReports(events []openadrstate.Event) {
	c.reportDeadline = time.Now().Add(reportWaitTimeout)
	maps.DeleteFunc(c.reportFailures, func(id string, _ error) bool { return findLatestVersion(events, id) < 0 })
	maps.DeleteFunc(c.reportDeliveries, func(id string, delivery *reportDelivery) bool {
		delivery.isAwaited = false
		// Another leader may have sent the report since an old lookup.
		isOutdated := !delivery.isPosted && time.Since(delivery.startedAt) > reportRetryDelay/2
		return isOutdated || findLatestVersion(events, id) < 0
	})
}

// hasLateReportAnswer reports whether a request that outlasted the previous poll has ended. The next poll is then due,
// because a lookup may be outdated before the end of the poll interval.
func (c *connection) hasLateReportAnswer() bool {
	for _, delivery := range c.reportDeliveries {
		if delivery.isAwaited && len(delivery.result) > 0 {
			return true
		}
	}
	return false
}

// getReportDelivery returns the pending delivery of outgoing, or else starts its lookup.
func (c *connection) getReportDelivery(ctx context.Context, outgoing *report) *reportDelivery {
	if pending := c.reportDeliveries[outgoing.EventID]; pending != nil &&
		reflect.DeepEqual(pending.complete, outgoing) {
		return pending
	}
	delivery := &reportDelivery{complete: outgoing, missing: *outgoing, startedAt: time.Now()}
	delivery.missing.Resources = slices.Clone(outgoing.Resources)
	delivery.missing.Resources[0].Intervals = slices.Clone(outgoing.Resources[0].Intervals)
	c.startReportRequest(delivery, func(copied *connection) error {
		return copied.removeStoredIntervals(ctx, &delivery.missing)
	})
	return delivery
}

// startReportRequest starts a request that may outlast the poll. It therefore runs on a copy of c.
func (c *connection) startReportRequest(delivery *reportDelivery, send func(copied *connection) error) {
	copied, result := *c, make(chan error, 1)
	c.reportDeliveries[delivery.complete.EventID], delivery.result = delivery, result
	go func() { result <- send(&copied) }()
}

// waitForReport returns the result of the request of delivery, or errReportPending at c.reportDeadline.
func (c *connection) waitForReport(delivery *reportDelivery) (err error) {
	select {
	case err = <-delivery.result:
	case <-time.After(time.Until(c.reportDeadline)):
		if len(delivery.result) == 0 {
			delivery.isAwaited = true
			return errReportPending
		}
		err = <-delivery.result
	}
	delete(c.reportDeliveries, delivery.complete.EventID)
	return err
}
