package settlement

import (
	"context"
	"math"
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

var tradeStart = fleet.UnixMilli(time.Date(2027, 7, 14, 10, 0, 0, 0, time.UTC).UnixMilli())

// fakeStore has two sites that each discharge 1 Wh a second, which is 3.6 kW.
type fakeStore struct {
	// silentCount is the number of sites without readings.
	silentCount int
	// backlogCount is added to the reading count of each interval.
	backlogCount int
	// editValue, if set, changes each value that the meters return.
	editValue func(site units.SiteIndex, at fleet.UnixMilli, value *telemetry.MeterValue)
	// island is the whole intervals in which the first site supplies its building.
	island  Period
	records map[recordstore.Kind][]recordstore.Item
	// refusedKey is that of a record that cannot be saved.
	refusedKey recordstore.Key
	// readings ascend by timestamp. They are independent of the meters' values.
	readings    map[units.SiteIndex][]telemetry.Reading
	lacksCopies bool
}

func (f *fakeStore) OpenMeterReader(context.Context) (telemetry.MeterReader, error) {
	return func(site units.SiteIndex, times []int64) ([]telemetry.MeterValue, error) {
		values := make([]telemetry.MeterValue, len(times))
		// Like telemetry, this leaves out an island only in the intervals that hold one of the times.
		isExcluded := map[fleet.UnixMilli]bool{}
		for index, at := range times {
			start := truncateTime(fleet.UnixMilli(at), intervalLength)
			hasIsland := site == 0 && f.island.Start <= start && start < f.island.End
			if hasIsland {
				isExcluded[start] = true
			}
			var excluded fleet.UnixMilli
			for start := range isExcluded {
				excluded += min(fleet.UnixMilli(at)-start, intervalLength)
			}
			if int(site) >= f.silentCount {
				net := units.WattHours((at - int64(excluded)) / 1000)
				values[index] = telemetry.MeterValue{Net: net, IsKnown: true, IsFinal: true, HasIsland: hasIsland}
			}
			if f.editValue != nil {
				f.editValue(site, fleet.UnixMilli(at), &values[index])
			}
		}
		return values, nil
	}, nil
}

// OpenRangeReader is exact between two known values. Otherwise the site may have run at its rated power.
func (f *fakeStore) OpenRangeReader(ctx context.Context) (telemetry.RangeReader, error) {
	readMeter, err := f.OpenMeterReader(ctx)
	return func(query telemetry.RangeQuery) (ranges []telemetry.EnergyRange, _ error) {
		all, err := readMeter(query.Site, query.Times)
		if err != nil {
			return nil, err
		}
		for _, period := range query.Periods {
			first, _ := slices.BinarySearch(query.Times, period.FromUnixMilli)
			last, _ := slices.BinarySearch(query.Times, period.ToUnixMilli)
			values := []telemetry.MeterValue{all[first], all[last]}
			energy, end := values[1].Net-values[0].Net, period.ToUnixMilli
			if query.IsInactive {
				end = min(end, query.InactiveFromUnixMilli)
			}
			bounds := telemetry.EnergyRange{Low: energy, High: energy, Estimate: energy, IsExact: true}
			if duration := units.UnixMilli(
				end - period.FromUnixMilli,
			); duration > 0 &&
				(!values[0].IsKnown || !values[1].IsKnown) {
				maxError := query.RatedPower.For(duration.GetOffset())
				bounds = telemetry.EnergyRange{Low: energy - maxError, High: energy + maxError}
				bounds.LacksReadings = !values[0].IsFinal || !values[1].IsFinal
			}
			ranges = append(ranges, bounds)
		}
		return ranges, nil
	}, err
}

func (f *fakeStore) ListFleetUsage(context.Context, telemetry.TimeRange) ([]telemetry.IntervalUsage, error) {
	intervals := make([]telemetry.IntervalUsage, 12)
	for index := range intervals {
		intervals[index].StartUnixMilli = int64(tradeStart + fleet.UnixMilli(index)*intervalLength)
		intervals[index].Load.Count = int64(150*(2-f.silentCount) + f.backlogCount)
	}
	return intervals, nil
}

func (f *fakeStore) ListReadings(_ context.Context, query telemetry.ReadingQuery) (telemetry.ReadingPage, error) {
	var page telemetry.ReadingPage
	for _, reading := range f.readings[query.Site] {
		if at := reading.CorrectedUnixMilli; query.Range.FromUnixMilli <= at && at < query.Range.ToUnixMilli &&
			len(page.Readings) < query.Limit {
			page.Readings = append(page.Readings, reading)
		}
	}
	return page, nil
}

// ListCopiedSites takes every lost site for a copy, unless lacksCopies is set.
func (f *fakeStore) ListCopiedSites(lostSites []units.SiteIndex) []units.SiteIndex {
	if f.lacksCopies {
		return nil
	}
	return lostSites
}

func (f *fakeStore) SaveRecords(_ context.Context, kind recordstore.Kind, items []recordstore.Item) error {
	for _, item := range items {
		if len(item.Value) > recordstore.MaxValueSize || item.Key == f.refusedKey {
			return telemetry.ErrInvalidArgument
		}
	}
	all := slices.Concat(items, f.records[kind])
	slices.SortStableFunc(all, func(a, b recordstore.Item) int { return b.Key.Compare(a.Key) })
	f.records[kind] = slices.CompactFunc(all, func(a, b recordstore.Item) bool { return a.Key == b.Key })
	return nil
}

func (f *fakeStore) ScanRecords(
	_ context.Context, kind recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	for _, item := range f.records[kind] {
		if item.Key.Compare(from) >= 0 && item.Key.Compare(to) < 0 && !visit(item) {
			break
		}
	}
	return nil
}

// fixture has one order for 8 kW over an hour, of which the sites deliver 7.2 kW.
type fixture struct {
	*fakeStore
	t       *testing.T
	service *Service
	inputs  *Inputs
}

func newFixture(t *testing.T) fixture {
	store := &fakeStore{records: map[recordstore.Kind][]recordstore.Item{}}
	span := Span{Period: Period{tradeStart, tradeStart.Add(time.Hour)}, Power: 8_000}
	return fixture{store, t, NewService(store, store), &Inputs{
		Horizon: tradeStart.Add(2 * time.Hour), Regions: []string{"north"}, Sites: []Site{{ID: "a"}, {ID: "b"}},
		Trades: []Trade{{Kind: KindOrder, ID: 1, Scope: fleetScope, Spans: []Span{span}}},
	}}
}

func (f fixture) copyInputs(context.Context) (*Inputs, error) { return f.inputs, nil }

func (f fixture) recordIntervals() Progress {
	progress, err := f.service.RecordIntervals(f.t.Context(), f.inputs.Horizon, f.copyInputs)
	require.NoError(f.t, err)
	return progress
}

func (f fixture) buildReport(by client.SettlementGrouping) client.SettlementReport {
	query := Query{Period: GetMonthPeriod(tradeStart.Time()), Trade: "order-1", By: by, Step: 15 * time.Minute}
	report, err := f.service.BuildReport(f.t.Context(), f.inputs, query)
	require.NoError(f.t, err)
	return report
}

func (f fixture) requireResult(expectedStatus client.SettlementStatus, expectedEnergy units.WattHours) {
	f.t.Helper()
	row := f.buildReport(client.ByTrade).Rows[0]
	require.Equal(f.t, []any{expectedStatus, expectedEnergy}, []any{row.Status, row.Metered})
	require.EqualValues(f.t, 8_000, row.Requested)
}

func newExactSiteRow(id string, energy units.WattHours) client.SiteSettlement {
	return client.SiteSettlement{
		SiteID: id, Region: "north", Battery: energy, Metered: energy, Status: client.SettlementComplete,
		MeteredRange: EnergyRange{energy, energy}.export(),
	}
}

func buildPrices(perMWh float64) []commercial.PriceBook {
	day := int64(tradeStart.GetOffset() / (24 * time.Hour))
	return []commercial.PriceBook{{{Day: day, PerMWh: slices.Repeat([]float64{perMWh}, 288)}}}
}

func TestBacklogCompletesATradeThatTheStateHasDropped(t *testing.T) {
	f := newFixture(t)
	f.silentCount = 1
	f.recordIntervals()
	f.inputs.Trades = nil
	f.requireResult(client.SettlementIncomplete, 3_600)
	require.Equal(t, []client.SiteSettlement{
		{SiteID: "a", Region: "north", Status: client.SettlementIncomplete, MeteredRange: EnergyRange{}.export()},
		newExactSiteRow("b", 3_600),
	}, f.buildReport(client.BySite).Sites)
	f.silentCount = 0
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 7_200)
}

func TestReportBySiteLeavesOutAnIslandWithinTheTrade(t *testing.T) {
	f := newFixture(t)
	f.island = Period{tradeStart.Add(20 * time.Minute), tradeStart.Add(40 * time.Minute)}
	f.recordIntervals()
	f.requireResult(client.SettlementComplete, 6_000)
	require.Equal(
		t,
		[]client.SiteSettlement{newExactSiteRow("a", 2_400), newExactSiteRow("b", 3_600)},
		f.buildReport(client.BySite).Sites,
	)
}

func TestExpiredReadingsDoNotChangeStoredLines(t *testing.T) {
	f := newFixture(t)
	f.silentCount = 1
	f.recordIntervals()
	f.editValue = func(_ units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		*value = telemetry.MeterValue{IsExpired: true}
	}
	f.silentCount = 0
	require.Zero(t, f.recordIntervals().Awaited)
	f.requireResult(client.SettlementIncomplete, 3_600)
}

func TestOnlyTheRunningIntervalIsInProgress(t *testing.T) {
	f := newFixture(t)
	f.inputs.Horizon = tradeStart.Add(22 * time.Minute)
	f.recordIntervals()
	rows := f.buildReport(client.ByInterval).Rows
	require.Len(t, rows, 2)
	require.Equal(
		t,
		[]any{client.SettlementComplete, client.SettlementInProgress},
		[]any{rows[0].Status, rows[1].Status},
	)
	require.Equal(t, energies{1_800, 840}, energies{rows[0].Metered, rows[1].Metered})
}

func TestContractAndImbalanceHaveSeparatePrices(t *testing.T) {
	none := math.NaN()
	for _, test := range []struct{ own, dayAhead, realTime, expectedContract, expectedImbalance float64 }{
		{3_000, 1_000, 5_000, 24, -4},
		{0, 1_000, 5_000, 0, -4},
		{none, 1_000, 5_000, 8, -4},
		{3_000, 1_000, none, 24, -2.4},
		{none, none, 5_000, 40, -4},
		{none, none, none, 0, 0},
	} {
		f := newFixture(t)
		if !math.IsNaN(test.own) {
			f.inputs.Trades[0].Price = fleet.TradePrice{IsSet: true, PerMWh: test.own}
		}
		f.inputs.Economics = commercial.Inputs{
			Prices:         buildPrices(test.dayAhead),
			RealTimePrices: buildPrices(test.realTime),
		}
		f.recordIntervals()
		row := f.buildReport(client.ByTrade).Rows[0]
		require.InDelta(t, test.expectedContract, row.ContractAmount, 1e-9, "%+v", test)
		require.InDelta(t, test.expectedImbalance, row.ImbalanceAmount, 1e-9, "%+v", test)
		require.Equal(t, test.expectedImbalance == 0, row.LacksPrice, "%+v", test)
	}
}

func TestClosedMonthNeedsOnlyItsMonthRecord(t *testing.T) {
	f := newFixture(t)
	f.inputs.Economics.Prices = buildPrices(1_000)
	require.NoError(t, f.service.RecordPeriod(t.Context(), f.inputs, GetMonthPeriod(tradeStart.Time())))
	f.requireResult(client.SettlementComplete, 7_200)
	expected := f.buildReport(client.ByInterval)
	lines, err := f.service.ListLines(t.Context(), f.inputs, GetMonthPeriod(tradeStart.Time()))
	require.NoError(t, err)
	closure, err := f.service.SaveMonthRecord(t.Context(), "2027-07", MonthRecord{Lines: lines})
	require.NoError(t, err)
	f.inputs.ClosedMonths = commercial.ClosedMonths{{MonthClosure: closure}}
	f.inputs.Trades, f.inputs.Economics.Prices, f.silentCount = nil, buildPrices(-50), 2
	delete(f.records, recordstore.Settlement)
	require.Equal(t, expected, f.buildReport(client.ByInterval))

	f.records[recordstore.MonthRecord][0].Value[20]++
	_, err = NewService(f, f).LoadMonthRecord(t.Context(), closure)
	require.ErrorIs(t, err, ErrUnreadable)
}

// The first site awaits its final reading, which alone would explain the status of the trade.
func TestRowsBySiteAreInProgressBetweenTheSpansOfATrade(t *testing.T) {
	f := newFixture(t)
	f.inputs.Trades[0].Spans = []Span{
		{Period: Period{tradeStart, tradeStart.Add(time.Minute)}, Power: 8_000},
		{Period: Period{tradeStart.Add(2 * time.Minute), tradeStart.Add(time.Hour)}, Power: 8_000},
	}
	f.inputs.Horizon = tradeStart.Add(65 * time.Second)
	f.editValue = func(site units.SiteIndex, _ fleet.UnixMilli, value *telemetry.MeterValue) {
		value.IsFinal = site != 0
	}
	rows := f.buildReport(client.BySite).Sites
	require.Len(t, rows, 2)
	require.Equal(t, client.SettlementInProgress, rows[1].Status)
}
