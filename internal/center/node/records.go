package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/recordstore"
	"zephra.example/zephra/internal/center/standby"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// recordInterval is the period at which a node saves audit and standby records.
const recordInterval = 500 * time.Millisecond

// auditRecorder copies decided changes from the control state to the audit log.
type auditRecorder struct {
	plane *controlplane.Node
	log   *controlLog
	store *telemetry.Service
	// savedSequence is the newest change that this node has saved. The next log entry removes it from the state.
	savedSequence atomic.Uint64
}

// saveRecords does nothing unless this node leads.
func (r *auditRecorder) saveRecords(ctx context.Context) error {
	if !r.log.getStatus().IsLeader {
		return nil
	}
	r.plane.RLock()
	changes, lastSequence := slices.Clone(r.plane.State.Audit.Changes), r.plane.State.Audit.LastSequence
	r.plane.RUnlock()
	var records []recordstore.Item
	for _, change := range changes {
		if change.Sequence > r.savedSequence.Load() {
			records = append(records, audit.ConvertChange(change)...)
		}
	}
	err := r.store.SaveRecords(ctx, recordstore.Audit, records)
	if err == nil {
		r.savedSequence.Store(lastSequence)
	}
	return err
}

// standbyRecorder saves the leader's observations of the reserve, from which the standby report is computed.
type standbyRecorder struct {
	plane  *controlplane.Node
	log    *controlLog
	store  *telemetry.Service
	nodeID units.NodeID
	// tracker is protected by the replica's lock.
	tracker standby.Tracker
}

// observeReserve adds the present reserve to the leader's spans. The caller holds the replica's lock.
func (r *standbyRecorder) observeReserve(renewed []units.SiteIndex) {
	if r.plane.GetInformedTerm(clock.Now()) != 0 {
		view := r.plane.GetPresentView()
		r.tracker.VisitSites(view, slices.Values(renewed))
		r.tracker.ObserveView(view)
	}
}

// saveRecords does nothing unless this node leads.
func (r *standbyRecorder) saveRecords(ctx context.Context) error {
	if !r.log.getStatus().IsLeader {
		return nil
	}
	r.plane.Lock()
	r.observeReserve(nil)
	term, spans := r.plane.GetLeaderTerm(), slices.Clone(r.tracker.Spans)
	r.plane.Unlock()
	// A deposed leader's observations are out of date, so a quorum must confirm the term after them.
	if err := r.log.group.WaitForRead(ctx); err != nil {
		return err
	}
	if r.log.getStatus().Term != term {
		return nil
	}
	records := make([]recordstore.Item, len(spans))
	for index, span := range spans {
		records[index] = span.EncodeRecord(r.nodeID, term)
	}
	if err := r.store.SaveRecords(ctx, recordstore.Standby, records); err != nil {
		return err
	}
	r.plane.Lock()
	defer r.plane.Unlock()
	r.tracker.RemoveSpans(spans)
	return nil
}
