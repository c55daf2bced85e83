package siteruntime

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/site/controller"
	"zephra.example/zephra/internal/site/spool"
)

const (
	// spoolCapacity is 7 days of readings.
	spoolCapacity = int(7 * 24 * time.Hour / lease.ReportInterval)
	// retainedCapacity is 5 days of readings, so that the spool is not nearly full when a recovery asks for them.
	retainedCapacity = int(5 * 24 * time.Hour / lease.ReportInterval)
	// simulatedRetainedCapacity is an hour of readings, because thousands of simulated sites share one disk.
	simulatedRetainedCapacity = int(time.Hour / lease.ReportInterval)
)

// asyncSpool is a site.Spool that moves disk I/O off the control path.
type asyncSpool struct {
	spool *spool.Spool
	queue taskQueue
	// diskSlots is the process's semaphore for file operations, each of which occupies a thread.
	diskSlots chan struct{}
	callSite  func(func(controller.Time))
	logger    *slog.Logger
	clockTag  lease.BootID
	// writeOwner is nil once the data directory names its site. Only operations use it.
	writeOwner func() error
	// saved holds the confirmations since the last operation.
	saved []wire.SequenceRange

	isNearlyFull, hasAppendFailed atomic.Bool
}

// openSpool syncs each reading of an inverter. A simulated battery does not outlast a power loss either.
func (r *runner) openSpool(keepsFileOpen bool) error {
	directory, isDurable := r.settings.DataDirectory, r.settings.SunSpec != nil
	hasOwner, err := checkOwner(directory, r.settings.ID)
	if err != nil {
		return err
	}
	store, err := spool.Open(filepath.Join(directory, "spool"), spoolCapacity)
	if err != nil {
		return err
	}
	store.KeepsFileOpen, store.SyncsEachReading = keepsFileOpen, isDurable
	store.RetainedCapacity = simulatedRetainedCapacity
	if isDurable {
		store.RetainedCapacity = retainedCapacity
	}
	r.spool = &asyncSpool{
		spool: store, diskSlots: r.process.diskSlots, callSite: r.callSite, logger: r.logger,
		clockTag: r.process.clockTag,
	}
	if !hasOwner {
		r.spool.writeOwner = func() error { return writeOwner(directory, r.settings.ID, isDurable) }
	}
	return nil
}

func (a *asyncSpool) addOperation(operation func()) error {
	saved := a.saved
	a.saved = nil
	isAdded := a.queue.addTask(func() {
		a.diskSlots <- struct{}{}
		if a.writeOwner != nil && a.writeOwner() == nil { // A failure is that of the disk, which the appends report.
			a.writeOwner = nil
		}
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

// enqueueWrite runs write after the earlier operations, and logs any failure.
func (a *asyncSpool) enqueueWrite(write func() error) {
	a.logFailure(a.addOperation(func() { a.logFailure(write()) }))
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

// SetCenter follows the confirmations of the previous session. After a failure, the next session repeats it.
func (a *asyncSpool) SetCenter(center wire.Center) {
	a.enqueueWrite(func() error { return a.spool.SetCenter(center) })
}

// completeOperations returns once all earlier calls have taken effect. No other call may overlap it.
func (a *asyncSpool) completeOperations() {
	a.enqueueWrite(a.spool.Close)
	a.queue.waitUntilIdle()
}

func (a *asyncSpool) LoadBacklog(
	excluded []wire.SequenceRange,
	done func(controller.Time, []wire.Reading, error),
) error {
	return a.addOperation(func() {
		readings, err := a.spool.LoadBacklog(excluded, wire.MaxBacklogReadings)
		a.logFailure(err)
		markOtherClocks(readings, a.clockTag)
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
