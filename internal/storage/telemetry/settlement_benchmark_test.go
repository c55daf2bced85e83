package telemetry

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// BenchmarkMeterOrders reads what settlement needs of one site for an interval with an order in each second. A resting
// site ran before that interval, and an active one changes its power every 5 s.
func BenchmarkMeterOrders(b *testing.B) {
	const siteCount, historyLength = 200, 20 * time.Minute
	for _, name := range []string{"resting", "active"} {
		b.Run(name, func(b *testing.B) {
			load := newFleetLoad(b, siteCount, Retention{})
			load.applyReports(historyLength - TotalInterval)
			for _, generator := range load.generators {
				generator.isResting = name == "resting"
			}
			load.applyReports(3 * TotalInterval)
			start := computePeriod(
				startUnixMilli+historyLength.Milliseconds(),
				TotalInterval,
			) * TotalInterval.Milliseconds()
			query := RangeQuery{RatedPower: 250 * units.Kilowatt, Times: []int64{start}}
			for at := start; at < start+TotalInterval.Milliseconds(); at += 1000 {
				query.Times, query.Periods = append(
					query.Times,
					at+1000,
				), append(
					query.Periods,
					TimeRange{at, at + 1000},
				)
			}
			for b.Loop() {
				query.Site = (query.Site + 1) % siteCount
				ranges, err := load.readRanges(query)
				requireEqual(b, "completeness", true, err == nil && !ranges[0].LacksReadings)
				values, err := load.readMeter(query.Site, query.Times)
				requireEqual(b, "finality", true, err == nil && values[1].IsFinal)
			}
		})
	}
}
