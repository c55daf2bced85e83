// Package auditlog holds the replicated part of the audit log: the decided changes that the record store still lacks.
package auditlog

import "encoding/json"

// maxOutboxBytes bounds the encoded changes in an Outbox. Beyond it the oldest are dropped, unless
// DefersEviction is set.
const maxOutboxBytes = 32 << 20

// DecidedChange is a change and its result. It is immutable.
type DecidedChange[Result any] struct {
	Sequence uint64
	// ChangeJSON is not a Change, because gob would decode a pointer to zero as nil.
	ChangeJSON []byte
	Result     *Result
	// PreviousJSON, unless empty, holds the changes that would restore the values that the change names.
	PreviousJSON []byte
}

func (d *DecidedChange[Result]) countBytes() int { return len(d.ChangeJSON) + len(d.PreviousJSON) }

// Outbox holds decided changes until the audit log has them, so that no crash separates a change from its record.
type Outbox[Change, Result any] struct {
	Changes                    []DecidedChange[Result]
	LastSequence, DroppedCount uint64
	ByteCount                  int
	// DefersEviction is set from cluster version 4. The leader then delays new changes to bound the outbox.
	DefersEviction bool
}

// AddChange appends change with its result, and with the changes that would restore the previous values.
func (o *Outbox[Change, Result]) AddChange(change *Change, result *Result, previous []Change) {
	encoded, _ := json.Marshal(change) // The change was encoded as JSON before it entered the log.
	o.LastSequence++
	decided := DecidedChange[Result]{Sequence: o.LastSequence, ChangeJSON: encoded, Result: result}
	if len(previous) > 0 {
		decided.PreviousJSON, _ = json.Marshal(previous) // Every saved value came from JSON.
	}
	o.Changes = append(o.Changes, decided)
	o.ByteCount += decided.countBytes()
	for o.ByteCount > maxOutboxBytes && !o.DefersEviction {
		o.DroppedCount++
		o.RemoveThrough(o.Changes[0].Sequence)
	}
}

// ListAfter returns the changes after sequence, and their size. The result shares memory with o.
func (o *Outbox[Change, Result]) ListAfter(sequence uint64) (changes []DecidedChange[Result], byteCount int) {
	changes, byteCount = o.Changes, o.ByteCount
	for ; len(changes) > 0 && changes[0].Sequence <= sequence; changes = changes[1:] {
		byteCount -= changes[0].countBytes()
	}
	return changes, byteCount
}

// RemoveThrough removes the changes up to and including sequence.
func (o *Outbox[Change, Result]) RemoveThrough(sequence uint64) {
	for len(o.Changes) > 0 && o.Changes[0].Sequence <= sequence {
		o.ByteCount -= o.Changes[0].countBytes()
		o.Changes[0], o.Changes = DecidedChange[Result]{}, o.Changes[1:]
	}
}
