package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatHearsButCannotSendLosesTheMajority(t *testing.T) {
	v := startVoters(t)
	muted := v.nodes[0]
	require.False(t, muted.HasJustLostMajority(muted.getTime(v.elapsed).Now))
	for range 6 {
		v.elapsed += FlushInterval
		for _, from := range v.nodes[1:] {
			deliverBatches(t, from, muted, nil, v.elapsed, v.elapsed)
		}
	}
	require.True(t, muted.HasJustLostMajority(muted.getTime(v.elapsed).Now))
}

// Until a heartbeat is overdue, a node receives the same with and without a cut. Its Receipts of that time extend
// leases by reports that the leader never sees (D3).
func TestNodeMarksItsReceiptsWithinHalfASecondOfACut(t *testing.T) {
	v := startVoters(t)
	for delay, isIsolated := range map[time.Duration]bool{FlushInterval: false, 500 * time.Millisecond: true} {
		now := v.nodes[0].getTime(v.elapsed + delay).Now
		require.Equal(t, isIsolated, v.nodes[0].HasJustLostMajority(now), "isolation after %v", delay)
	}
}
