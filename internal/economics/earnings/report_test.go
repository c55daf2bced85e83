package earnings

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

func TestUpdatedReportEqualsANewOneAndReadsOnlyChangedSites(t *testing.T) {
	inputs, month, acceptsStale := economicstest.NewInputs(4), economicstest.Time, true
	inputs.Time = economicstest.Time.Add(time.Hour)
	allSites, loadKW := inputs.Sites, int64(200)
	generate := economicstest.NewReader(&economics.Inputs{Time: inputs.Time}, func(start time.Time) (int64, int64) {
		return loadKW, int64(start.Minute())
	})
	var version telemetry.UsageVersion
	updateReport := func(previous Report) (Report, int) {
		var readCount atomic.Int64
		report, err := UpdateReport(
			previous,
			inputs,
			month,
			acceptsStale,
			func(units.SiteIndex) telemetry.UsageVersion { return version },
			func(
				site units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
			) ([]telemetry.IntervalUsage, error) {
				if period.ToUnixMilli-period.FromUnixMilli < 28*24*time.Hour.Milliseconds() {
					return nil, nil // The search for the end of a gap after the month finds no reading.
				}
				readCount.Add(1)
				// Each site has a shorter history than the one whose memory it reuses, and a gap.
				period.FromUnixMilli += int64(site) * 300_000
				intervals, err := generate(site, period, nil)
				return slices.Delete(intervals, 10, 10+int(site)), err
			},
		)
		require.NoError(t, err)
		return report, int(readCount.Load())
	}
	copyTerms := func(site int) *commercial.Terms {
		inputs.Saved.Terms = slices.Clone(inputs.Saved.Terms)
		return &inputs.Saved.Terms[site]
	}
	// The last interval with readings starts at 17:00.
	setPrice := func(minute int, price float64) {
		economicstest.SetPrices(inputs, 10, 900)
		inputs.Saved.Prices[0][0].PerMWh[17*12+minute/5] = price
	}
	addReadings := func() { loadKW++; version.Generation++ }
	var report Report
	for _, step := range []struct {
		name              string
		change            func()
		expectedReadCount int
		isStale           bool
	}{
		{"first report", func() { inputs.Sites = allSites[1:3] }, 2, false},
		{"added sites", func() { inputs.Sites = allSites }, 2, false},
		{"removed site", func() { inputs.Sites = allSites[1:] }, 0, false},
		{"first prices", func() { economicstest.SetPrices(inputs, 10, 900) }, 3, false},
		{"future price", func() { setPrice(5, 800) }, 0, false},
		{"past price", func() { setPrice(0, 800) }, 3, false},
		{"dropped price", func() { setPrice(0, math.NaN()) }, 3, false},
		{"wear", func() { copyTerms(1).WearPerKWh = 1 }, 0, false},
		{"time zone", func() { copyTerms(1).TimeZone = "Asia/Tokyo" }, 1, false},
		{"no tariff", func() { copyTerms(2).Tariff = "" }, 1, false},
		{"replaced tariff", func() {
			source := strings.Replace(inputs.Saved.Tariffs[0].Source, "0.08", "0.5", 1)
			inputs.Saved.Tariffs = []commercial.Tariff{{Name: "sample", Source: source}}
		}, 2, false},
		{"readings in a running month", addReadings, 0, true},
		{"refresh", func() { acceptsStale = false }, 3, false},
		{"readings after a refresh", func() { acceptsStale = true; addReadings() }, 0, true},
		{"end of the month", func() { inputs.Time = economicstest.Time.AddDate(0, 1, 0) }, 3, false},
		{"backlog of an ended month", addReadings, 3, false},
		{"other month", func() { month = economicstest.Time.AddDate(0, -1, 0) }, 3, false},
	} {
		step.change()
		expected, _ := updateReport(Report{})
		if step.isStale {
			expected = report
		}
		var readCount int
		report, readCount = updateReport(report)
		require.Equal(t, expected.Sites, report.Sites, step.name)
		require.Equal(t, step.isStale, report.IsStale, step.name)
		require.Equal(t, step.expectedReadCount, readCount, step.name)
	}
}

func TestBackgroundReportReadsOneSiteAtATime(t *testing.T) {
	inputs := economicstest.NewInputs(4 * economics.SitesPerTask)
	inputs.IsBackground = func() bool { return true }
	var activeCount, busyTime atomic.Int64
	readUsage := func(
		units.SiteIndex, telemetry.TimeRange, []telemetry.IntervalUsage,
	) ([]telemetry.IntervalUsage, error) {
		defer activeCount.Add(-1)
		if count := activeCount.Add(1); count > 1 {
			t.Errorf("concurrent reads: expected 1, actual %d", count)
		}
		time.Sleep(100 * time.Microsecond)
		return nil, nil
	}
	_, err := listEarnings(inputs, readUsage, &busyTime)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Duration(busyTime.Load()), 4*economics.SitesPerTask*100*time.Microsecond)
}
