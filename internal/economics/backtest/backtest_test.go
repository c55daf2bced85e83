package backtest

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func assertBetween(t *testing.T, name string, actual, low, high float64) {
	t.Helper()
	if !(actual >= low && actual <= high) {
		t.Errorf("%s: expected %g to %g, actual %g", name, low, high, actual)
	}
}

// createSite returns a site on the example tariff, with a noisy daily cycle of hourly load from 28 June.
func createSite(t testing.TB, random *rand.Rand, dayCount int) Site {
	rate, err := tariff.Parse(examples.Tariff, "")
	requireNoError(t, err)
	load := series.Series{Start: time.Date(2027, time.June, 28, 0, 0, 0, 0, time.UTC), Step: time.Hour}
	peakHour := 10 + 10*random.Float64()
	for range dayCount {
		amplitudeKW := 100 + 30*random.Float64()
		for hour := range 24 {
			load.Values = append(
				load.Values,
				20+amplitudeKW*(1+math.Cos((float64(hour)-peakHour)*math.Pi/12))+20*random.Float64(),
			)
		}
	}
	return Site{
		Tariff: rate, LoadKW: load, Capacity: 600 * units.KilowattHour, RatedPower: 200 * units.Kilowatt,
		Floors: lease.Floors{ClientReserve: 120 * units.KilowattHour}, Efficiency: 0.95, WearPerKWh: 0.02,
	}
}

func TestForesightReachesTheLinearProgrammingOptimum(t *testing.T) {
	requireSolver(t)
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		site := createSite(t, random, 6)
		if seed%2 == 0 {
			site.PricesPerMWh = series.Series{Start: site.LoadKW.Start, Step: 15 * time.Minute}
			for range 5 * 96 {
				site.PricesPerMWh.Values = append(site.PricesPerMWh.Values, 40*math.Exp(random.NormFloat64())-20)
			}
		}
		if seed%3 == 0 {
			site.Import, site.Export = lease.MeterLimit{
				IsSet: true,
				Power: 260_000,
			}, lease.MeterLimit{
				IsSet: true,
				Power: 10_000,
			}
		}
		optimum, err := computeOptimalSaving(&site, site.Floors.Base().KWh(), t.TempDir())
		requireNoError(t, err)
		assertBetween(
			t,
			fmt.Sprint("saving of seed ", seed),
			site.replay(site.Floors.Base(), true).NetSaving,
			0.99*optimum,
			optimum+0.01,
		)
	}
}

func TestForecastsReachMostOfTheSavingOfForesight(t *testing.T) {
	site := createSite(t, rand.New(rand.NewPCG(1, 0)), 365)
	foresight := site.replay(site.Floors.Base(), true).NetSaving
	assertBetween(t, "saving", site.replay(site.Floors.Base(), false).NetSaving, 0.85*foresight, foresight)
}

// Operators have reported planners that fail before a clock change, or run an hour late after one.
func TestClockChangesMoveNoDischarge(t *testing.T) {
	// Energy costs 1 from 17:00 to 18:00, and otherwise 0.1.
	rate := &tariff.Tariff{
		Energy:     []tariff.Tiers{{{Max: math.Inf(1), Rate: 0.1}}, {{Max: math.Inf(1), Rate: 1}}},
		Demand:     []tariff.Tiers{{{}}},
		FlatDemand: []tariff.Tiers{{{}}},
	}
	for month := range 12 {
		rate.EnergySchedule.Weekday[month][17], rate.EnergySchedule.Weekend[month][17] = 1, 1
	}
	for _, test := range []struct {
		zone, day string
		slotCount int
	}{
		{"America/New_York", "2027-03-14", 92}, {"America/New_York", "2027-11-07", 100},
		{"Europe/Berlin", "2027-03-28", 92}, {"Europe/Berlin", "2027-10-31", 100},
	} {
		location, err := time.LoadLocation(test.zone)
		requireNoError(t, err)
		day, err := time.ParseInLocation(time.DateOnly, test.day, location)
		requireNoError(t, err)
		load := series.Series{
			Start:  day.AddDate(0, 0, -1),
			Step:   15 * time.Minute,
			Values: slices.Repeat([]float64{100}, 96+test.slotCount+96),
		}
		site := Site{
			Tariff:     rate,
			LoadKW:     load,
			Capacity:   100_000,
			RatedPower: 100_000,
			Efficiency: 1,
			WearPerKWh: 0.02,
		}
		outcome := site.replay(0, false)
		expected := float64(len(load.Values)) / 4 * 100 * 0.1
		assertBetween(t, test.day+": bill with battery", outcome.BillWithBattery.Total, expected-0.01, expected+0.01)
		assertBetween(
			t,
			test.day+": bill without battery",
			outcome.BillWithoutBattery.Total,
			expected+3*90-0.01,
			expected+3*90+0.01,
		)
	}
}

func TestStandbyCostFollowsThePolicy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	sites := make([]Site, 3)
	for index := range sites {
		sites[index] = createSite(t, random, 7)
		sites[index].Region = fmt.Sprint(index)
	}
	none := escrow.Contingency{Kind: escrow.ContingencyNone}
	previousCost := 0.0
	for _, test := range []struct {
		policy           escrow.Policy
		expectedShareKWh float64
	}{
		{escrow.Policy{Commitment: 600_000, Contingency: none, Accounting: lease.Overlapping}, 600},
		{escrow.Policy{Commitment: 600_000, Contingency: none}, 600},
		{escrow.Policy{Commitment: 600_000}, 900},
	} {
		report, err := Run(
			t.Context(),
			sites,
			Options{Policy: test.policy, HasForesight: true, ReportProgress: func() {}},
		)
		requireNoError(t, err)
		assertBetween(t, "ShareKWh", report.ShareKWh, test.expectedShareKWh, test.expectedShareKWh+0.01)
		assertBetween(t, "StandbyCost", report.StandbyCost, previousCost+1, report.BillWithoutBattery.Total)
		previousCost = report.StandbyCost
	}
	_, err := Run(t.Context(), sites, Options{Policy: escrow.Policy{Commitment: 1_440_001}})
	if !errors.Is(err, escrow.ErrCapacity) {
		t.Errorf("error for a commitment above capacity: expected ErrCapacity, actual %v", err)
	}
}

func BenchmarkSiteYear(b *testing.B) {
	site := createSite(b, rand.New(rand.NewPCG(1, 0)), 365)
	for b.Loop() {
		site.replay(site.Floors.Base(), false)
	}
}
