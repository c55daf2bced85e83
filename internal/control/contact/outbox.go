package contact

import (
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minAnswerTimeout is the time, beyond two round trips, in which a site must answer an envelope or send a due
	// report. A false alarm only moves power between sites.
	minAnswerTimeout = 400 * time.Millisecond

	noDeadline units.Instant = math.MaxInt64
)

// Outbox holds the newest record of each site that this node has served, and times out those sites. A reader keeps a
// cursor and gets only the newest record of each site, so a slow reader costs no memory. Its zero value is ready.
type Outbox struct {
	// slots holds the indexes into entries, deadlines and revisions. The last two are apart so that a scan is short.
	slots     map[slotKey]int
	entries   []*outboxEntry
	deadlines []units.Instant
	revisions []uint64
	revision  uint64
	stallLog
}

// slotKey names a site's status or, if closure is set, its newest record of that closure without a status.
type slotKey struct {
	site    units.SiteIndex
	closure Closure
}

type outboxEntry struct {
	record StatusRecord
	// oldest is the oldest unacknowledged envelope and newest the last one sent. A zero sentAt means none.
	oldest, newest sentEnvelope
}

type sentEnvelope struct {
	version lease.Version
	sentAt  units.Instant
}

// isAcknowledgedBy also needs the echo of that message or a later one, because a node repeats some envelopes.
func (e sentEnvelope) isAcknowledgedBy(record *StatusRecord) bool {
	return !record.Status.Version.Before(e.version) && record.ContactAt >= e.sentAt
}

// updateDeadline discards the envelopes that the record answers, and returns the time at which the site is overdue.
func (e *outboxEntry) updateDeadline() units.Instant {
	record := &e.record
	if record.Status.Sequence == 0 || record.Disconnected || record.IsOverdue {
		return noDeadline
	}
	timeout := minAnswerTimeout + 2*record.GetRoundTrip()
	// Later contact also answers an envelope: the site ignored it, or it was lost with a connection.
	for e.oldest.sentAt != 0 && (e.oldest.isAcknowledgedBy(record) || record.ContactAt > e.oldest.sentAt.Add(timeout)) {
		e.oldest, e.newest = e.newest, sentEnvelope{}
	}
	deadline := record.ReceivedAt.Add(lease.ReportInterval + timeout)
	if e.oldest.sentAt != 0 {
		deadline = min(deadline, e.oldest.sentAt.Add(timeout))
	}
	return deadline
}

// AddRecord saves record unless the site has a newer one. It reports whether the site was or is overdue.
func (o *Outbox) AddRecord(record *StatusRecord) (isUrgent bool) {
	key := slotKey{site: record.Site}
	if record.Status.Sequence == 0 {
		key.closure = record.Closure
	}
	slot := o.getSlot(key)
	entry := o.entries[slot]
	if key.closure == ClosureInconclusive && !record.supersedes(&entry.record) {
		return false
	}
	wasOverdue := entry.record.IsOverdue
	entry.record = *record
	o.markChanged(slot)
	o.deadlines[slot] = entry.updateDeadline()
	if o.deadlines[slot] < record.ReceivedAt {
		o.markOverdue(slot)
	}
	return wasOverdue || entry.record.IsOverdue
}

func (o *Outbox) getSlot(key slotKey) int {
	slot, exists := o.slots[key]
	if !exists {
		if o.slots == nil {
			o.slots = map[slotKey]int{}
		}
		slot = len(o.entries)
		o.slots[key], o.entries = slot, append(o.entries, &outboxEntry{})
		o.deadlines, o.revisions = append(o.deadlines, noDeadline), append(o.revisions, 0)
	}
	return slot
}

func (o *Outbox) markChanged(slot int) {
	o.revision++
	o.revisions[slot] = o.revision
}

func (o *Outbox) markOverdue(slot int) {
	o.entries[slot].record.IsOverdue, o.deadlines[slot] = true, noDeadline
	o.markChanged(slot)
}

// RecordEnvelope starts the timeout for the acknowledgement of an envelope that was sent at now.
func (o *Outbox) RecordEnvelope(site units.SiteIndex, version lease.Version, now units.Instant) {
	slot, exists := o.slots[slotKey{site: site}]
	if !exists {
		return
	}
	entry := o.entries[slot]
	entry.newest = sentEnvelope{version: version, sentAt: now}
	if entry.oldest.sentAt == 0 {
		entry.oldest = entry.newest
	}
	o.deadlines[slot] = entry.updateDeadline()
}

// DetectTimeouts marks the sites that are overdue, and reports whether it found any. The node must have processed all
// that arrived before readThrough, so that its own delay does not count against a site.
func (o *Outbox) DetectTimeouts(readThrough units.Instant) (hasFound bool) {
	o.recordRead(readThrough)
	for slot, deadline := range o.deadlines {
		if deadline < readThrough {
			o.markOverdue(slot)
			hasFound = true
		}
	}
	return hasFound
}

// AppendChanges appends the records that have changed since the call that set cursor, which starts at zero.
func (o *Outbox) AppendChanges(records []StatusRecord, cursor *uint64) []StatusRecord {
	o.visitChanges(cursor, func(_ int, record *StatusRecord) { records = append(records, *record) })
	return records
}

func (o *Outbox) visitChanges(cursor *uint64, visit func(slot int, record *StatusRecord)) {
	for slot, revision := range o.revisions {
		if revision > *cursor {
			visit(slot, &o.entries[slot].record)
		}
	}
	*cursor = o.revision
}
