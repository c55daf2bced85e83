package node

import (
	"context"
	"slices"
	"time"

	"zephra.example/zephra/internal/center/audit"
	"zephra.example/zephra/internal/center/telemetry"
)

// recordInterval is the period at which the leader saves audit and standby records.
const recordInterval = 500 * time.Millisecond

// runRecordWriter calls save periodically while this node leads, until ctx ends.
func (n *node) runRecordWriter(ctx context.Context, store *telemetry.Service, save func(context.Context, *telemetry.Service) error) {
	for ticks := time.Tick(recordInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if status, _ := n.WatchStatus(); !status.IsLeader {
			continue
		}
		if err := save(ctx, store); err != nil && ctx.Err() == nil {
			n.Logger.Warn("audit or standby records not saved; retrying", "error", err)
		}
	}
}

// saveAuditRecords copies the audit outbox to store. The next log entry then removes the copied changes.
func (n *node) saveAuditRecords(ctx context.Context, store *telemetry.Service) error {
	n.mutex.RLock()
	changes, lastSequence := slices.Clone(n.replica.State.Audit.Changes), n.replica.State.Audit.LastSequence
	n.mutex.RUnlock()
	var records []telemetry.Record
	for _, change := range changes {
		if change.Sequence > n.auditedSequence.Load() {
			records = append(records, audit.ConvertChange(change)...)
		}
	}
	err := store.SaveRecords(ctx, telemetry.AuditRecords, records)
	if err == nil {
		n.auditedSequence.Store(lastSequence)
	}
	return err
}

// observeReserve adds the present reserve to the leader's standby spans. The caller holds the mutex.
func (n *node) observeReserve() {
	if n.replica.GetLeaderTerm() != 0 {
		n.standby.ObserveView(n.replica.GetView(n.readClocks()))
	}
}

func (n *node) saveStandbyRecords(ctx context.Context, store *telemetry.Service) error {
	n.mutex.Lock()
	n.observeReserve()
	term, spans := n.replica.GetLeaderTerm(), slices.Clone(n.standby.Spans)
	n.mutex.Unlock()
	// A deposed leader's observations are out of date, so a quorum must confirm the term after them.
	if err := n.group.WaitForRead(ctx); err != nil {
		return err
	}
	if status, _ := n.WatchStatus(); status.Term != term {
		return nil
	}
	records := make([]telemetry.Record, len(spans))
	for index, span := range spans {
		records[index] = span.EncodeRecord(n.Node.ID, term)
	}
	if err := store.SaveRecords(ctx, telemetry.StandbyRecords, records); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.standby.RemoveSpans(spans)
	return nil
}
