// Package settling runs the leader's job that settles ended intervals, and meters ended standby calls.
package settling

import (
	"context"
	"errors"
	"time"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics/settlement"
)

const (
	// JobInterval is the period of Recorder.RecordSettlement.
	JobInterval = 10 * time.Second
	// recordingTimeout bounds one call of RecordSettlement, so that a long backlog does not delay new intervals.
	recordingTimeout = 4 * time.Minute
)

// Recorder is the job that stores settlements.
type Recorder struct {
	backend    controllog.Backend
	settlement *settlement.Service
}

// NewRecorder returns a recorder that stores through service.
func NewRecorder(backend controllog.Backend, service *settlement.Service) *Recorder {
	return &Recorder{backend: backend, settlement: service}
}

// RecordSettlement stores the settlement of the intervals and the standby calls that have ended. It does nothing unless
// this node leads.
func (r *Recorder) RecordSettlement(ctx context.Context) error {
	if !controllog.IsLeader(r.backend) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
	defer cancel()
	err := r.backend.WaitForRead(ctx)
	if err != nil {
		return err
	}
	var horizon fleet.UnixMilli
	r.backend.ReadApplied(func(view *round.View) {
		horizon, err = settlement.GetHorizon(fleet.UnixMilli(view.Time.UnixMilli())), CheckRecordSupport(view)
	})
	if err != nil {
		return err
	}
	return errors.Join(r.settlement.RecordIntervals(ctx, horizon, r.readInputs), r.meterCalls(ctx, horizon))
}

func (r *Recorder) readInputs(ctx context.Context) (*settlement.Inputs, error) {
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
