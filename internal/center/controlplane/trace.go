package controlplane

import (
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/tracing"
	"zephra.example/zephra/internal/protocol/units"
)

// minTracedStep is the least duration of a traced step that concerns no dispatch round.
const minTracedStep = 2 * time.Millisecond

var entrySpanKinds = [...]history.SpanKind{
	history.SpanDecode, history.SpanApplyLock, history.SpanApply, history.SpanPublish,
}

// traceStep records a step from start, which is a result of tracing.ReadTime, until now.
func traceStep(kind history.SpanKind, start units.Instant) {
	if end := tracing.ReadTime(); end.Sub(start) >= minTracedStep {
		tracing.RecordSpan(history.Span{Kind: kind, Start: start, End: end})
	}
}

// traceCommand adds the identity of command to span, and records it.
func traceCommand(span history.Span, command *fleet.Command) {
	if command.Kind == fleet.KindDispatch || span.GetDuration() >= minTracedStep {
		span.EntryKind, span.EntryTime = int(command.Kind), int64(command.Time)
		tracing.RecordSpan(span)
	}
}

// traceEntries records the steps of ApplyEntries, whose last entry has index and command. times enclose the steps.
func traceEntries(index uint64, command *fleet.Command, siteCount int, times [len(entrySpanKinds) + 1]units.Instant) {
	if times[0] == 0 {
		return
	}
	for step, kind := range entrySpanKinds {
		span := history.Span{Kind: kind, Start: times[step], End: times[step+1], Index: index, Count: siteCount}
		traceCommand(span, command)
	}
}
