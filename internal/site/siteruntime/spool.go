package siteruntime

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/spool"
)

// spoolCapacity is 7 days of readings.
const spoolCapacity = int(7 * 24 * time.Hour / lease.ReportInterval)

// asyncSpool is a site.Spool that moves disk I/O off the control path.
type asyncSpool struct {
	spool *spool.Spool
	queue taskQueue
	// diskSlots is the process's semaphore for file operations, each of which occupies a thread.
	diskSlots chan struct{}
	callSite  func(func(controller.Time))
	logger    *slog.Logger
	// saved holds the confirmations since the last operation.
	saved []wire.SequenceRange

	isNearlyFull, hasAppendFailed atomic.Bool
}

func (a *asyncSpool) addOperation(operation func()) error {
	saved := a.saved
	a.saved = nil
	isAdded := a.queue.addTask(func() {
		a.diskSlots <- struct{}{}
		if len(saved) > 0 {
			a.logFailure(a.spool.ConfirmReadings(saved))
		}
		operation()
		<-a.diskSlots
		a.isNearlyFull.Store(a.spool.IsNearlyFull())
	})
	if !isAdded {
		return fmt.Errorf("disk is stalled: %d spool operations are waiting", queueCapacity)
	}
	return nil
}

func (a *asyncSpool) AppendReading(reading wire.Reading) {
	if err := a.addOperation(func() { a.handleAppendResult(a.spool.AppendReading(reading)) }); err != nil {
		a.handleAppendResult(err)
	}
}

// handleAppendResult logs the first of each run of failures.
func (a *asyncSpool) handleAppendResult(err error) {
	if hadFailed := a.hasAppendFailed.Swap(err != nil); err != nil && !hadFailed {
		a.logger.Error("spool is losing readings", "error", err)
	}
}

// ConfirmReadings takes effect with the next operation, so it starts no goroutine. After a failure the readings
// are sent again.
func (a *asyncSpool) ConfirmReadings(saved []wire.SequenceRange) {
	a.saved = append(a.saved, saved...)
}

// completeOperations returns once all earlier calls have taken effect. No other call may overlap it.
func (a *asyncSpool) completeOperations() {
	a.logFailure(a.addOperation(func() { a.logFailure(a.spool.Close()) }))
	a.queue.waitUntilIdle()
}

func (a *asyncSpool) LoadBacklog(
	excluded []wire.SequenceRange,
	done func(controller.Time, []wire.Reading, error),
) error {
	return a.addOperation(func() {
		readings, err := a.spool.LoadBacklog(excluded, wire.MaxBacklogReadings)
		a.logFailure(err)
		a.callSite(func(now controller.Time) { done(now, readings, err) })
	})
}

func (a *asyncSpool) logFailure(err error) {
	if err != nil {
		a.logger.Warn("spool operation failed", "error", err)
	}
}

// IsNearlyFull is also true while appends fail, so that the center learns of a full or broken disk.
func (a *asyncSpool) IsNearlyFull() bool { return a.isNearlyFull.Load() || a.hasAppendFailed.Load() }
