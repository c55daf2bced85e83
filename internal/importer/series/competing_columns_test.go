package series

import (
	"fmt"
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
		"Delivery start,Auction start (UTC)",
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

func TestOfTwoPriceColumnsOnlyThatOfTheRequestedMarketIsRead(t *testing.T) {
	const refused = 0
	for header, expected := range map[string][2]float64{ // The first day-ahead price, and the first real-time price.
		"Day-ahead price ($/MWh),Real-time price ($/MWh)":  {50, 200},
		"Spot price ($/MWh),Imbalance price ($/MWh)":       {50, 200},
		"Day-ahead price (£/MWh),SBP (£/MWh)":              {50, 200},
		"Day-ahead price ($/MWh),System Buy Price ($/MWh)": {50, 200},
		"Price ($/MWh),RT ($/MWh)":                         {refused, 200},
		"total_lmp_rt,da_price_per_mwh":                    {200, 50},
		"Day-ahead price ($/MWh),Price ($/MWh)":            {50, refused},
		"Day-ahead price ($/MWh),Regulating price ($/MWh)": {refused, refused},
		"Day-ahead price ($/MWh),RTLMP":                    {refused, refused},
		"Price ($/MWh),ID price ($/MWh)":                   {refused, refused},
	} {
		for index, expectedPrice := range expected {
			text := expandTimes("utc," + header + "|@0,50,200|@1,51,201")
			file, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: index == 1})
			if expectedPrice == refused {
				assert.ErrorContains(t, err, "set --price-column", header)
			} else if assert.NoError(t, err, header) {
				assert.Equal(t, []float64{expectedPrice, expectedPrice + 1}, file.Values, header)
			}
		}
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
		"day_ahead_volume_mwh": false, "Day-ahead volume MWh": false, "Price cap (EUR/MWh)": true,
	} {
		text := expandTimes("utc,Price (EUR/MWh)," + heading + "|@0,50,200|@1,51,201")
		file, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: isRealTime})
		assert.NoError(t, err, heading)
		assert.Equal(t, []float64{50, 51}, file.Values, heading)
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
	assert.Equal(t, []string{"DE-LU", "north"}, schedule.Scopes)
	_, err = readChicagoSchedule(text+"south,2", "")
	assert.ErrorContains(t, err, "one scope")
}

func TestScopeAfterAnEmptyRegionIsReturned(t *testing.T) {
	schedule, err := readChicagoSchedule("region,start,MW,zone|,@ 17:00,1,north|,@ 18:00,1,north", "")
	require.NoError(t, err)
	assert.Equal(t, []string{"north"}, schedule.Scopes)
}

func TestTimeColumnOfAScheduleIsSelectedByItsOption(t *testing.T) {
	const text = "Delivery start,Auction start (UTC),kW|@ 17:00,@ 10:00,1|@ 18:00,@ 11:00,2"
	options := Options{Location: chicagoOptions.Location, TimeColumn: "Delivery start"}
	assert.Equal(t, "17:00 1h0m0s 1", formatFirstSaleWith(text, options))
}

func TestColumnThatAgreesWithTheTimesNeedsNoOption(t *testing.T) {
	const prices = "Timestamp (UTC),Price (EUR/MWh),Delivery hour ending\n2026-01-01T10:00:00Z,50,2026-01-01T06:00:00\n" +
		"2026-01-01T11:00:00Z,51,2026-01-01T07:00:00"
	file, err := ReadPrices(strings.NewReader(prices), Options{Location: mustLoadLocation("America/Panama")})
	require.NoError(t, err)
	assert.Equal(t, "10:00 [50 51]", fmt.Sprint(file.Start.UTC().Format("15:04 "), file.Values))
	for header, cells := range map[string]string{
		"Consumption time,Interval kWh,Date": "",
		"Consumption time,kWh,Date,Weekend":  ",no",
		"recorded_at,kWh,date,tariff_period": ",peak",
	} {
		text := header + "\n2026-01-01T10:00:00Z,10,2026-01-01" + cells + "\n2026-01-01T11:00:00Z,10,2026-01-01" + cells
		file, err := ReadLoad(strings.NewReader(text), LoadOptions{})
		require.NoError(t, err, header)
		assert.Equal(t, "10:00 [10 10]", fmt.Sprint(file.Start.UTC().Format("15:04 "), file.Values), header)
	}
}
