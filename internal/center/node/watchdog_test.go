package node

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
)

// blockingHost blocks planning, which reads the clocks, until release is closed.
type blockingHost struct {
	controlplane.Host
	release chan struct{}
}

func (h blockingHost) ReadClocks() contact.Time {
	<-h.release
	return contact.Time{}
}

func TestWatchdogReportsStalledPlanningUntilItResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitored watchdog
		var workers sync.WaitGroup
		host, logger := blockingHost{release: make(chan struct{})}, slog.New(slog.DiscardHandler)
		replica := controlplane.New(lease.ClusterID(1), contact.NewExchange(1, 1), host, logger)
		ctx, cancel := context.WithCancel(t.Context())
		log := &controlLog{logReader: fixedStatus{}}
		workers.Go(
			func() { (&proposer{plane: replica, log: log, monitor: &monitored.planning, logger: logger}).run(ctx) },
		)
		workers.Go(func() { monitored.run(ctx, logger) })
		isStalledAfter := func(delay time.Duration) bool {
			time.Sleep(delay)
			return monitored.isStalled.Load()
		}
		early, late := isStalledAfter(4*time.Second), isStalledAfter(2*time.Second)
		close(host.release)
		resumed := isStalledAfter(10 * time.Second)
		cancel()
		workers.Wait()
		require.False(t, early, "stalled after 4 s")
		require.True(t, late, "not stalled after 6 s")
		require.False(t, resumed, "stalled while idle")
	})
}
