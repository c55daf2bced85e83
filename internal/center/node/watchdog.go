package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

// stallCheckCount is the number of consecutive checks, 5 s in all, after which a running step counts as stalled.
// Counting checks instead of time keeps a pause of the whole process from looking like a stall.
const stallCheckCount = int(5 * time.Second / supervisionInterval)

// stepMonitor observes the steps of one goroutine.
type stepMonitor struct {
	// edgeCount counts starts and ends of steps, so it is odd while a step runs.
	edgeCount atomic.Uint64
	// checkedEdgeCount and unchangedCount belong to the goroutine that calls checkStall.
	checkedEdgeCount uint64
	unchangedCount   int
}

func (m *stepMonitor) startStep() { m.edgeCount.Add(1) }
func (m *stepMonitor) endStep()   { m.edgeCount.Add(1) }

// checkStall reports whether the same step was running at the last stallCheckCount calls.
func (m *stepMonitor) checkStall() bool {
	edgeCount := m.edgeCount.Load()
	m.unchangedCount++
	if edgeCount%2 == 0 || edgeCount != m.checkedEdgeCount {
		m.checkedEdgeCount, m.unchangedCount = edgeCount, 0
	}
	return m.unchangedCount >= stallCheckCount
}

// watchdog detects that planning, applying or publishing statuses has stalled. Raft's heartbeats run apart from those,
// so the node would otherwise stay ready and keep its leadership (R5). A step includes its wait for the replica's lock.
type watchdog struct {
	planning, applying, publishing stepMonitor
	isStalled                      atomic.Bool
}

// run returns when ctx ends. It takes no lock.
func (w *watchdog) run(ctx context.Context, logger *slog.Logger) {
	for ticks := time.Tick(supervisionInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		planning, applying, publishing := w.planning.checkStall(), w.applying.checkStall(), w.publishing.checkStall()
		isStalled := planning || applying || publishing
		wasStalled := w.isStalled.Swap(isStalled)
		switch {
		case isStalled && !wasStalled:
			logger.Error("control logic has stalled; the node is not ready",
				"planning", planning, "applying", applying, "publishing", publishing)
		case wasStalled && !isStalled:
			logger.Info("control logic has resumed")
		}
	}
}
