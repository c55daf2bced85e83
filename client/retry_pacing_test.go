package client

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestWaitingRequestsShareOneRetryRate(t *testing.T) {
	const requestCount, timeout = 300, time.Second
	var attemptCount atomic.Int64
	refuse := respondWith(Error{Status: http.StatusServiceUnavailable, Code: CodeNoQuorum, Outcome: OutcomeRefused})
	api, _ := startNodes(t, timeout, func(writer http.ResponseWriter, request *http.Request) {
		attemptCount.Add(1)
		refuse(writer, request)
	})
	var group sync.WaitGroup
	for range requestCount {
		group.Go(func() { _, _ = api.GetSite(t.Context(), "north-0") })
	}
	group.Wait()
	// Without pacing, each request makes 40 attempts.
	if actual, limit := attemptCount.Load(), int64(3*requestCount+2*timeout/retrySpacing); actual > limit {
		t.Errorf("attempt count is %d, expected at most %d", actual, limit)
	}
	if actual := api.retries.drawDelay(request{method: http.MethodGet, path: "/v1/sites"}); actual > 2*minRetryDelay {
		t.Errorf("delay after all requests have ended is %v, expected at most %v", actual, 2*minRetryDelay)
	}
}

func TestWaitingReadsDelayNoOrder(t *testing.T) {
	var pacer retryPacer
	read := request{method: http.MethodGet, path: "/v1/orders?ended_count=1"}
	for range 1000 {
		pacer.addRequest(request{method: http.MethodGet, path: "/v1/orders/7"})
	}
	if actual := pacer.drawDelay(read); actual < time.Second {
		t.Errorf("delay of a read is %v, expected at least 1s", actual)
	}
	if actual := pacer.drawDelay(request{method: http.MethodPost, path: "/v1/orders"}); actual > 2*minRetryDelay {
		t.Errorf("delay of an order is %v, expected at most %v", actual, 2*minRetryDelay)
	}
}
