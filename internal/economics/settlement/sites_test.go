package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
)

// Site a is silent, so the trade of the higher rank takes all energy of site b until the backlog arrives.
func TestRowBySiteIsIncompleteBesideAnotherTradeWhileReadingsAreMissing(t *testing.T) {
	for _, kind := range []Kind{KindCall, KindSignal} {
		f := newFixture(t)
		spans := []Span{{Period: Period{tradeStart, tradeStart.Add(time.Hour)}, Power: 3_600}}
		f.inputs.Trades = []Trade{
			{Kind: kind, ID: 1, Scope: fleetScope, Spans: spans},
			{Kind: KindSchedule, ID: 2, Scope: fleetScope, Spans: spans},
		}
		readRow := func(silentCount int) client.SiteSettlement {
			f.silentCount = silentCount
			f.recordIntervals()
			query := Query{Period: GetMonthPeriod(tradeStart.Time()), Trade: "schedule-2", By: client.BySite}
			report, err := f.service.BuildReport(t.Context(), f.inputs, query)
			require.NoError(t, err)
			require.Len(t, report.Sites, 2)
			return report.Sites[1]
		}
		before, after := readRow(1), readRow(0)
		require.NotEqual(t, before.Metered, after.Metered, kind)
		require.Equal(t, client.SettlementIncomplete, before.Status, kind)
		require.Equal(t, client.SettlementComplete, after.Status, kind)
	}
}
