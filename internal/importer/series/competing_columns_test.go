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
