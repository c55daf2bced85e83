package apitest

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
	"zephra.example/zephra/internal/storage/telemetry"
)

// StoredReading is the only stored reading of each site. It was taken a minute before StartTime, on a clock that is 5 s
// ahead.
var StoredReading = telemetry.Reading{
	Reading: wire.Reading{
		BootID:        math.MaxUint64,
		Sequence:      7,
		SiteUnixMilli: StartTime.Add(-55 * time.Second).UnixMilli(),
		SampledAt:     units.Instant(59 * time.Minute),
		Charge:        321_000,
	},
	CorrectedUnixMilli: StartTime.Add(-time.Minute).UnixMilli(),
}

// StoredEnergy is the energy of the interval of StoredReading, and each site's lifetime energy.
var StoredEnergy = telemetry.Energy{Charged: 1_500, Discharged: 2_500}

type fixedTelemetry struct{}

// countedTelemetry counts the queries of readings, each of which waits for a read index.
type countedTelemetry struct {
	fixedTelemetry
	queryCount *atomic.Int64
}

func (c countedTelemetry) ListReadings(
	ctx context.Context, query telemetry.ReadingQuery,
) (telemetry.ReadingPage, error) {
	c.queryCount.Add(1)
	return c.fixedTelemetry.ListReadings(ctx, query)
}

func (c countedTelemetry) VisitAllPages(
	ctx context.Context, queries []telemetry.ReadingQuery, visit func(int, telemetry.ReadingPage) error,
) error {
	c.queryCount.Add(1)
	return c.fixedTelemetry.VisitAllPages(ctx, queries, visit)
}

func includesStoredReading(period telemetry.TimeRange) bool {
	return period.FromUnixMilli <= StoredReading.CorrectedUnixMilli &&
		StoredReading.CorrectedUnixMilli < period.ToUnixMilli
}

func (fixedTelemetry) ListReadings(
	_ context.Context,
	query telemetry.ReadingQuery,
) (page telemetry.ReadingPage, err error) {
	if query.Cursor != "" {
		return page, telemetry.ErrInvalidArgument
	}
	if includesStoredReading(query.Range) {
		page.Readings = append(page.Readings, StoredReading)
	}
	return page, nil
}

func (f fixedTelemetry) VisitSitePages(
	ctx context.Context, queries []telemetry.ReadingQuery, visit func(telemetry.ReadingPage, telemetry.SiteSummary),
) error {
	for _, query := range queries {
		page, err := f.ListReadings(ctx, query)
		if err != nil {
			return err
		}
		summary, _ := f.GetSiteSummary(ctx, query.Site)
		visit(page, summary)
	}
	return nil
}

func (f fixedTelemetry) VisitAllPages(
	ctx context.Context, queries []telemetry.ReadingQuery, visit func(int, telemetry.ReadingPage) error,
) error {
	for queryIndex, query := range queries {
		page, err := f.ListReadings(ctx, query)
		if err == nil {
			err = visit(queryIndex, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f fixedTelemetry) ListSiteTotals(
	ctx context.Context,
	_ units.SiteIndex,
	period telemetry.TimeRange,
) ([]telemetry.IntervalTotal, error) {
	return f.ListFleetTotals(ctx, period)
}

func (fixedTelemetry) ListFleetTotals(
	_ context.Context,
	period telemetry.TimeRange,
) (totals []telemetry.IntervalTotal, err error) {
	if includesStoredReading(period) {
		totals = append(
			totals,
			telemetry.IntervalTotal{
				StartUnixMilli: StartTime.Add(-telemetry.TotalInterval).UnixMilli(),
				Energy:         StoredEnergy,
			},
		)
	}
	return totals, nil
}

func (fixedTelemetry) GetSiteSummary(context.Context, units.SiteIndex) (telemetry.SiteSummary, error) {
	return telemetry.SiteSummary{Newest: StoredReading, Lifetime: StoredEnergy}, nil
}

func (f fixedTelemetry) OpenUsageReader(ctx context.Context) (telemetry.UsageReader, error) {
	return func(
		_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) (intervals []telemetry.IntervalUsage, _ error) {
		totals, err := f.ListFleetTotals(ctx, period)
		for _, total := range totals {
			intervals = append(
				intervals,
				telemetry.IntervalUsage{
					IntervalTotal: total,
					Load:          telemetry.LoadSamples{Sum: 150 * 120 * units.Kilowatt, Count: 150},
				},
			)
		}
		return intervals, err
	}, nil
}

func (fixedTelemetry) ListNewestReadings(_ context.Context, sites []units.SiteIndex) ([]telemetry.Reading, error) {
	return slices.Repeat([]telemetry.Reading{StoredReading}, len(sites)), nil
}

func (fixedTelemetry) OpenVersionReader() func(units.SiteIndex) telemetry.UsageVersion {
	extent := telemetry.ReadingExtent{NewestUnixMilli: math.MaxInt64}
	extent.ToUnixMilli = math.MaxInt64
	return func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{Extent: extent} }
}

// OpenMeterReader gives each site a constant discharge of 1 Wh a second.
func (fixedTelemetry) OpenMeterReader(context.Context) (telemetry.MeterReader, error) {
	return func(_ units.SiteIndex, times []int64) (values []telemetry.MeterValue, _ error) {
		for _, at := range times {
			values = append(values, telemetry.MeterValue{Net: units.WattHours(at / 1000), IsKnown: true, IsFinal: true})
		}
		return values, nil
	}, nil
}

// OpenRangeReader knows the energy of OpenMeterReader within 1 Wh.
func (fixedTelemetry) OpenRangeReader(context.Context) (telemetry.RangeReader, error) {
	return func(query telemetry.RangeQuery) (ranges []telemetry.EnergyRange, _ error) {
		for _, period := range query.Periods {
			energy := units.WattHours(period.ToUnixMilli/1000 - period.FromUnixMilli/1000)
			ranges = append(
				ranges,
				telemetry.EnergyRange{Low: energy - 1, High: energy + 1, Estimate: energy, IsExact: true},
			)
		}
		return ranges, nil
	}, nil
}

func (f fixedTelemetry) ListFleetUsage(ctx context.Context, period telemetry.TimeRange,
) ([]telemetry.IntervalUsage, error) {
	readUsage, _ := f.OpenUsageReader(ctx)
	return readUsage(0, period, nil)
}

func (fixedTelemetry) ListEpochGaps(units.SiteIndex) []telemetry.EpochGap { return nil }

// ListCopiedSites takes every lost site for a copy.
func (fixedTelemetry) ListCopiedSites(lostSites []units.SiteIndex) []units.SiteIndex {
	return lostSites
}
