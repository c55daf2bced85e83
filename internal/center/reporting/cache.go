package reporting

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics/earnings"
)

const (
	// A report of a running month is refreshed after reuseFactor times its computation time, which bounds its
	// share of the CPU. It expires after twice that time.
	reuseFactor = 50
	// RefreshPollInterval is such that only a report that takes less than 0.2 s can expire between polls.
	RefreshPollInterval = 10 * time.Second
	// pollIntervalPerSite spaces the polls of a large fleet, because each copies its inputs and both reports. Those take
	// long enough to compute that they outlast the interval.
	pollIntervalPerSite = 200 * time.Microsecond
	// refreshedMonthCount covers the present and the previous month.
	refreshedMonthCount = 2
)

// Report holds the earnings of some sites, and the timestamp and staleness of their readings at readAt.
type Report struct {
	earnings.Report
	coverage client.Coverage
	readAt   time.Time

	refreshAt, expireAt time.Time
}

// GetCoverage returns the timestamp and the present staleness of the readings.
func (r *Report) GetCoverage() client.Coverage {
	return AddStaleness(r.coverage, time.Since(r.readAt))
}

// AddStaleness returns coverage as of elapsed later.
func AddStaleness(coverage client.Coverage, elapsed time.Duration) client.Coverage {
	if !coverage.OldestTimestamp.IsZero() && coverage.StalenessMS != client.UnknownStalenessMS {
		coverage.StalenessMS += max(elapsed.Milliseconds(), 0) + 1
	}
	return coverage
}

// settleFunc calls earnings.UpdateReport with the inputs of one request.
type settleFunc func(previous earnings.Report, acceptsStale bool) (Report, error)

// reportCaches has a cache for each refreshed month, and one that all other months share.
type reportCaches [refreshedMonthCount + 1]reportCache

func (c *reportCaches) selectCache(month, presentTime time.Time) *reportCache {
	age := (presentTime.Year()-month.Year())*12 + int(presentTime.Month()-month.Month())
	if age < 0 || age >= refreshedMonthCount {
		return &c[refreshedMonthCount]
	}
	return &c[month.Month()%refreshedMonthCount]
}

// reportCache keeps the newest report, from which the next copies its unchanged sites.
type reportCache struct {
	// mutex serializes getReport, so that concurrent requests compute each site once.
	mutex  sync.Mutex
	newest atomic.Pointer[Report]
	// requestCount is the number of API requests that wait for getReport.
	requestCount atomic.Int32
}

// getReport returns a result of settle that has not expired. A computation that has started continues after ctx ends.
func (c *reportCache) getReport(ctx context.Context, settle settleFunc) (*Report, error) {
	var result *Report
	failures := make(chan error, 1)
	go func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err := ctx.Err(); err == nil {
			result, err = c.updateReport(settle, true)
			failures <- err
		}
	}()
	select {
	case <-ctx.Done():
		return nil, ErrStillComputing
	case err := <-failures:
		return result, err
	}
}

// refreshReport calls getReport, and replaces a stale result before it expires. Requests do not wait for the
// replacement.
func (c *reportCache) refreshReport(ctx context.Context, settle settleFunc) error {
	result, err := c.getReport(ctx, settle)
	if err == nil && result.IsStale && time.Now().After(result.refreshAt) {
		_, err = c.updateReport(settle, false)
	}
	return err
}

func (c *reportCache) updateReport(settle settleFunc, acceptsStale bool) (*Report, error) {
	c.newest.CompareAndSwap(nil, new(Report))
	previous, start := c.newest.Load(), time.Now()
	result, err := settle(previous.Report, acceptsStale && start.Before(previous.expireAt))
	switch {
	case err != nil:
		return nil, err
	case result.IsStale:
		result.refreshAt, result.expireAt = previous.refreshAt, previous.expireAt
		if previous.coverage.OldestTimestamp.IsZero() ||
			previous.GetCoverage().StalenessMS >= result.GetCoverage().StalenessMS {
			result.coverage, result.readAt = previous.coverage, previous.readAt
		}
		c.newest.CompareAndSwap(previous, &result) // A concurrent refresh takes precedence.
	default:
		reuse := reuseFactor * result.ComputeTime
		result.refreshAt, result.expireAt = start.Add(reuse), start.Add(2*reuse)
		c.newest.Store(&result)
	}
	return &result, nil
}
