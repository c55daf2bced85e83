package api

import (
	"context"
	"sync"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/lease"
)

// A fleet report is reused for reuseFactor times its computation time, which bounds its share of the CPU.
// For as long again it is still served while its successor is computed.
const reuseFactor = 50

// reportKey identifies the inputs of a fleet report, other than readings.
type reportKey struct {
	month     time.Time
	revision  lease.Version
	siteCount int
}

// fleetReport is one computation of the earnings of all sites. The fields after done are set when it closes.
type fleetReport struct {
	key  reportKey
	done chan struct{}

	result              settlement
	err                 error
	refreshAt, expireAt time.Time
}

// reportCache runs at most one fleet report at a time, and keeps the newest.
type reportCache struct {
	mutex           sync.Mutex
	newest, running *fleetReport
}

// getReport returns a recent result of compute for key.
func (c *reportCache) getReport(ctx context.Context, key reportKey, compute func() (settlement, error)) (settlement, error) {
	for {
		report := c.selectReport(key, compute)
		select {
		case <-ctx.Done():
			return settlement{}, newRefusal(client.CodeTimeout, "the report is still being computed; repeat the request")
		case <-report.done:
		}
		if report.key == key {
			return report.result, report.err
		}
	}
}

// selectReport returns the newest report if it is usable, or else the running one, which may have another key.
func (c *reportCache) selectReport(key reportKey, compute func() (settlement, error)) *fleetReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	isUsable := c.newest != nil && c.newest.key == key && c.newest.err == nil && now.Before(c.newest.expireAt)
	if c.running == nil && (!isUsable || now.After(c.newest.refreshAt)) {
		report := &fleetReport{key: key, done: make(chan struct{})}
		c.running = report
		go func() {
			report.result, report.err = compute()
			reuse := reuseFactor * time.Since(now)
			report.refreshAt, report.expireAt = now.Add(reuse), now.Add(2*reuse)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.newest, c.running = report, nil
			close(report.done)
		}()
	}
	if isUsable {
		return c.newest
	}
	return c.running
}
