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
		"utc,Price cts USD/kWh|@0,12.5|@1,25",
		"utc,Zone (C) price CHF/kWh|@0,0.125|@1,0.25",
		"utc,Price GBp/kWh|@0,12.5|@1,25",
		"utc,Price per kWh (p)|@0,12.5|@1,25",
		"utc,Price USc per kWh|@0,12.5|@1,25",
		"utc,Price CT ($/MWh)|@0,125|@1,250",
		"utc,Price CT ($/kWh)|@0,0.125|@1,0.25",
		"utc,lmp ct $/MWh|@0,125|@1,250",
		"utc,Price (ppkWh)|@0,12.5|@1,25",
		"utc,Mills substation $/kWh|@0,0.125|@1,0.25",
		"utc,Paper mill price per kWh|@0,0.125|@1,0.25",
		"utc,Zone (C) price per kWh|@0,0.125|@1,0.25",
		"utc,Price per kWh in zone (C)|@0,0.125|@1,0.25",
		"utc,Price (C$/kWh)|@0,0.125|@1,0.25",
		"utc,Price per kWh (mills)|@0,125|@1,250",
		"utc,Price (c) per kWh|@0,12.5|@1,25",
		"utc,Price per kWh (p) inc VAT|@0,12.5|@1,25",
		"utc,Price per kWh (c) excl GST|@0,12.5|@1,25",
		"utc,Unit rate (p) kWh|@0,12.5|@1,25",
		"utc,Price (mills per kilowatt-hour)|@0,125|@1,250",
		"utc,Price (mill per kWh)|@0,125|@1,250",
		"utc,Price per kWh (US mills)|@0,125|@1,250",
		"utc,Price per kWh in mills excl tax|@0,125|@1,250",
		"utc,Owings Mills $/MWh|@0,125|@1,250",
		"utc,Mid-C per MWh|@0,125|@1,250",
		"utc,Price (mills/kWh)|@0,125|@1,250",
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
		"utc,Price per kWh (p) daytime|@0,12.5|@1,25":          "may state a fraction",
		"utc,Block (p) per kWh|@0,12.5|@1,25":                  "may state a fraction",
		"utc,Owings Mills per kWh|@0,12.5|@1,25":               "may state a fraction",
		"Mills for each kWh|utc,USD|@0,12.5|@1,25":             "may state a fraction",
		"utc,Pris (ore/MWh)|@0,12.5|@1,25":                     "may state a fraction",
		"utc,Price (stotinki/kWh)|@0,12.5|@1,25":               "may state a fraction",
	} {
		_, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{})
		require.ErrorContains(t, err, expected, text)
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{Unit: "cents/kWh"})
		require.NoError(t, err, text)
		require.Equal(t, []float64{125, 250}, file.Values, text)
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
