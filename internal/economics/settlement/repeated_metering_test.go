package settlement

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestBacklogMetersOnlyTheInexactSitesAgain(t *testing.T) {
	f := newFixture(t)
	f.silentCount = 1
	f.recordIntervals()
	var hasReadExactSite bool
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, _ *telemetry.MeterValue) {
		hasReadExactSite = hasReadExactSite || site != 0
	}
	f.backlogCount++
	f.recordIntervals()
	f.requireResult(client.SettlementIncomplete, 3_600)
	f.silentCount = 0
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 7_200)
	require.False(t, hasReadExactSite, "an exact site is read again")
}

func TestRepeatedMeteringEqualsAFirstOne(t *testing.T) {
	changes := map[string]func(f fixture){
		"none":          func(fixture) {},
		"added site":    func(f fixture) { f.inputs.Sites = append(f.inputs.Sites, Site{ID: "c"}) },
		"added region":  func(f fixture) { f.inputs.Regions = append(f.inputs.Regions, "west") },
		"other region":  func(f fixture) { f.inputs.Sites[1].Region = 1 },
		"copied site":   func(f fixture) { f.inputs.lostSites = []units.SiteIndex{1} },
		"shorter trade": func(f fixture) { f.inputs.Trades[0].Spans[0].Start += 1000 },
		"repeated time": func(f fixture) {
			f.inputs.RepeatedUntil = tradeStart.Add(time.Hour)
			f.editValue = func(_ units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) { value.Net *= 2 }
		},
	}
	for name, applyChange := range changes {
		t.Run(name, func(t *testing.T) {
			f, period := newFixture(t), Period{tradeStart, tradeStart + intervalLength}
			f.silentCount, f.inputs.Regions = 1, []string{"north", "south"}
			_, err := f.service.ListLines(t.Context(), f.inputs, period)
			require.NoError(t, err)
			f.silentCount = 0
			applyChange(f)
			expected, err := NewService(f, f).ListLines(t.Context(), f.inputs, period)
			require.NoError(t, err)
			actual, err := f.service.ListLines(t.Context(), f.inputs, period)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		})
	}
}

func TestReportAnswersBeforeItsDeadlineIfMeteringTakesLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.inputs.Sites = slices.Repeat(f.inputs.Sites, 200*economics.SitesPerTask)
		f.service.IsOverloaded = func() bool { return true }
		query := Query{Period: Period{tradeStart, tradeStart + intervalLength}, By: client.ByTrade}
		buildRow := func() client.SettlementRow {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			report, err := f.service.BuildReport(ctx, f.inputs, query)
			require.NoError(t, err)
			require.NoError(t, ctx.Err())
			return report.Rows[0]
		}
		row := buildRow()
		require.Equal(t, client.SettlementIncomplete, row.Status)
		require.Nil(t, row.MeteredLow)
		require.NoError(t, f.service.RecordPeriod(t.Context(), f.inputs, query.Period))
		row = buildRow()
		require.Equal(t, client.SettlementComplete, row.Status)
		require.EqualValues(t, 300*len(f.inputs.Sites), row.Metered)
	})
}
