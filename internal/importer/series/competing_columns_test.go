package series

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUnrelatedTimestampColumnIsRefused(t *testing.T) {
	const rows = "\n2027-01-11 10:00,2027-01-11 14:00,1\n2027-01-11 11:00,2027-01-11 15:00,2"
	const refusal = "may hold the time of the interval"
	for _, header := range []string{
		"Delivery start,Trade time (UTC)", "Delivery start,Gate closure (UTC)", "time,created_at_utc",
		"Interval end,Published (UTC)", "Published,time", "Delivery start,Timestamp (UTC)",
	} {
		_, err := ReadSchedule(strings.NewReader(header+",MW"+rows), chicagoOptions)
		assert.ErrorContains(t, err, refusal, header)
		_, err = ReadPrices(strings.NewReader(header+",Price ($/MWh)"+rows), chicagoOptions)
		assert.ErrorContains(t, err, refusal+"; set --price-time-column", header)
		_, err = ReadLoad(strings.NewReader(header+",kW"+rows), LoadOptions{Options: chicagoOptions})
		assert.ErrorContains(t, err, refusal+"; set --load-time-column", header)
	}
	options := chicagoOptions
	options.TimeColumn = "start"
	file, err := ReadPrices(strings.NewReader("start,Published (UTC),Price ($/MWh)"+rows), options)
	require.NoError(t, err)
	assert.Equal(t, 16, file.Start.UTC().Hour())
}

func TestSameTimeInTwoZonesIsRead(t *testing.T) {
	const rows = ",MW\n2027-01-11 10:00,2027-01-11 16:00,1\n2027-01-11 11:00,2027-01-11 17:00,2"
	for _, header := range []string{"start,utc", "start,Timestamp (UTC)", "Zeit,Zeit UTC", "start,start_utc"} {
		schedule, err := ReadSchedule(strings.NewReader(header+rows), chicagoOptions)
		require.NoError(t, err, header)
		assert.Equal(t, 16, schedule.Sales[0].Start.UTC().Hour(), header)
	}
}

func TestPriceColumnOfTheOtherMarketIsRefused(t *testing.T) {
	for header, isRealTimeFirst := range map[string]bool{
		"Day-ahead price ($/MWh),Real-time price ($/MWh)": false, "Spot price ($/MWh),Imbalance price ($/MWh)": false,
		"Price ($/MWh),RT ($/MWh)": false, "total_lmp_rt,da_price": true,
	} {
		text := expandTimes("utc," + header + "|@0,50,200|@1,51,201")
		_, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: !isRealTimeFirst})
		assert.ErrorContains(t, err, "set --price-column", header)
		file, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: isRealTimeFirst})
		assert.NoError(t, err, header)
		assert.Equal(t, []float64{50, 51}, file.Values, header)
	}
}

func TestStatedEndsThatFitBothDateOrdersAreRefused(t *testing.T) {
	for rows, expected := range map[string]string{
		"01/01/2027,02/01/2027,50\n02/01/2027,03/01/2027,60": "2027-03-01",
		"01/01/2027,02/01/2027,50":                           "2027-02-01",
		"01/01/2027 23:00,01/02/2027 00:00,50":               "2027-01-02",
	} {
		text := "start,end,Price ($/MWh)\n" + rows
		_, err := ReadPrices(strings.NewReader(text), Options{Location: time.UTC})
		assert.ErrorContains(t, err, "set --price-date-order", rows)
		file, err := ReadPrices(strings.NewReader(text), Options{Location: time.UTC, DateOrder: MonthFirst})
		require.NoError(t, err, rows)
		assert.Equal(t, expected, file.End().Format(time.DateOnly), rows)
	}
}

func TestVolumeOfAMarketIsNoPriceColumn(t *testing.T) {
	for heading, isRealTime := range map[string]bool{
		"Day-ahead volume (MWh)": false, "Day-ahead load forecast (MW)": false, "Net imbalance (MW)": true,
	} {
		text := expandTimes("utc,Price (EUR/MWh)," + heading + "|@0,50,200|@1,51,201")
		file, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: isRealTime})
		assert.NoError(t, err, heading)
		assert.Equal(t, []float64{50, 51}, file.Values, heading)
	}
}

func TestDayAheadPriceBesideAnotherIsNoRealTimePrice(t *testing.T) {
	for _, heading := range []string{"System Buy Price ($/MWh)", "Regulating price ($/MWh)", "RTLMP"} {
		text := expandTimes("utc,Day-ahead price ($/MWh)," + heading + "|@0,50,200|@1,51,201")
		_, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: true})
		assert.ErrorContains(t, err, "set --price-column", heading)
	}
}

func TestColumnOfDatesIsNoTimeOfALoad(t *testing.T) {
	for _, header := range []string{"Consumption time,kW,Date", "recorded_at,kW,date", "Half hour,kW,Read date"} {
		file, err := ReadLoad(strings.NewReader(expandTimes(header+"|@0,4,2025-05-20|@1,8,2025-05-20")), LoadOptions{})
		assert.NoError(t, err, header)
		assert.Equal(t, []float64{4, 8}, file.Values, header)
	}
	text := expandTimes("Published (UTC),kW,Date,Hour|@0,4,2025-05-19,1|@4,8,2025-05-19,2")
	_, err := ReadLoad(strings.NewReader(text), LoadOptions{})
	assert.ErrorContains(t, err, "--load-time-column")
}

func TestTimestampThatDiffersFromTheDeliveryTimeIsRefused(t *testing.T) {
	const rows = ",MW\n2027-01-11 16:00,2027-01-11 10:00,1\n2027-01-11 17:00,2027-01-11 11:00,2"
	for _, header := range []string{
		"Timestamp (UTC),Delivery time", "Trading time (UTC),Delivery hour", "Timestamp (UTC),Delivery start (CT)",
	} {
		_, err := ReadSchedule(strings.NewReader(header+rows), chicagoOptions)
		assert.NoError(t, err, header)
		_, err = ReadSchedule(strings.NewReader(header+strings.ReplaceAll(rows, "11 16:", "11 12:")), chicagoOptions)
		assert.ErrorContains(t, err, "may hold the time of the interval", header)
	}
}

func TestRegionColumnAfterAZoneColumnIsTheScope(t *testing.T) {
	const text = "zone,start,region,MW|DE-LU,@ 17:00,north,1|DE-LU,@ 18:00,"
	schedule, err := readChicagoSchedule(text+"north,2", "")
	require.NoError(t, err)
	assert.Equal(t, "north", schedule.Scope)
	_, err = readChicagoSchedule(text+"south,2", "")
	assert.ErrorContains(t, err, "one scope")
}
