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

// DetectTimeouts calls Handler.DetectTimeouts, and notes whether the node is overloaded. It then sends no copies, and
// slows down backlogs, so that its time goes to envelopes and reports.
func (t *Table) DetectTimeouts(now, readThrough units.Instant) {
	if now.Sub(readThrough) >= overloadLag {
		t.overloadedUntil.Store(int64(now.Add(overloadDuration)))
	}
	t.config.Handler.DetectTimeouts(readThrough)
}

func (t *Table) isOverloaded(now units.Instant) bool { return int64(now) < t.overloadedUntil.Load() }
