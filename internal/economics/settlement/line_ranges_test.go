package settlement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestLineOfAnEarlierReleaseHasNoRange(t *testing.T) {
	f := newFixture(t)
	f.storeEditedLines(func(line *Line) {
		if line.getIntervalStart() == tradeStart {
			line.Range = nil
		}
	})
	f.requireResult(client.SettlementComplete, 7_200)
	intervals := f.buildReport(client.ByInterval)
	require.Zero(t, intervals.Rows[0].MeteredRange)
	require.Equal(t, EnergyRange{1_800, 1_800}.export(), intervals.Rows[1].MeteredRange)
	for _, by := range []client.SettlementGrouping{client.ByTrade, client.BySite} {
		cells := f.buildReport(by).ListRows()[1]
		require.Equal(t, []string{"", ""}, cells[len(cells)-2:], by)
	}
}

// The other site delivers the whole call, which gives no hint that the silent one may have charged.
func TestMissingSiteAddsItsRatedPowerToTheRangeOfACall(t *testing.T) {
	f := newFixture(t)
	f.inputs.Trades[0].Kind, f.inputs.Trades[0].Spans[0].Power = KindCall, 3_600
	f.inputs.Sites[0].RatedPower, f.silentCount = 1_200, 1
	f.recordIntervals()
	row := f.listRows()["call-1"]
	require.Equal(t, EnergyRange{2_400, 4_800}.export(), row.MeteredRange)
	require.Equal(t, []units.WattHours{3_600, 1_200}, []units.WattHours{row.Metered, row.Uncertainty})
}

func TestRetirementLeavesTheTimeWithoutReadingsEstimated(t *testing.T) {
	f := newFixture(t)
	f.inputs.Sites[0].RatedPower, f.silentCount = 1_200, 1
	f.recordIntervals()
	f.inputs.Sites[0].IsInactive, f.inputs.Sites[0].InactiveFrom = true, tradeStart.Add(15*time.Minute)
	require.Zero(t, f.recordIntervals().Awaited)
	f.requireResult(client.SettlementEstimated, 3_600)
	rows := f.buildReport(client.ByInterval).Rows
	require.Equal(t, EnergyRange{600, 1_200}.export(), rows[0].MeteredRange)
	require.Equal(t, client.SettlementComplete, rows[1].Status)
}

// Site a has sent the first 20 minutes when the month is closed. Its backlog and a new site follow.
func TestRowsBySiteOfAClosedMonthDoNotChange(t *testing.T) {
	for _, hasOverlap := range []bool{false, true} {
		f, month, cutAt := newFixture(t), GetMonthPeriod(tradeStart.Time()), tradeStart.Add(22*time.Minute)
		if hasOverlap {
			f.inputs.Trades = append(
				f.inputs.Trades,
				Trade{Kind: KindSignal, Scope: fleetScope, Spans: f.inputs.Trades[0].Spans},
			)
		}
		f.editValue = func(site units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue) {
			if site == 0 && at > cutAt {
				*value = telemetry.MeterValue{Net: units.WattHours(cutAt / 1000)}
			}
		}
		prepared, err := f.service.PrepareMonth(t.Context(), f.inputs, month, true)
		require.NoError(t, err)
		record := MonthRecord{Lines: prepared.Lines, Sites: prepared.Sites}
		closure, err := f.service.SaveMonthRecord(t.Context(), "2027-07", record)
		require.NoError(t, err)
		f.inputs.ClosedMonths = commercial.ClosedMonths{{MonthClosure: closure}}
		expected := f.buildReport(client.BySite).Sites
		require.Equal(t, client.SettlementIncomplete, expected[0].Status)
		if !hasOverlap {
			require.EqualValues(t, 22*60, expected[0].Metered)
			require.Equal(t, newExactSiteRow("b", 3_600), expected[1])
		}
		f.editValue, f.inputs.Sites = nil, append(f.inputs.Sites, Site{ID: "c"})
		require.Equal(t, expected, f.buildReport(client.BySite).Sites, "overlap: %t", hasOverlap)
	}
}
