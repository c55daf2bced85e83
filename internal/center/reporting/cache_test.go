package reporting

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics/earnings"
)

// settleLiveFleet is the settleFunc of a fleet that always has new readings, and takes 1 s to compute.
func settleLiveFleet(_ earnings.Report, acceptsStale bool) (Report, error) {
	result := Report{
		Report: earnings.Report{IsStale: acceptsStale, ComputeTime: time.Second},
		readAt: time.Now(), coverage: client.Coverage{OldestTimestamp: time.Now()},
	}
	if !acceptsStale {
		time.Sleep(time.Second)
	}
	return result, nil
}

func TestReportIsRefreshedBeforeItExpiresAndStatesItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache reportCache
		requireReport := func(expectedDelay, expectedAge time.Duration) {
			t.Helper()
			start := time.Now()
			result, err := cache.getReport(t.Context(), settleLiveFleet)
			require.NoError(t, err)
			require.Equal(t, expectedDelay, time.Since(start))
			require.Equal(
				t,
				client.Coverage{
					OldestTimestamp: time.Now().Add(-expectedAge),
					StalenessMS:     expectedAge.Milliseconds() + 1,
				},
				result.GetCoverage(),
			)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		_, err := cache.getReport(ctx, settleLiveFleet)
		require.ErrorContains(t, err, "still being computed")
		time.Sleep(59500 * time.Millisecond)
		requireReport(0, time.Minute)

		go func() { _ = cache.refreshReport(t.Context(), settleLiveFleet) }()
		synctest.Wait()
		requireReport(0, time.Minute)
		time.Sleep(2 * time.Second)
		requireReport(0, 2*time.Second)

		require.NoError(t, cache.refreshReport(t.Context(), settleLiveFleet))
		time.Sleep(97 * time.Second)
		requireReport(0, 99*time.Second)
		time.Sleep(time.Second)
		requireReport(time.Second, time.Second)
	})
}

func TestReportKeepsItsCacheWhenTheMonthEnds(t *testing.T) {
	var caches reportCaches
	december := time.Date(2026, time.December, 1, 0, 0, 0, 0, time.UTC)
	january, expected := december.AddDate(0, 1, 0), caches.selectCache(december, december)
	for offset := -13; offset <= 13; offset++ {
		require.Equal(
			t,
			offset == 0,
			expected == caches.selectCache(december.AddDate(0, offset, 0), january),
			"offset %d",
			offset,
		)
	}
}
