package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/replication/consensus"
)

// fixedStatus is a logReader that has only a status.
type fixedStatus struct {
	logReader
	status  consensus.Status
	changed chan struct{}
}

func (s fixedStatus) WatchStatus() (consensus.Status, <-chan struct{}) { return s.status, s.changed }

func TestOnlyAFollowerPausesAndAnElectionEndsItsPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measurePause := func(reader fixedStatus) time.Duration {
			start := time.Now()
			(&controlLog{logReader: reader}).pauseWhileFollowing(t.Context())
			return time.Since(start)
		}
		require.Zero(t, measurePause(fixedStatus{status: consensus.Status{IsLeader: true}}))
		require.Equal(t, contact.FlushInterval, measurePause(fixedStatus{}))
		changed := make(chan struct{})
		time.AfterFunc(time.Millisecond, func() { close(changed) })
		require.Equal(t, time.Millisecond, measurePause(fixedStatus{changed: changed}))
	})
}
