package dialer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

func TestSitesSpreadEvenlyOverFirstAndSecondNodes(t *testing.T) {
	counts := map[[2]int]int{}
	for index := range 6000 {
		schedule := newSchedule(fmt.Sprintf("north-%d", index), 3)
		counts[[2]int{schedule.startAttempt(1), schedule.startAttempt(2)}]++
	}
	require.Len(t, counts, 6)
	for pair, count := range counts {
		require.InDelta(t, 1000, count, 100, "site count of %v", pair)
	}
}

func TestDialRateIsBoundedOnBothSides(t *testing.T) {
	for _, nodeCount := range []int{3, 18} {
		schedule, attemptCount := newSchedule("north-0", nodeCount), 0
		for now := units.Instant(1); now < units.Instant(100*DialInterval); attemptCount++ {
			schedule.startAttempt(now)
			delay := schedule.endAttempt(now)
			require.True(t, delay >= 0 && delay <= DialInterval, "delay is %v", delay)
			if attemptCount < nodeCount-1 {
				require.Zero(t, delay, "delay in the first pass")
			}
			now = now.Add(delay)
		}
		require.GreaterOrEqual(t, attemptCount, 100)
		require.LessOrEqual(t, attemptCount, nodeCount+200)
	}
}

func TestRejectionsDoubleTheDelayUntilTheyTimeOut(t *testing.T) {
	schedule, now := newSchedule("north-0", 3), units.Instant(time.Hour)
	for _, maxSeconds := range []float64{0, 0.7, 1.4, 2.8, 5.6, 8, 8} {
		require.InDelta(t, 0.75*maxSeconds, schedule.recordRejection(now).Seconds(), maxSeconds/4)
	}
	require.Zero(t, schedule.recordRejection(now.Add(rejectionTimeout+1)))
}
