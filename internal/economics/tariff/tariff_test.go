package tariff

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/importer/series"
)

const flatEnergy = `"energyratestructure": [[{"rate": 0.1}]]`

func mustParse(t *testing.T, text string) *Tariff {
	t.Helper()
	tariff, err := Parse([]byte(text), "")
	require.NoError(t, err)
	return tariff
}

// newJuneLoad returns the 720 hours of June 2027 at 10 kW, with first in the first hours.
func newJuneLoad(first ...float64) series.Series {
	load := series.Series{
		Start:  time.Date(2027, time.June, 1, 0, 0, 0, 0, time.UTC),
		Step:   time.Hour,
		Values: slices.Repeat([]float64{10}, 720),
	}
	copy(load.Values, first)
	return load
}

func TestHourlyNetBillingNetsWithinEachClockHour(t *testing.T) {
	load := newJuneLoad()
	load.Start, load.Step = load.Start.Add(30*time.Minute), 15*time.Minute
	load.Values = []float64{40, -8, 12, -12, -12, -4, 4}
	for rule, expected := range map[string]float64{"Hourly": 8 + 1 - 4*0.5, "Instantaneous": 14 - 9*0.5} {
		tariff := mustParse(
			t,
			`{"energyratestructure": [[{"rate": 1, "sell": 0.5}]], "dgrules": "Net Billing `+rule+`"}`,
		)
		require.InDelta(t, expected, tariff.ComputeBill(load).Total, 1e-9, rule)
	}
}

func TestBillOfEachCharge(t *testing.T) {
	// The load imports 7,230 kWh, exports 20 kWh and peaks at 50 kW.
	for fields, expected := range map[string]float64{
		`"energyratestructure": [[{"rate": 0.1, "adj": 0.02, "sell": 0.05}]]`:                         7230*0.12 - 20*0.05,
		flatEnergy + `, "dgRules": "Net Metering"`:                                                    7210 * 0.1,
		flatEnergy + `, "fueladjustmentsmonthly": [0,0,0,0,0,0.01,0,0,0,0,0,0]`:                       7230 * 0.11,
		`"energyratestructure": [[{"rate": 1, "max": 1000}, {"rate": 2}]]`:                            1000 + 6230*2,
		`"energyratestructure": [[{"rate": 1, "max": 100, "unit": "kWh daily"}, {"rate": 2}]]`:        3000 + 4230*2,
		`"energyratestructure": [[{"rate": 1, "max": 100, "unit": "kWh/kW"}, {"rate": 2}]]`:           5000 + 2230*2,
		`"demandratestructure": [[{"rate": 1, "max": 20}, {"rate": 3, "max": 1e38}]]`:                 20 + 30*3,
		`"flatdemandstructure": [[{}], [{"rate": 7}]], "flatdemandmonths": [0,0,0,0,0,1,0,0,0,0,0,0]`: 50 * 7,
		flatEnergy + `, "fixedchargefirstmeter": 2, "fixedchargeunits": "$/day"`:                      723 + 60,
		flatEnergy + `, "fixedchargefirstmeter": 120, "fixedchargeunits": "$/year"`:                   723 + 10,
		flatEnergy + `, "fixedmonthlycharge": 5, "mincharge": 1000`:                                   1000,
	} {
		tariff := mustParse(t, "{"+fields+"}")
		require.InDelta(t, expected, tariff.ComputeBill(newJuneLoad(50, -20)).Total, 1e-6, fields)
		require.Empty(t, tariff.Unbilled, fields)
	}
}

func TestBillOfDaysWithAClockChange(t *testing.T) {
	tariff := mustParse(t, string(examples.Tariff))
	for _, test := range []struct {
		zone, date   string
		quarterCount int
	}{
		{"America/Chicago", "2027-03-14", 92}, {"America/Chicago", "2027-11-07", 100},
		{"Europe/Berlin", "2027-03-28", 92}, {"Europe/Berlin", "2027-10-31", 100},
	} {
		location, err := time.LoadLocation(test.zone)
		require.NoError(t, err)
		start, err := time.ParseInLocation(time.DateOnly, test.date, location)
		require.NoError(t, err)
		load := series.Series{
			Start:  start,
			Step:   15 * time.Minute,
			Values: slices.Repeat([]float64{4}, test.quarterCount),
		}
		load.Values[test.quarterCount-32] += 400 // 16:00, the first quarter of the peak period.
		load.Values[test.quarterCount-13] += 400 // 20:45, its last.
		bill := tariff.ComputeBill(load)
		require.Len(t, bill.Months, 1)
		require.InDelta(t, float64(test.quarterCount-20)*0.09+220*0.16, bill.Energy, 1e-9, test)
	}
}

func TestDemandIsTheMeanOfAlignedWindows(t *testing.T) {
	load := series.Series{
		Start:  time.Date(2027, time.June, 1, 0, 10, 0, 0, time.UTC),
		Step:   5 * time.Minute,
		Values: []float64{10, 90, 0, 0, 0},
	}
	require.InDelta(t, 30, mustParse(t, `{"flatdemandstructure": [[{"rate": 1}]]}`).ComputeBill(load).Demand, 1e-9)
}

func TestParseFindsTheRate(t *testing.T) {
	rate := `{"label": "a", ` + flatEnergy + `}`
	texts := []string{
		"\ufeff" + rate,
		"[" + rate + "]",
		`{"items": [` + rate + `]}`,
		strconv.Quote(`{"items": [` + rate + `]}`),
	}
	for _, text := range texts {
		require.Equal(t, mustParse(t, rate), mustParse(t, text))
	}
	several := []byte(`[` + rate + `, {"label": "b", "name": "Second", ` + flatEnergy + `}]`)
	_, err := Parse(several, "")
	require.ErrorContains(t, err, `"b" (Second)`)
	selected, err := Parse(several, "b")
	require.NoError(t, err)
	require.Equal(t, "Second", selected.Name)
}

func TestUnbillableChargesAreNamed(t *testing.T) {
	for _, field := range []string{
		`"coincidentratestructure": [[{"rate": 2}]]`, `"demandreactivepowercharge": 0.5`, `"lookbackpercent": 0.6`,
		`"demandratchetpercentage": [0, 0.8]`, `"flatdemandstructure": [[{"rate": 2, "unit": "hp"}]]`, `"stormcharge": 4`, `"fixedattrs": [{"Meter": "$3"}]`,
	} {
		tariff := mustParse(t, "{"+flatEnergy+","+field+"}")
		require.Len(t, tariff.Unbilled, 1, field)
		require.Contains(t, tariff.Unbilled[0], strings.Split(field, `"`)[1])
		require.InDelta(t, 720, tariff.ComputeBill(newJuneLoad()).Total, 1e-6, field)
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	for text, expected := range map[string]string{
		"{\n,}":         "line 2",
		`{"items": []}`: "no URDB rate",
		`{"energyratestructure": [[{"rate": "low"}]]}`:                                   "energyratestructure[0][0].rate",
		`{"energyratestructure": [[{}], [{}]]}`:                                          "energyweekdayschedule is missing",
		`{"energyratestructure": [[{"max": 5}, {"max": 4}, {}]]}`:                        "energyratestructure[0][1].max",
		`{"flatdemandstructure": [[{}]], "flatdemandmonths": [0,0,0,1,0,0,0,0,0,0,0,0]}`: "flatdemandmonths[3]",
	} {
		_, err := Parse([]byte(text), "")
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(examples.Tariff)
	f.Add(
		[]byte(
			`[{"energyratestructure": [[{"rate": 1, "max": 100, "unit": "kWh/kW"}, {"sell": 2}]], "demandwindow": 30, "mincharge": 1}]`,
		),
	)
	f.Fuzz(func(t *testing.T, data []byte) {
		if tariff, err := Parse(data, ""); err == nil {
			require.Less(t, tariff.ComputeBill(newJuneLoad(-5)).Total, 1e18)
			require.Equal(t, tariff, mustParse(t, string(tariff.Source)))
		}
	})
}
