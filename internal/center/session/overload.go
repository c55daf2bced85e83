package session

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// overloadLag is the delay of its sites' messages from which a node is overloaded. It exceeds a large fan-out.
	overloadLag = 500 * time.Millisecond
	// overloadDuration is the time for which a node stays overloaded after such a delay.
	overloadDuration = lease.ReportInterval
)

// RecordLag notes that messages have waited since the given time.
func (t *Table) RecordLag(now, since units.Instant) {
	if now.Sub(since) >= overloadLag {
		t.overloadedUntil.Store(max(t.overloadedUntil.Load(), int64(now.Add(overloadDuration))))
	}
}

// IsOverloaded reports whether the node has recently been late. It then sends no copies and slows down backlogs, and
// envelopes no longer precede all reports.
func (t *Table) IsOverloaded(now units.Instant) bool { return int64(now) < t.overloadedUntil.Load() }
