package series

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// expandSchedule replaces | with a line break, and @, > and < with an ordinary, a 23-hour and a 25-hour day.
var expandSchedule = strings.NewReplacer("|", "\n", "@", "2027-07-15", ">", "2027-03-14", "<", "2027-11-07").Replace

var chicagoOptions = Options{Location: mustLoadLocation("America/Chicago")}

// validSchedules maps a file to each sale's start, length and power in kW.
var validSchedules = map[string]string{
	"start,end,kW|@ 17:00,@ 19:00,1|@ 19:00,@ 20:30,2":             "17:00:00CDT 2h0m0s 1, 19:00:00CDT 1h30m0s 2",
	"start,end,kWh|@ 17:00,@ 21:00,8":                              "17:00:00CDT 4h0m0s 2",
	"start,end,kW|@ 17:00:10,@ 17:04:10,1|@ 18:00,@ 18:07,2":       "17:00:10CDT 4m0s 1, 18:00:00CDT 7m0s 2",
	"start,end,kW|@ 17:00,,|@ 18:00,@ 20:00,2":                     "18:00:00CDT 2h0m0s 2",
	"Date,Start Time,End Time,kW|@,17:00,17:15,1|@,18:00,18:15,2":  "17:00:00CDT 15m0s 1, 18:00:00CDT 15m0s 2",
	"Date,To,From,kW|@,02:00,22:00,1":                              "22:00:00CDT 4h0m0s 1",
	"Date,From,Until,kW|@,5:00 PM,12:00 AM,1":                      "17:00:00CDT 7h0m0s 1",
	"Date,Start (UTC),End (UTC),kW|@,17:00,24:00,1":                "12:00:00CDT 7h0m0s 1",
	"Date,Period,kW|@,17:00-17:15,1|@,18:00 - 20:00,2":             "17:00:00CDT 15m0s 1, 18:00:00CDT 2h0m0s 2",
	"Period,kW|@ 17:00 to 17:15,1|@ 18:00 to @ 20:00,2":            "17:00:00CDT 15m0s 1, 18:00:00CDT 2h0m0s 2",
	"Start date,Start,End date,End,kW|@,17:00,2027-07-16,18:00,1":  "17:00:00CDT 25h0m0s 1",
	"start,end,kW|46583.70833,46583.79167,1":                       "17:00:00CDT 2h0m0s 1",
	"start,Duration (min),kW|@ 17:00,15,1|@ 18:00,90,2":            "17:00:00CDT 15m0s 1, 18:00:00CDT 1h30m0s 2",
	"start,kW|@ 17:00:00,1|@ 17:00:30,2":                           "17:00:00CDT 30s 1, 17:00:30CDT 30s 2",
	"start,kW|@ 17:30,2|@ 17:15,|@ 17:00,1":                        "17:00:00CDT 15m0s 1, 17:30:00CDT 15m0s 2",
	"end,kW|@ 17:15,1|@ 17:30,2":                                   "17:00:00CDT 15m0s 1, 17:15:00CDT 15m0s 2",
	"Date,Hour Beginning,kW|@,17,1":                                "17:00:00CDT 1h0m0s 1",
	"Trade Date,Delivery Date,HE,kW|<,@,17,1":                      "16:00:00CDT 1h0m0s 1",
	"start (CT),Resolution,kW|@ 17:00,PT15M,1":                     "17:00:00CDT 15m0s 1",
	"Date,Hour Ending,kW|@,17,1":                                   "16:00:00CDT 1h0m0s 1",
	"Date,Hour,kW|@,HE17,1":                                        "16:00:00CDT 1h0m0s 1",
	"Date,Hour,kW|@,0,|@,17,1":                                     "17:00:00CDT 1h0m0s 1",
	"Date,HE,kW|>,23,1|>,24,2":                                     "22:00:00CDT 1h0m0s 1, 23:00:00CDT 1h0m0s 2",
	"Date,HE,kW|>,3,1|>,23,2":                                      "03:00:00CDT 1h0m0s 1, 23:00:00CDT 1h0m0s 2",
	"Date,HE,kW|<,24,1|<,25,2":                                     "22:00:00CST 1h0m0s 1, 23:00:00CST 1h0m0s 2",
	"Date,HE,kW|<,2,1|<,2X,2":                                      "01:00:00CDT 1h0m0s 1, 01:00:00CST 1h0m0s 2",
	"start,end,kW|> 00:00,> 02:00,1|> 03:00,> 05:00,2":             "00:00:00CST 2h0m0s 1, 03:00:00CDT 2h0m0s 2",
	"start,end,kWh|< 00:00,< 04:00,10":                             "00:00:00CDT 5h0m0s 2",
	"start,kW|< 00:00,|< 01:00,|< 01:00,2":                         "01:00:00CST 1h0m0s 2",
	"start,end,kW|<T01:00-05:00,<T01:30-06:00,1":                   "01:00:00CDT 1h30m0s 1",
	"start,end,duration,kW|@ 17:00:00.000,@ 19:00,2h,1":            "17:00:00CDT 2h0m0s 1",
	"start,end,duration,kW|< 00:00,< 04:00,5h,1":                   "00:00:00CDT 5h0m0s 1",
	"start,end,kW|@T17:00-05:00,@T19:00,1":                         "17:00:00CDT 2h0m0s 1",
	"start,kW|@ 17:00,1.250|@ 18:00,0.5":                           "17:00:00CDT 1h0m0s 1.25, 18:00:00CDT 1h0m0s 0.5",
	"Unit,kW|Date" + formatHours(",H%d") + "|@,,,,,,,,,,,,,,,,,,1": "17:00:00CDT 1h0m0s 1",
}

func TestSaleHasTheStatedTimes(t *testing.T) {
	for text, expected := range validSchedules {
		t.Run(text, func(t *testing.T) {
			schedule, err := ReadSchedule(strings.NewReader(expandSchedule(text)), chicagoOptions)
			require.NoError(t, err)
			var actual []string
			for _, sale := range schedule.Sales {
				actual = append(actual,
					fmt.Sprint(sale.Start.Format("15:04:05MST "), sale.End.Sub(sale.Start), sale.PowerKW))
			}
			require.Equal(t, expected, strings.Join(actual, ", "))
		})
	}
}

func TestAmbiguousScheduleNamesTheLineTheValueAndTheFix(t *testing.T) {
	for text, expected := range map[string]string{
		"start,kW|@ 17:00,12.500|@ 18:00,12.500":            `line 2.*"12.500".*--schedule-decimal-separator`,
		"start,kW|@ 17:00,1.250|@ 18:00,2.500":              `line 2.*"1.250".*--schedule-decimal-separator`,
		"Date,Hour,kW|@,17,1|@,18,1":                        `line 2: hour 17 .*"Hour Ending"`,
		"Date,Hour Ending,kW|@,0,1|@,1,1":                   `line 2: .* from 1 to 24`,
		"Date,Hour Ending,kW|>,21,1|>,22,1|>,23,1":          `line 2: hour 21 .* UTC offset`,
		"Date,Hour Ending,kW|<,18,1":                        `line 2: hour 18 .* UTC offset`,
		"Date,Hour Ending,kW|<,2,1|<,25,1|<,3,1":            `line 3: hour 25 .* UTC offset`,
		"Date,Start Hour,End Hour,kW|@,17,19,1":             `line 2: "19" .*"end"`,
		"start,kW|@ 17:15,1|@ 18:15,1":                      `line 2: .* 17:15:00 .*"end"`,
		"start,End (UTC),kW|@ 17:00,@ 22:15,1":              `line 2: ".* 17:00" in column 1`,
		"Date,HE,Interval,kW|@,17,2,1":                      `line 2: "2" in column 3`,
		"Booked,Day,HE,kW|<,@,17,1":                         `line 2: "2027-11-07" in column 1.*--schedule-time-column`,
		"start (EST),kW|@ 17:00,1|@ 18:00,1":                `line 2: time zone "EST"`,
		"start,kW|@ 17:00,1":                                `line 2: .*"end"`,
		"start,kW|@ 17:00,1|@ 19:00,1":                      `line 2: .* 2h0m0s.*"end"`,
		"start,kW|@ 17:00,1|@ 18:00,1|@ 19:00,1|@ 19:15,1":  `line 5: .* 19:15:00 .*"end"`,
		"time,kW|@ 23:00,1|@ 24:00,1":                       `line 3: .*24:00.*"start" or "end"`,
		"Unit,kW|a,b,c|@ 17:00,@ 17:15,1|@ 18:00,@ 18:15,1": `line 3: ".* 17:15" in column 2.*--schedule-time-column`,
		"start,end,kW|@ 17:00,@ 19:00,1|@ 18:00,@ 20:00,1":  `lines 2 and 3 overlap at .*18:00`,
		"start,kW|@ 17:00,1|@ 17:00,1|@ 18:00,1":            `lines 2 and 3 overlap`,
		"start,end,kW|@ 17:00,@ 19:00,1|@ 20:00,,1":         `line 3 has no end`,
		"start,end,kW|@ 17:00,@ 17:00,1":                    `line 2: the end .* is not after`,
		"Date,From,To,kW|@,19:00,17:00,1":                   `line 2: the end "17:00" is not after`,
		"Date,Period,kW|@,5:00 - 7:00 PM,1":                 `line 2: .* no AM or PM`,
		"start,end,kW|< 01:15,< 03:00,1":                    `line 2: .* 01:15:00 two meanings; add its UTC offset`,
		"start,end,kW|< 00:00,< 01:30,1":                    `line 2: .* 01:30:00 two meanings`,
		"start,end,kW|> 01:00,> 02:30,1":                    `line 2: .* 02:30:00 does not exist`,
		"start,end,kW|@ 17:00:00.5,@ 18:00,1":               `line 2: .*17:00:00.5.* whole seconds`,
		"start,end,kW|@T17:00,@T18:00:00.250,1":             `line 2: .*18:00:00.25.* whole seconds`,
		"start,end,kW|46583.70833912,46583.79167,1":         `line 2: .*17:00:00.5.* whole seconds`,
		"start,duration,kW|@ 17:00,90.5s,1":                 `line 2: .*17:01:30.5.* whole seconds`,
		"start,end,duration,kW|@ 17:00,@ 19:00,1h,1":        `line 2: the duration is 1h0m0s, but the end is 2h0m0s`,
		"start,end,kW|@T17:00Z,@T19:00,1":                   `line 2: .* 19:00:00 has no UTC offset`,
		"start,end,kW|@T12:00,@T19:00Z,1":                   `line 2: .* 12:00:00 has no UTC offset`,
		"start,end,kW|<T00:00-05:00,<T04:00,1":              `line 2: .* 04:00:00 has no UTC offset`,
		"start,end,kW|<T00:00-05:00,04:00,1":                `line 2: .* 04:00:00 has no UTC offset`,
		"start,end,kW|<T00:00-05:00,<T01:30,1":              `line 2: .* 01:30:00 two meanings`,
		"start,duration,kW|@ 17:00,2,1":                     `line 2: "2" .* give its unit`,
		"start,region,kW|@ 17:00,a,1|@ 18:00,b,1":           `line 3: "b" .* split the file`,
		"start,timezone,kW|@ 17:00,ET,1|@ 18:00,ET,1":       `line 2: time zone "ET"`,
	} {
		t.Run(text, func(t *testing.T) {
			_, err := ReadSchedule(strings.NewReader(expandSchedule(text)), chicagoOptions)
			require.Error(t, err)
			require.Regexp(t, expected, err.Error())
		})
	}
}

func FuzzReadSchedule(f *testing.F) {
	for text := range validSchedules {
		f.Add(expandSchedule(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		schedule, err := ReadSchedule(strings.NewReader(text), chicagoOptions)
		if err != nil {
			return
		}
		require.NotEmpty(t, schedule.Sales)
		for index, sale := range schedule.Sales {
			require.True(t, sale.End.After(sale.Start))
			require.False(t, math.IsInf(sale.PowerKW, 0) || math.IsNaN(sale.PowerKW))
			require.False(t, index > 0 && sale.Start.Before(schedule.Sales[index-1].End))
		}
	})
}
