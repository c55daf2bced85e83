package siteruntime

import (
	"context"
	"runtime"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// stallCheckInterval is the most by which a recorded stall understates the real one.
const stallCheckInterval = 250 * time.Millisecond

// recordStalls records each time that the process runs a timer late, until ctx ends. It shares no lock with a
// controller's step, so a controller that hangs is no stall.
func recordStalls(ctx context.Context, recorder history.Recorder, siteID string, readClock func() units.Instant) {
	timer := time.NewTimer(stallCheckInterval)
	defer timer.Stop()
	for {
		dueAt := readClock().Add(stallCheckInterval)
		timer.Reset(stallCheckInterval)
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		}
		runtime.Gosched() // A timer's goroutine runs next, but a step that was preempted waits behind all others.
		if now := readClock(); now.Sub(dueAt) >= history.MinStall {
			recorder.Append(history.Record{Time: now, Site: siteID, Stall: &history.Stall{Duration: now.Sub(dueAt)}})
		}
	}
}
