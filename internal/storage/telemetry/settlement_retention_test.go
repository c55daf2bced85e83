package telemetry_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/storage/telemetry"
)

// settleLateBacklog returns the rows of a history before and after the backlog of its last site, which is cut off at
// the second cutAt. It checks the ranges of the later rows.
func settleLateBacklog(t *testing.T, h *fleetHistory, cutAt float64, isExpired bool,
) (earlier, later []client.SettlementRow) {
	meters, records := telemetry.OpenTestMeters(t), memoryRecords{}
	period := settlement.Period{Start: historyStart, End: convertSecond(historySeconds)}
	r := settlementRun{
		fleetHistory: h, t: t, completeRows: map[string]any{},
		inputs: &settlement.Inputs{Regions: []string{"north", "south"}, Trades: h.trades, Horizon: period.End},
	}
	var backlog []telemetry.Reading
	for index := range h.sites {
		site := settlement.Site{ID: fmt.Sprint(index), Region: min(index, 1), RatedPower: ratedPower}
		r.inputs.Sites = append(r.inputs.Sites, site)
		for _, sent := range h.listReadings(index) {
			if index == len(h.sites)-1 && sent.savedAt >= cutAt {
				backlog = append(backlog, sent.Reading)
			} else {
				meters.SaveReadings(sent.site, sent.priority, sent.Reading)
			}
		}
	}
	listRows := func() []client.SettlementRow {
		r.service = settlement.NewService(meters, records) // It has cached no sums.
		require.NoError(t, r.service.RecordPeriod(t.Context(), r.inputs, period))
		report, err := r.service.BuildReport(
			t.Context(),
			r.inputs,
			settlement.Query{Period: period, By: client.ByTrade},
		)
		require.NoError(t, err)
		return report.Rows
	}
	earlier = listRows()
	if isExpired {
		meters.ExpireReadings()
	}
	meters.SaveReadings(2, telemetry.Backlog, backlog...)
	later = listRows()
	lines, err := r.service.ListLines(t.Context(), r.inputs, period)
	require.NoError(t, err)
	for _, row := range later {
		truth := r.computeTruth(lines, row.Trade)
		r.checkRow(row.Trade, row, row.Status, row.MeteredRange, truth.energy, truth.roundingWh)
	}
	return earlier, later
}

// Each history is settled twice, and once the retention deletes all saved readings before the backlog arrives.
func TestBacklogAfterTheRetentionGivesTheSameEnergy(t *testing.T) {
	for seed := range *settlementSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := generateHistory(seed)
			if h.step != 0 {
				t.Skip("the inputs lack the history's clock step")
			}
			cutAt := lastTradeSecond * rand.New(rand.NewPCG(seed, 3)).Float64()
			_, expected := settleLateBacklog(t, generateHistory(seed), cutAt, false)
			earlier, actual := settleLateBacklog(t, h, cutAt, true)
			late := &h.sites[2]
			for index, row := range actual {
				if earlier[index].Status == client.SettlementComplete {
					require.Equal(t, earlier[index], row)
				}
				if late.hasFault() || len(late.cuts) > 0 || late.registerPeriod > 1 || late.resolution > 1 {
					continue
				}
				require.InDelta(t, float64(expected[index].Metered), float64(row.Metered),
					float64(ratedPower.For(telemetry.MaxMeterGap)), row.Trade)
				// No register is known between the last expired reading and the first of the backlog.
				if row.Start.After(convertSecond(cutAt+2).Time()) || row.End.Before(convertSecond(cutAt-2).Time()) {
					require.NotEqual(t, client.SettlementIncomplete, row.Status, row.Trade)
				}
			}
		})
	}
}
