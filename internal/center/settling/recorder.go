// Package settling runs the leader's jobs that settle ended intervals, and meter ended standby calls.
package settling

import (
	"context"
	"errors"
	"math"
	"time"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/storage/telemetry"
)

const (
	// JobInterval is the period of Recorder.RecordSettlement.
	JobInterval = 10 * time.Second
	// readTimeout bounds each wait for the control log.
	readTimeout = 4 * time.Minute
)

// Recorder is the job that stores settlements.
type Recorder struct {
	backend       controllog.Backend
	settlement    *settlement.Service
	observeResult func(error)
}

// NewRecorder returns a recorder that stores through service. While this node leads, observeResult gets each result of
// RecordSettlement.
func NewRecorder(backend controllog.Backend, service *settlement.Service, observeResult func(error)) *Recorder {
	return &Recorder{backend: backend, settlement: service, observeResult: observeResult}
}

// RecordSettlement stores the settlement of the intervals that have ended. It does nothing unless this node leads.
func (r *Recorder) RecordSettlement(ctx context.Context) (err error) {
	status, _ := r.backend.WatchStatus()
	if !status.IsLeader {
		return nil
	}
	defer func() { r.observeResult(err) }()
	ctx, cancel := r.newTermContext(ctx, status.Term)
	defer cancel()
	if err = r.waitForRead(ctx); err != nil {
		return err
	}
	var horizon fleet.UnixMilli
	var update fleet.SettlementUpdate
	r.backend.ReadApplied(func(view *round.View) {
		horizon, err = getRecordingHorizon(view), CheckRecordSupport(view)
		update.AcceptedSteps = view.State.Calendar.Steps.Accepted
		r.settlement.ObserveStepCount(view.State.Calendar.StepCount)
	})
	if err != nil {
		return err
	}
	horizon = horizon.Add(-telemetry.MeterLookahead) // The metering of a later time is provisional.
	progress, err := r.settlement.RecordIntervals(ctx, horizon, r.readInputs)
	update.StoredUntil, update.Awaited = progress.StoredUntil, fleet.RunPeriod(progress.Awaited)
	return errors.Join(err, r.saveProgress(ctx, &update))
}

// newTermContext returns a context that ends with term, so that a long metering does not overwrite the records of the
// next leader.
func (r *Recorder) newTermContext(ctx context.Context, term uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for status, changed := r.backend.WatchStatus(); status.Term == term; status, changed = r.backend.WatchStatus() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	return ctx, cancel
}

func (r *Recorder) waitForRead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return r.backend.WaitForRead(ctx)
}

// getRecordingHorizon leaves out a step forward that no entry includes yet. Until one does, the running trades still
// cover the skipped time.
func getRecordingHorizon(view *round.View) fleet.UnixMilli {
	pendingStep := max(view.State.Calendar.AcceptedSteps-view.State.Calendar.Steps.Accepted, 0)
	return settlement.GetHorizon(fleet.UnixMilli(view.Time.Add(-pendingStep).UnixMilli()))
}

// saveProgress lets the control state drop old trades, and retention delete old readings.
func (r *Recorder) saveProgress(ctx context.Context, update *fleet.SettlementUpdate) error {
	var isNeeded bool
	r.backend.ReadApplied(
		func(view *round.View) { isNeeded = view.State.NeedsSettlementUpdate(update.SettlementProgress) },
	)
	if !isNeeded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, JobInterval)
	defer cancel()
	_, err := r.backend.Submit(ctx, fleet.Change{UpdateSettlement: update})
	return err
}

// GetRetentionHold returns the times whose readings settlement still needs.
func GetRetentionHold(state *fleet.State) telemetry.RetentionHold {
	// The neighbor of an interval's last reading lies in the next interval.
	widen := func(start, end fleet.UnixMilli) telemetry.TimeRange {
		start, end = start.Add(-telemetry.MeterHistory), end.Add(telemetry.TotalInterval)
		return telemetry.TimeRange{FromUnixMilli: int64(start), ToUnixMilli: int64(end)}
	}
	progress := state.GetSettlementProgress()
	if progress.StoredUntil == 0 {
		return telemetry.HoldAll()
	}
	hold := telemetry.RetentionHold{Unsettled: widen(progress.StoredUntil, state.Calendar.Time)}
	if !state.DefersEviction() {
		hold.Unsettled.ToUnixMilli = math.MaxInt64 // A voter that starts may have yet to replay the newer entries.
	}
	if progress.Awaited != (fleet.RunPeriod{}) {
		hold.Awaited = widen(progress.Awaited.Start, progress.Awaited.End)
	}
	for _, closed := range state.ClosedMonths {
		month := settlement.GetClosedPeriod(closed.MonthClosure)
		hold.ClosedMonths = append(hold.ClosedMonths,
			telemetry.TimeRange{FromUnixMilli: int64(month.Start), ToUnixMilli: int64(month.End)})
	}
	return hold
}

func (r *Recorder) readInputs(ctx context.Context) (*settlement.Inputs, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return controllog.ReadFleet(ctx, r.backend, CopyInputs)
}

// CopyInputs returns the inputs of a settlement at the time of view.
func CopyInputs(view *round.View) *settlement.Inputs {
	return settlement.CopyInputs(view.State, fleet.UnixMilli(view.Time.UnixMilli()))
}

// CheckRecordSupport returns an error while a voter may be unable to decode the records of settlement (R4).
func CheckRecordSupport(view *round.View) error {
	if view.State.ClusterVersion < fleet.MinWritableVersion && len(view.State.Sites) > 0 {
		return controllog.ErrUpgradeIncomplete
	}
	return nil
}
