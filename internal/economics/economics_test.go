package economics_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/economics/earnings"
	"zephra.example/zephra/internal/economics/economicstest"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

func getVersion(units.SiteIndex) telemetry.UsageVersion { return telemetry.UsageVersion{} }

func computeSteps(
	t *testing.T, replanner *economics.Replanner, inputs *economics.Inputs, readUsage telemetry.UsageReader,
) []round.Step {
	t.Helper()
	plans, err := replanner.ComputePlans(t.Context(), inputs, readUsage)
	require.NoError(t, err)
	return plans[0].Steps
}

func TestDemandLimitIsThePeakOfTheLocalMonth(t *testing.T) {
	inputs := economicstest.NewInputs(1)
	readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
		// July starts at 07:00 UTC.
		return 100 + map[string]int64{"07-01 06": 800, "07-01 07": 400}[start.Format("01-02 15")], 0
	})
	steps := computeSteps(t, &economics.Replanner{}, inputs, readUsage)
	require.InDelta(t, 500, steps[0].Plan.Demand.Power.KW(), 0.01)
}

func TestNewLeaderComputesTheSamePlan(t *testing.T) {
	inputs, hasBacklog := economicstest.NewInputs(1), true
	readUsage := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
		if start.Format("01-02 15") != "07-14 17" {
			return 100 + int64(start.Hour()), 0
		} else if hasBacklog {
			return -1, 0
		}
		return 700, 0
	})
	var replanner economics.Replanner
	for minute := range 134 {
		hasBacklog = minute < 126 // The site returns at 18:00, and its backlog takes until 18:07.
		computeSteps(t, &replanner, inputs, readUsage)
		inputs.Time = inputs.Time.Add(time.Minute)
	}
	steps := computeSteps(t, &replanner, inputs, readUsage)
	require.Equal(t, steps, computeSteps(t, &economics.Replanner{}, inputs, readUsage))
	require.InDelta(t, 700, steps[0].Plan.Demand.Power.KW(), 0.01)
}

func TestDischargeLandsInAFiveMinuteSpike(t *testing.T) {
	for _, base := range []float64{10, math.NaN()} {
		inputs := economicstest.NewInputs(1)
		inputs.Saved.Terms[0].Tariff = ""
		economicstest.SetPrices(inputs, base, 900)
		copy(inputs.Saved.Prices[0][0].PerMWh[20*12:], []float64{10, 10, 10}) // A known price to recharge at.
		readUsage := economicstest.NewReader(inputs, func(time.Time) (int64, int64) { return -1, 0 })
		steps := computeSteps(t, &economics.Replanner{}, inputs, readUsage)
		require.Zero(t, steps[0].Plan.Setpoint)
		require.Equal(t, 200*units.Kilowatt, steps[1].Plan.Setpoint)
		require.Equal(t, "16:05 16:10", steps[0].End.Time().Format("15:04 ")+steps[1].End.Time().Format("15:04"))
	}
}

// BenchmarkFleet times 4,000 sites at the end of a month. The reader returns intervals from memory.
func BenchmarkFleet(b *testing.B) {
	inputs := economicstest.NewInputs(4000)
	inputs.Time = economicstest.Time.AddDate(0, 0, 16)
	generate := economicstest.NewReader(inputs, func(start time.Time) (int64, int64) {
		return 100 + 10*int64(start.Hour()) + start.Unix()%37, 0
	})
	historyStart := inputs.Time.Truncate(time.Hour).Add(-economics.HistoryLength)
	stored, _ := generate(0, economics.NewTimeRange(historyStart, inputs.Time), nil)
	readUsage := func(
		_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage,
	) ([]telemetry.IntervalUsage, error) {
		first := stored[0].StartUnixMilli
		start, end := (period.FromUnixMilli-first)/300_000, (period.ToUnixMilli-first)/300_000
		return stored[start:min(end, int64(len(stored)))], nil
	}
	var replanner economics.Replanner
	for _, name := range []string{"after_failover", "replan", "earnings"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var err error
				if name == "after_failover" {
					replanner = economics.Replanner{}
				}
				if name == "earnings" {
					_, err = earnings.UpdateReport(
						earnings.Report{},
						inputs,
						economicstest.Time,
						false,
						getVersion,
						readUsage,
					)
				} else {
					_, err = replanner.ComputePlans(b.Context(), inputs, readUsage)
				}
				require.NoError(b, err)
			}
		})
	}
}
