package economics

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/center/telemetry"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/units"
)

// testTime is Wednesday 09:01 in the time zone of the examples.
var testTime = time.Date(2027, time.July, 14, 16, 1, 0, 0, time.UTC)

func newInputs(siteCount int) *Inputs {
	inputs := &Inputs{Time: testTime, Regions: []string{"north"}, FleetSize: siteCount}
	inputs.Saved.Tariffs = []fleet.Tariff{{Name: "sample", Source: string(examples.Tariff)}}
	for index := range units.SiteIndex(siteCount) {
		inputs.Saved.Terms = append(inputs.Saved.Terms, fleet.Terms{Tariff: "sample", TimeZone: examples.TimeZone, Efficiency: 0.95, WearPerKWh: 0.02})
		inputs.Sites = append(inputs.Sites, Site{
			Index: index, ID: fmt.Sprint(index), Capacity: 600_000, Floor: 100_000, Charge: 400_000, RatedPower: 200_000, Load: 100_000, HasStatus: true,
		})
	}
	return inputs
}

// setPrices gives the day of testTime a price of base, and spike in the 5 minutes from 16:05 UTC.
func (i *Inputs) setPrices(base, spike float64) {
	day := fleet.PriceDay{Day: testTime.Unix() / 86400, PerMWh: slices.Repeat([]float64{base}, 288)}
	day.PerMWh[16*12+1] = spike
	i.Saved.Prices = []fleet.PriceBook{{day}}
}

// newReader returns complete intervals up to inputs.Time, with the powers of getKW. A negative load is a gap.
func newReader(inputs *Inputs, getKW func(time.Time) (load, battery int64)) telemetry.UsageReader {
	return func(_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage) (intervals []telemetry.IntervalUsage, _ error) {
		for start := period.FromUnixMilli; start < min(period.ToUnixMilli, inputs.Time.UnixMilli()); start += 300_000 {
			if load, battery := getKW(time.UnixMilli(start).UTC()); load >= 0 {
				usage := telemetry.IntervalUsage{Load: telemetry.LoadSamples{Sum: units.Watts(load * 150_000), Count: 150}}
				usage.StartUnixMilli, usage.Discharged = start, units.WattHours(battery*1000/12)
				intervals = append(intervals, usage)
			}
		}
		return intervals, nil
	}
}

func computeSteps(t *testing.T, replanner *Replanner, inputs *Inputs, readUsage telemetry.UsageReader) []round.Step {
	t.Helper()
	plans, err := replanner.ComputePlans(t.Context(), inputs, readUsage)
	require.NoError(t, err)
	return plans[0].Steps
}

func TestDemandLimitIsThePeakOfTheLocalMonth(t *testing.T) {
	inputs := newInputs(1)
	steps := computeSteps(t, &Replanner{}, inputs, newReader(inputs, func(start time.Time) (int64, int64) {
		// July starts at 07:00 UTC.
		return 100 + map[string]int64{"07-01 06": 800, "07-01 07": 400}[start.Format("01-02 15")], 0
	}))
	require.InDelta(t, 500, steps[0].Plan.Demand.Power.KW(), 0.01)
}

func TestNewLeaderComputesTheSamePlan(t *testing.T) {
	inputs, hasBacklog := newInputs(1), true
	readUsage := newReader(inputs, func(start time.Time) (int64, int64) {
		if start.Format("01-02 15") != "07-14 17" {
			return 100 + int64(start.Hour()), 0
		} else if hasBacklog {
			return -1, 0
		}
		return 700, 0
	})
	var replanner Replanner
	for minute := range 134 {
		hasBacklog = minute < 126 // The site returns at 18:00, and its backlog takes until 18:07.
		computeSteps(t, &replanner, inputs, readUsage)
		inputs.Time = inputs.Time.Add(time.Minute)
	}
	steps := computeSteps(t, &replanner, inputs, readUsage)
	require.Equal(t, steps, computeSteps(t, &Replanner{}, inputs, readUsage))
	require.InDelta(t, 700, steps[0].Plan.Demand.Power.KW(), 0.01)
}

func TestDischargeLandsInAFiveMinuteSpike(t *testing.T) {
	for _, base := range []float64{10, math.NaN()} {
		inputs := newInputs(1)
		inputs.Saved.Terms[0].Tariff = ""
		inputs.setPrices(base, 900)
		copy(inputs.Saved.Prices[0][0].PerMWh[20*12:], []float64{10, 10, 10}) // A known price to recharge at.
		steps := computeSteps(t, &Replanner{}, inputs, newReader(inputs, func(time.Time) (int64, int64) { return -1, 0 }))
		require.Zero(t, steps[0].Plan.Setpoint)
		require.Equal(t, 200*units.Kilowatt, steps[1].Plan.Setpoint)
		require.Equal(t, "16:05 16:10", steps[0].End.Time().Format("15:04 ")+steps[1].End.Time().Format("15:04"))
	}
}

func TestEnergyEarnsSavingsOrRevenueButNotBoth(t *testing.T) {
	inputs := newInputs(1)
	inputs.Time = testTime.Add(time.Hour)
	readUsage := newReader(inputs, func(start time.Time) (int64, int64) {
		return 200, map[string]int64{"07-14 16:05": 120}[start.Format("01-02 15:04")]
	})
	for _, test := range []struct{ price, savings, revenue float64 }{{50, 10 * 0.09, 0}, {900, 0, 10 * 0.9}} {
		inputs.setPrices(10, test.price)
		sites, err := computeEarnings(inputs, testTime, nil, readUsage, new(atomic.Int64))
		require.NoError(t, err)
		require.Equal(t, 10*units.KilowattHour, sites[0].Energy.Discharged)
		require.InDelta(t, test.savings, sites[0].BillWithoutBattery-sites[0].BillWithBattery, 1e-6)
		require.InDelta(t, test.revenue, sites[0].Revenue, 1e-6)
	}
}

func TestEnergyOfAGapSetsNoDemandPeak(t *testing.T) {
	inputs := newInputs(1)
	sites, err := computeEarnings(inputs, testTime, nil, newReader(inputs, func(start time.Time) (int64, int64) {
		if start.Day() == 12 {
			return -1, 0
		}
		// The first reading after the gap brings the 300 kWh that the 200 kW battery charged during it.
		return 100, map[string]int64{"07-13 00:00": -3600}[start.Format("01-02 15:04")]
	}), new(atomic.Int64))
	require.NoError(t, err)
	require.Equal(t, 300*units.KilowattHour, sites[0].Energy.Charged-sites[0].Energy.Discharged)
	require.InDelta(t, sites[0].BillWithoutBattery, sites[0].BillWithBattery, 1e-6)
}

// BenchmarkFleet times 4,000 sites at the end of a month. The reader returns intervals from memory.
func BenchmarkFleet(b *testing.B) {
	inputs := newInputs(4000)
	inputs.Time = testTime.AddDate(0, 0, 16)
	generate := newReader(inputs, func(start time.Time) (int64, int64) { return 100 + 10*int64(start.Hour()) + start.Unix()%37, 0 })
	stored, _ := generate(0, newTimeRange(inputs.Time.Truncate(time.Hour).Add(-historyLength), inputs.Time), nil)
	readUsage := func(_ units.SiteIndex, period telemetry.TimeRange, _ []telemetry.IntervalUsage) ([]telemetry.IntervalUsage, error) {
		first := stored[0].StartUnixMilli
		return stored[(period.FromUnixMilli-first)/300_000 : min((period.ToUnixMilli-first)/300_000, int64(len(stored)))], nil
	}
	var replanner Replanner
	for _, name := range []string{"after_failover", "replan", "earnings"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var err error
				if name == "after_failover" {
					replanner = Replanner{}
				}
				if name == "earnings" {
					_, err = computeEarnings(inputs, testTime, nil, readUsage, new(atomic.Int64))
				} else {
					_, err = replanner.ComputePlans(b.Context(), inputs, readUsage)
				}
				require.NoError(b, err)
			}
		})
	}
}
