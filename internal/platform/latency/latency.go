// Package latency sums durations without a lock, for metrics and for recent means.
package latency

import (
	"sync/atomic"
	"time"
)

// Meter sums the durations of one kind of operation. Its zero value is ready, and it is safe for concurrent use.
type Meter struct{ count, sum atomic.Int64 }

// Total is the number and the summed duration of the operations that a Meter has recorded.
type Total struct {
	Count int64
	Sum   time.Duration
}

// RecordDuration adds one operation.
func (m *Meter) RecordDuration(duration time.Duration) {
	m.sum.Add(int64(duration))
	m.count.Add(1)
}

// GetTotal returns the sums since the Meter's creation.
func (m *Meter) GetTotal() Total { return Total{m.count.Load(), time.Duration(m.sum.Load())} }

// Window holds the newest totals of a Meter.
type Window struct {
	// Length is the number of calls of UpdateMean that each mean covers.
	Length int
	totals []Total
}

// UpdateMean returns the mean duration of the operations since the call that is Length earlier, or 0 without any.
func (w *Window) UpdateMean(newest Total) time.Duration {
	w.totals = append(w.totals[max(len(w.totals)-w.Length, 0):], newest)
	oldest := w.totals[0]
	if newest.Count == oldest.Count {
		return 0
	}
	return (newest.Sum - oldest.Sum) / time.Duration(newest.Count-oldest.Count)
}
