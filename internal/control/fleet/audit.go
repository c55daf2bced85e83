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
}

// AuditOutbox holds decided changes until the audit log has them, so that no crash separates a change from its record.
type AuditOutbox struct {
	Changes                    []DecidedChange
	LastSequence, DroppedCount uint64
	ByteCount                  int
}

func (o *AuditOutbox) addChange(change *Change, result *Result) {
	encoded, _ := json.Marshal(change) // The change was encoded as JSON before it entered the log.
	o.LastSequence++
	o.Changes = append(o.Changes, DecidedChange{o.LastSequence, encoded, result})
	for o.ByteCount += len(encoded); o.ByteCount > maxAuditOutboxBytes; o.DroppedCount++ {
		o.removeThrough(o.Changes[0].Sequence)
	}
}

func (o *AuditOutbox) removeThrough(sequence uint64) {
	for len(o.Changes) > 0 && o.Changes[0].Sequence <= sequence {
		o.ByteCount -= len(o.Changes[0].ChangeJSON)
		o.Changes[0], o.Changes = DecidedChange{}, o.Changes[1:]
	}
}
