package alarming

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/replication/replica"
)

// followerBackend records the time of each evaluation.
type followerBackend struct {
	controllog.Backend
	evaluations []time.Time
}

func (b *followerBackend) WatchStatus() (replica.Status, <-chan struct{}) {
	b.evaluations = append(b.evaluations, time.Now())
	return replica.Status{}, nil
}

// The fleet is off its target for 150 ms after each order. Evaluations that see only that would raise order_missed.
func TestEvaluationsKeepNoPhaseToPeriodicOrders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := &followerBackend{}
		recorder, start := NewRecorder(backend, nil), time.Now()
		for range 3600 {
			require.NoError(t, recorder.SaveTransitionsAfterJitter(t.Context()))
		}
		for _, period := range []time.Duration{500, 750, 875, 1000, 2000} {
			missedSince, previous := start, start
			for _, at := range backend.evaluations {
				if at.Sub(start)%(period*time.Millisecond) >= 150*time.Millisecond {
					missedSince = at
				}
				require.Less(t, at.Sub(missedSince), 30*time.Second, "period %d ms", period)
				require.LessOrEqual(t, at.Sub(previous), JobInterval)
				previous = at
			}
		}
	})
}
