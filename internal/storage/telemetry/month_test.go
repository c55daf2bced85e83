package telemetry_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/earnings"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

var monthSiteCount = flag.Int("month-sites", 4000, "number of sites in BenchmarkMonthEarnings")

// BenchmarkMonthEarnings settles a whole month from a store on disk, with a tariff and prices.
func BenchmarkMonthEarnings(b *testing.B) {
	start := time.Date(2026, time.December, 1, 8, 0, 0, 0, time.UTC)
	end := start.AddDate(0, 1, 0)
	readUsage := telemetry.OpenSyntheticUsage(
		b,
		*monthSiteCount,
		telemetry.TimeRange{FromUnixMilli: start.UnixMilli(), ToUnixMilli: end.UnixMilli()},
	)
	inputs := &economics.Inputs{Time: end, Regions: []string{"north"}}
	inputs.Saved.Tariffs, inputs.Saved.Prices = []commercial.Tariff{
		{Name: "sample", Source: string(examples.Tariff)},
	}, []commercial.PriceBook{
		nil,
	}
	for day := start.Unix() / 86400; day <= end.Unix()/86400; day++ {
		inputs.Saved.Prices[0] = append(
			inputs.Saved.Prices[0],
			commercial.PriceDay{Day: day, PerMWh: slices.Repeat([]float64{30, 40, 50, -5, 60, 300}, 48)},
		)
	}
	for index := range units.SiteIndex(*monthSiteCount) {
		inputs.Saved.Terms = append(inputs.Saved.Terms, commercial.Terms{Tariff: "sample", TimeZone: examples.TimeZone})
		inputs.Sites = append(inputs.Sites, economics.Site{Index: index, RatedPower: 200 * units.Kilowatt})
	}
	getVersion := func(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} }
	b.ReportAllocs()
	for b.Loop() {
		report, err := earnings.UpdateReport(earnings.Report{}, inputs, start, false, getVersion, readUsage)
		require.NoError(b, err)
		require.Positive(b, report.Sites[*monthSiteCount-1].Sold)
	}
}
