package settlement

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

func (f fixture) listRows() map[string]client.SettlementRow {
	report, err := f.service.BuildReport(f.t.Context(), f.inputs, Query{Period: GetMonthPeriod(tradeStart.Time())})
	require.NoError(f.t, err)
	rows := map[string]client.SettlementRow{}
	for _, row := range report.Rows {
		rows[row.Trade] = row
	}
	return rows
}

// storeEditedLines records the intervals, and replaces each stored line with the result of edit.
func (f fixture) storeEditedLines(edit func(line *Line)) {
	f.recordIntervals()
	lines, err := f.service.ListLines(f.t.Context(), f.inputs, GetMonthPeriod(tradeStart.Time()))
	require.NoError(f.t, err)
	for index := range lines {
		edit(&lines[index])
	}
	require.NoError(f.t, f.service.saveLines(f.t.Context(), f.inputs, lines))
}

// The signal has 3,000 spans, and the schedule applies in 1,500 periods between the orders.
func TestLinesBeyondOneRecordAreStored(t *testing.T) {
	f := newFixture(t)
	signal := Trade{Kind: KindSignal, Scope: fleetScope}
	interval := Span{Period: Period{tradeStart, tradeStart + intervalLength}, Power: 3_600}
	f.inputs.Trades = []Trade{{Kind: KindSchedule, ID: 1, Scope: fleetScope, Spans: []Span{interval}}}
	for index := range fleet.UnixMilli(3_000) {
		span := Span{Period: Period{tradeStart + 100*index, tradeStart + 100*index + 100}, Power: 3_600}
		signal.Spans = append(signal.Spans, span)
		if index%2 == 0 {
			order := Trade{Kind: KindOrder, ID: uint64(index + 1), Scope: fleetScope, Spans: []Span{span}}
			f.inputs.Trades = append(f.inputs.Trades, order)
		}
	}
	f.inputs.Trades = append(f.inputs.Trades, signal)
	expected, err := f.service.ListLines(t.Context(), f.inputs, interval.Period)
	require.NoError(t, err)

	requireStored := func() {
		clear(f.records)
		require.NoError(t, f.service.RecordPeriod(t.Context(), f.inputs, interval.Period))
		inputs := *f.inputs
		inputs.Trades = nil
		stored, err := f.service.ListLines(t.Context(), &inputs, interval.Period)
		require.NoError(t, err)
		require.Len(t, stored, 1_502)
		require.Equal(t, sortLines(expected), sortLines(stored))
	}
	f.inputs.IsUpgrading = true
	requireStored()
	for _, item := range f.records[recordstore.Settlement] {
		var line Line // An earlier release decodes each record like this.
		require.NoError(t, json.Unmarshal(item.Value, &line))
		require.True(t, line.Version == formatVersion && len(line.Spans) > 0, string(item.Value))
	}

	f.inputs.IsUpgrading = false
	requireStored()
}

func TestFailedIntervalDoesNotBlockOlderOnes(t *testing.T) {
	f, failedStart := newFixture(t), tradeStart+8*intervalLength
	f.refusedKey = recordstore.NewKey(int64(failedStart), 0, 1, 0)
	progress, err := f.service.RecordIntervals(t.Context(), f.inputs.Horizon, f.copyInputs)
	require.ErrorIs(t, err, telemetry.ErrInvalidArgument)
	require.Equal(t, failedStart, progress.StoredUntil)
	require.Len(t, f.records[recordstore.Settlement], 11)
	f.refusedKey = recordstore.Key{}
	require.Equal(t, Progress{StoredUntil: f.inputs.Horizon}, f.recordIntervals())
	f.inputs.Trades = nil
	f.requireResult(client.SettlementComplete, 7_200)
}

// The site returns hours later, so no fingerprint of the trade's intervals changes.
func TestGapWithoutReadingsBecomesFinal(t *testing.T) {
	for expectedStatus, uncertainty := range map[client.SettlementStatus]units.WattHours{
		client.SettlementComplete: 0, client.SettlementEstimated: 150,
	} {
		f, hasReturned := newFixture(t), false
		f.inputs.Sites[0].RatedPower = 600
		f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
			if site == 0 {
				*value = telemetry.MeterValue{IsKnown: hasReturned && uncertainty == 0, IsFinal: hasReturned}
			}
		}
		require.Equal(t, Period{tradeStart, tradeStart.Add(time.Hour)}, f.recordIntervals().Awaited)
		f.requireResult(client.SettlementIncomplete, 3_600)
		hasReturned = true
		require.Zero(t, f.recordIntervals().Awaited)
		f.requireResult(expectedStatus, 3_600)
		require.Equal(t, uncertainty, f.buildReport(client.ByInterval).Rows[0].Uncertainty)
		require.Equal(t, expectedStatus, f.buildReport(client.BySite).Sites[0].Status)
	}
}

func TestOnlyAnInactiveSiteNeedsNoReadings(t *testing.T) {
	f := newFixture(t)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		if site == 0 {
			*value = telemetry.MeterValue{}
		}
	}
	f.recordIntervals()
	f.requireResult(client.SettlementIncomplete, 3_600)
	f.inputs.Sites[0].IsInactive = true
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 3_600)
}

func TestLineOfAnEarlierReleaseWithAnInnerGapIsMeteredAgain(t *testing.T) {
	f := newFixture(t)
	f.storeEditedLines(func(line *Line) { line.HasGap = true })
	f.requireResult(client.SettlementComplete, 7_200)
	f.island = Period{tradeStart, tradeStart + intervalLength}
	f.silentCount = -1 // This changes only the fingerprints.
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 6_900)
}

// The sites deliver 7.2 kW for 60 s of a call of 1.8 kW for 240 s, and then stop.
func TestOrderDoesNotMakeUpForAnOutageOfACall(t *testing.T) {
	f, period := newFixture(t), Period{tradeStart, tradeStart.Add(4 * time.Minute)}
	f.inputs.Trades = []Trade{
		{Kind: KindOrder, ID: 1, Scope: fleetScope, Spans: []Span{{Period: period, Power: 5_400}}},
		{Kind: KindCall, ID: 1, Scope: fleetScope, Spans: []Span{{Period: period, Power: 1_800}}},
	}
	f.editValue = func(_ units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue) {
		value.Net = units.WattHours(min(at-tradeStart, 60_000) / 1000)
	}
	rows := f.listRows()
	require.Equal(t, energies{30, 90}, energies{rows["call-1"].Metered, rows["order-1"].Metered})
}

func TestRegionWithoutBatteriesDoesNotPriceAnUndeliveredTrade(t *testing.T) {
	f := newFixture(t)
	f.inputs.Regions = []string{"north", "south"}
	f.inputs.Sites = []Site{{RatedPower: 5_000}, {Region: 1, RatedPower: 5_000, IsInactive: true}}
	f.inputs.Trades[0].Price = fleet.TradePrice{IsSet: true, PerMWh: 100}
	f.inputs.Economics.RealTimePrices = slices.Concat(buildPrices(9_000), buildPrices(0))
	f.editValue = func(_ units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) { value.Net = 0 }
	f.recordIntervals()
	require.InDelta(t, 0.008*(100-9_000), f.listRows()["order-1"].Revenue, 1e-9)
}

func TestMonthWithMoreLinesThanOneReportCloses(t *testing.T) {
	f, month := newFixture(t), GetMonthPeriod(tradeStart.Time())
	f.inputs.Economics.Prices, f.service.maxLineCount = buildPrices(1_000), 5
	f.recordIntervals()
	period := Period{tradeStart + 2*intervalLength, tradeStart + 7*intervalLength}
	expected, err := f.service.ListLines(t.Context(), f.inputs, period)
	require.NoError(t, err)
	require.Len(t, expected, 5)

	f.inputs.IsUpgrading = true
	_, err = f.service.PrepareMonth(t.Context(), f.inputs, month, false)
	require.ErrorIs(t, err, ErrNeedsUpgrade)
	require.Empty(t, f.records[recordstore.MonthRecord])

	f.inputs.IsUpgrading = false
	prepared, err := f.service.PrepareMonth(t.Context(), f.inputs, month, false)
	require.NoError(t, err)
	require.Empty(t, prepared.Gap)
	closure, err := f.service.SaveMonthRecord(t.Context(), "2027-07", MonthRecord{Pages: prepared.Pages})
	require.NoError(t, err)
	f.inputs.ClosedMonths = commercial.ClosedMonths{{MonthClosure: closure}}
	delete(f.records, recordstore.Settlement)
	actual, err := f.service.ListLines(t.Context(), f.inputs, period)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// Site b moves from north to south after 12 minutes, which is within an interval. It is silent from 20 minutes on.
func TestEnergyStaysInTheRegionThatASiteHadAtTheTime(t *testing.T) {
	f, movedAt := newFixture(t), tradeStart.Add(12*time.Minute)
	f.inputs.Regions, f.inputs.Trades[0].Scope = []string{"north", "south"}, 0
	f.inputs.Sites[1] = Site{ID: "b", Region: 1, FormerRegions: []fleet.FormerRegion{{Region: 0, Until: movedAt}}}
	f.editValue = func(site units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue) {
		if site == 1 && at > tradeStart.Add(20*time.Minute) {
			value.IsKnown, value.IsFinal = false, false
		}
	}
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 3_600+720)
	listSiteRows := func() (rows []string) {
		for _, row := range f.buildReport(client.BySite).Sites {
			rows = append(rows, fmt.Sprint(row.SiteID, " ", row.Region, " ", row.Metered, " ", row.Status))
		}
		return rows
	}
	require.Equal(t, []string{"a north 3600 complete", "b north 720 complete"}, listSiteRows())

	sites := f.inputs.Sites
	f = newFixture(t)
	f.inputs.Regions, f.inputs.Sites = []string{"north", "south"}, sites
	f.recordIntervals()
	require.Equal(t, []string{"a north 3600 complete", "b north 720 complete", "b south 2880 complete"}, listSiteRows())
}

func TestIncompleteLinesOfAnEarlierReleaseAreMeteredAgain(t *testing.T) {
	for _, age := range []time.Duration{0, 2 * polledAge} {
		f, month := newFixture(t), GetMonthPeriod(tradeStart.Time())
		f.silentCount = 1
		f.storeEditedLines(func(line *Line) { line.Awaited = nil })
		f.service, f.inputs.Horizon = NewService(f.fakeStore, f.fakeStore), f.inputs.Horizon.Add(age)
		f.inputs.Sites[0].IsInactive = true
		f.recordIntervals()
		if age > polledAge {
			require.NoError(t, f.service.RecordPeriod(t.Context(), f.inputs, month))
		}
		f.requireResult(client.SettlementComplete, 3_600)
	}
}

func TestInputsStateAnUnfinishedUpgrade(t *testing.T) {
	for version, expected := range map[fleet.ClusterVersion]bool{0: false, 3: true, 4: false} {
		state := fleet.NewState()
		state.ClusterVersion = version
		require.Equal(t, expected, CopyInputs(state, tradeStart).IsUpgrading, "version %d", version)
	}
}

// Before cluster version 4, an interval has at most 10,000 orders, and a signal at most 4,400 spans in it.
func TestLargestLinesOfAnUpgradeFitInOneRecord(t *testing.T) {
	signal := Line{Version: formatVersion, Trade: Trade{Kind: KindSignal}}
	for index := range fleet.UnixMilli(4_400) {
		period := Period{tradeStart + 68*index, tradeStart + 68*index + 67}
		power := -50_000_000 + units.Watts(index)
		signal.Spans = append(signal.Spans, Span{Period: period, Power: power, IsOverrun: index == 1})
		if index%2 == 0 {
			signal.Applied = append(signal.Applied, period)
		}
	}
	schedule := Line{Version: formatVersion, Trade: Trade{Kind: KindSchedule, Spans: signal.Spans[:1]}}
	for index := range fleet.UnixMilli(10_000) {
		schedule.Applied = append(schedule.Applied, Period{tradeStart + 30*index, tradeStart + 30*index + 15})
	}
	for _, line := range []Line{signal, schedule} {
		items, err := encodeLine(line, true)
		require.NoError(t, err)
		require.Len(t, items, 1)
		decoded, err := new(lineDecoder).decodeRecord(items[0])
		require.NoError(t, err)
		require.Equal(t, line, *decoded)
	}
}

// The south's site is silent. Unless the fleet's trade is an order, it takes what it lacks from the north's order.
func TestRegionalTradeIsIncompleteWhileAFleetTradeLacksReadings(t *testing.T) {
	for kind, expected := range map[Kind]client.SettlementStatus{
		KindSchedule: client.SettlementIncomplete, KindCall: client.SettlementIncomplete,
		KindOrder: client.SettlementComplete,
	} {
		f := newFixture(t)
		spans := []Span{{Period: Period{tradeStart, tradeStart.Add(time.Hour)}, Power: 3_600}}
		f.inputs.Regions, f.inputs.Sites[0].Region = []string{"north", "south"}, 1
		f.inputs.Trades = []Trade{
			{Kind: KindOrder, ID: 1, Scope: 0, Spans: spans}, {Kind: kind, ID: 2, Scope: fleetScope, Spans: spans},
		}
		requireStatus := func(expected client.SettlementStatus) {
			f.recordIntervals()
			row := f.listRows()["order-1"]
			require.Equal(t, expected, row.Status, kind)
			require.Equal(t, expected == client.SettlementComplete, row.Metered == 3_600, kind)
			require.Equal(t, expected, f.buildReport(client.BySite).Sites[0].Status, kind)
		}
		f.silentCount = 1
		requireStatus(expected)
		f.silentCount = 0
		requireStatus(client.SettlementComplete)
	}
}

// The south's site is silent, so the fleet's schedule takes the energy of the north's order until its backlog arrives.
func TestEverySiteOfAFleetTradeIsIncompleteBesideARegionalTrade(t *testing.T) {
	f := newFixture(t)
	spans := []Span{{Period: Period{tradeStart, tradeStart.Add(time.Hour)}, Power: 3_600}}
	f.inputs.Regions, f.inputs.Sites[0].Region = []string{"north", "south"}, 1
	f.inputs.Trades = []Trade{
		{Kind: KindOrder, ID: 1, Scope: 0, Spans: spans}, {Kind: KindSchedule, ID: 2, Scope: fleetScope, Spans: spans},
	}
	f.silentCount = 1
	f.recordIntervals()
	query := Query{Period: GetMonthPeriod(tradeStart.Time()), Trade: "schedule-2", By: client.BySite}
	report, err := f.service.BuildReport(t.Context(), f.inputs, query)
	require.NoError(t, err)
	require.Len(t, report.Sites, 2)
	for _, site := range report.Sites {
		require.Equal(t, client.SettlementIncomplete, site.Status, site.SiteID)
	}
}
