package series

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readChicagoSchedule(text, unit string) (Schedule, error) {
	options := chicagoOptions
	options.Unit = unit
	return ReadSchedule(strings.NewReader(expandSchedule(text)), options)
}

func TestScheduleWithAnUnreadMeaningIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"start,Action,MW|@ 17:00,Buy,0.2|@ 18:00,Sell,0.3":                      `"Action", gives a direction`,
		"start,Trade Type,MW|@ 17:00,Charge,0.2|@ 18:00,Discharge,0.3":          `"Trade Type", gives a direction`,
		"start,x,MW|@ 17:00,B,0.2|@ 18:00,S,0.3":                                `"x", gives a direction`,
		"start,Geschäft,MW|@ 17:00,Kauf,0.2|@ 18:00,Kauf,0.3":                   `"Geschäft", gives a direction`,
		"start,Mode,MW|@ 17:00,fill,0.2|@ 18:00,drain,0.3":                      `"Mode", gives a direction`,
		"start,factor,MW|@ 17:00,-1,0.2|@ 18:00,1,0.3":                          `"factor", gives a direction`,
		"start,Charge (MW)|@ 17:00,0.2|@ 18:00,0.3":                             `"Charge \(MW\)" may hold a charge`,
		"start,MW (+ = charge)|@ 17:00,0.2|@ 18:00,-0.3":                        `may hold a charge`,
		"Positive values are purchases|start,MW|@ 17:00,0.2|@ 18:00,0.3":        `line 1: .* a positive value is a charge`,
		"start,Sold (MWh),Awarded (MWh)|@ 17:00,0.2,0.1|@ 18:00,0.3,0.1":        `(2 columns|unknown word).*--schedule-column`,
		"start,Power (MW),Energy (MWh)|@ 17:00,0.2,0.9|@ 18:00,0.3,0.9":         `"Power \(MW\)" and "Energy \(MWh\)" state different`,
		"start,Volume,Plant (MW)|@ 17:00,0.2,0.9|@ 18:00,0.3,0.9":               `(2 columns|unknown word).*--schedule-column`,
		"start,Awarded capacity (kW),Offered kW|@ 17:00,3,5|@ 18:00,4,5":        `(2 columns|unknown word).*--schedule-column`,
		"start,Cleared kW (15 min),Bid kW|@ 17:00,3,5|@ 18:00,4,5":              `(2 columns|unknown word).*--schedule-column`,
		"start,Sold kW at market price,Site load (kW)|@ 17:00,3,5|@ 18:00,4,5":  `(2 columns|unknown word).*--schedule-column`,
		"start,Capacity (kW),Site load (kW)|@ 17:00,3,5|@ 18:00,4,5":            `(2 columns|unknown word).*--schedule-column`,
		"start,Contracted capacity kW,Battery size kW|@ 17:00,3,5|@ 18:00,4,5":  `(2 columns|unknown word).*--schedule-column`,
		"start,Forecast kW,Battery losses kW|@ 17:00,3,5|@ 18:00,4,5":           `(2 columns|unknown word).*--schedule-column`,
		"start,Net kW (SoC adjusted),Site load kW|@ 17:00,3,5|@ 18:00,4,5":      `(2 columns|unknown word).*--schedule-column`,
		"start,Sold kWh (SoC adjusted),Load kWh|@ 17:00,3,5|@ 18:00,4,5":        `(2 columns|unknown word).*--schedule-column`,
		"start,Sell kW,Buy|@ 17:00,3,0.5|@ 18:00,0,5":                           `(2 columns|unknown word).*--schedule-column`,
		"start,Trade size kW,Battery kWh|@ 17:00,3,5|@ 18:00,4,5":               `state different sales`,
		"start,Forecast kW,Battery kWh|@ 17:00,3,5|@ 18:00,4,5":                 `"Forecast kW", has an unknown word`,
		"start,Price (MWh)|@ 17:00,30|@ 18:00,40":                               `0 columns .*--schedule-column`,
		"start,Charge (+) Discharge (-) kW|@ 17:00,3|@ 18:00,-4":                `may hold a charge`,
		"start,kW (+charge -discharge)|@ 17:00,3|@ 18:00,-4":                    `may hold a charge`,
		"start,is_buy,kW|@ 17:00,true,3|@ 18:00,false,4":                        `"is_buy", gives a direction`,
		"start,Kauf/Verkauf,kW|@ 17:00,K,3|@ 18:00,V,4":                         `"Kauf/Verkauf", gives a direction`,
		"start (Etc/GMT+5),kW|@ 17:00,1|@ 18:00,1":                              `time zone "Etc/GMT\+5"`,
		"start,Committed capacity (kW),Site power (kW)|@ 17:00,3,5|@ 18:00,4,5": `(2 columns|unknown word).*--schedule-column`,
		"Date,Time,AM/PM,kW|@,5:00,PM,1|@,6:00,PM,1":                            `"PM" in column 3, "AM/PM"`,
		"start,Duration (min),kW|@ 17:00,1:30,2":                                `"1:30" is not a duration`,
		"Delivery Date,Hour Ending,kW|@,17:00,1|@,18:00,1|@,00:00,1":            `line 4: 00:00 may be on the day after`,
		"Times in Eastern time|start,kW|@ 17:00,1|@ 18:00,1":                    `time zone "Eastern" is not America/Chicago`,
		"Delivery Date,Start,kW|@,22:00,1|@,23:00,1|@,00:00,1":                  `line 4: 00:00 may be on the day after`,
		"Times in CET; gate closure 12:00|start,kW|@ 17:00,1|@ 18:00,1":         `time zone "CET"`,
		"start,Offset,kW|@ 17:00,+02:00,1|@ 18:00,+02:00,1":                     `"Offset", may be a UTC offset`,
		"start (Europe/London),kW|@ 17:00,1|@ 18:00,1":                          `time zone "Europe/London"`,
	} {
		_, err := readChicagoSchedule(text, "")
		require.Regexp(t, expected, err, text)
	}
}

func TestEquivalentSchedulesSellTheSame(t *testing.T) {
	for text, unit := range map[string]string{
		"start,volume,price_eur_mwh|@ 22:00,300,85.5|@ 23:00,-400,-12":                            "kW",
		"start,Sold (MWh),Max MW|@ 22:00,0.3,0.9|@ 23:00,-0.4,0.9":                                "",
		"start,kW,Market type,Transaction ID|@ 22:00,300,DA,T1|@ 23:00,-400,RT,T2":                "",
		"start,Discharge (+) Charge (-) kW|@ 22:00,300|@ 23:00,-400":                              "",
		"Negative values are purchases|start,kW|@ 22:00,300|@ 23:00,-400":                         "",
		"Sales - July|start,kW,Min SoC (kWh)|@ 22:00,300,9|@ 23:00,-400,9":                        "",
		"Times mark the end of each 60-minute interval|time,kW|@ 23:00,300|2027-07-16 00:00,-400": "",
		"Period ending 31 July|time,kW|@ 22:00,300|@ 23:00,-400":                                  "",
		"Times are local; not UTC|start,kW|@ 22:00,300|@ 23:00,-400":                              "",
		"Real-time schedule for day +2|start,kW|@ 22:00,300|@ 23:00,-400":                         "",
		"start,Discharge (kW),SOC %,SOC (kWh)|@ 22:00,300,50,9|@ 23:00,-400,40,8":                 "",
		"start,Volume (kW),Cumulative volume (kWh)|@ 22:00,300,300|@ 23:00,-400,-100":             "",
		"Period end date: 2027-07-31|time,kW|@ 22:00,300|@ 23:00,-400":                            "",
		"Target SoC at end of period: 50%|time,kW|@ 22:00,300|@ 23:00,-400":                       "",
		"Interval ending (UTC-05:00)|time,kW|@ 23:00,300|2027-07-16 00:00,-400":                   "",
		"start,Net kW,Battery level kWh|@ 22:00,300,9|@ 23:00,-400,8":                             "",
		"start,Battery (kW),Limit kW|@ 22:00,300,900|@ 23:00,-400,900":                            "",
		"start,Net kW,Scheduled SoC kWh|@ 22:00,300,9|@ 23:00,-400,8":                             "",
		"start,kW,SoC after dispatch kWh|@ 22:00,300,9|@ 23:00,-400,8":                            "",
		"start,Trade size kW,Trade ID|@ 22:00,300,9|@ 23:00,-400,8":                               "",
		"Time (HE),kW|@ 23:00,300|2027-07-16 00:00,-400":                                          "",
		"Intervallende,kW|@ 23:00,300|2027-07-16 00:00,-400":                                      "",
		"start,Offset,kW|@ 22:00,-05:00,300|@ 23:00,-05:00,-400":                                  "",
		"Times in UTC (sent 9:00)|start,kW|2027-07-16 03:00,300|2027-07-16 04:00,-400":            "",
		"start,MW,MWh|@ 22:00,0.3,0.3|@ 23:00,-0.4,-0.4":                                          "",
		"start,kW,State of charge (%),Trader|@ 22:00,300,80,Kim|@ 23:00,-400,60,Jo":               "",
		"start,kW (+ = discharge; - = charge)|@ 22:00,300|@ 23:00,-400":                           "",
		"Interval End (CDT),kW|@ 23:00,300|2027-07-16 00:00,-400":                                 "",
		"Times are interval ends|time,kW|@ 23:00,300|2027-07-16 00:00,-400":                       "",
		"Delivery Date,Hour Ending,kW|@,23:00,300|@,00:00,-400":                                   "",
		"start (UTC-04:00),kW|@ 23:00,300|2027-07-16 00:00,-400":                                  "",
		"All times in UTC|start,kW|2027-07-16 03:00,300|2027-07-16 04:00,-400":                    "",
		"start,Duration (mm:ss),kW|@ 22:00,60:00,300|@ 23:00,60:00,-400":                          "",
		"start,Duration (hh:mm),kW|@ 22:00,1:00,300|@ 23:00,1:00,-400":                            "",
	} {
		schedule, err := readChicagoSchedule(text, unit)
		require.NoError(t, err, text)
		var actual []string
		for _, sale := range schedule.Sales {
			actual = append(
				actual,
				fmt.Sprint(sale.Start.Format(time.DateTime+" "), sale.End.Sub(sale.Start), sale.PowerKW),
			)
		}
		require.Equal(t, []string{"2027-07-15 22:00:00 1h0m0s 300", "2027-07-15 23:00:00 1h0m0s -400"}, actual, text)
	}
}

func TestSignConventionsAreRead(t *testing.T) {
	for _, text := range []string{
		"charge > 0 / discharge < 0", "Net import kW (negative = export)", "Charge kW (negative = discharge)",
		"Buy/Sell kW (- = sell)", "Charge/discharge (positive = charge)", "Charge/discharge (+/-) kW",
		"Import/Export kW (import positive)", "Purchased kW", "Charge/discharge kW; positive when filling",
		"Net charge MW (charge-discharge)", "MW (charge - discharge)", "MW (buy minus sell)",
		"MW (plus = charge, minus = discharge)", "MW (positiv = Laden, negativ = Entladen)", "MW (positive = load)",
		"Sales MW (positive = load)", "MW (load positive)", "MW (+ = from grid)", "MW (negative = to grid)",
		"Negative values mean output", "Charge MW (connected to grid)", "kW (>0 filling)",
	} {
		require.True(t, meansPositiveCharge(text), text)
	}
	for _, text := range []string{
		"charge < 0 / discharge > 0", "kW (+discharge/-charge)", "Net position kW (+sell/-buy)", "Discharge/charge (+/-) kW",
		"Discharge/charge (positive = discharge)", "Charge/discharge kW (positive = discharge)", "Charge/discharge kW",
		"Import/Export kW (export positive)", "Sales - July (UTC+01:00)", "Discharge kW (negative = charge)",
		"MW (sell minus buy)", "MW (plus = discharge, minus = charge)", "MW (positiv = Entladen, negativ = Laden)",
		"MW (+ = to grid)", "MW (+ = export to grid, - = import from grid)", "MW (+/-)", "Solar + storage",
		"Instructions from the grid", "Charge-discharge schedule", "Values may be negative", "Positive = energy sold", "Net charge/discharge kW",
	} {
		require.False(t, meansPositiveCharge(text), text)
	}
}

func TestTitleThatMentionsAnEndIsUnderstoodOrRefused(t *testing.T) {
	const rows = "|time,kW|@ 17:00,1|@ 18:00,2"
	for title, expectedHour := range map[string]int{
		"Hour ending schedule for 2027-07-15":              16,
		"Hour ending kW for unit BESS1":                    16,
		"Times are hour ending; values may be negative":    16,
		"Hour ending (01:00 = 00:00-01:00)":                16,
		"Schedule 2027-07-15 Hour Ending":                  16,
		"Node 51288,Hour Ending":                           16,
		"Sales (period ending; 60 minutes)":                16,
		"End of interval timestamps":                       16,
		"Note: data is stamped at the end of the interval": 16,
		"Times are period ending":                          16,
		"Billing period ends on July 31":                   17,
		"Period ending Saturday 31 July":                   17,
	} {
		schedule, err := readChicagoSchedule(title+rows, "")
		require.NoError(t, err, title)
		require.Equal(t, expectedHour, schedule.Sales[0].Start.UTC().Hour()-5, title)
	}
	for _, title := range []string{
		"Times are hour beginning (not hour ending)", "Bidding period ends at noon", "Trading hours end at 17:00",
		"Values are firm until the end of the delivery period", "SoC values are at the end of each interval",
		"Period ending at midnight on 31 July", "Last updated: interval ending 2027-01-09 08:35",
		"Peak expected in hour ending 18", "Gate closure: end of previous hour", "SoC (end of interval) and dispatch",
		"End-of-interval state of charge omitted",
	} {
		_, err := readChicagoSchedule(title+rows, "")
		require.ErrorContains(t, err, "may mean that the times are ends", title)
		_, err = readChicagoSchedule(title+strings.Replace(rows, "time", "start", 1), "")
		require.NoError(t, err, title)
	}
}

func TestUnknownDirectionIsRefusedByName(t *testing.T) {
	for format, texts := range map[string][]string{
		"time,%s": {
			"kW (buy-sell)", "kW (import-export)", "Buy-Sell kW", "kW (+ into battery)", "kW into the battery",
			"kW (positive: filling)", "kW (inflow positive)", "Inflow (+) kW", "In/Out kW (+/-)", "kW (+ve filling)",
			"kW (load convention)", "kW (sign reversed)", "kW from grid", "Reg down kW", "aFRR NEG kW", "Load (kW)",
			"kW in", "kW (in-out)", "Input power kW", "Output kW (-)", "kW (+ load / - gen)", "kW (+ chg / - dis)",
		},
		"%s|time,kW": {
			"Positive values fill the battery", "Inflows are shown as positive", "Signs are inverted",
			"Passive sign convention", "Position = buy-sell", "+: filling", "Negative values drain the battery",
			"Buy and sell volumes (negative values not used)",
		},
	} {
		for _, text := range texts {
			_, err := readChicagoSchedule(fmt.Sprintf(format, text)+"|@ 17:00,1|@ 18:00,2", "")
			assert.ErrorContains(t, err, text, text)
		}
	}
}

func TestUnknownIntervalConventionIsRefusedByName(t *testing.T) {
	for _, title := range []string{
		"Times are period ending - 15 July", "Schedule (period ending) 15 July", "Timestamps mark the end",
		"Times are end times", "Time = end of slot", "Values cover the preceding hour", "Times in HE",
		"Each reading is for the previous 15 minutes", "Zeitstempel = Intervallende", "Right-labelled intervals",
		"Timestamps show when each block closes", "Horodatage en fin de pas",
	} {
		text := title + "|time,kW|@ 17:00,1|@ 18:00,2"
		_, err := readChicagoSchedule(text, "")
		assert.ErrorContains(t, err, title, title)
		_, err = ReadLoad(strings.NewReader(expandSchedule(text)), LoadOptions{})
		assert.ErrorContains(t, err, title, title)
	}
}

func TestHarmlessTitlesAndHeadingsChangeNoSale(t *testing.T) {
	for format, texts := range map[string][]string{
		"time,%s": {
			"Scheduled power (+/-) kW",
			"Power in kW", "kW (sell-buy)", "kW (positive = delivery)", "kW (+ output)", "Volume kW (positive or negative)", "kW (+ve = export)", "kW (+)",
			"Charge-discharge power (kW)", "Output kW (+)",
		},
		"%s|time,kW": {
			"Negative price hours", "--- End of report ---", "Comment: -", "A+ Energy", "Negative values are allowed",
			"Real-time sales for the week ending Friday", "Data for period ending 31 July", "Month-end data",
			"Data for the previous 24 hours", "Start time and end time as agreed", "Charge-discharge schedule",
			"Delivery times for the week ending 18 July", "Times are local; billing period ending 31 July",
			"Download time: 12:00; UTC", "Times in CT; gate closure 12:00 UTC", "Prices may be negative on Sunday",
			"Times are local until the end of the month", "Positive values represent power sold; zero is idle",
			"Only hours with volume > 0", "Positive Energy Ltd day-ahead schedule",
			"Positive values are sales (negative values not used)",
		},
	} {
		for _, text := range texts {
			schedule, err := readChicagoSchedule(fmt.Sprintf(format, text)+"|@ 17:00,1|@ 18:00,2", "")
			if assert.NoError(t, err, text) {
				assert.Equal(t, "17 1", fmt.Sprint(schedule.Sales[0].Start.Hour(), schedule.Sales[0].PowerKW), text)
			}
		}
	}
}

func TestRowThatMayNotBeSoldIsRefused(t *testing.T) {
	const format = "start,kW,%s|@ 17:00,1,%s|@ 18:00,2,%s|@ 19:00,,Rejected"
	for cells, isRefused := range map[[3]string]bool{
		{"Status", "Accepted", "Rejected"}:         true,
		{"Status", "CANCELLED", "CANCELLED"}:       true,
		{"Order status", "Filled", "Open"}:         true,
		{"Result", "Not awarded", "Not awarded"}:   true,
		{"Status", "A", "R"}:                       true,
		{"Note", "", "Cancelled by the trader"}:    true,
		{"Bemerkung", "", "storniert"}:             true,
		{"Accepted", "Y", "N"}:                     true,
		{"is_cancelled", "false", "true"}:          true,
		{"Status", "Confirmed", "Final"}:           false,
		{"Status", "Submitted", "Submitted"}:       false,
		{"Comment", "Inactive", "Inactive"}:        false,
		{"Status", "Inactive", "Inactive"}:         true,
		{"Status", "OK", ""}:                       false,
		{"State", "Idle", "Discharging"}:           false,
		{"Cancelled", "No", ""}:                    false,
		{"Accepted", "Yes", "Yes"}:                 false,
		{"Invoice status", "Paid", "Due"}:          false,
		{"Note", "", "Replaces a cancelled trade"}: false,
	} {
		_, err := readChicagoSchedule(fmt.Sprintf(format, cells[0], cells[1], cells[2]), "")
		if isRefused {
			assert.ErrorContains(t, err, fmt.Sprintf("%q, may mean that the row is not sold", cells[0]), cells)
		} else {
			assert.NoError(t, err, cells)
		}
	}
}

func TestStatusIsIgnoredOnlyIfItCannotChangeASale(t *testing.T) {
	for text, isRefused := range map[string]bool{
		"Awarded kW,Status|@ 17:00,2,Accepted|@ 18:00,1,Partially accepted": false,
		"kW,Status|@ 17:00,2,Accepted|@ 18:00,1,Partially accepted":         true,
		"kW,Result|@ 17:00,2,120.5|@ 18:00,1,98":                            false,
		"kW,Result|@ 17:00,2,120.5|@ 18:00,1,Lost":                          true,
		"kW,Result|@ 17:00,2,1.0|@ 18:00,1,0.0":                             true,
		"kW,State|@ 17:00,2,NSW|@ 18:00,1,SA":                               false,
		"kW,Cancelled|@ 17:00,2,0.0|@ 18:00,1,None":                         false,
		"kW,Status|@ 17:00,2,Accepted|@ 18:00,0,Rejected":                   false,
		"kW,Status|@ 17:00,0,Rejected|@ 18:00,-1,Rejected":                  true,
		"kW,Status|@ 17:00,0,Won|@ 18:00,1,Lost":                            true,
	} {
		_, err := readChicagoSchedule("start,"+text, "")
		if isRefused {
			assert.ErrorContains(t, err, "may mean that the row is not sold", text)
		} else {
			assert.NoError(t, err, text)
		}
	}
}

// "Ładowanie" is Polish for "charging".
func TestScheduleWithAnUnknownWordNeedsItsColumn(t *testing.T) {
	options := Options{Location: chicagoOptions.Location, ValueColumn: "2"}
	for _, heading := range []string{
		"Ładowanie (kW)", "kW (DA+ID)", "Solar + storage kW", "Load reduction kW", "Base load kW", "Up/down kW",
		"kW to/from grid", "kW (+ = output; - = input)", "kW (+ gen / - load)", "kW (+ dis / - chg)", "Forecast kW",
		"kW,Curtailment", "kW,ID kW", "kW,Price ($/MW/h)",
	} {
		text := "time," + heading + "|@ 17:00,1,7|@ 18:00,2,7"
		if !strings.Contains(heading, ",") {
			text = strings.ReplaceAll(text, ",7", "")
		}
		assert.Contains(t, formatFirstSale(text, ""), "the file loads with\n     --schedule-column ", heading)
		assert.Equal(t, "17:00 1h0m0s 1", formatFirstSaleWith(text, options), heading)
	}
}

func TestReserveCapacityIsNotSoldAsEnergy(t *testing.T) {
	for _, text := range []string{
		"start,Regulation capacity MW|@ 17:00,1|@ 18:00,1",
		"start,aFRR positive kW|@ 17:00,1|@ 18:00,1",
		"start,product,MW|@ 17:00,Non-Spin,1|@ 18:00,Non-Spin,1",
		"start,product,MW|@ 17:00,Energy,1|@ 18:00,RegUp,1",
		"start,Comment,MW|@ 17:00,FCR award,1|@ 18:00,,1",
		"Responsive reserve schedule|start,MW|@ 17:00,1|@ 18:00,1",
		"Capacity auction results|start,MW|@ 17:00,1|@ 18:00,1",
	} {
		_, err := readChicagoSchedule(text, "")
		require.ErrorContains(t, err, "reserve capacity", text)
		assert.Empty(t, listPrintedFlags(err), text)
	}
	assert.Contains(
		t,
		formatFirstSale("start,Service,MW|@ 17:00,DCL,1|@ 18:00,DCL,1", ""),
		"not known to describe a sale",
	)
	assert.Equal(t, "17:00 1h0m0s 1", formatFirstSale("start,product,kW|@ 17:00,Energy,1|@ 18:00,H19,1", ""))
}

func TestScheduleNotesStateTheIgnoredTitleTheZoneAndTheFirstInterval(t *testing.T) {
	schedule, err := readChicagoSchedule("Schedule Moscow|Unit: kW|start,end,power|@ 17:00,@ 18:00,-1.5", "")
	require.NoError(t, err)
	assert.Equal(t, []string{
		`the title or footer in line 1, "Schedule Moscow", was ignored`,
		"the times were read in time zone America/Chicago",
		`the first interval is Thursday 15 July 2027, 17:00:00 to 18:00:00 CDT, with a charge of 1.5 kW from column "power"`,
	}, schedule.Notes)
}
