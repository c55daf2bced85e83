package telemetry_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/recordstore"
	"zephra.example/zephra/internal/storage/telemetry"
)

var settlementSeedCount = flag.Uint64(
	"settlement-seeds",
	30,
	"number of seeds of TestSettlementRangesContainTheTrueEnergy",
)

// memoryRecords holds the stored lines.
type memoryRecords map[recordstore.Key][]byte

func (r memoryRecords) SaveRecords(_ context.Context, _ recordstore.Kind, items []recordstore.Item) error {
	for _, item := range items {
		r[item.Key] = item.Value
	}
	return nil
}

func (r memoryRecords) ScanRecords(
	_ context.Context, _ recordstore.Kind, from, to recordstore.Key, visit func(recordstore.Item) bool,
) error {
	for _, key := range slices.Backward(slices.SortedFunc(maps.Keys(r), recordstore.Key.Compare)) {
		if key.Compare(from) >= 0 && key.Compare(to) < 0 && !visit(recordstore.Item{Key: key, Value: r[key]}) {
			break
		}
	}
	return nil
}

// settlementRun settles one fleetHistory while its readings arrive.
type settlementRun struct {
	*fleetHistory
	t       *testing.T
	service *settlement.Service
	inputs  *settlement.Inputs
	// completeRows holds each row that was complete, by its trade or by its trade and site.
	completeRows map[string]any
	isAtEnd      bool
	// position describes the row that is being checked.
	position string
}

// Readings with gaps, restarts, resets, blackouts, clock steps, wrong clocks, late backlogs, and slow or coarse registers
// go through the store and settlement. The reports are read about once a minute, and then with all readings.
func TestSettlementRangesContainTheTrueEnergy(t *testing.T) {
	for seed := range *settlementSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			settleHistory(t, generateHistory(seed))
		})
	}
}

// Each history has a clock step back. In 609, a site restarts in the first pass and gets its calendar in the second.
// In 1313, a gap of the first pass contains the start of the repeated time.
func TestCompleteRowBesideRepeatedTimeIsFinal(t *testing.T) {
	for _, seed := range []uint64{609, 1313} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { settleHistory(t, generateHistory(seed)) })
	}
}

func settleHistory(t *testing.T, h *fleetHistory) {
	t.Logf("step of %.0f s at %.1f s, sites %+v", h.step, h.stepAt, h.sites)
	meters := telemetry.OpenTestMeters(t)
	r := settlementRun{
		fleetHistory: h, t: t, service: settlement.NewService(meters, memoryRecords{}), completeRows: map[string]any{},
		inputs: &settlement.Inputs{Regions: []string{"north", "south"}},
	}
	var readings []sentReading
	for index := range h.sites {
		readings = append(readings, h.listReadings(index)...)
		site := settlement.Site{ID: fmt.Sprint(index), Region: min(index, 1), RatedPower: ratedPower}
		r.inputs.Sites = append(r.inputs.Sites, site)
	}
	slices.SortStableFunc(readings, func(a, b sentReading) int { return cmp.Compare(a.savedAt, b.savedAt) })
	r.inputs.Trades = h.trades
	for second := 100.0; len(readings) > 0; second += 5 + 120*h.random.Float64() {
		for ; len(readings) > 0 && readings[0].savedAt <= second; readings = readings[1:] {
			meters.SaveReadings(readings[0].site, readings[0].priority, readings[0].Reading)
		}
		if h.random.IntN(4) == 0 {
			meters.WriteCheckpoint()
		}
		// Until the repeated time has passed, its trades and its energy are not all there.
		if h.step < 0 && second < h.stepAt-h.step+telemetry.MaxMeterGap.Seconds() {
			continue
		}
		if h.step < 0 && second >= h.stepAt {
			r.inputs.Repeated = settlement.Period{Start: convertSecond(h.stepAt + h.step), End: convertSecond(h.stepAt)}
		}
		r.isAtEnd = len(readings) == 0
		r.checkReports(convertSecond(h.getCalendarSecond(min(second, historySeconds))))
	}
}

func (r *settlementRun) checkReports(now fleet.UnixMilli) {
	ctx := r.t.Context()
	r.inputs.Horizon = settlement.GetHorizon(now)
	period := settlement.Period{Start: historyStart, End: convertSecond(historySeconds)}
	ended := settlement.Period{
		Start: historyStart,
		End:   r.inputs.Horizon.Add(-telemetry.MeterLookahead - telemetry.TotalInterval),
	}
	if ended.End > ended.Start {
		require.NoError(r.t, r.service.RecordPeriod(ctx, r.inputs, ended.Align()))
	}
	lines, err := r.service.ListLines(ctx, r.inputs, period)
	require.NoError(r.t, err)
	report, err := r.service.BuildReport(ctx, r.inputs, settlement.Query{Period: period, By: client.ByTrade})
	require.NoError(r.t, err)
	for _, row := range report.Rows {
		truth := r.computeTruth(lines, row.Trade)
		r.position = fmt.Sprintf("from %d to %d ms, at %d ms", row.Start.UnixMilli()-int64(historyStart),
			row.End.UnixMilli()-int64(historyStart), now-historyStart)
		r.checkRow(row.Trade, row, row.Status, row.MeteredRange, truth.energy, truth.roundingWh)
		require.Equal(
			r.t,
			row.Status == client.SettlementEstimated,
			row.Uncertainty > 0 && row.Status != client.SettlementIncomplete &&
				row.Status != client.SettlementInProgress,
		)
		query := settlement.Query{Period: period, Trade: row.Trade, By: client.BySite}
		bySite, err := r.service.BuildReport(ctx, r.inputs, query)
		require.NoError(r.t, err)
		var sum units.WattHours
		for _, site := range bySite.Sites {
			index := int(site.SiteID[0] - '0')
			expected := truth.batteries[index]
			if truth.isShared { // The range holds fixed what the other trades took.
				expected += float64(site.Metered - site.Battery)
			}
			r.checkRow(row.Trade+" of site "+site.SiteID, site, site.Status, site.MeteredRange, expected, 1)
			r.checkWidth(site, index, &truth, row.Status)
			sum += site.Metered
		}
		require.Equal(r.t, row.Metered, sum, row.Trade)
	}
}

func (r *settlementRun) checkRow(
	name string, row any, status client.SettlementStatus, bounds client.MeteredRange, expectedWh, toleranceWh float64,
) {
	require.NotNil(r.t, bounds.MeteredLow, name)
	require.True(
		r.t,
		float64(*bounds.MeteredLow)-toleranceWh <= expectedWh && expectedWh <= float64(*bounds.MeteredHigh)+toleranceWh,
		"%s %s is %s with %d to %d Wh, expected %.1f Wh",
		name,
		r.position,
		status,
		*bounds.MeteredLow,
		*bounds.MeteredHigh,
		expectedWh,
	)
	if earlier, exists := r.completeRows[name]; exists {
		require.Equal(r.t, earlier, row, "%s %s was complete", name, r.position)
	} else if status == client.SettlementComplete {
		r.completeRows[name] = row
	}
	if r.isAtEnd {
		require.Contains(
			r.t,
			[]client.SettlementStatus{client.SettlementComplete, client.SettlementEstimated},
			status,
			name,
		)
	}
}

// checkWidth bounds the range of a site without a fault. At each end of a period, the readings leave a register open
// for 1 s of dating, 6 s between readings, two refreshes and the lookahead.
// Only the battery's runs in that time may widen the range.
func (r *settlementRun) checkWidth(
	row client.SiteSettlement, index int, truth *tradeTruth, tradeStatus client.SettlementStatus,
) {
	site := &r.sites[index]
	if !r.isAtEnd || site.hasFault() || r.step != 0 {
		return
	}
	var maxWidthWh float64
	for _, period := range truth.periods {
		for _, at := range []fleet.UnixMilli{period.Start, period.End} {
			second, margin := float64(at-historyStart)/1000, 7+2*site.registerPeriod+site.powerPeriod
			near := timeSpan{second - margin, second + margin + telemetry.MeterLookahead.Seconds()}
			if site.resolution > 1 { // A coarse register can stay unchanged for any time.
				near.start = 0
			}
			// A sample counts for both of its adjacent 2 s, so a power counts in full if it lasts for any time.
			// The last sample before a register's last update may still be pending.
			energyWh, pendingWh := site.maxOffset*920/3600, 0.0
			for _, run := range site.runs {
				if run.end < second {
					pendingWh = max(pendingWh, math.Abs(run.power)*(4+site.powerPeriod)/3600)
				}
				if overlap := run.getOverlap(near); overlap > 0 {
					energyWh += math.Abs(run.power) * (overlap + 2 + site.powerPeriod) / 3600
				}
			}
			maxWidthWh += 1.1*(energyWh+pendingWh) + 2*site.resolution + 2
		}
	}
	width := float64(*row.MeteredHigh - *row.MeteredLow)
	require.LessOrEqual(
		r.t,
		width,
		maxWidthWh,
		"width of site %d with %+v in %v",
		index,
		site.deviceModel,
		truth.periods,
	)
	if site.registerPeriod <= 1 && site.resolution == 1 && !truth.isShared && tradeStatus == client.SettlementComplete {
		require.Equal(r.t, client.SettlementComplete, row.Status)
	}
}

// tradeTruth is the result of a trade with exact meters.
type tradeTruth struct {
	energy, roundingWh float64
	batteries          [3]float64
	// periods are those in which the trade applied, joined where they are adjacent.
	periods  []settlement.Period
	isShared bool
}

// computeTruth divides the true energy of each period between two changes of lines.
func (r *settlementRun) computeTruth(lines []settlement.Line, name string) (truth tradeTruth) {
	var times []fleet.UnixMilli
	for _, line := range lines {
		for _, span := range line.Spans {
			times = append(times, span.Start, span.End)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	own := slices.IndexFunc(r.trades, func(trade settlement.Trade) bool {
		return settlement.FormatTradeName(trade.Kind, trade.ID) == name
	})
	trade := &r.trades[own]
	start, end := trade.Spans[0].Start, min(trade.Spans[len(trade.Spans)-1].End, r.inputs.Horizon)
	truth.isShared = trade.Kind == settlement.KindCall || slices.ContainsFunc(lines, func(line settlement.Line) bool {
		return line.ID != trade.ID && line.Spans[0].Start < end && start < line.Spans[len(line.Spans)-1].End
	})
	for index := 1; index < len(times); index++ {
		period, regionEnergy := settlement.Period{Start: times[index-1], End: times[index]}, make([]float64, 2)
		for site := range r.sites {
			regionEnergy[min(site, 1)] += r.getGridEnergy(site, period)
		}
		rounded := []units.WattHours{
			units.WattHours(math.Round(regionEnergy[0])),
			units.WattHours(math.Round(regionEnergy[1])),
		}
		metering := settlement.AttributeEnergy(r.trades, period, scopetree.ByRegion(rounded))[own]
		if len(metering.Applied) == 0 {
			continue
		}
		truth.energy += float64(metering.RegionEnergy[0] + metering.RegionEnergy[1])
		truth.roundingWh += 4
		for site := range r.sites {
			if trade.Scope == dispatch.FleetRegion || trade.Scope == min(site, 1) {
				truth.batteries[site] += r.getGridEnergy(site, period)
			}
		}
		if last := len(truth.periods) - 1; last >= 0 && truth.periods[last].End == period.Start {
			truth.periods[last].End = period.End
		} else {
			truth.periods = append(truth.periods, period)
		}
	}
	return truth
}
