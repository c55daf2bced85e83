package series

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// formatFirstSale returns the local start, the length and the kW of the first sale of text, or else the error.
func formatFirstSale(text, unit string) string {
	options := chicagoOptions
	options.Unit = unit
	return formatFirstSaleWith(text, options)
}

func formatFirstSaleWith(text string, options Options) string {
	schedule, err := ReadSchedule(strings.NewReader(expandSchedule(text)), options)
	if err != nil {
		return err.Error()
	}
	sale := schedule.Sales[0]
	return fmt.Sprint(sale.Start.Format("15:04 "), sale.End.Sub(sale.Start), sale.PowerKW)
}

func TestZoneInATitleIsAppliedIgnoredOrRefused(t *testing.T) {
	for expected, titles := range map[string][]string{
		"17:00 1h": {
			"Exported on 2027-01-08 (UTC)", "Exported 2027-01-08 (UTC+01:00)", "Export time: 8 Jan 2027 UTC+01:00",
			"Export date: 08-Jan-2027 (UTC)", "Last updated 2027-01-08 (GMT)", "Export date/time: 2027-01-08 UTC",
			"Export time: 2027-01-08 2 PM UTC", "Export timestamp: 20270108T140000 UTC", "As of 14:00 EST",
			"Created (UTC): 2027-01-08 14:00", "Report generated 01/08/2027 2:00 PM Eastern Time",
			"Erstellt am 08.01.2027 14:00 Uhr MEZ", "Schedule @ (UTC-05:00)", "Time zone: Chicago", "Time zone: local",
			"Real-time zone 4 dispatch", "Prices include GST", "Sites in MT and WY",
			"Exported 2027-01-08 14:00 UTC by Jo Doe", "Generated,2027-01-08 14:00 UTC,Site,North",
			"Generated 2027-01-08 14:00 UTC; version 2",
		},
		"12:00 1h": {
			"Exported 2027-01-08 14:00 (times in UTC)", "Exported 2027-01-08 14:00 - all times in UTC",
			"Time zone: Coordinated Universal Time", "Time zone: UTC,exported 2027-01-08", "Schedule for 15 July 2027 (UTC)",
			"Created,2027-01-08,Time zone,UTC", "Exported 2027-01-08 14:00 UTC+1 with times in UTC",
		},
		"11:00 1h": {"UTC offset: +01:00", "UTC offset (hours),+1", "Created,2027-01-08,UTC offset: +01:00"},
		"is not America/Chicago": {
			"Delivery period: @ 10:00 - @ 12:00 (UTC)", "All dates are given in UTC.", "Schedule (UTC; MW)",
			"Schedule - UTC", "Zone: UTC", "Schedule - CET", "Schedule in HST", "Report date: 2027-01-08 (UTC)",
			"Export @ (UTC)", "Exported 2027-07-01 - 2027-07-31 (UTC)", "UTC offset (minutes),60", "Time zone: Hawaii",
			"All times are Moscow time", "Server time zone: UTC", "Times are 1 hour ahead of UTC",
			"Published 8 Jan 2027, UTC time zone", "Created 2027-01-08, UTC time", "Exported 2027-01-08, UTC intervals",
			"Created 2027-01-08 UTC+1 delivery times", "Updated 2027-01-08. UTC is used throughout",
			"From @ 10:00 UTC to @ 12:00 UTC", "Schedule for @ 10:00 UTC", "Valid @ 10:00 Eastern Time",
			"Updated 2027-01-08 14:00, Eastern Time is used throughout",
		},
		"is not known to hold the starts": {"Time of export,14:00,Zone,UTC"},
	} {
		for _, title := range titles {
			assert.Contains(t, formatFirstSale(title+"|time,kW|@ 17:00,1|@ 18:00,2", ""), expected, title)
		}
	}
}

// The title is Polish for "positive values mean charging".
func TestScheduleWithASentenceInAnotherLanguageIsRefused(t *testing.T) {
	const rows = "|time,kW|@ 17:00,1|@ 18:00,2"
	assert.Contains(t, formatFirstSale("Wartości dodatnie oznaczają ładowanie"+rows, ""), "is not understood")
	for _, title := range []string{"Fahrplan Müller GmbH", "Programme de vente journalier", "Acme energy hedging position"} {
		assert.Equal(t, "17:00 1h0m0s 1", formatFirstSale(title+rows, ""), title)
	}
}

func TestUnitOfPowerIsReadOrRefused(t *testing.T) {
	const rows = "|@ 17:00,1|@ 17:15,2"
	for expected, headings := range map[string][]string{
		"15m0s 1000": {"MWh per hour", "MWh / h", "Sold MW (max 5 MW)", "MW per hour", "Meter 10 MW", "MW w/ losses"},
		"15m0s 4":    {"kWh per interval", "kWh/15min", "Channel 2 kWh", "15 min kWh", "Thousand Oaks kWh"},
		"may state another unit": {
			"Sold MW (of 600 MWh)", "MW (max 5 MWh)", "Sold MW (250 kW sites)", "MWh per day", "MW per site", "kW/10",
		},
		"may state a multiplier": {"Volume (0.1 MW)", "Lots (100 kW)", "kW ('000)", "MW x 10", "Blocks of 5 MW"},
	} {
		for _, heading := range headings {
			options := Options{Location: chicagoOptions.Location, ValueColumn: "2"}
			assert.Contains(t, formatFirstSaleWith("start,"+heading+rows, options), expected, heading)
			options.Unit = "kW"
			assert.Equal(t, "17:00 15m0s 1", formatFirstSaleWith("start,"+heading+rows, options), heading)
		}
	}
	assert.Contains(t, formatFirstSale("Values in thousands|start,kW"+rows, ""), "may state a multiplier")
	for heading, expected := range map[string]string{"kW ('000)": "--load-multiplier", "kW (max 5 kWh)": "--load-unit"} {
		_, err := ReadLoad(strings.NewReader(expandSchedule("start,"+heading+rows)), LoadOptions{})
		assert.ErrorContains(t, err, expected, heading)
	}
}

func TestStatedLengthOfARowIsReadOrRefused(t *testing.T) {
	const refusal = "may be the length of a row"
	for cells, expected := range map[[2]string]string{
		{"Interval", "15min"}: refusal, {"Granularity", "PT15M"}: refusal, {"Period", "15 min"}: refusal,
		{"Interval", "15"}: refusal, {"Product", "Quarter-hourly"}: refusal,
		{"Duration (quarter hours)", "1"}: "is not a duration", {"Duration (15 min blocks)", "1"}: "is not a duration",
		{"Duration", "15min"}: "17:00 15m", {"Duration of sale (min)", "15"}: "17:00 15m",
		{"Interval", "1h"}: "17:00 1h", {"Ramp time", "5 min"}: "17:00 1h", {"Trade ID", "A-15M"}: "17:00 1h",
	} {
		text := fmt.Sprintf("start,%s,kW|@ 17:00,%s,1|@ 18:00,%[2]s,2", cells[0], cells[1])
		assert.Contains(t, formatFirstSale(text, ""), expected, text)
	}
	for title, expected := range map[string]string{
		"Resolution: PT15M": refusal, "15-minute schedule": refusal, "Resolution: PT60M": "17:00 1h",
		"4 hour battery": "17:00 1h", "Gate closure 30 min before delivery": "17:00 1h", "Contract value $5M": "17:00 1h",
	} {
		assert.Contains(t, formatFirstSale(title+"|start,kW|@ 17:00,1|@ 18:00,2", ""), expected, title)
	}
}

func TestPriceWithAnUnknownSubunitOrAFactorIsRefused(t *testing.T) {
	texts := []string{}
	for _, heading := range []string{
		"Price per kWh (pesewas)", "price_per_kwh_p", "Price per kWh in c", "Price (€/100 kWh)", "Price (0.01 EUR/kWh)",
		"Price ($/MWh) for 100 kWh lots", "Price per kWh (USD) CT", "Price (dollars/kWh) CT", "Price (EUR) GR per kWh",
		"Price (kEUR/MWh)", "Price per kWh (EUR) Ruritania", "Zone 10 EUR/MWh",
	} {
		texts = append(texts, "utc,"+heading+"|@0,12.5|@1,25")
	}
	for _, cell := range []string{"GBp", "GBX", "p"} {
		texts = append(texts, fmt.Sprintf("utc,Price per kWh,Currency|@0,12.5,%s|@1,25,%[1]s", cell))
	}
	for _, text := range texts {
		_, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{})
		assert.ErrorContains(t, err, "set --price-unit", text)
		file, err := ReadPrices(strings.NewReader(expandTimes(text)), Options{Unit: "cents/kWh"})
		require.NoError(t, err, text)
		assert.Equal(t, []float64{125, 250}, file.Values, text)
	}
}

func TestHarmlessWordDoesNotChangeThePriceUnit(t *testing.T) {
	for heading, expected := range map[string]float64{
		"Price (NOK/MWh) Møre og Romsdal": 5, "Prix récent (EUR/MWh)": 5, "Zone 10 (EUR/MWh)": 5,
		"Price per kWh (net)": 5000, "Agile price per kWh": 5000, "Price per kWh (EUR) Germany": 5000,
	} {
		file, err := ReadPrices(strings.NewReader(expandTimes("utc,"+heading+"|@0,5|@1,5")), Options{ValueColumn: "2"})
		require.NoError(t, err, heading)
		assert.Equal(t, []float64{expected, expected}, file.Values, heading)
	}
}

func TestColumnThatIsNoMeteredFlowIsIgnoredOrRefused(t *testing.T) {
	for heading, isRefused := range map[string]bool{
		"Export credit ($)": false, "Export revenue": false, "Export rate": false, "Export limit kW": false,
		"Import capacity kW": false, "Solar irradiance (W/m2)": false, "Return temp (F)": false,
		"Return air": true, "Solar forecast kWh": true, "Export credit kWh": true, "Export (limit 30) kWh": true,
		"Export (feed-in tariff)": true, "Export (Standard Rate)": true, "Export low tariff": true, "Export HT tariff": true,
		"Export kWh after cap": true, "Export within limit kWh": true, "Export kWh (price zone A)": true,
		"Export kWh account 2": true, "Gas usage kWh": false, "Export meter serial": false, "Usage cost": false,
		"Export (70% cap)": true, "Export (70% limit)": true, "Export (€0.08 tariff)": true, "Export (%)": false,
		"Export 70% cap": true, "Export - 70% limit": true, "Export @ $0.08": true, "Export cost @ $0.08": true,
		"Export @ 0.08 EUR": true, "Export @ USD 0.08": true, "Export @ $.08": true, "Export kWh @ $0.08/kWh": true,
		"Export 8c/kWh": true, "Export (0.08 EUR/kWh)": true, "Export at spot price": true, "Fixed price export": true,
		"Export kWh (paid per kWh)": true, "Export (5 kVA limit)": true, "Gas CHP export kWh": true,
		"Export account 2": true, "Export (paid in $)": true, "Solar 30° east": true, "Import @ 0.25 EUR": true,
		"Export kW (gas site)": true, "Export kWh (no reactive)": true, "Export / kWh": true, "Export (p/kWh)": false,
		"Export price (c/kWh)": false, "Feed-in tariff (p/kWh)": false, "Export rate (EUR per MWh)": false,
		"Export kVArh": false, "Channel 4 export (kVArh)": false, "Export kVA": false, "Export power factor": false,
		"Return air temp (°F)": false, "Global solar radiation (Wh/m²)": false, "Usage cost (20% VAT)": true,
		"Export price incl. VAT": false,
	} {
		text := expandTimes("time,Usage kWh," + heading + "|@0,1,3|@1,2,3")
		file, err := ReadLoad(strings.NewReader(text), LoadOptions{})
		if isRefused {
			assert.ErrorContains(t, err, fmt.Sprintf("%q, may not be a metered import or export", heading), heading)
			file, err = ReadLoad(strings.NewReader(text), LoadOptions{Options: Options{ValueColumn: "2"}})
		}
		assert.NoError(t, err, heading)
		assert.Equal(t, []float64{4, 8}, file.Values, heading)
	}
}

func TestFirstOrLastRowWithAnInvalidTimeAndAUnitIsRefused(t *testing.T) {
	const rows = "|@ 17:00,1 MW|@ 18:00,2 MW|@ 19:00,2 MW"
	for _, row := range []string{"|20:00,3 MW", "|2027-02-30,3 MW"} {
		assert.Contains(t, formatFirstSale("start,power"+rows+row, ""), "line 5", row)
		assert.Contains(t, formatFirstSale("start,MW"+row+rows, ""), "line 2", row)
	}
	assert.Equal(t, "17:00 1h0m0s 1000", formatFirstSale("start,power"+rows+"|Peak,2 MW", ""))
}

func TestOrdinaryHeadingOrTitleIsNotRefused(t *testing.T) {
	const rows = "|@ 17:00,1|@ 17:15,2"
	assert.Equal(t, "17:00 15m0s 1", formatFirstSale("Net position after gate closure|start,kW"+rows, ""))
	assert.Equal(t, "17:00 15m0s 1", formatFirstSale("start,Energy (kWh/1h)"+rows, ""))
	for _, text := range []string{
		"kWh/15m|@0,1|@1,2", "kWh / Viertelstunde|@0,1|@1,2", "Floor 10 kWh|@0,1|@1,2",
		"Import kWh,Export to network|@0,2,1|@1,3,1",
	} {
		file, err := ReadLoad(strings.NewReader(expandTimes("time,"+text)), LoadOptions{})
		assert.NoError(t, err, text)
		assert.Equal(t, []float64{4, 8}, file.Values, text)
	}
	for _, heading := range []string{"Prijs per kWh", "Preis pro kWh (netto)"} {
		file, err := ReadPrices(strings.NewReader(expandTimes("utc,"+heading+"|@0,5|@1,5")), Options{})
		assert.NoError(t, err, heading)
		assert.Equal(t, []float64{5000, 5000}, file.Values, heading)
	}
}

func TestWideRowOfNamesAboveATimeHeadingIsRefused(t *testing.T) {
	for _, rows := range []string{
		"TS_UTC,Power,Comment|datetime,MW,", "To,Power,Comment|date,MW,", "UTC+01:00,Meter 1,Comment|time,MW,",
		"Slot,Price,Comment|time,MW,", "Site,North,Time zone,UTC|time,MW",
	} {
		actual := formatFirstSale(rows+"|@ 17:00,1,|@ 18:00,2,", "")
		assert.Contains(t, actual, "lines 1 and 2 may each be the header", rows)
	}
}

func TestHeadingOfEndsAboveARowOfUnitsIsRefused(t *testing.T) {
	const rows = "|@ 17:00,1|@ 18:00,2"
	for _, heading := range []string{
		"End,Power|yyyy-mm-dd hh:mm,MW", "End,Power|Local time,MW", "End,Power|-,MW", "To,Power|date,MW",
		"HE,Power|time,MW", "Bis,Leistung|Datum,MW", "TS_UTC,Power|datetime,MW",
	} {
		assert.Contains(t, formatFirstSale(heading+rows, ""), "lines 1 and 2 may each be the header", heading)
	}
	assert.Equal(t, "16:00 1h0m0s 1000", formatFirstSale("End,Power|,MW"+rows, ""))
}

func TestHeadingOfAnOutflowAboveARowOfUnitsIsRefused(t *testing.T) {
	for _, heading := range []string{"Export", "Solar"} {
		_, err := ReadLoad(strings.NewReader(expandTimes("TS,"+heading+"|timestamp,kWh|@0,1|@1,2")), LoadOptions{})
		assert.ErrorContains(t, err, "lines 1 and 2 may each be the header", heading)
	}
}
