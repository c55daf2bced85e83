package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestScheduleWithOrdinaryHeadingsNeedsNoOption(t *testing.T) {
	const rows, expected = "|@ 17:00,1|@ 18:00,1", "17:00 1h0m0s 1"
	for _, header := range []string{
		"Start,Planned kW", "Start,Target power (kW)", "Start,Contract volume (kW)", "Start,Power to grid (kW)",
		"Start,Set point (kW)", "Start,Average power in kW", "Start,Generation (kW)", "Start,Matched volume kW",
		"Period commencing,kW", "Block start,kW", "Effective from,kW", "When,kW", "Sale start,kW",
		"Contract start,kW", "Start,Storage kW", "Start,Commitment kW",
	} {
		assert.Equal(t, expected, formatFirstSale(header+rows, ""), header)
	}
	for heading, cell := range map[string]string{
		"Buyer": "Acme", "Market": "Nord Pool", "Exchange": "N2EX", "Contract ID": "C17", "Day": "Thursday",
		"Clearing price": "80", "Expected revenue (GBP)": "80", "Last updated": "2027-07-14 10:00",
		"Contract": "C-17", "Battery": "B1", "Fleet": "North", "#": "7",
	} {
		text := "Start,kW," + heading + strings.ReplaceAll(rows, ",1", ",1,"+cell)
		assert.Equal(t, expected, formatFirstSale(text, ""), text)
	}
}

func TestKnownWordsThatMayNameAChargeOrALevelAreRefused(t *testing.T) {
	for _, heading := range []string{
		"Power In (kW)", "Battery in kW", "kW to battery", "Grid kW", "Target kWh",
		"Site kW", "Supply kW", "Obligation kW",
	} {
		assert.Contains(t, formatFirstSale("Start,"+heading+"|@ 17:00,1|@ 18:00,1", ""), "--schedule-column", heading)
	}
}

func TestAwardOfCapacityWithAPlainPowerHeadingIsRefused(t *testing.T) {
	for _, title := range []string{
		"Frequency response awards", "Dynamic Moderation results", "Quick Reserve results", "Contracted capacity",
		"Availability declaration", "Resource adequacy capacity", "DAM AS awards", "Synchronized Reserve",
	} {
		assert.Contains(t, formatFirstSale(title+"|Start,kW|@ 17:00,1|@ 18:00,1", ""), "reserve capacity", title)
	}
	for heading, cell := range map[string]string{
		"Description": "Frequency response", "Auction ID": "DCL-1", "Comment": "Sync reserve",
		"Availability price": "8", "Price (£/MW/h)": "8",
	} {
		text := "Start,kW," + heading + "|@ 17:00,1," + cell + "|@ 18:00,1," + cell
		assert.Contains(t, formatFirstSale(text, ""), "reserve capacity", text)
		assert.NotContains(t, formatFirstSale(text, ""), "--schedule-column '", text)
	}
}

func TestEuropeanPricesWithOrdinaryHeadingsNeedNoColumnOption(t *testing.T) {
	const rows = "|2027-01-15 00:00,1|2027-01-15 01:00,2"
	for _, text := range []string{
		"Start,SE3 Price (EUR/MWh)" + rows, "Start,DE-LU Price [EUR/MWh]" + rows, "Start,N2EX Price (GBP/MWh)" + rows,
		"Start,Nord Pool price (EUR/MWh)" + rows, "Start,Forecast price (EUR/MWh)" + rows,
		"Datum von,Deutschland/Luxemburg [€/MWh] Originalauflösungen" + rows,
		"Delivery day,Hours,Volume (MWh),Price (€/MWh)|2027-01-15,00 - 01,9,1|2027-01-15,01\u00a0-\u00a002,9,2",
		"DateTime(UTC),Price[Currency/MWh],UpdateTime(UTC)|2027-01-14 23:00,1,2027-01-14 12:00:01|" +
			"2027-01-15 00:00,2,2027-01-14 12:00:01",
	} {
		assert.Equal(t, "01-14 23:00 1h0m0s [1 2]", formatPrices(text, "Europe/Berlin", Options{}), text)
	}
}

func TestTitleThatAbbreviatesRealTimePricesIsApplied(t *testing.T) {
	const table, refusal = "|Start,LMP|2027-01-15 00:00,1|2027-01-15 01:00,2", "has real-time prices"
	options := Options{ChecksMarket: true}
	assert.Contains(t, formatPrices("RT LMP report"+table, "UTC", options), refusal)
	assert.Contains(t, formatPrices("RTM prices"+table, "UTC", options), refusal)
	assert.Equal(t, "01-15 00:00 1h0m0s [1 2]", formatPrices("RT Holdings"+table, "UTC", options))
}

// The allowlists do not replace these checks, because --schedule-column skips the allowlists.
func TestColumnOptionDoesNotOverrideAStatedDirectionTimeOrLength(t *testing.T) {
	options := chicagoOptions
	options.ValueColumn = "kW"
	for text, expected := range map[string]string{
		"Start,kW,Position|@ 17:00,1,Short|@ 18:00,1,Long":              "gives a direction",
		"Power in/out (positive/negative)|Start,kW|@ 17:00,1|@ 18:00,1": "a positive value is a charge",
		"Start,kW,Half|@ 05:00,1,PM|@ 06:00,1,PM":                       "is part of the time",
		"Start,kW,Product|@ 17:00,1,15 min|@ 18:00,1,15 min":            "15 min",
		"Start (UTC+01:00) Amsterdam,kW|@ 17:00,1|@ 18:00,1":            "is not America/Chicago",
		"Start,kW|@ 17:00:00-04,1|@ 18:00:00-04,1":                      "16:00 1h0m0s 1",
		"Time zone: local|Start,kW|@ 17:00,1|@ 18:00,1":                 "17:00 1h0m0s 1",
	} {
		assert.Contains(t, formatFirstSaleWith(text, options), expected, text)
	}
}

func TestZoneOrConventionInACellIsNotIgnored(t *testing.T) {
	for columns, expected := range map[[2]string]string{
		{"Time zone name", "Coordinated Universal Time"}: "is not Europe/Berlin",
		{"Time standard", "Zulu"}:                        "is not Europe/Berlin",
		{"Convention", "Interval ending"}:                "loads with\n     --price-interval-ending",
	} {
		text := "Time,LMP," + columns[0] + "|2027-01-15 12:00,1," + columns[1] + "|2027-01-15 13:00,2," + columns[1]
		assert.Contains(t, formatPrices(text, "Europe/Berlin", Options{}), expected, text)
	}
}

func TestTitleOrCellThatQualifiesTheRowsIsApplied(t *testing.T) {
	for text, expected := range map[string]string{
		"Time zone: site time|Start,kW|@ 17:00,1|@ 18:00,1": "17:00 1h0m0s 1",
		"All times (+01:00)|Start,kW|@ 17:00,1|@ 18:00,1":   "11:00 1h0m0s 1",
		"Start,kW,Block|@ 17:00,1,2 h|@ 18:00,1,2 h":        "2 h",
	} {
		options := chicagoOptions
		options.ValueColumn = "kW"
		assert.Contains(t, formatFirstSaleWith(text, options), expected, text)
	}
}

func TestReserveProductInATitleOrACommentIsRefused(t *testing.T) {
	for product := range strings.SplitSeq("FCR,FCR-D up,FCRN,aFRR,mFRR,FCAS,Dynamic Containment,Spinning,RegD,REGA,STOR,"+
		"EFR,DC High,DM-L,PQR,RAISE6SEC,Raise 6 sec,LOWER5MIN,RaiseReg,Fast raise,RRSPFR,TMNSR,Regulating,Standby,"+
		"Black start,Flexible ramping,Frequency support,Secondary control,Primärregelleistung,Minutenreserve,SRL,"+
		"Réserve primaire,Noodvermogen,DS3,30-minute reserve,Reserve up,Capacity bids,Upward reserve", ",") {
		for _, text := range []string{
			product + "|Start,kW|@ 17:00,1|@ 18:00,1", "Start,kW,Comment|@ 17:00,1,|@ 18:00,1," + product,
		} {
			assert.Contains(t, formatFirstSale(text, ""), "reserve capacity", text)
		}
	}
	for _, text := range []string{
		"Start,kW,Comment|@ 17:00,1,|@ 18:00,0,Standby", "Start,kW,Buyer|@ 17:00,1,Acme Srl|@ 18:00,1,Acme Srl",
		"Capacity up to 5 MW|Start,kW|@ 17:00,1|@ 18:00,1", "Start,kW,Comment|@ 17:00,1,lower 10%|@ 18:00,1,",
	} {
		assert.Equal(t, "17:00 1h0m0s 1", formatFirstSale(text, ""), text)
	}
}

func TestTitleWithAnUnknownProductIsReported(t *testing.T) {
	const text = "FlexPlus awards\nStart,kW\n2027-07-15 17:00,1\n2027-07-15 18:00,1"
	schedule, err := ReadSchedule(strings.NewReader(text), chicagoOptions)
	require.NoError(t, err)
	assert.Contains(t, schedule.Notes, `the title or footer in line 1, "FlexPlus awards", was ignored`)
}

func TestLoadWithAnOrdinaryHeadingNeedsNoOption(t *testing.T) {
	readLoad := func(headings, cells string) (File, error) {
		text := "Start," + headings + "\n2027-07-15 17:00," + cells + "\n2027-07-15 18:00," + cells
		return ReadLoad(strings.NewReader(text), LoadOptions{Options: chicagoOptions})
	}
	for _, heading := range []string{"General Supply kWh", "Forecast load kW", "Plant load (kW)", "System load kW"} {
		file, err := readLoad(heading, "3")
		require.NoError(t, err, heading)
		assert.Equal(t, []float64{3, 3}, file.Values, heading)
	}
	for headings, cells := range map[string]string{"Plant kW": "3", "System kW": "3", "Load kW,Forecast load kW": "3,4"} {
		_, err := readLoad(headings, cells)
		assert.ErrorContains(t, err, "--load-column", headings)
	}
}

func TestCityInATimeHeadingMustBeThatOfTheTimeZone(t *testing.T) {
	const rows = ",kW|@ 17:00,17:30,1|@ 18:00,18:30,1"
	for _, header := range []string{"Start (London),End (London)", "Start time (UK),End time (UK)"} {
		assert.Equal(t, "17:00 30m0s 1", formatFirstSaleWith(header+rows, Options{Location: elexonLayout.location}))
		assert.Contains(t, formatFirstSale(header+rows, ""), "--schedule-time-column")
	}
}
