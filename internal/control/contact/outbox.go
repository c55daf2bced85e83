package contact

import (
	"math"
	"time"

	"zephra.example/zephra/internal/platform/prefetch"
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
	// slots holds the indexes into entries, deadlines and revisions, plus one. It has a table by site index for
	// statuses, and one for each closure without a status. deadlines and revisions are apart so that a scan is short.
	slots     [ClosureRevoked + 1][]int32
	entries   []*outboxEntry
	deadlines []units.Instant
	revisions []uint64
	revision  uint64
	// earliestDeadline is at most the least of deadlines, so that most calls of DetectTimeouts need no scan.
	earliestDeadline units.Instant
	// changedSlots is the storage of listChanges.
	changedSlots []int
	stallLog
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

// GetAnswerTimeout returns the time in which the site must answer an envelope, or send a report that is due.
func (r *StatusRecord) GetAnswerTimeout() time.Duration { return minAnswerTimeout + 2*r.GetRoundTrip() }

// updateDeadline discards the envelopes that the record answers, and returns the time at which the site is overdue.
func (e *outboxEntry) updateDeadline() units.Instant {
	record := &e.record
	if record.Status.Sequence == 0 || record.Disconnected || record.IsOverdue {
		return noDeadline
	}
	timeout := record.GetAnswerTimeout()
	deadline := record.ReceivedAt.Add(lease.ReportInterval + timeout)
	// Later contact ends the wait for an envelope that the site ignored or never got. The site is not on its setpoints,
	// so this record is overdue.
	for e.oldest.sentAt != 0 && (e.oldest.isAcknowledgedBy(record) || record.ContactAt > e.oldest.sentAt.Add(timeout)) {
		if record.Status.Version.Before(e.oldest.version) {
			deadline = e.oldest.sentAt
		}
		e.oldest, e.newest = e.newest, sentEnvelope{}
	}
	if e.oldest.sentAt != 0 {
		deadline = min(deadline, e.oldest.sentAt.Add(timeout))
	}
	return deadline
}

// AddRecord saves record unless the site has a newer one. It reports whether the site was or is overdue.
func (o *Outbox) AddRecord(record *StatusRecord) (isUrgent bool) {
	closure := ClosureInconclusive
	if record.Status.Sequence == 0 {
		closure = record.Closure
	}
	slot := o.getSlot(closure, record.Site)
	entry := o.entries[slot]
	if closure == ClosureInconclusive && !record.supersedes(&entry.record) {
		return false
	}
	wasOverdue := entry.record.IsOverdue
	if record.Status.Anchor.BootID != entry.record.Status.Anchor.BootID || entry.record.Disconnected {
		// A new boot or session cannot answer the envelopes of an earlier one, and an overdue site would get no lease.
		entry.oldest, entry.newest = sentEnvelope{}, sentEnvelope{}
	}
	entry.record = *record
	o.markChanged(slot)
	o.updateDeadline(slot)
	if o.deadlines[slot] < record.ReceivedAt {
		o.markOverdue(slot)
	}
	return wasOverdue || entry.record.IsOverdue
}

func (o *Outbox) findSlot(closure Closure, site units.SiteIndex) (slot int, exists bool) {
	if slots := o.slots[closure]; int(site) < len(slots) {
		return int(slots[site]) - 1, slots[site] != 0
	}
	return 0, false
}

func (o *Outbox) getSlot(closure Closure, site units.SiteIndex) int {
	slot, exists := o.findSlot(closure, site)
	if !exists {
		slots := append(o.slots[closure], make([]int32, max(int(site)+1-len(o.slots[closure]), 0))...)
		slot, o.entries = len(o.entries), append(o.entries, &outboxEntry{})
		o.slots[closure], slots[site] = slots, int32(slot+1)
		o.deadlines, o.revisions = append(o.deadlines, noDeadline), append(o.revisions, 0)
	}
	return slot
}

// PrefetchRecords prefetches what AddRecord and RecordEnvelope use for sites.
func (o *Outbox) PrefetchRecords(sites []units.SiteIndex) {
	for _, site := range sites {
		if slot, exists := o.findSlot(ClosureInconclusive, site); exists {
			prefetch.Value(o.entries[slot])
			prefetch.Value(&o.deadlines[slot])
			prefetch.Value(&o.revisions[slot])
		}
	}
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
	slot, exists := o.findSlot(ClosureInconclusive, site)
	if !exists {
		return
	}
	entry := o.entries[slot]
	entry.newest = sentEnvelope{version: version, sentAt: now}
	if entry.oldest.sentAt == 0 {
		entry.oldest = entry.newest
	}
	o.updateDeadline(slot)
}

func (o *Outbox) updateDeadline(slot int) {
	o.deadlines[slot] = o.entries[slot].updateDeadline()
	o.earliestDeadline = min(o.earliestDeadline, o.deadlines[slot])
}

// DetectTimeouts marks the sites that are overdue, and reports whether it found any. The node must have processed all
// that arrived before readThrough, so that its own delay does not count against a site.
func (o *Outbox) DetectTimeouts(readThrough units.Instant) (hasFound bool) {
	o.recordRead(readThrough)
	if o.earliestDeadline >= readThrough {
		return false
	}
	o.earliestDeadline = noDeadline
	for slot, deadline := range o.deadlines {
		if deadline < readThrough {
			o.markOverdue(slot)
			hasFound = true
		} else {
			o.earliestDeadline = min(o.earliestDeadline, deadline)
		}
	}
	return hasFound
}

// AppendChanges appends the records that have changed since the call that set cursor, which starts at zero.
func (o *Outbox) AppendChanges(records []StatusRecord, cursor *uint64) []StatusRecord {
	for _, slot := range o.listChanges(cursor) {
		records = append(records, o.entries[slot].record)
	}
	return records
}

// listChanges returns the slots that have changed since the call that set cursor. They are valid until the next call.
func (o *Outbox) listChanges(cursor *uint64) []int {
	o.changedSlots = o.changedSlots[:0]
	for slot, revision := range o.revisions {
		if revision > *cursor {
			o.changedSlots = append(o.changedSlots, slot)
		}
	}
	*cursor = o.revision
	return o.changedSlots
}
