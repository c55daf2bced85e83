package node

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/center/alarming"
	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/center/standby"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

// recordInterval is the period at which a node saves audit and standby records.
const recordInterval = 500 * time.Millisecond

// auditBatchLength is the number of records after which saved changes make room for the ones that wait.
const auditBatchLength = 10_000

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
	changes, _ := r.plane.State.Audit.ListAfter(r.savedSequence.Load())
	changes = slices.Clone(changes)
	r.plane.RUnlock()
	var records []recordstore.Item
	for index, change := range changes {
		records = append(records, audit.ConvertChange(change)...)
		if len(records) < auditBatchLength && index < len(changes)-1 {
			continue
		}
		if err := r.store.SaveRecords(ctx, recordstore.Audit, records); err != nil {
			return err
		}
		r.savedSequence.Store(change.Sequence)
		records = nil
	}
	return nil
}

// standbyRecorder saves the leader's observations of the reserve, from which the standby report is computed.
type standbyRecorder struct {
	plane  *controlplane.Node
	log    *controlLog
	store  *telemetry.Service
	nodeID units.NodeID
	// tracker is protected by the replica's lock.
	tracker standby.Tracker
	outbox  standby.Outbox
	alarms  *alarming.Recorder
	// saveLock is a semaphore, which keeps an older state of a span from being saved after a newer one.
	saveLock chan struct{}
}

// observeReserve adds the present reserve to the leader's spans. The caller holds the replica's lock.
func (r *standbyRecorder) observeReserve(renewed []units.SiteIndex) {
	if r.plane.GetInformedTerm(clock.Now()) != 0 {
		view := r.plane.GetPresentView()
		r.tracker.VisitSites(view, slices.Values(renewed))
		r.alarms.ObserveDeficit(r.tracker.ObserveView(view))
	}
}

// endTerm keeps the deficits that only this node has observed. The caller holds the replica's lock.
func (r *standbyRecorder) endTerm() {
	r.outbox.AddDeficits(r.tracker.Spans, r.nodeID, r.plane.GetLeaderTerm())
	r.tracker.DiscardSpans()
}

// saveRecords also saves what this node observed in a term that has ended.
func (r *standbyRecorder) saveRecords(ctx context.Context) error {
	select {
	case r.saveLock <- struct{}{}:
		defer func() { <-r.saveLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	err := r.confirmSpans(ctx)
	return errors.Join(err, r.outbox.SaveRecords(ctx, r.store))
}

// hasDeficit reports whether a span that can still change has a deficit.
func (r *standbyRecorder) hasDeficit() bool {
	r.plane.RLock()
	defer r.plane.RUnlock()
	return slices.ContainsFunc(r.tracker.Spans, func(span standby.Span) bool { return span.MaxDeficit > 0 })
}

// confirmSpans moves the observations to the outbox. It does nothing unless this node leads.
func (r *standbyRecorder) confirmSpans(ctx context.Context) error {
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
	isConfirmed := r.log.getStatus().Term == term
	r.plane.Lock()
	defer r.plane.Unlock()
	if isConfirmed && r.plane.GetLeaderTerm() == term {
		r.outbox.AddSpans(spans, r.nodeID, term)
		r.tracker.RemoveSpans(spans)
	}
	return nil
}

// recordStore gives the API the stored records.
type recordStore struct {
	*telemetry.Service
	node *node
}

// ScanRecords first saves an observed deficit, so that a standby report has each one whose alarm a client has seen.
func (s recordStore) ScanRecords(
	ctx context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	if kind == recordstore.Standby && !s.node.Node.IsGateway() && s.node.host.standby.hasDeficit() {
		if err := s.node.host.standby.saveRecords(ctx); err != nil {
			return err
		}
	}
	return s.Service.ScanRecords(ctx, kind, from, to, visit)
}
