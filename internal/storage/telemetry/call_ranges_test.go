package telemetry_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/economics/settlement"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// The call and the schedule each request ratedPower in one interval. The fleet delivers both for a part of each period,
// and rests in between. Registers with a long refresh period then show a steady power, of which the call would get more.
func TestRangeOfACallBesideAScheduleContainsTheTrueEnergy(t *testing.T) {
	const startSecond, endSecond = 300.0, 600.0
	for _, model := range deviceModels {
		for _, pulse := range []struct{ duration, period float64 }{{4, 8}, {12, 16}, {30, 60}, {150, 300}, {300, 300}} {
			if model.needsSamples() && pulse.duration < model.powerPeriod+2.1 {
				continue
			}
			t.Run(fmt.Sprint(model, pulse), func(t *testing.T) {
				t.Parallel()
				h, site := generateHistory(0), siteHistory{deviceModel: model}
				for start := startSecond; start < endSecond; start += pulse.period {
					run := timeSpan{start, min(start+pulse.duration, endSecond)}
					site.runs = append(site.runs, powerRun{timeSpan: run, power: float64(ratedPower)})
				}
				h.sites, h.stepAt, h.step = []siteHistory{site, site}, math.Inf(1), 0
				period := settlement.Period{Start: convertSecond(startSecond), End: convertSecond(endSecond)}
				rows := settleCallBesideSchedule(t, h, period)

				// In each step the fleet delivers either nothing or the energy of both trades.
				expectedWh := site.getGridEnergy(timeSpan{startSecond, endSecond})
				for _, row := range rows {
					require.LessOrEqual(t, float64(*row.MeteredLow), expectedWh+2, row.Trade)
					require.GreaterOrEqual(t, float64(*row.MeteredHigh), expectedWh-2, row.Trade)
					if model == deviceModels[0] && pulse.duration >= 150 {
						maxWidth := ratedPower.For(telemetry.TotalInterval / 4)
						require.Less(t, *row.MeteredHigh-*row.MeteredLow, maxWidth, row.Trade)
					}
				}
			})
		}
	}
}

// settleCallBesideSchedule returns the rows of a call and a schedule of ratedPower in period.
func settleCallBesideSchedule(t *testing.T, h *fleetHistory, period settlement.Period) []client.SettlementRow {
	meters := telemetry.OpenTestMeters(t)
	inputs := &settlement.Inputs{Regions: []string{"north"}, Horizon: convertSecond(historySeconds)}
	for index := range h.sites {
		inputs.Sites = append(inputs.Sites, settlement.Site{ID: fmt.Sprint(index), RatedPower: ratedPower})
		for _, sent := range h.listReadings(index) {
			meters.SaveReadings(units.SiteIndex(index), sent.priority, sent.Reading)
		}
	}
	for _, kind := range []settlement.Kind{settlement.KindCall, settlement.KindSchedule} {
		spans := []settlement.Span{{Period: period, Power: ratedPower}}
		inputs.Trades = append(
			inputs.Trades,
			settlement.Trade{Kind: kind, ID: 1, Scope: dispatch.FleetRegion, Spans: spans},
		)
	}
	query := settlement.Query{Period: period, By: client.ByTrade}
	report, err := settlement.NewService(meters, memoryRecords{}).BuildReport(t.Context(), inputs, query)
	require.NoError(t, err)
	require.Len(t, report.Rows, 2)
	return report.Rows
}
