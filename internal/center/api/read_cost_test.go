package api_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

func TestSiteListAllocatesForItsMatchesAndNotForItsLimit(t *testing.T) {
	_, operator := startFleet(t, 1)
	measureAllocatedBytes := func(limit int) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 20 {
			require.Len(t, requireValue(operator.ListSites(t.Context(), client.SiteQuery{Limit: limit}))(t).Sites, 1)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	require.Less(t, measureAllocatedBytes(10_000), measureAllocatedBytes(1)+10<<20)
}
