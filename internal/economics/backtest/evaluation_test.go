package backtest

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/lease"
)

var dataDirectory = flag.String(
	"data",
	"",
	"`directory` with the public tariffs, loads and prices that docs/planning.md lists",
)

type publicLoad struct {
	name, file string
	year       int
	annualKWh  float64
}

var (
	publicLoads = []publicLoad{
		{"hospital", "crb8760_norm_SanFrancisco_Hospital.dat", 2017, 7_752_817},
		{"supermarket", "crb8760_norm_Houston_Supermarket.dat", 2017, 2_225_265},
		{"hotel", "doe_large_hotel_el_dorado_ar.csv", 2017, 0},
		{"office", "large_office_san_francisco.csv", 2023, 0},
		{"metered", "wisconsin_15min_2022_reopt_scenario.json", 2022, 0},
	}
	publicTariffs = []string{
		"coned_sc9_tod_zone_j",
		"sce_tou8_option_d",
		"fpl_gsldt1",
		"pge_b19_secondary",
		"pge_e20_hospital_reopt_result",
		"south_central_ppd_lp1",
	}
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// readPublicSites returns every pair of tariff and load, and those of the B-19 tariff again with prices.
func readPublicSites(t *testing.T) []Site {
	if *dataDirectory == "" {
		t.Skip("-data is not set")
	}
	prices, err := series.ReadPriceFile(
		filepath.Join(*dataDirectory, "prices", "caiso_rt15_standfd2_2020.csv"),
		series.Options{},
	)
	requireNoError(t, err)
	var sites []Site
	for _, source := range publicLoads {
		load, err := series.ReadLoadFile(
			filepath.Join(*dataDirectory, "loads", source.file),
			series.LoadOptions{Year: source.year, AnnualKWh: source.annualKWh},
		)
		requireNoError(t, err)
		for _, name := range publicTariffs {
			rate, err := tariff.ReadFile(filepath.Join(*dataDirectory, "tariffs", name+".json"), "")
			requireNoError(t, err)
			site := Site{
				ID:         source.name + "," + name,
				Tariff:     rate,
				LoadKW:     load.Series,
				Capacity:   600_000,
				RatedPower: 200_000,
				Floors:     lease.Floors{ClientReserve: 120_000},
				Efficiency: 0.95,
				WearPerKWh: 0.02,
			}
			sites = append(sites, site)
			if name == "pge_b19_secondary" {
				// The prices move from 2020 in Pacific Standard Time to the load's year and clock.
				site.ID, site.PricesPerMWh = site.ID+",caiso", prices.Series
				site.PricesPerMWh.Start = load.Start.Add(
					prices.Start.Sub(time.Date(2020, time.January, 1, 8, 0, 0, 0, time.UTC)),
				)
				sites = append(sites, site)
			}
		}
	}
	return sites
}

// computeNightRuleSaving returns the net saving of a battery that, on working days, charges evenly from
// 00:00 to 06:00 and discharges evenly from 12:00 to 21:00.
func computeNightRuleSaving(s *Site, floorKWh float64) float64 {
	calendar, gridKW := s.createSlots()
	saving, usableKWh := s.Tariff.ComputeBill(gridKW).Total, s.Capacity.KWh()-floorKWh
	for slot, interval := range calendar.Intervals {
		switch weekday, hour := interval.Start.Weekday(), interval.Start.Hour(); {
		case weekday == time.Saturday || weekday == time.Sunday:
		case hour < 6:
			gridKW.Values[slot] += usableKWh / s.Efficiency / 6
		case hour >= 12 && hour < 21:
			gridKW.Values[slot] -= usableKWh * s.Efficiency / 9
			saving -= s.WearPerKWh * usableKWh * s.Efficiency / 9 * calendar.Step.Hours()
		}
	}
	return saving - s.Tariff.ComputeBill(gridKW).Total
}

func TestSavingsOnPublicData(t *testing.T) {
	sites := readPublicSites(t)
	requireSolver(t)
	rows, forecastPercents := make([]string, len(sites)), make([]float64, len(sites))
	t.Run("sites", func(t *testing.T) {
		for index, site := range sites {
			t.Run(site.ID, func(t *testing.T) {
				t.Parallel()
				floor := site.Floors.Base()
				optimum, err := computeOptimalSaving(&site, floor.KWh(), t.TempDir())
				requireNoError(t, err)
				foresightPercent := 100 * site.replay(floor, true).NetSaving / optimum
				forecastPercents[index] = 100 * site.replay(floor, false).NetSaving / optimum
				rows[index] = fmt.Sprintf(
					"%s: optimum %.0f, foresight %.2f%%, forecast %.1f%%, night rule %.1f%%",
					site.ID,
					optimum,
					foresightPercent,
					forecastPercents[index],
					100*computeNightRuleSaving(&site, floor.KWh())/optimum,
				)
				if foresightPercent < 99 {
					t.Errorf(
						"saving with foresight: expected at least 99%% of the optimum, actual %.2f%%",
						foresightPercent,
					)
				}
			})
		}
	})
	for _, row := range rows {
		t.Log(row)
	}
	slices.Sort(forecastPercents)
	median := forecastPercents[len(sites)/2]
	t.Logf("saving with forecasts: median %.1f%%, worst %.1f%%", median, forecastPercents[0])
	if median < 85 {
		t.Error("expected a median of at least 85%")
	}
}
