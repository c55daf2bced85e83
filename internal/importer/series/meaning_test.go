package series

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// expandTimes replaces @0 to @9 by the quarter hours from midnight of 20 May 2025, and | by a line break.
func expandTimes(text string) string {
	for index := range 10 {
		start := time.Date(2025, time.May, 20, 0, 15*index, 0, 0, time.UTC)
		text = strings.ReplaceAll(text, fmt.Sprint("@", index), start.Format("2006-01-02 15:04"))
	}
	return strings.ReplaceAll(text, "|", "\n")
}

// equivalentLoads all state 4 kW and then 8 kW, for a quarter of an hour each.
var equivalentLoads = map[string]string{
	"unit in a title":            "Interval usage in kWh|Contract demand: 500 kW|time,value|@0,1|@1,2",
	"unit in a label":            "Meter,7|Unit of measure:,Wh|Peak (kW),8|time,value,flag|@0,1000,W|@1,2000,A",
	"unit in a footer":           "time,value|@0,1|@1,2|All values are in kilowatt hours",
	"unit in each cell":          "time,value|@0,1 kWh|@1,2000Wh",
	"unit of each row":           "time,value,measure|@0,1,kWh|@1,0.002,MWh",
	"unit in camel case":         "time,kWhDelivered,kWhReceived|@0,2,1|@1,2,0",
	"several unit columns":       "time,Usage,Usage Unit,Reactive,Reactive Unit|@0,1,kWh,9,kVARh|@1,2,kWh,9,kVARh",
	"rows of other units":        "time,value,uom|@0,1,KWH|@0,7,KVARH|@0,9,KW|@1,2,KWH|@1,7,KVARH|@1,9,KW",
	"maximum and price":          "time,Max demand (kW),Usage (kWh),Rate ($/kWh)|@0,9,1,3|@1,9,2,3",
	"money in the cells":         "time,Import kWh,Export kWh,Export credit (=A+B)|@0,2,1,-$0.10|@1,2,0,0",
	"row index":                  ",time,kWh|0,@0,1|1,@1,2",
	"serial dates below a title": "Account,12345|Date,Start time,kWh|45797,00:00,1|45797,00:15,2",
	"date of revision":           "USAGE_DATE,REVISION_DATE,USAGE_START_TIME,USAGE_KWH|05/20/2025,@9,00:00,1|05/20/2025,@9,00:15,2",
	"net column":                 "time,Import kWh,Export kWh,Net usage kWh|@0,3,2,1|@1,2,0,2",
	"export column":              "time;Bezug (kWh);Einspeisung (Wh)|@0;1,5;500|@1;2;",
	"negative exports":           "time,Consumption kWh,Feed-in|@0,2,-1|@1,3,1-",
	"generation column":          "time,Consumption kW,Generation kW,Export kW|@0,7,3,0|@1,8,0,0",
	"meter and generation":       "time,From grid kW,To grid kW,Solar kW,Consumption kW|@0,5,1,9,13|@1,8,0,9,17",
	"export rows":                "time,kWh,Type|@0,3,Consumption|@1,2,Consumption|@0,2,Surplus Generation",
	"interleaved rows":           "End,Value,Type|@2,0,Export (kW)|@2,8,Import (kW)|@1,1,Export (kW)|@1,5,Import (kW)",
	"stated register":            "time,Meter reading (kWh)|@2,903|@1,901|@0,900",
	"register beside usage":      "time,Register kWh,Usage kWh|@0,901,1|@1,903,2",
	"amount in a text column":    "UOM,kWh|time,value,rate|@0,1,Above 500 kW|@1,2,Above 500 kW",
	"unit of another column":     "time,kWh,Reactive,Unit|@0,1,9,kVARh|@1,2,9,kVARh",
	"value before its unit":      "Anlage;Zeit;Wert;Einheit|77;@0;1;KWH|77;@1;2;KWH",
	"identifier formula":         `Date;Time;EAN;Volume;Unit|20-05-2025;00:00;="54";1;kWh|20-05-2025;00:15;="54";2;kWh`,
	"Unix time":                  "time,WattHours|1747699200,1000|1747700100000,2000",
	"neutral multiplier":         "time,kWh,Multiplier|@0,1,1.0|@1,2,1.0",
	"power beside energy":        "time,Usage kWh,Demand kW|@0,1,4|@1,2,8",
	"utility layout":             "Energy Consumption time Period Start,Delivered,Received|@0,2,1|@1,2,0",
	"period":                     "period,kWh|@0 to @1,1|@1 to @2,2",
	"period without a date":      "date,period,kWh|2025-05-20,00:00-00:15,1|2025-05-20,00:15 - 00:30,2",
	"inclusive end":              "start,end,kWh|@0,2025-05-20 00:14,1|@1,2025-05-20 00:29,2",
}

func TestReadLoadFindsWhatTheFileStates(t *testing.T) {
	for name, text := range equivalentLoads {
		t.Run(name, func(t *testing.T) {
			file, err := ReadLoad(strings.NewReader(expandTimes(text)), LoadOptions{})
			require.NoError(t, err)
			require.Equal(t, "00:00 15m0s [4 8]", fmt.Sprint(file.Start.Format("15:04 "), file.Step, file.Values))
		})
	}
}

func TestAmbiguousLoadNeedsItsOption(t *testing.T) {
	cumulative, inKWh := LoadOptions{ValueKind: CumulativeValues}, LoadOptions{Options: Options{Unit: "kWh"}}
	withComma := LoadOptions{Options: Options{DecimalSeparator: "comma"}}
	for _, test := range []struct {
		text, expectedError string
		options             LoadOptions
		expectedKW          []float64
	}{
		{"time,value|@0,1|@1,2", "no unit.*--load-unit", inKWh, []float64{4, 8}},
		{"time,Import kW,Export kW|@0,5,1|@1,,2|@2,8,", "line 3.*--missing-imports",
			LoadOptions{MissingImports: MissingAsZero}, []float64{4, -2, 8}},
		{"time,kW,flow|@0,4,Import|@1,0,Export|@2,2,Export|@3,10,Import", "line 4.*--missing-imports",
			LoadOptions{MissingImports: MissingAsGap}, []float64{4, 6, 8, 10}},
		{"Zeit,kW|20.05.2025 00:00,1.250|20.05.2025 00:15,2.125", "point.*thousands", withComma, []float64{1250, 2125}},
		{"time,kW|@0,90|@1,91|@2,92|@3,93|@4,94|@5,95|@6,96|@7,98", "register.*--load-values",
			LoadOptions{Options: inKWh.Options, ValueKind: CumulativeValues}, []float64{4, 4, 4, 4, 4, 4, 8}},
		{"meter,time,kWh|A,@0,1|B,@0,1|A,@1,2|B,@1,2", "--load-meter", LoadOptions{Meter: "B"}, []float64{4, 8}},
		{"Meter ID,time,kW|A,@0,1|A,@1,2|B,@0,4|B,@1,8", "--load-meter", LoadOptions{Meter: "B"}, []float64{4, 8}},
		{"building,time,kW|X,@0,4|Z,@0,4|X,@1,8|Z,@1,8", "--load-meter", LoadOptions{Meter: "X"}, []float64{4, 8}},
		{"time,kW|@0,4|@1,-9999|@2,8", "--missing-value to -9999 or none",
			LoadOptions{MissingValue: "-9999"}, []float64{4, 6, 8}},
		{"time,kWh|@0,1|@1,999.9|@2,2", "--missing-value", LoadOptions{MissingValue: "999.9"}, []float64{4, 6, 8}},
		{"time,kW|@0,4|@1,65535", "--missing-value", LoadOptions{MissingValue: "none"}, []float64{4, 65535}},
		{"time,load|@0,1|@1,2", "no unit.*--load-unit", inKWh, []float64{4, 8}},
		{"time,Energy (kBtu)|@0,1|@1,2", "no unit.*--load-unit", inKWh, []float64{4, 8}},
		{"time\tkW|@0\t1.250|@1\t2.125", "point.*thousands", withComma, []float64{1250, 2125}},
		{"time,kW|@0,1.250|@1,2.125", "point.*thousands", withComma, []float64{1250, 2125}},
		{"time,kW|@0,12.500|@1,12.500", "point.*thousands", withComma, []float64{12500, 12500}},
		{"time,W|@0,125.000|@1,250.000", "point.*thousands", withComma, []float64{125, 250}},
		{"time,kW|@0,1.250|@1,980", "point.*thousands", withComma, []float64{1250, 980}},
		{"Meter multiplier,40|time,kW|@0,1|@1,2", "--load-multiplier", LoadOptions{Multiplier: 40}, []float64{40, 80}},
		{"time,kW,Multiplier|@0,1,10|@1,2,10", "--load-multiplier", LoadOptions{Multiplier: 1}, []float64{1, 2}},
		{"time,Demand (1000 kW)|@0,1|@1,2", "--load-multiplier", LoadOptions{Multiplier: 1e3}, []float64{1e3, 2e3}},
		{"time,HVAC kW,Building kWh|@0,1,1|@1,2,2",
			"--load-column", LoadOptions{Options: Options{ValueColumn: "3"}}, []float64{4, 8}},
		{"time,kW,unit|@0,1,kWh|@1,2,kWh", "different units.*--load-unit", inKWh, []float64{4, 8}},
		{"time;kW|@0;1.250|@1;2.000", "point.*thousands.*--load-decimal-separator", withComma, []float64{1250, 2000}},
		{"time\tkW|@0\t1.250|@1\t800", "point.*thousands", withComma, []float64{1250, 800}},
		{"time;kW|20/05/2025 00:00;1,250|20/05/2025 00:15;2", "comma.*thousands", withComma, []float64{1.25, 2}},
		{"time,kW,kW|@0,1,3|@1,2,4", "--load-column", LoadOptions{Options: Options{ValueColumn: "3"}}, []float64{3, 4}},
		{"time,A+ kW,A- kW|@0,5,3|@1,2,4", "--load-column",
			LoadOptions{Options: Options{ValueColumn: "A+ kW"}, ExportColumn: "A- kW"}, []float64{2, -2}},
		{"time,kWh|@0,700|@1,701|@3,705|@4,705", "register.*--load-values", cumulative, []float64{4, 8, 8, 0}},
		{"time,kWh|@0,0|@1,1|@2,2|@3,3|@4,4|@5,5|@6,6|@7,8", "register", cumulative, []float64{4, 4, 4, 4, 4, 4, 8}},
		{"time,Import T1 kWh,Import T2 kWh,Export T1 kWh,Export T2 kWh|@0,90,70,5,6|@1,91,70,5,6|@2,91,73,5,7",
			"register", cumulative, []float64{4, 8}},
		{"time,Import kWh,Export kWh|@0,50,0|@1,50,1|@2,50,1", "register", cumulative, []float64{-4, 0}},
		{"time,kWh|@0,700|@1,701|@2,702",
			"register", LoadOptions{ValueKind: IntervalValues}, []float64{2800, 2804, 2808}},
	} {
		_, err := ReadLoad(strings.NewReader(expandTimes(test.text)), LoadOptions{})
		require.Regexp(t, test.expectedError, err, test.text)
		file, err := ReadLoad(strings.NewReader(expandTimes(test.text)), test.options)
		require.NoError(t, err, test.text)
		require.Equal(t, test.expectedKW, file.Values, test.text)
	}
}

func TestReadLoadNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"time,Cumulative kWh|@0,900|@1,901|@2,1":             "line 4: the cumulative register",
		"time,kWh|@0,1|@1,1|@2,1|@3,1|@5,2|@7,2|@9,2":        "changes from 15m0s to 30m0s",
		"time,usage,unit|@0,1,therms|@1,1,therms":            "not active power or energy",
		"time,kW,direction|@0,1,Export|@1,1,Export":          "every row as an export",
		"time,kW,x|@0,1,Import|@1,1,Export|@1,1,Heating":     "neither an import nor an export",
		"100,NEM12|200,A,E1,,E1,,,kWh,30|200,B,E1,,E1,,,kWh": "more than one NMI",
		`<?xml version="1.0"?><feed/>`:                       "is XML",
	} {
		_, err := ReadLoad(strings.NewReader(expandTimes(text)), LoadOptions{})
		require.ErrorContains(t, err, expected)
	}
	options := LoadOptions{Options: Options{ValueColumn: "kW"}}
	_, err := ReadLoad(strings.NewReader(expandTimes("time,kW,kW|@0,1,3|@1,2,4")), options)
	require.ErrorContains(t, err, "columns 2 and 3 are both named")
}

func TestEnergyIsSpreadOverItsStatedInterval(t *testing.T) {
	file, err := ReadLoad(strings.NewReader(expandTimes("start,end,kWh|@0,@2,3|@2,@3,1")), LoadOptions{})
	require.NoError(t, err)
	require.Equal(t, []float64{6, 6, 4}, file.Values)
}

func TestExportRowsAreMatchedInARepeatedHour(t *testing.T) {
	text := strings.ReplaceAll("time,kW,flow|T1:00,5,Delivered|T1:00,7,Delivered|T2:00,9,Delivered|"+
		"T1:00,1,Received|T1:00,2,Received", "|T", "\n2023-11-05 0")
	file, err := ReadLoad(strings.NewReader(text), LoadOptions{})
	require.NoError(t, err)
	require.Equal(t, []float64{4, 5, 9}, file.Values)
}

func formatNEM12Channel(suffix, unit, value string) string {
	return fmt.Sprintf("200,NMI,E1E2B1Q1,,%s,,,%s,30,\n300,20230520%s,A\n", suffix, unit, strings.Repeat(","+value, 48))
}

var nem12File = "100,NEM12,202305210000,A,B\n" + formatNEM12Channel("E1", "KWH", "9") +
	formatNEM12Channel("E1", "KWH", "3") + formatNEM12Channel("E2", "WH", "500") +
	formatNEM12Channel("B1", "kWh", "1") + formatNEM12Channel("Q1", "KVARH", "7") + "900\n"

func TestReadLoadNetsTheChannelsOfNEM12(t *testing.T) {
	file, err := ReadLoad(strings.NewReader(nem12File), LoadOptions{})
	require.NoError(t, err)
	require.Equal(t, "2023-05-20T00:00:00+10:00", file.Start.Format(time.RFC3339))
	require.Equal(t, "[5"+strings.Repeat(" 5", 47)+"]", fmt.Sprint(file.Values))
	_, withoutHeader, _ := strings.Cut(nem12File, "\n")
	same, err := ReadLoad(strings.NewReader(withoutHeader), LoadOptions{})
	require.NoError(t, err)
	require.Equal(t, file.Values, same.Values)
}

func TestReadPricesFindsTheUnit(t *testing.T) {
	const withoutUnit = "utc,price|@0,0.125|@1,0.25"
	for text, option := range map[string]string{
		"Prices in EUR per kilowatt-hour|" + withoutUnit:   "",
		"utc,price,currency|@0,12.5,ct/kWh|@1,250,EUR/MWh": "",
		"utc,Spot price (öre/kWh)|@0,12.5|@1,25":           "",
		"utc,pricePerKWh|@0,0.125|@1,0.25":                 "",
		"utc,price|@0,12.5|@1,25":                          "cents/kWh",
		"utc,Price (cents/MWh)|@0,12500|@1,25000":          "",
		"utc,Price (p/kWh)|@0,12.5|@1,25":                  "",
		"Recent prices per kWh|" + withoutUnit:             "",
		"utc,LMP|@0,125|@1,250":                            "",
		withoutUnit:                                        "kWh",
	} {
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{Unit: option})
		require.NoError(t, err, text)
		require.Equal(t, []float64{125, 250}, file.Values, text)
	}
	for _, text := range []string{withoutUnit, "utc,price|@0,30|@1,40", "utc,Price (cents)|@0,12|@1,25"} {
		_, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{})
		require.ErrorContains(t, err, "set --price-unit", text)
	}
}

func TestLongRiseIsSuspectUnderAnyHeader(t *testing.T) {
	text := []byte("time,Interval reading kWh")
	for minute := range 60 {
		text = fmt.Appendf(text, "\n2025-05-20 00:%02d,%d", minute, 5000+minute)
	}
	_, err := ReadLoad(strings.NewReader(string(text)), LoadOptions{})
	require.ErrorContains(t, err, "--load-values")
}

func TestOrdinaryLoadNeedsNoOption(t *testing.T) {
	for text, expectedKW := range map[string][]float64{
		"time,kW|@0,1.250|@1,112.125":                           {1.25, 112.125},
		"time,MW|@0,1.250|@1,2.125":                             {1250, 2125},
		"Zeit,kW|20.05.2025 00:00,1.250|20.05.2025 00:15,0.125": {1.25, 0.125},
		"time,kW|@0,1|@1,2|@2,3|@3,4|@4,5|@5,6|@6,7|@7,8":       {1, 2, 3, 4, 5, 6, 7, 8},
		"time,kW|@0,800|@1,999|@2,-70|@3,-99":                   {800, 999, -70, -99},
		"meter,time,kW|A,@0,4|A,@0,4|B,@1,8":                    {4, 8}, // A repeated row, and a replaced meter.
	} {
		file, err := ReadLoad(strings.NewReader(expandTimes(text)), LoadOptions{})
		require.NoError(t, err, text)
		require.Equal(t, expectedKW, file.Values, text)
	}
}

func TestZeroMarkedAsMissingIsAGap(t *testing.T) {
	const rows = "|@0,4,Actual|@1,0,Missing|@2,8,Missing|@3,0,Actual"
	for _, test := range []struct {
		heading, missingValue string
		expectedKW            []float64
	}{
		{"Quality", "", []float64{4, 6, 8, 0}},
		{"Read status", "", []float64{4, 6, 8, 0}},
		{"Quality", "none", []float64{4, 0, 8, 0}},
		{"Temperature quality", "", []float64{4, 0, 8, 0}},
	} {
		text := expandTimes("time,kW," + test.heading + rows)
		file, err := ReadLoad(strings.NewReader(text), LoadOptions{MissingValue: test.missingValue})
		require.NoError(t, err, test)
		require.Equal(t, test.expectedKW, file.Values, test)
	}
}

func TestLoadWithOnlyNegativeImportsIsRefused(t *testing.T) {
	for text, isRefused := range map[string]bool{
		"time,Consumption (kWh)|@0,-2|@1,0|@2,-1":     true,
		"time,kW|@0,-2|@1,|@2,-3":                     true,
		"time,Import kW,Export kW|@0,-2,0|@1,0,3":     true,
		"time,Consumption (kWh)|@0,-2|@1,1":           false,
		"time,Consumption (kWh)|@0,0|@1,0":            false,
		"time,Net kW|@0,-2|@1,-3":                     false,
		"time,Import kW,Export kW|@0,0,-2|@1,0,-3":    false,
		"time,Usage T1 kW,Usage T2 kW|@0,-2,0|@1,0,3": false,
	} {
		_, err := ReadLoad(strings.NewReader(expandTimes(text)), LoadOptions{})
		if isRefused {
			require.ErrorContains(t, err, "no positive", text)
		} else {
			require.NoError(t, err, text)
		}
	}
}

func TestZeroMarkedAsActualIgnoresTheQualityOfAnotherColumn(t *testing.T) {
	for text, expectedKW := range map[string]float64{
		"time,kW,Quality,kVAr,Quality|@0,4,Actual,1,Actual|@1,0,Actual,,Missing|@2,8,Actual,1,Actual":  0,
		"time,kW,Quality,kVAr,Quality|@0,4,Actual,1,Actual|@1,0,Missing,1,Actual|@2,8,Actual,1,Actual": 6,
		"time,kW,Quality,kVAr,Quality|@0,4,Valid,1,Valid|@1,0,Valid,,Missing|@2,8,Valid,1,Valid":       0,
		"time,Quality,kW,Quality,kVAr|@0,Actual,4,Actual,1|@1,Missing,0,Actual,1|@2,Actual,8,Actual,1": 6,
	} {
		file, err := ReadLoad(strings.NewReader(expandTimes(text)), LoadOptions{})
		require.NoError(t, err, text)
		require.Equal(t, []float64{4, expectedKW, 8}, file.Values, text)
	}
}
