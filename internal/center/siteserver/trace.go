package siteserver

import (
	"cmp"
	"sync/atomic"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/units"
)

// sendTrace records the time from a flush of envelopes until the loop has written all queued connections.
type sendTrace struct {
	// flushedAt is the units.Instant of the oldest flush that the loop has not taken, or 0.
	flushedAt atomic.Int64
	// start belongs to the loop. It is 0 between two spans.
	start units.Instant
}

func (t *sendTrace) recordFlush() { t.flushedAt.CompareAndSwap(0, int64(tracing.ReadTime())) }

func (t *sendTrace) takeFlush() { t.start = cmp.Or(t.start, units.Instant(t.flushedAt.Swap(0))) }

func (t *sendTrace) endSpan() {
	if t.start != 0 {
		tracing.RecordSpan(history.Span{Kind: history.SpanSend, Start: t.start, End: tracing.ReadTime()})
		t.start = 0
	}
}
