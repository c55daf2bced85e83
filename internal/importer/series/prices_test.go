package series

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// marketFiles imitate each market's columns, with invented prices.
var marketFiles = []struct {
	name, text string
	options    Options
	expected   string
}{
	{"NYISO repeated hour", `Time Stamp,Name,PTID,LBMP ($/MWHr),Marginal Cost Losses ($/MWHr)
11/05/2023 00:00,WEST,1,10,1
11/05/2023 00:00,N.Y.C.,2,99,1
11/05/2023 01:00,WEST,1,-20,1
11/05/2023 01:00,WEST,1,30,1
11/05/2023 02:00,WEST,1,40,1`, Options{Zone: "west"}, "2023-11-05 04:00 1h0m0s [10 -20 30 40]"},
	{"ERCOT skipped hour", `Delivery Date,Hour Ending,Repeated Hour Flag,Settlement Point,Settlement Point Price
03/10/2024,01:00,N,HB_NORTH,1
03/10/2024,02:00,N,HB_NORTH,2
03/10/2024,04:00,N,HB_NORTH,3`, Options{}, "2024-03-10 06:00 1h0m0s [1 2 3]"},
	{"ERCOT midnight", `DeliveryDate,HourEnding,SettlementPoint,SettlementPointPrice,DSTFlag
01/02/2024,24:00,HB_NORTH,1,N
01/03/2024,01:00,HB_NORTH,2,N`, Options{}, "2024-01-03 05:00 1h0m0s [1 2]"},
	{
		"ERCOT real time",
		`DeliveryDate,DeliveryHour,DeliveryInterval,SettlementPointName,SettlementPointType,SettlementPointPrice,DSTFlag
11/03/2024,2,1,LZ_WEST,LZ,2,Y
11/03/2024,2,1,LZ_WEST,LZEW,2.1,Y
11/03/2024,2,4,LZ_WEST,LZ,1,N`,
		Options{},
		"2024-11-03 06:45 15m0s [1 2]",
	},
	{
		"PJM",
		`datetime_beginning_utc,datetime_beginning_ept,pnode_id,pnode_name,type,zone,system_energy_price_da,total_lmp_da,congestion_price_da
1/2/2024 12:00:00 AM,1/1/2024 7:00:00 PM,1,PJM-RTO,ZONE,,5,7,2
1/2/2024 1:00:00 AM,1/1/2024 8:00:00 PM,1,PJM-RTO,ZONE,,5,8,3
1/2/2024 1:00:00 AM,1/1/2024 8:00:00 PM,3,PSEG,ZONE,,5,9,4`,
		Options{Zone: "PJM-RTO"},
		"2024-01-02 00:00 1h0m0s [7 8]",
	},
	{
		"CAISO OASIS",
		`INTERVALSTARTTIME_GMT,INTERVALENDTIME_GMT,OPR_DT,OPR_HR,OPR_INTERVAL,NODE_ID,NODE,LMP_TYPE,XML_DATA_ITEM,POS,MW,GROUP
2024-01-01T08:10:00-00:00,2024-01-01T08:15:00-00:00,2024-01-01,1,3,A,A,LMP,LMP_PRC,1,30,1
2024-01-01T08:00:00-00:00,2024-01-01T08:05:00-00:00,2024-01-01,1,1,A,A,LMP,LMP_PRC,1,10,1
2024-01-01T08:00:00-00:00,2024-01-01T08:05:00-00:00,2024-01-01,1,1,A,A,MCC,LMP_CONG_PRC,1,4,2`,
		Options{},
		"2024-01-01 08:00 5m0s [10 NaN 30]",
	},
	{"AEMO", `REGION,SETTLEMENTDATE,TOTALDEMAND,RRP,PERIODTYPE
NSW1,2024/01/01 00:05:00,6574.92,57.98,TRADE
NSW1,2024/01/01 00:10:00,6651.09,-70.27,TRADE`, Options{}, "2023-12-31 14:00 5m0s [57.98 -70.27]"},
	{"ENTSO-E skipped hour", `"MTU (CET/CEST)","Day-ahead Price [EUR/MWh]","Currency","BZN|DE-LU"
"26.03.2023 01:00 - 26.03.2023 02:00","39.23","EUR"
"26.03.2023 02:00 - 26.03.2023 03:00","",""
"26.03.2023 03:00 - 26.03.2023 04:00","40.12","EUR"`, Options{Zone: "DE-LU"}, "2023-03-26 00:00 1h0m0s [39.23 40.12]"},
	{
		"ENTSO-E mixed intervals",
		`MTU (CET/CEST),Area,Sequence,Day-ahead Price (EUR/MWh),Intraday Period (CET/CEST),Intraday Price (EUR/MWh)
26/10/2025 02:00:00 (CEST) - 26/10/2025 02:00:00 (CET),BZN|FR,Without Sequence,1,,
26/10/2025 02:00:00 (CET) - 26/10/2025 02:30:00 (CET),BZN|FR,Without Sequence,2,,`,
		Options{},
		"2025-10-26 00:00 30m0s [1 1 2]",
	},
	{"ENTSO-E with two auctions", `MTU (CET/CEST),Area,Sequence,Day-ahead Price (EUR/MWh)
20/01/2027 00:00:00 - 20/01/2027 00:15:00,BZN|AT,Sequence 2,9
20/01/2027 00:00:00 - 20/01/2027 00:15:00,BZN|AT,Sequence 1,1`, Options{}, "2027-01-19 23:00 15m0s [1]"},
	{"blocks", "start,end,LMP\n2024-01-01T17:00Z,2024-01-01T19:00Z,1\n2024-01-01T19:00Z,2024-01-01T20:30Z,2",
		Options{}, "2024-01-01 17:00 30m0s [1 1 1 1 2 2 2]"},
	{"separate half hours", "Date,From,To,LMP\n2024-01-01,17:00,17:30,1\n2024-01-01,18:00,18:30,2",
		Options{Location: time.UTC}, "2024-01-01 17:00 30m0s [1 NaN 2]"},
	{"hour beginning", "Date,Hour Beginning,LMP\n2024-01-01,17,1.250", Options{Location: time.UTC},
		"2024-01-01 17:00 1h0m0s [1.25]"},
	{"ISO-NE", `"C","Day-Ahead Energy Market Hourly LMP Report"
"H","Date","Hour Ending","Location ID","Location Name","Locational Marginal Price","Energy Component"
"H","Date","HE","String","String","$/MWh","$/MWh"
"D","11/03/2024","02",4000,".H.INTERNAL_HUB",1,9
"D","11/03/2024","02X",4000,".H.INTERNAL_HUB",2,9
"T","2 lines"`, Options{}, "2024-11-03 05:00 1h0m0s [1 2]"},
	{"SPP", `Interval,GMTIntervalEnd,Settlement Location,Pnode,LMP,MLC
01/02/2024 01:00:00,01/02/2024 07:00:00,HUB,P,1,0
01/02/2024 02:00:00,01/02/2024 08:00:00,HUB,P,2,0`, Options{}, "2024-01-02 06:00 1h0m0s [1 2]"},
	{"25 numbered hours, a column for each zone", "Date;Hour;ES;PT\n27.10.2024;24;1,5;9\n27.10.2024;25;2,5;9",
		Options{Zone: "ES", Unit: "MWh", Location: mustLoadLocation("Europe/Madrid")},
		"2024-10-27 21:00 1h0m0s [1.5 2.5]"},
	{
		"bare midnight, prices per kWh",
		"start_utc,price ($/kWh)\n2024-01-01 23:30,0.5\n2024-01-02,(0.25)",
		Options{},
		"2024-01-01 23:30 30m0s [500 -250]",
	},
	{
		"NYISO real time at 15 minutes",
		"Time Stamp,Name,PTID,LBMP ($/MWHr)\n01/02/2024 00:15:00,WEST,1,10\n01/02/2024 00:30:00,WEST,1,20",
		Options{},
		"2024-01-02 05:00 15m0s [10 20]",
	},
	{
		"PJM superseded row",
		"datetime_beginning_utc,total_lmp_rt,row_is_current\n1/2/2024 1:00,5,False\n1/2/2024 1:00,7,True\n1/2/2024 2:00,8,True",
		Options{},
		"2024-01-02 01:00 1h0m0s [7 8]",
	},
	{
		"MISO, two concatenated days",
		createMISOReport("07/01/2024") + createMISOReport("07/02/2024"),
		Options{Zone: "b.hub"},
		"2024-07-01 05:00 1h0m0s [" + strings.Repeat(formatHours(" %d"), 2)[1:] + "]",
	},
	{"NYISO real time", `Time Stamp,Name,PTID,LBMP ($/MWHr)
01/02/2024 00:05:00,WEST,1,10
01/02/2024 00:10:00,WEST,1,20`, Options{}, "2024-01-02 05:00 5m0s [10 20]"},
}

// formatHours concatenates format for the hours 1 to 24.
func formatHours(format string) string {
	var text strings.Builder
	for hour := range 24 {
		fmt.Fprintf(&text, format, hour+1)
	}
	return text.String()
}

func createMISOReport(date string) string {
	return "Day Ahead LMPs\n" + date + "\n\n,,,Hours end in EST\nNode,Type,Value" + formatHours(",HE %d") +
		"\nA.HUB,Hub,LMP" + formatHours(",9%d") + "\nB.HUB,Hub,LMP" + formatHours(",%d") + "\nB.HUB,Hub,MCC" + formatHours(",-.%d") + "\n"
}

func TestReadPricesOfEachMarket(t *testing.T) {
	for _, market := range marketFiles {
		t.Run(market.name, func(t *testing.T) {
			file, err := ReadPrices(strings.NewReader(market.text), market.options)
			require.NoError(t, err)
			require.Equal(
				t,
				market.expected,
				fmt.Sprint(file.Start.UTC().Format("2006-01-02 15:04 "), file.Step, file.Values),
			)
		})
	}
}

func TestReadPricesNamesTheCause(t *testing.T) {
	for expected, text := range map[string]string{
		`set --zone to one of ["A" "B"]`: "utc,zone,price\n2024-01-01 00:00,a,1\n2024-01-01 00:00,b,2",
		"set --price-time-zone":          "time,price\n2024-01-01 00:00,1\n2024-01-01 01:00,2",
		"set --price-column":             "utc,a,b\n2024-01-01 00:00,1,2\n2024-01-01 01:00,1,2",
		"month or the day":               "utc,price\n01/02/2024 00:00,1\n01/02/2024 01:00,2",
		"lines 3 and 4 have different":   "utc,LMP\n2024-01-01 00:00,1\n2024-01-01 01:00,2\n2024-01-01 01:00,3",
		`line 3, column 2: "x"`:          "utc,price\n2024-01-01 00:00,1\n2024-01-01 01:00,x",
		"line 2: timestamp":              "utc,price\n2024-02-30 00:00,1\n2024-03-01 01:00,2\n2024-03-01 02:00,2",
		"hour 17 may start or end":       "Date (UTC),Hour,LMP\n2024-01-01,17,1",
		"--price-decimal-separator":      "utc,EUR/MWh\n2024-01-01 00:00,1.250\n2024-01-01 01:00,2.500",
		"spans more than":                "utc,LMP\n2024-01-01 00:00,1\n2024-01-01 00:05,2\n2199-01-01 00:00,2",
	} {
		_, err := ReadPrices(strings.NewReader(text), Options{})
		require.ErrorContains(t, err, expected)
	}
}

func FuzzReadPrices(f *testing.F) {
	for _, market := range marketFiles {
		f.Add(market.text, market.options.Zone)
	}
	f.Add("Settlement Date,Settlement Period,Start Time,Price (GBP/MWh)\n2027-10-31,5,01:00,1", "")
	f.Add("C,X\nI,DISPATCH,PRICE,5,SETTLEMENTDATE,REGIONID,RRP\nD,DISPATCH,PRICE,5,2027/01/15 00:05:00,SA1,1", "SA1")
	f.Fuzz(func(t *testing.T, text, zone string) {
		if file, err := ReadPrices(strings.NewReader(text), Options{Zone: zone}); err == nil {
			require.Zero(t, time.Hour%file.Step)
			require.Less(t, file.CountGaps(), len(file.Values))
		}
	})
}

func TestPriceOfAnAmbiguousRepeatedHourIsAGap(t *testing.T) {
	for _, test := range []struct {
		timeHeading, rows, expected string
		hasNote                     bool
	}{
		{"Start", "00:00,1|01:00,2|02:00,3|03:00,4", "[1 NaN NaN 3 4]", true},
		{"Start", "00:00,1|01:00,2|01:00,2|02:00,3", "[1 2 2 3]", false},
		{"Start", "00:00,1|01:00,2|01:00,|02:00,3", "[1 2 NaN 3]", false},
		{"Start", "00:00-05:00,1|01:00-06:00,2|02:00-06:00,3", "[1 NaN 2 3]", false},
		{"End", "00:00,1|01:00,2|02:00,3|03:00,4|04:00,5", "[1 NaN NaN NaN 4 5]", true},
		{"End", "00:00,1|01:00,2|01:00,3|02:00,4|03:00,5", "[1 2 3 4 5]", false},
		{"End", "00:00,1|01:00,2|02:00,3|02:00,4|03:00,5", "[1 2 3 4 5]", false},
		{"End", "00:00,1|02:00,3|02:00,4|03:00,5|04:00,6", "[1 NaN 3 4 5 6]", false},
	} {
		text := test.timeHeading + ",LMP" + strings.ReplaceAll("|"+test.rows, "|", "\n2023-11-05 ")
		file, err := ReadPrices(strings.NewReader(text), Options{Location: mustLoadLocation("America/Chicago")})
		require.NoError(t, err, text)
		require.Equal(t, test.expected, fmt.Sprint(file.Values), text)
		require.Equal(t, test.hasNote, strings.Contains(fmt.Sprint(file.Notes), "two meanings"), text)
	}
}

func TestOrderOfRowsResolvesARepeatedHour(t *testing.T) {
	for rows, expected := range map[string]string{
		"00:30,1|01:00,2|01:30,3|01:00,4|02:00,5|02:30,6": "[1 2 3 4 NaN 5 6]",
		"02:30,6|02:00,5|01:00,4|01:30,3|01:00,2|00:30,1": "[1 2 3 4 NaN 5 6]",
		"00:30,1|01:00,2|01:00,4|01:30,3|02:00,5|02:30,6": "[1 2 NaN 4 NaN 5 6]",
	} {
		text := "Start,LMP" + strings.ReplaceAll("|"+rows, "|", "\n2023-11-05 ")
		file, err := ReadPrices(strings.NewReader(text), Options{Location: mustLoadLocation("America/Chicago")})
		require.NoError(t, err, text)
		require.Equal(t, expected, fmt.Sprint(file.Values), text)
	}
}

// The clock changes from 01:00 to 00:00 after the last row, so its end has a second meaning an hour later.
func TestLastPriceBeforeAClockChangeFollowsTheRowsBeforeIt(t *testing.T) {
	const text = "End,LMP\n2026-10-24 22:00,1\n2026-10-24 23:00,2\n2026-10-25 00:00,3"
	file, err := ReadPrices(strings.NewReader(text), Options{Location: mustLoadLocation("Atlantic/Azores")})
	require.NoError(t, err)
	require.Equal(t, []float64{1, 2, 3}, file.Values)
}
