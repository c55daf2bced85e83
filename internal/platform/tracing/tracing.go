// Package tracing records the steps and the resource use of this process in a history file, and takes profiles.
// It does nothing unless the environment asks for it. See docs/tracing.md.
package tracing

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
)

// Names of environment variables. Tracing is off by default, because its timer wakes an idle process 50 times a
// second. Scenarios with large fleets turn it on. See journal/where-the-time-goes.md.
const (
	// FileVariable holds the path of the history file.
	FileVariable = "ZEPHRA_TRACE_FILE"
	// ProfileVariable holds a comma-separated list of profile kinds, and ProfilePrefixVariable the start of their paths.
	ProfileVariable       = "ZEPHRA_TRACE_PROFILES"
	ProfilePrefixVariable = "ZEPHRA_TRACE_PROFILE_PREFIX"
)

const (
	// tickInterval is the most by which a stall is understated.
	tickInterval   = 20 * time.Millisecond
	recordInterval = 100 * time.Millisecond
	// minStall is the least delay of the timer that is recorded.
	minStall = 20 * time.Millisecond
)

// tracer holds the spans since the previous record.
type tracer struct {
	mutex sync.Mutex
	spans []history.Span
}

// active is nil while the process is not traced.
var active atomic.Pointer[tracer]

// ReadTime returns the host's monotonic time, or 0 without a system call while the process is not traced.
func ReadTime() units.Instant {
	if active.Load() == nil {
		return 0
	}
	return clock.Now()
}

// RecordSpan adds span to the next record, if the process is traced. It performs no I/O.
func RecordSpan(span history.Span) {
	if t := active.Load(); t != nil && span.Start != 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.spans = append(t.spans, span)
	}
}

func (t *tracer) takeSpans() (spans []history.Span) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	spans, t.spans = t.spans, nil
	return spans
}

// Start traces the process as the environment specifies, until stop is called. The records have the NodeID and the
// Process of identity.
func Start(identity history.Trace) (stop func() error, err error) {
	path := os.Getenv(FileVariable)
	if path == "" {
		return func() error { return nil }, nil
	}
	profiles, err := startProfiler(os.Getenv(ProfileVariable), os.Getenv(ProfilePrefixVariable))
	if err != nil {
		return nil, err
	}
	writer, err := history.OpenWriter(path)
	if err != nil {
		return nil, errors.Join(err, profiles.stop())
	}
	ctx, cancel := context.WithCancel(context.Background())
	t := new(tracer)
	active.Store(t)
	var group sync.WaitGroup
	group.Go(func() { t.writeRecords(ctx, writer, identity, profiles) })
	return func() error {
		cancel()
		group.Wait()
		active.Store(nil)
		return errors.Join(profiles.stop(), writer.Close())
	}, nil
}

func (t *tracer) writeRecords(ctx context.Context, recorder history.Recorder, next history.Trace, profiles *profiler) {
	meter := newUsageMeter()
	next.Since = clock.Now()
	for now, isLast := next.Since, false; !isLast; {
		dueAt := now.Add(tickInterval)
		time.Sleep(dueAt.Sub(clock.Now()))
		if now = clock.Now(); now.Sub(dueAt) >= minStall {
			RecordSpan(history.Span{Kind: history.SpanStall, Start: dueAt, End: now})
			profiles.handleStall(now.Sub(dueAt))
		}
		if isLast = ctx.Err() != nil; isLast || now.Sub(next.Since) >= recordInterval {
			next.Usage, next.Spans = meter.measureUsage(), t.takeSpans()
			recorder.Append(history.Record{Time: now, Trace: new(next)})
			next.Since = now
		}
	}
}
