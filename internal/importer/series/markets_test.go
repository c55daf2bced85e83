package series

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// formatPrices returns the start in UTC, the step and the values of text, or else the error. A "|" is a line break.
func formatPrices(text, zone string, options Options) string {
	if zone != "" {
		options.Location = mustLoadLocation(zone)
	}
	file, err := ReadPrices(strings.NewReader(strings.ReplaceAll(text, "|", "\n")), options)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprint(file.Start.UTC().Format("01-02 15:04 "), file.Step, file.Values)
}

// The files of these tests imitate each market's columns, with invented prices.
func TestReportsOfElexon(t *testing.T) {
	const header = "Settlement Date,Settlement Period,Price (GBP/MWh)|"
	const system = "SettlementDate,SettlementPeriod,StartTime,CreatedDateTime,SystemSellPrice,SystemBuyPrice," +
		"ReserveScarcityPrice,NetImbalanceVolume|2027-07-15,1,2027-07-14T23:00:00Z,2027-07-16T00:01:02Z,5,5,0,-9|"
	for text, expected := range map[string]string{
		header + "02/01/2027,35,1|02/01/2027,36,2":                       "01-02 17:00 30m0s [1 2]",
		header + "15/07/2027,35,1":                                       "07-15 16:00 30m0s [1]",
		header + "2027-03-28,46,1|2027-03-29,1,2":                        "03-28 22:30 30m0s [1 2]",
		header + "2027-10-31,4,1|2027-10-31,5,2":                         "10-31 00:30 30m0s [1 2]",
		header + "2027-10-31T00:00:00,50,1|2027-11-01T00:00:00,1,2":      "10-31 23:30 30m0s [1 2]",
		header + "2027-03-28,47,1":                                       `period "47" is not from 1 to 46`,
		header + "2027-03-26,24,1|2027-03-27,24,1":                       "only as the half hours of Great Britain",
		"Date,Period,Price (£/MWh)|2027-01-15,47,1|2027-01-15,48,2":      "01-15 23:00 30m0s [1 2]",
		header + "2027-07-15T00:00:00Z,1,1":                              "07-14 23:00 30m0s [1]",
		"Times in UTC|" + header + "2027-07-15,1,1":                      "states another time zone",
		header + "2027-03-27,51,1":                                       "only as the half hours of Great Britain",
		system + "2027-07-15,2,2027-07-14T23:30:00Z,2027-07-16,6,6,0,-9": "07-14 23:00 30m0s [5 6]",
		system + "2027-07-15,2,2027-07-14T23:30:00Z,2027-07-16,6,7,0,-9": "or --price-column SystemBuyPrice",
		system + "2027-07-15,2,2027-07-15T00:30:00Z,2027-07-16,6,6,0,-9": "does not fit settlement period 2",

		"Settlement Date,Settlement Period,Price (EUR/MWh)|2027-01-15,1,1": "only as the half hours of Great Britain",
		"Settlement Date,Settlement Period,System Sell Price(\xa3/MWh),System Buy Price(\xa3/MWh)," +
			"Net Imbalance Volume(MWh)|15/01/2027,3,4.5,4.5,-20": "01-15 01:00 30m0s [4.5]",
		"Dataset,StartTime,DataProvider,SettlementDate,SettlementPeriod,Price,Volume|" +
			"MID,2027-01-15T00:30:00Z,APXMIDP,2027-01-15,2,8,90|MID,2027-01-15T00:30:00Z,N2EXMIDP,2027-01-15,2,0,0|" +
			"MID,2027-01-15T00:00:00Z,APXMIDP,2027-01-15,1,7,90": "01-15 00:00 30m0s [7 8]",
		"Settlement Date,Settlement Period,Market Index Data Provider Id,Market Index Volume (MWh)," +
			"Market Index Price (£/MWh)|15-Jan-27,1,APXMIDP,9,7|15-Jan-27,1,N2EXMIDP,3,6": "or --zone N2EXMIDP",
	} {
		for _, zone := range []string{"", "Europe/London", "UTC"} {
			assert.Contains(t, formatPrices(text, zone, Options{}), expected, text)
		}
	}
	assert.Contains(t, formatPrices(header+"2027-01-15,1,1", "Pacific/Auckland", Options{}), "of Great Britain")
}

func TestScheduleBySettlementPeriod(t *testing.T) {
	for text, expected := range map[string]string{
		"Settlement Date,Settlement Period,kW|@,35,1":                           "17:00 30m0s 1",
		"Date,SP,kWh|@,35,1|@,40,1":                                             "17:00 30m0s 2",
		"Settlement Date,Settlement Period,Start Time,kW|@,35,17:00,1":          "17:00 30m0s 1",
		"Settlement Date,Settlement Period,Start Time,kW|@,35,16:00,1":          "17:00 30m0s 1",
		"Settlement Date,Settlement Period,From,To,kW|@,48,23:30,00:00,1":       "23:30 30m0s 1",
		"Settlement Date,Settlement Period,Start Time,kW|@,35,18:00,1":          "does not fit settlement period 35",
		"Settlement Date,Settlement Period,From,To,kW|@,35,17:00,19:00,1":       "loads with\n     --schedule-time-column",
		"Settlement Date,Settlement Period,Time,kW|@,35,17:00-17:30,1":          "17:00 30m0s 1",
		"Settlement Date,Settlement Period,Time,kW|@,35,17:00-18:00,1":          "does not fit settlement period 35",
		"Settlement Date,Delivery Date,Period,kW|2027-07-20,@,35,1":             "or --schedule-time-column 'Delivery Date'",
		"Settlement Date,Time,kW|@,17:00,1|@,17:30,2":                           "17:00 30m0s 1",
		"SETTLEMENTDATE,kW|@ 17:00,1|@ 17:30,2":                                 "is not known to hold the starts or the ends",
		"SETTLEMENTDATE,SETTLEMENT_PERIOD,kW|@ 17:00,35,1|@ 17:30,36,2":         "is not known to hold the starts or the ends",
		"Settlement Date,Settlement Period,Start Time (UTC),kW|@,35,16:00:00,1": "17:00 30m0s 1",
	} {
		assert.Contains(t, formatFirstSaleWith(text, Options{Location: elexonLayout.location}), expected, text)
	}
}

func TestSettlementPeriodsThatMayStandForLongerBlocksAreRefused(t *testing.T) {
	const header, refusal = "Settlement Date,Settlement Period,", "so a row may last 30m0s or"
	options := Options{Location: elexonLayout.location}
	for text, expected := range map[string]string{
		"kW|@,35,1|@,37,1":                                   refusal + " 1h0m0s",
		"kW|@,36,1|@,38,1|@,42,1":                            refusal + " 1h0m0s",
		"kW|@,7,1|@,15,1|@,23,1":                             refusal + " 4h0m0s",
		"Start,kW|@,35,17:00,1|@,37,18:00,1":                 "loads with\n     --schedule-time-column Start",
		"Start,End,kW|@,35,17:00,17:30,1|@,37,18:00,18:30,1": "17:00 30m0s 1",
		"Duration (min),kW|@,35,30,1|@,37,30,1":              "17:00 30m0s 1",
		"kW|@,35,1|@,36,|@,37,1":                             "17:00 30m0s 1",
	} {
		assert.Contains(t, formatFirstSaleWith(header+text, options), expected, text)
	}
	const prices = header + "Start,Price (GBP/MWh)|2027-07-15,1,00:00,1|2027-07-15,3,01:00,2|2027-07-15,5,02:00,3"
	assert.Regexp(t, `loads with\s+--price-time-column Start$`, formatPrices(prices, "", Options{}))
	const utcPrices = header + "Start,Price (GBP/MWh)|2027-07-15,1,2027-07-14 23:00Z,1|2027-07-15,3,2027-07-15 00:00Z,2"
	assert.Contains(t, formatPrices(utcPrices, "", Options{}), "loads with")
	assert.NotContains(t, formatPrices(strings.ReplaceAll(utcPrices, "Z", ""), "", Options{}), "loads with")
	assert.Equal(t, "07-14 23:00 1h0m0s [1 2 3]", formatPrices(prices, "", Options{TimeColumn: "Start"}))
}

func TestSettlementPeriodsCountFromTheDeliveryDate(t *testing.T) {
	const rows = ",Settlement Period,Price (GBP/MWh)|2027-01-14,2027-01-15,35,1"
	const expected = "01-15 17:00 30m0s [1]"
	assert.Equal(t, expected, formatPrices("Date,Delivery Day"+rows, "", Options{}))
	assert.Equal(t, expected, formatPrices("Settlement Date,Delivery Date"+rows, "", Options{TimeColumn: "2"}))
	assert.Equal(t, "01-14 17:00 30m0s [1]",
		formatPrices("Settlement Date,Delivery Date"+rows, "", Options{TimeColumn: "1"}))
}

func TestReportsOfAEMO(t *testing.T) {
	const first, last = "C,NEMP.WORLD,REPORT,AEMO,PUBLIC,2027/01/16,04:05:03,1|", `|C,"END OF REPORT",9`
	for text, expected := range map[string]string{
		first + "I,DISPATCH,CASE_SOLUTION,2,SETTLEMENTDATE,RUNNO|D,DISPATCH,CASE_SOLUTION,2,2027/01/15 00:05:00,1|" +
			"I,DISPATCH,PRICE,5,SETTLEMENTDATE,RUNNO,REGIONID,INTERVENTION,RRP,ROP,LASTCHANGED,RAISE6SECRRP|" +
			"D,DISPATCH,PRICE,5,2027/01/15 00:05:00,1,SA1,1,99,3,2027/01/15 00:00:07,4|" +
			"D,DISPATCH,PRICE,5,2027/01/15 00:05:00,1,SA1,0,1,3,2027/01/15 00:00:07,4|" +
			"D,DISPATCH,PRICE,5,2027/01/15 00:05:00,1,NSW1,0,2,3,2027/01/15 00:00:07,4|" +
			"I,DISPATCH,REGIONSUM,8,SETTLEMENTDATE,REGIONID,TOTALDEMAND|D,DISPATCH,REGIONSUM,8,2027/01/15 00:05:00,SA1,7" +
			last: "01-14 14:00 5m0s [1]",
		first + "I,TRADING,PRICE,3,SETTLEMENTDATE,RUNNO,REGIONID,PERIODID,RRP,PRICE_STATUS|" +
			"D,TRADING,PRICE,3,2027/01/15 23:55:00,1,SA1,287,1,FIRM" + last + "|" + first +
			"I,TRADING,PRICE,3,SETTLEMENTDATE,RUNNO,REGIONID,PERIODID,RRP,PRICE_STATUS|" +
			"D,TRADING,PRICE,3,2027/01/16 00:00:00,1,SA1,288,2,FIRM" + last + "|Total,3": "01-15 13:50 5m0s [1 2]",
		first + "I,DREGION,,2,SETTLEMENTDATE,REGIONID,RRP|D,DREGION,,2,2027/01/15 04:05:00,SA1,1|" +
			"D,DREGION,,2,2027/01/15 04:10:00,SA1,2|I,DREGION,,3,SETTLEMENTDATE,RUNNO,REGIONID,RRP|" +
			"D,DREGION,,3,2027/01/15 04:05:00,1,SA1,1|D,DREGION,,3,2027/01/15 04:10:00,1,SA1,2|" +
			"I,TREGION,,2,SETTLEMENTDATE,REGIONID,RRP|D,TREGION,,2,2027/01/15 04:30:00,SA1,9" + last: "01-14 18:00 5m0s [1 2]",
		first + "I,PREDISPATCH,REGION_PRICES,2,PREDISPATCHSEQNO,REGIONID,PERIODID,RRP,LASTCHANGED,DATETIME|" +
			"D,PREDISPATCH,REGION_PRICES,2,2027011501,SA1,01,1,2027/01/15 04:02:06,2027/01/15 04:30:00|" +
			"D,PREDISPATCH,REGION_PRICES,2,2027011501,SA1,02,2,2027/01/15 04:02:06,2027/01/15 05:00:00" +
			last: "01-14 18:00 30m0s [1 2]",
		first + "I,P5MIN,REGIONSOLUTION,9,RUN_DATETIME,INTERVAL_DATETIME,REGIONID,RRP|" +
			"D,P5MIN,REGIONSOLUTION,9,2027/01/15 04:05:00,2027/01/15 04:05:00,SA1,1|" +
			"D,P5MIN,REGIONSOLUTION,9,2027/01/15 04:05:00,2027/01/15 04:10:00,SA1,2" + last: "01-14 18:00 5m0s [1 2]",
		first + "I,DISPATCH,UNIT_SCADA,1,SETTLEMENTDATE,DUID,SCADAVALUE|D,DISPATCH,UNIT_SCADA,1,2027/01/15 04:05:00,SA1,1" +
			last: "has no rows with a column RRP",
		"REGION,SETTLEMENTDATE,RRP,PERIODTYPE|SA1,2021/10/01 00:00:00,1,TRADE|SA1,2021/10/01 00:05:00,2,TRADE": "09-30 13:30 5m0s [1 1 1 1 1 1 2]",
		// Adelaide and Sydney skip 02:00 on this day, and the market does not.
		"REGION,SETTLEMENTDATE,TOTALDEMAND,RRP,PERIODTYPE|SA1,2027/10/03 02:30:00,900,1,TRADE|" +
			"SA1,2027/10/03 03:00:00,900,2,TRADE": "10-02 16:00 30m0s [1 2]",
	} {
		for _, zone := range []string{"", "Australia/Sydney", "Australia/Adelaide"} {
			assert.Contains(t, formatPrices(text, zone, Options{Zone: "SA1"}), expected, text)
		}
	}
	const converted = "SETTLEMENTDATE,RRP|2027/01/15 00:05:00,1|2027/01/15 00:10:00,2"
	assert.Contains(
		t,
		formatPrices(converted, "UTC", Options{}),
		"layout of AEMO, whose times are in Australia/Brisbane",
	)
	assert.Equal(t, "01-15 00:00 5m0s [1 2]", formatPrices(converted, "UTC", Options{TimeColumn: "1"}))
	assert.Equal(t, "01-15 00:00 5m0s [1 2]", formatPrices("Times in UTC|"+converted, "", Options{}))
	assert.Equal(t, "01-14 13:00 5m0s [1 2]", formatPrices("Times in AEDT|"+converted, "Australia/Sydney", Options{}))
	const schedule = "SETTLEMENTDATE,REGIONID,kW|2027/01/15 17:05:00,NSW1,1|2027/01/15 17:10:00,NSW1,1"
	assert.Equal(
		t,
		"18:00 5m0s 1",
		formatFirstSaleWith(schedule, Options{Location: mustLoadLocation("Australia/Sydney")}),
	)
}

func TestReportsOfMISO(t *testing.T) {
	const zoneLine = "|,,,All Hours-Ending are Eastern Standard Time (EST)|"
	names, values := formatHours(",HE %d"), formatHours(",%d")
	rows, hours := "Node,Type,Value"+names+"|A.HUB,Hub,MCC"+values+"|A.HUB,Hub,LMP"+values, " 1h0m0s ["+formatHours(" %d")[1:]+"]"
	for text, expected := range map[string]string{
		"Day Ahead Market ExAnte LMPs|07/01/2027|" + zoneLine + rows:                         "07-01 05:00" + hours,
		"Day Ahead Market ExPost LMPs|03/14/2027|" + zoneLine + rows:                         "03-14 05:00" + hours,
		"Real Time Market LMPs (Final),,,|11/7/2027,,,|,,," + zoneLine + rows:                "11-07 05:00" + hours,
		"01/01/2028|MARKET_DAY,NODE,TYPE,VALUE" + names + "|7/1/2027,A.HUB,Hub,LMP" + values: "07-01 05:00" + hours,
		"Real-Time 5-Min LMP|MKTHOUR_EST,PNODENAME,LMP,CON_LMP,LOSS_LMP|07/01/2027 00:00,A.HUB,1,8,9|" +
			"07/01/2027 00:05,A.HUB,2,8,9|Disclaimer": "07-01 05:00 5m0s [1 2]",
		"Time (EST),CP Node,RT Ex-Ante LMP,RT Ex-Ante MEC|2027-07-01 01:00:00 PM,A.HUB,1,9|" +
			"2027-07-01 01:05:00 PM,A.HUB,2,9": "07-01 18:00 5m0s [1 2]",
	} {
		for _, zone := range []string{"", "America/New_York", "America/Chicago"} {
			assert.Equal(t, expected, formatPrices(text, zone, Options{Zone: "A.HUB"}), text)
		}
	}
}

func TestZoneInACellAppliesUnderAnyHeading(t *testing.T) {
	for text, expected := range map[string]string{
		"Datum;Zeitzone;von;bis;Einheit;reBAP unterdeckt;reBAP ueberdeckt|15.07.2027;UTC;23:45;00:00;EUR/MWh;1,5;1,5": "07-15 23:45 15m0s [1.5]",
		"Datum;von;Zeitzone von;bis;Zeitzone bis;Spotmarktpreis in ct/kWh|31.10.2027;02:45;CEST;02:00;CET;0,5|" +
			"31.10.2027;02:00;CET;02:15;CET;1,5": "10-31 00:45 15m0s [5 15]",
		"Datum;Zeitzone;von;bis;EUR/MWh|31.10.2027;MESZ;02:45;02:00;1|31.10.2027;MEZ;02:00;02:15;2": "10-31 00:45 15m0s [1 2]",
		"Time,tz,DSTFlag,EUR/MWh|2027-07-15 12:00,UTC,N,1|2027-07-15 13:00,UTC,N,2":                 "07-15 12:00 1h0m0s [1 2]",
		"Time,Huso,EUR/MWh|2027-07-15 12:00,UTC,1|2027-07-15 13:00,UTC,2":                           "07-15 12:00 1h0m0s [1 2]",
		"Time,Huso,EUR/MWh|2027-07-15 12:00,Europe/London,1|2027-07-15 13:00,Europe/London,2":       "is not Europe/Berlin",
	} {
		assert.Contains(t, formatPrices(text, "Europe/Berlin", Options{}), expected, text)
	}
}

func TestPricesOfTheOtherMarketAreRefused(t *testing.T) {
	const rows = "|2027-01-15 00:00,%[1]s1|2027-01-15 00:15,%[1]s2"
	for text, isRealTime := range map[string]bool{
		"utc,market,lmp" + fmt.Sprintf(rows, "REAL_TIME_15_MIN,"):                                       true,
		"utc,market,lmp" + fmt.Sprintf(rows, "DAY_AHEAD_HOURLY,"):                                       false,
		"utc,MARKET_RUN_ID,lmp" + fmt.Sprintf(rows, "RTPD,"):                                            true,
		"utc,total_lmp_rt" + fmt.Sprintf(rows, ""):                                                      true,
		"utc,Imbalance price (EUR/MWh)" + fmt.Sprintf(rows, ""):                                         true,
		"utc,Day-ahead price (EUR/MWh)" + fmt.Sprintf(rows, ""):                                         false,
		"Real Time Market LMPs|utc,LMP" + fmt.Sprintf(rows, ""):                                         true,
		"Time Stamp,PTID,LBMP ($/MWHr)" + fmt.Sprintf(rows, "7,"):                                       true,
		"Settlement Date,Settlement Period,SystemSellPrice|15/01/2027,1,1|15/01/2027,2,2":               true,
		"DeliveryDate,DeliveryHour,DeliveryInterval,SettlementPointPrice|1/2/2027,1,1,1|1/2/2027,1,2,2": true,
	} {
		assert.Contains(t, formatPrices(text, "", Options{ChecksMarket: true, IsRealTime: isRealTime}), "[1 2]", text)
		assert.Contains(
			t,
			formatPrices(text, "", Options{ChecksMarket: true, IsRealTime: !isRealTime}),
			"--any-market",
			text,
		)
		assert.Contains(t, formatPrices(text, "", Options{IsRealTime: !isRealTime}), "[1 2]", text)
	}
	both := "utc,market,lmp" + fmt.Sprintf(rows, "DAM,") + fmt.Sprintf(rows, "RTM,3")
	assert.Contains(t, formatPrices(both, "", Options{ChecksMarket: true, IsRealTime: true}), "[31 32]")
	unnamed := "Hoover Dam|utc,LMP" + fmt.Sprintf(rows, "")
	assert.Contains(t, formatPrices(unnamed, "", Options{ChecksMarket: true, IsRealTime: true}), "[1 2]")
}

func TestAbbreviationOfStandardTimeInSummerNeedsAFixedZone(t *testing.T) {
	const text = "Time (EST),LMP|2027-07-15 12:00,1|2027-07-15 13:00,2"
	for _, zone := range []string{"", "America/New_York"} {
		assert.Regexp(t, `loads with\s+--price-time-zone Etc/GMT\+5$`, formatPrices(text, zone, Options{}))
	}
	assert.Equal(t, "07-15 17:00 1h0m0s [1 2]", formatPrices(text, "Etc/GMT+5", Options{}))
}
