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
	for startedHandshake, maxAttemptCount := range map[bool]int{true: 3 + 200, false: 3 * 200} {
		schedule, attemptCount := newSchedule("north-0", 3), 0
		for now := units.Instant(1); now < units.Instant(100*DialInterval); attemptCount++ {
			schedule.startAttempt(now)
			delay := schedule.endAttempt(now, startedHandshake)
			require.True(t, delay >= 0 && delay <= DialInterval, "delay is %v", delay)
			if attemptCount < 2 {
				require.Zero(t, delay, "delay in the first pass")
			}
			now = now.Add(delay)
		}
		require.GreaterOrEqual(t, attemptCount, 100)
		require.LessOrEqual(t, attemptCount, maxAttemptCount)
	}
}

func TestOnlySitesOfLargeClustersBackOffFromOverload(t *testing.T) {
	now := units.Instant(time.Hour)
	small, large := newSchedule("north-0", 5), newSchedule("north-0", 15)
	require.Zero(t, large.drawOverloadDelay(now))
	for _, expectedSeconds := range []float64{0, 1.4, 2.8, 4, 4} {
		small.recordOverload(now)
		large.recordOverload(now)
		require.Zero(t, small.drawOverloadDelay(now))
		require.InDelta(t, 0.75*expectedSeconds, large.drawOverloadDelay(now).Seconds(), expectedSeconds/4)
	}
	require.Zero(t, large.drawOverloadDelay(now.Add(overloadTimeout+1)))
}
