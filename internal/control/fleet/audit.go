package fleet

import "encoding/json"

// maxAuditOutboxBytes bounds the encoded changes in an AuditOutbox. Beyond it the oldest are dropped.
const maxAuditOutboxBytes = 32 << 20

// DecidedChange is a change and its result. It is immutable.
type DecidedChange struct {
	Sequence uint64
	// ChangeJSON is not a Change, because gob would decode a pointer to zero as nil.
	ChangeJSON []byte
	Result     *Result
	// PreviousJSON, unless empty, holds the changes that would restore the values that the change names.
	PreviousJSON []byte
}

func (d *DecidedChange) countBytes() int { return len(d.ChangeJSON) + len(d.PreviousJSON) }

// AuditOutbox holds decided changes until the audit log has them, so that no crash separates a change from its record.
type AuditOutbox struct {
	Changes                    []DecidedChange
	LastSequence, DroppedCount uint64
	ByteCount                  int
}

func (o *AuditOutbox) addChange(change *Change, result *Result, previous []Change) {
	encoded, _ := json.Marshal(change) // The change was encoded as JSON before it entered the log.
	o.LastSequence++
	decided := DecidedChange{Sequence: o.LastSequence, ChangeJSON: encoded, Result: result}
	if len(previous) > 0 {
		decided.PreviousJSON, _ = json.Marshal(previous) // Every saved value came from JSON.
	}
	o.Changes = append(o.Changes, decided)
	o.ByteCount += decided.countBytes()
	for o.ByteCount > maxAuditOutboxBytes {
		o.DroppedCount++
		o.removeThrough(o.Changes[0].Sequence)
	}
}

func (o *AuditOutbox) removeThrough(sequence uint64) {
	for len(o.Changes) > 0 && o.Changes[0].Sequence <= sequence {
		o.ByteCount -= o.Changes[0].countBytes()
		o.Changes[0], o.Changes = DecidedChange{}, o.Changes[1:]
	}
}
