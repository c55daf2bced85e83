package backtest

import (
	"fmt"
	"math"
	"testing"
	"time"

	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

// createDemandSite returns a site with 600 kWh and 200 kW, whose tariff bills only each month's peak, at 1 per kW.
func createDemandSite(start time.Time, dayCount int, getLoadKW func(time.Time) float64) Site {
	load := series.Series{Start: start, Step: time.Hour}
	for hour := range dayCount * 24 {
		load.Values = append(load.Values, getLoadKW(load.GetTime(hour)))
	}
	free := []tariff.Tiers{{{Max: math.Inf(1)}}}
	return Site{
		Tariff: &tariff.Tariff{Energy: free, Demand: free, FlatDemand: []tariff.Tiers{{{Max: math.Inf(1), Rate: 1}}}},
		LoadKW: load, Capacity: 600 * units.KilowattHour, RatedPower: 200 * units.Kilowatt, Efficiency: 0.95,
	}
}

func TestOversizedBatteryRaisesNoDemandChargeOfANewSite(t *testing.T) {
	ratchet := tariff.Ratchet{MonthCount: 11}
	for month := range 12 {
		ratchet.IsPeakMonth[month], ratchet.Fractions[month] = true, 0.8
	}
	for _, daytimeKW := range []float64{50, 60, 100} {
		for startDay := 25; startDay <= 31; startDay++ {
			for _, ratchets := range [][]tariff.Ratchet{nil, {ratchet}} {
				start := time.Date(2027, time.March, startDay, startDay%3*8, 0, 0, 0, time.UTC)
				site := createDemandSite(start, 12, func(now time.Time) float64 {
					if now.Hour() >= 8 && now.Hour() < 18 {
						return daytimeKW
					}
					return 50
				})
				site.Tariff.Ratchets = ratchets
				outcome := site.replay(0, false)
				name := fmt.Sprintf("demand charge for %g kW from %s, %d ratchets", daytimeKW, start, len(ratchets))
				assertBetween(t, name, outcome.BillWithBattery.Demand, 1, outcome.BillWithoutBattery.Demand+0.01)
			}
		}
	}
}

func TestFullBatteryShavesAnUnforeseenMorningSpike(t *testing.T) {
	spikeStart := time.Date(2027, time.April, 5, 5, 0, 0, 0, time.UTC)
	site := createDemandSite(time.Date(2027, time.March, 22, 0, 0, 0, 0, time.UTC), 16, func(now time.Time) float64 {
		switch {
		case now.Equal(spikeStart):
			return 600
		case now.Hour() >= 6 && now.Hour() < 18:
			return 300
		}
		return 100
	})
	outcome := site.replay(0, false)
	assertBetween(t, "shaved kW", outcome.BillWithoutBattery.Demand-outcome.BillWithBattery.Demand, 100, 200.01)
}

// The building closes in April, and the battery still charges at night under the peak that the forecast expects.
func TestChargeForAPeakThatDoesNotComeStaysBelowTheForecastPeak(t *testing.T) {
	start := time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC)
	site := createDemandSite(start, 38, func(now time.Time) float64 {
		if now.Month() == time.March && now.Hour() >= 12 && now.Hour() < 18 {
			return 400
		}
		return 50
	})
	site.Tariff.Energy = []tariff.Tiers{{{Max: math.Inf(1), Rate: 0.01}}, {{Max: math.Inf(1), Rate: 0.03}}}
	for month := range 12 {
		for hour := 8; hour < 24; hour++ {
			site.Tariff.EnergySchedule.Weekday[month][hour] = 1
		}
	}
	march := site
	march.LoadKW.Values = site.LoadKW.Values[:31*24]
	total, earlier := site.replay(0, false), march.replay(0, false)
	assertBetween(t, "building's peak kW of April",
		total.BillWithoutBattery.Demand-earlier.BillWithoutBattery.Demand, 49.99, 50.01)
	// The bill shows the loss: the load plus the rated power, which is below the forecast peak of 400 kW.
	assertBetween(t, "billed kW of April", total.BillWithBattery.Demand-earlier.BillWithBattery.Demand, 50, 250.01)
}
