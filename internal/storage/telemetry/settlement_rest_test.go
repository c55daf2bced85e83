package telemetry_test

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/storage/telemetry"
)

// restHidingMeters makes settlement measure every period of a resting site. It counts those sites.
type restHidingMeters struct {
	telemetry.TestMeters
	restCount *atomic.Int64
}

func (m restHidingMeters) OpenRangeReader(ctx context.Context) (telemetry.RangeReader, error) {
	readRanges, err := m.TestMeters.OpenRangeReader(ctx)
	return func(query telemetry.RangeQuery) ([]telemetry.EnergyRange, error) {
		ranges, err := readRanges(query)
		if len(ranges) == 1 && ranges[0].IsAtRest {
			ranges[0].IsAtRest = false
			m.restCount.Add(1)
		}
		return ranges, err
	}, err
}

// Each history is settled under 100 short orders at random times, while its readings arrive.
func TestRestingSiteSettlesAsWithEachPeriodMeasured(t *testing.T) {
	var restCount atomic.Int64
	for seed := range *settlementSeedCount {
		h, meters := generateHistory(seed), telemetry.OpenTestMeters(t)
		inputs := &settlement.Inputs{Regions: []string{"north"}}
		var readings []sentReading
		for index := range h.sites {
			readings = append(readings, h.listReadings(index)...)
			inputs.Sites = append(inputs.Sites, settlement.Site{RatedPower: ratedPower})
		}
		slices.SortStableFunc(readings, func(a, b sentReading) int { return cmp.Compare(a.savedAt, b.savedAt) })
		for second := 100.0; len(readings) > 0; second += 100 * h.random.Float64() {
			for ; len(readings) > 0 && readings[0].savedAt <= second; readings = readings[1:] {
				meters.SaveReadings(readings[0].site, readings[0].priority, readings[0].Reading)
			}
			if h.random.IntN(4) == 0 {
				meters.WriteCheckpoint()
			}
			step := time.Duration(h.drawValue(50, 300, 1000)) * time.Millisecond
			end := convertSecond(second - h.drawValue(20, 100, second)*h.random.Float64())
			period := settlement.Period{Start: end.Add(-100 * step), End: end}
			inputs.Trades, inputs.Horizon = listOrders(period, step), settlement.GetHorizon(convertSecond(second))
			listLines := func(source settlement.Meters) []settlement.Line {
				service := settlement.NewService(source, memoryRecords{})
				lines, err := service.ListLines(t.Context(), inputs, period.Align())
				require.NoError(t, err)
				return lines
			}
			expected := listLines(restHidingMeters{meters, &restCount})
			require.Equal(t, expected, listLines(meters), "seed %d at %.0f s", seed, second)
		}
	}
	require.Greater(t, restCount.Load(), int64(*settlementSeedCount))
}
