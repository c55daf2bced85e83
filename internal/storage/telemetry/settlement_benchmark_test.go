package telemetry_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// listOrders returns an order for each step of period.
func listOrders(period settlement.Period, step time.Duration) (orders []settlement.Trade) {
	for at := period.Start; at < period.End; at = at.Add(step) {
		span := settlement.Span{Period: settlement.Period{Start: at, End: at.Add(step)}, Power: ratedPower}
		orders = append(orders, settlement.Trade{
			Kind: settlement.KindOrder, ID: uint64(len(orders) + 1), Scope: dispatch.FleetRegion,
			Spans: []settlement.Span{span},
		})
	}
	return orders
}

// BenchmarkSettleInterval settles one interval from a store with a checkpoint in each minute, as that of a million
// sites has. Run it with -cpu 1. A resting site last ran 20 minutes before, and an active one changes its power every 5 s.
func BenchmarkSettleInterval(b *testing.B) {
	const siteCount = 2000
	for _, name := range []string{"resting", "active"} {
		meters, interval := telemetry.OpenFleetMeters(b, siteCount, name == "resting")
		period := settlement.Period{
			Start: fleet.UnixMilli(interval.FromUnixMilli), End: fleet.UnixMilli(interval.ToUnixMilli),
		}
		inputs := &settlement.Inputs{Regions: []string{"north"}, Horizon: period.End.Add(time.Minute)}
		for range siteCount {
			inputs.Sites = append(inputs.Sites, settlement.Site{RatedPower: 250 * units.Kilowatt})
		}
		for _, step := range []time.Duration{time.Second, telemetry.TotalInterval} {
			inputs.Trades = listOrders(period, step)
			b.Run(fmt.Sprint(name, "/orders=", len(inputs.Trades)), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					lines, err := settlement.NewService(meters, memoryRecords{}).ListLines(b.Context(), inputs, period)
					require.NoError(b, err)
					require.Zero(b, lines[0].MissingSiteCount)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*siteCount), "µs/site")
			})
		}
	}
}

// BenchmarkSettleIntervalAgain repeats an interval of 300 orders in which one site has no readings.
func BenchmarkSettleIntervalAgain(b *testing.B) {
	const siteCount = 2000
	meters, interval := telemetry.OpenFleetMeters(b, siteCount, false)
	period := settlement.Period{
		Start: fleet.UnixMilli(interval.FromUnixMilli), End: fleet.UnixMilli(interval.ToUnixMilli),
	}
	inputs := &settlement.Inputs{
		Regions: []string{"north"}, Horizon: period.End.Add(time.Minute), Trades: listOrders(period, time.Second),
		Sites: slices.Repeat([]settlement.Site{{RatedPower: 250 * units.Kilowatt}}, siteCount+1),
	}
	service := settlement.NewService(meters, memoryRecords{})
	listLines := func() {
		lines, err := service.ListLines(b.Context(), inputs, period)
		require.NoError(b, err)
		require.Equal(b, 1, lines[0].MissingSiteCount)
	}
	listLines()
	for b.Loop() {
		listLines()
	}
}
