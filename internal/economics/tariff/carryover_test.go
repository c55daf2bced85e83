package tariff

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"zephra.example/zephra/internal/importer/series"
)

const flatDemand = `"flatdemandstructure": [[{"rate": 10}]]`

// newYearLoad returns the hours of 2022 at baseKW, except for those in powersByHour.
func newYearLoad(baseKW float64, powersByHour map[int]float64) series.Series {
	values := slices.Repeat([]float64{baseKW}, 8760)
	for hour, powerKW := range powersByHour {
		values[hour] = powerKW
	}
	return series.Series{Start: time.Date(2022, time.January, 1, 0, 0, 0, 0, time.UTC), Step: time.Hour, Values: values}
}

// The first two cases have the billing demands that REopt.jl publishes in its test "Lookback Demand Charges".
// REopt assumes that the preceding year had the same peaks.
func TestRatchetSetsBillingDemand(t *testing.T) {
	load := newYearLoad(100, map[int]float64{21: 200, 2402: 400, 4087: 500, 8332: 300})
	peaksKW := []float64{200, 100, 100, 400, 100, 500, 100, 100, 100, 100, 100, 300}
	for _, test := range []struct {
		fields                     string
		earlierPeaksKW, expectedKW []float64
	}{
		{`"lookbackpercent": 0.75, "lookbackmonths": [true,false,0,1,0,0,0,0,0,0,0,1]`, peaksKW,
			[]float64{300, 300, 300, 400, 300, 500, 300, 300, 300, 300, 300, 300}},
		{`"lookbackPercent": 0.75, "lookbackRange": 6`, peaksKW,
			[]float64{225, 225, 225, 400, 300, 500, 375, 375, 375, 375, 375, 375}},
		{`"lookbackpercent": 75, "lookbackrange": 2`, nil,
			[]float64{200, 150, 150, 400, 300, 500, 375, 375, 100, 100, 100, 300}},
		{`"demandratchetpercentage": [1,1,0,0,0.5,0.5,0.5,0.5,0,0,0.8,0.8]`, nil,
			[]float64{200, 200, 100, 400, 200, 500, 250, 250, 100, 100, 400, 400}},
	} {
		tariff := mustParse(t, "{"+flatDemand+","+test.fields+"}")
		require.Empty(t, tariff.Unbilled)
		months := tariff.ComputeBillAfter(Carryover{PeaksKW: test.earlierPeaksKW}, load).Months
		for index, expectedKW := range test.expectedKW {
			require.InDelta(t, 10*expectedKW, months[index].Demand, 1e-9, "%s, month %d", test.fields, index+1)
		}
	}
}

func TestRatchetScalesEnergyTiers(t *testing.T) {
	tariff := mustParse(t, `{"energyratestructure": [[{"max": 2, "unit": "kWh/kW", "rate": 1}, {"rate": 0}]],
		"lookbackpercent": 0.5, "lookbackrange": 1}`)
	require.InDelta(t, 200+100+10*2, tariff.ComputeBill(newYearLoad(1, map[int]float64{0: 100})).Energy, 1e-9)
}

func TestPeakTiersEqualTheChangeOfTheBill(t *testing.T) {
	tariff := mustParse(t, `{"flatdemandstructure": [[{"rate": 9, "max": 150}, {"rate": 4}], [{"rate": 20}]],
		"flatdemandmonths": [0,0,0,0,0,1,1,1,0,0,0,0], "lookbackpercent": 0.8, "lookbackrange": 5,
		"lookbackmonths": [1,1,0,1,1,1,1,1,0,1,1,1]}`)
	rapid.Check(t, func(t *rapid.T) {
		peaksKW := rapid.SliceOfN(rapid.Float64Range(0, 500), 12, 12).Draw(t, "peaksKW")
		index := rapid.IntRange(0, 11).Draw(t, "index")
		tiers := tariff.ComputePeakTiers(time.Month(index+1), peaksKW[:index], peaksKW[index+1:])
		load := newYearLoad(0, nil)
		for month, peakKW := range peaksKW {
			load.Values[month*744] = peakKW
		}
		withPeak := tariff.ComputeBill(load).Demand
		load.Values[index*744] = 0
		require.InDelta(t, withPeak-tariff.ComputeBill(load).Demand, tiers.ComputeCost(peaksKW[index]), 1e-6)
	})
}

func TestNetMeteringCreditLastsUntilDecember(t *testing.T) {
	formatDay := func(period string) string { return "[" + strings.Repeat(period+",", 23) + period + "]" }
	schedule := "[" + formatDay("0") + strings.Repeat(","+formatDay("1"), 11) + "]"
	tariff := mustParse(t, fmt.Sprintf(`{"energyratestructure": [[{"rate": 1}], [{"rate": 2, "sell": 0.5}]],
		"energyweekdayschedule": %[1]s, "energyweekendschedule": %[1]s, "dgrules": "Net Metering"}`, schedule))
	load := newYearLoad(0, map[int]float64{0: -100, 744: 30, 2 * 744: 80, 10 * 744: -40})
	load.Values = append(load.Values, 7)
	var actual []float64
	for _, month := range tariff.ComputeBill(load).Months {
		actual = append(actual, month.Energy)
	}
	require.Equal(t, []float64{0, 0, 10 * 2, 0, 0, 0, 0, 0, 0, 0, 0, -40 * 0.5, 7}, actual)
}
