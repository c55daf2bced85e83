package series

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var loadFiles = map[string]string{
	"Date/Time,Electricity:Facility [kW](Hourly),Gas:Facility [kW](Hourly)\n 01/01  23:00:00,1,9\n 01/01  24:00:00,2,9": "01-01 22:00+00 1h0m0s [1 2]",
	"Account,12345\n\nDATE,START TIME,END TIME,USAGE,UNITS\n2023-01-13,00:00,00:14,1,kWh\n2023-01-13,00:15,00:29,2,kWh": "01-13 00:00+00 15m0s [4 8]",
	"time,Energy (kWh)\n13-Jan-23 1:30 PM,1\n13-Jan-23 1:00 PM,2\nTotal,3":                                              "01-13 13:00+00 30m0s [4 2]",
	"time,Load\n,MW\n2023-01-01 00:00,1\n2023-01-01 01:00,\n2023-01-01 02:00,2":                                         "01-01 00:00+00 1h0m0s [1000 1500 2000]",
	"time,kW\n2023-11-05T01:00:00-07:00,1\n2023-11-05T01:00:00-08:00,2\n2023-11-05T02:00:00-08:00,3":                    "11-05 01:00-07 1h0m0s [1 2 3]",
	"time,kW\n2023-11-05 01:00,1\n2023-11-05 01:00,2\n2023-11-05 02:00,3":                                               "11-05 01:00-04 1h0m0s [1 2 3]",
	"time,kW\n2023-03-12 00:00,1\n2023-03-12 01:00,2\n2023-03-12 03:00,3":                                               "03-12 00:00-05 1h0m0s [1 2 3]",
	"time,kW\n2023-12-31 22:00,1\n2023-12-31 23:00,2\n2024-01-01 00:00,3":                                               "12-31 22:00+00 1h0m0s [1 2]",

	"UOM,kWh\nDate,Start Time,Consumption,Generation,Net\n1/14/2023,1:00 AM,1,,1\n1/14/2023,1:15 AM,1,3,-2":     "01-14 01:00+00 15m0s [4 -8]",
	"DATE,START TIME,IMPORT (kWh),EXPORT (kWh)\n2023-01-15,00:00,1,0\n2023-01-15,00:15,0,2":                     "01-15 00:00+00 15m0s [4 -8]",
	"DATE,START_TIME,END_TIME,KW\n2023-11-05,01:00,01:30,1\n2023-11-05,01:30,02:00,2\n2023-11-05,02:00,01:30,3": "11-05 01:00-04 30m0s [1 2 3]",
	"DateTime,RealPowerKW,ReactivePower\n1/16/2023 0:15,2,9\n1/16/2023 0:00,1,9":                                "01-16 00:00+00 15m0s [1 2]",
	"UOM,kW\nDate" + formatHours(",%d:00") + ",Total\n1/17/2023" + formatHours(",%d") + ",300":                  "01-17 00:00+00 1h0m0s [" + formatHours(" %d")[1:] + "]",
}

func TestReadLoadWithTimestamps(t *testing.T) {
	for text, expected := range loadFiles {
		t.Run(expected, func(t *testing.T) {
			file, err := ReadLoad(strings.NewReader(text), LoadOptions{Year: 2023})
			require.NoError(t, err)
			require.Equal(t, expected, fmt.Sprint(file.Start.Format("01-02 15:04-07 "), file.Step, file.Values))
		})
	}
}

func TestLoadColumnFollowsTheWallClock(t *testing.T) {
	var text strings.Builder
	for hour := range 8760 {
		fmt.Fprintln(&text, hour%24)
	}
	file, err := ReadLoad(strings.NewReader(text.String()), LoadOptions{
		ValueKind: IntervalValues, Year: 2023, Options: Options{Location: mustLoadLocation("Europe/Berlin")},
	})
	require.NoError(t, err)
	require.Len(t, file.Values, 8760)
	for index, value := range file.Values {
		require.Equal(t, float64(file.GetTime(index).Hour()), value)
	}
	_, err = ReadLoad(strings.NewReader(text.String()+"1"), LoadOptions{Year: 2023})
	require.ErrorContains(t, err, "8761 values")
	_, err = ReadLoad(strings.NewReader(text.String()), LoadOptions{})
	require.ErrorContains(t, err, "--year")
	_, err = ReadLoad(strings.NewReader(strings.Repeat(fmt.Sprintln(1.0/8760), 8760)), LoadOptions{Year: 2023})
	require.ErrorContains(t, err, "--annual-kwh")
}

func TestResampleWeightsByOverlap(t *testing.T) {
	start := time.Unix(0, 0)
	source := Series{Start: start, Step: 10 * time.Minute, Values: []float64{3, 6, math.NaN()}}
	require.Equal(t, "[NaN 4 6 NaN]", fmt.Sprint(source.Resample(start.Add(-15*time.Minute), 15*time.Minute, 4).Values))
}

func FuzzReadLoad(f *testing.F) {
	for text := range loadFiles {
		f.Add(text)
	}
	for _, text := range equivalentLoads {
		f.Add(strings.ReplaceAll(expandTimes(text), "2025", "2023"))
	}
	f.Add(nem12File)
	f.Fuzz(func(t *testing.T, text string) {
		if file, err := ReadLoad(strings.NewReader(text), LoadOptions{Year: 2023}); err == nil {
			require.NotEmpty(t, file.Values)
			require.Zero(t, file.CountGaps())
		}
	})
}
