package series

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadFollowsTheOffsetThatItStates(t *testing.T) {
	options := LoadOptions{Options: Options{Location: mustLoadLocation("America/Los_Angeles")}}
	for text, expectedUTC := range map[string]string{
		"Start (UTC+00:00),kW|@0,1|@1,2":         "00:00",
		"Start (GMT-5),kW|@0,1|@1,2":             "05:00",
		"Time zone: UTC+02:00|time,kW|@0,1|@1,2": "22:00",
		"Start (PT),kW|@0,1|@1,2":                "07:00",
	} {
		file, err := ReadLoad(strings.NewReader(expandTimes(text)), options)
		require.NoError(t, err, text)
		require.Equal(t, expectedUTC, file.Start.UTC().Format("15:04"), text)
	}
	_, err := ReadLoad(strings.NewReader(expandTimes("Start (ET),kW|@0,1|@1,2")), options)
	require.ErrorContains(t, err, `time zone "ET" is not America/Los_Angeles; correct --time-zone`)
}

func TestTitleWithTheOffsetOfAnotherSeasonIsRefused(t *testing.T) {
	for title, zone := range map[string]string{
		"Time zone: Eastern Time (GMT-05:00)":                    "America/New_York",
		"Time zone: GMT Standard Time":                           "Europe/London",
		"All times are local (UTC+1 in winter; UTC+2 in summer)": "Europe/Berlin",
	} {
		options := LoadOptions{Options: Options{Location: mustLoadLocation(zone)}}
		_, err := ReadLoad(strings.NewReader(expandTimes(title+"|time,kW|@0,1|@1,2")), options)
		require.ErrorContains(t, err, "may mean a fixed UTC offset or the local time of "+zone)
	}
}

func TestLoadWithoutClockChangesNeedsItsClock(t *testing.T) {
	text := []byte("time,kW")
	for hour := range 24 {
		text = fmt.Appendf(text, "\n2027-03-14 %02d:00,%d", hour, 100+hour%7)
	}
	options := LoadOptions{Options: Options{Location: mustLoadLocation("America/Los_Angeles")}}
	_, err := ReadLoad(strings.NewReader(string(text)), options)
	require.Regexp(t, "a value at 2027-03-14 02:00:00.*--load-clock", err)
	for clock, expectedKW := range map[Clock]float64{StandardClock: 104, LocalClock: 105} {
		options.Clock = clock
		file, err := ReadLoad(strings.NewReader(string(text)), options)
		require.NoError(t, err)
		value, _ := file.GetValue(time.Date(2027, time.March, 14, 12, 0, 0, 0, options.Location))
		require.Equal(t, expectedKW, value, clock)
	}
}

func TestLoadWithMinusOneAsOnlyExportNeedsAnOption(t *testing.T) {
	text := expandTimes("time,kW|@0,40|@1,-1|@2,80")
	_, err := ReadLoad(strings.NewReader(text), LoadOptions{})
	require.ErrorContains(t, err, "--missing-value to -1 or none")
	file, err := ReadLoad(strings.NewReader(text), LoadOptions{MissingValue: "-1"})
	require.NoError(t, err)
	require.Equal(t, []float64{40, 60, 80}, file.Values)
}

func TestPriceInASubunitIsConvertedOrRefused(t *testing.T) {
	for _, text := range []string{
		"utc,Prix (centimes/kWh)|@0,12.5|@1,25",
		"utc,Preis (ct. €/kWh)|@0,12.5|@1,25",
		"utc,Price (c€/kWh)|@0,12.5|@1,25",
		"utc,Price (c€/MWh)|@0,12500|@1,25000",
		"utc,Price GBp/kWh|@0,12.5|@1,25",
		"utc,Price (ppkWh)|@0,12.5|@1,25",
		"utc,Price (C$/kWh)|@0,0.125|@1,0.25",
	} {
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{})
		require.NoError(t, err, text)
		require.Equal(t, []float64{125, 250}, file.Values, text)
	}
	for text, expected := range map[string]string{
		"utc,Price (\xa2/kWh)|@0,12.5|@1,25":                   "is not UTF-8",
		"utc,Pris (\xf8re/kWh)|@0,12.5|@1,25":                  "is not UTF-8",
		"utc,Price per kWh,Currency|@0,12.5,cents|@1,25,cents": `"cents" may state a fraction`,
		"All prices in cents|utc,Price per kWh|@0,12.5|@1,25":  `"All prices in cents" may state a fraction`,
		"utc,Price per kWh (p) daytime|@0,12.5|@1,25":          "set --price-unit",
		"utc,Block (p) per kWh|@0,12.5|@1,25":                  "set --price-unit",
		"utc,Owings Mills per kWh|@0,12.5|@1,25":               "set --price-unit",
		"Mills for each kWh|utc,USD|@0,12.5|@1,25":             "set --price-unit",
		"utc,Pris (ore/MWh)|@0,12.5|@1,25":                     "set --price-unit",
		"utc,Price (stotinki/kWh)|@0,12.5|@1,25":               "set --price-unit",
	} {
		_, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{})
		require.ErrorContains(t, err, expected, text)
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{Unit: "cents/kWh"})
		require.NoError(t, err, text)
		require.Equal(t, []float64{125, 250}, file.Values, text)
	}
}

func TestPriceUnitInUnknownWordsIsReadWithThePrintedFlags(t *testing.T) {
	rowsByUnit := map[string]string{"cents/kWh": "|@0,12.5|@1,25", "kWh": "|@0,0.125|@1,0.25", "MWh": "|@0,125|@1,250"}
	for unit, headings := range map[string][]string{
		"cents/kWh": {
			"Price cts USD/kWh", "Price per kWh (p)", "Price USc per kWh",
			"Price (c) per kWh", "Price per kWh (p) inc VAT", "Price per kWh (c) excl GST",
			"Unit rate (p) kWh",
		},
		"kWh": {
			"Zone (C) price CHF/kWh", "Price CT ($/kWh)", "Mills substation $/kWh",
			"Paper mill price per kWh", "Zone (C) price per kWh", "Price per kWh in zone (C)",
		},
		"MWh": {
			"Price CT ($/MWh)", "lmp ct $/MWh", "Price per kWh (mills)",
			"Price (mills per kilowatt-hour)", "Price (mill per kWh)", "Price per kWh (US mills)",
			"Price per kWh in mills excl tax", "Owings Mills $/MWh", "Mid-C per MWh",
			"Price (mills/kWh)",
		},
	} {
		for _, heading := range headings {
			text := expandTimes("utc," + heading + rowsByUnit[unit])
			_, err := ReadPrices(strings.NewReader(text), Options{})
			require.ErrorContains(t, err, "the file loads with", heading)
			sets := prefer(listPrintedFlags(err), func(flags string) bool { return strings.HasSuffix(flags, " "+unit) })
			file, err := ReadPrices(strings.NewReader(text), applyPrintedFlags(t, sets[0], LoadOptions{}).Options)
			require.NoError(t, err, heading)
			require.Equal(t, []float64{125, 250}, file.Values, heading)
		}
	}
}

func TestPriceTimesFollowTheOptions(t *testing.T) {
	london := mustLoadLocation("Europe/London")
	for text, order := range map[string]DateOrder{
		"Time (GMT/BST),Price (GBP/MWh)|2027-07-02 18:00,200|2027-07-02 19:00,100": "",
		"Time,Price (GBP/MWh)|07.02.2027 18:00,200|07.02.2027 19:00,100":           MonthFirst,
		"Time,Price (GBP/MWh)|02.07.2027 18:00,200|02.07.2027 19:00,100":           "",
	} {
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{Location: london, DateOrder: order})
		require.NoError(t, err, text)
		require.Equal(t, "2027-07-02 17:00:00", file.Start.UTC().Format(time.DateTime), text)
	}
}
