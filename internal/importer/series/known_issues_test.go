package series

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/platform/expectedfailure"
)

// The heading is Polish for "charging".
func TestKnownIssueDirectionNamedInAnotherLanguageIsIgnored(t *testing.T) {
	schedule, err := readChicagoSchedule("time,Ładowanie (kW)|@ 17:00,1|@ 18:00,2", "")
	expectedfailure.Run(t, "sold as a discharge", func(t require.TestingT) {
		require.False(t, err == nil && schedule.Sales[0].PowerKW > 0, "sold as a discharge")
	})
}

func TestKnownIssueZoneNamedOnlyByItsCityIsIgnored(t *testing.T) {
	_, err := readChicagoSchedule("Schedule Moscow|time,kW|@ 17:00,1|@ 18:00,2", "")
	expectedfailure.Run(t, "sold in Chicago's time", func(t require.TestingT) {
		require.Error(t, err, "sold in Chicago's time")
	})
}

func TestKnownIssueUnrelatedStartInUTCReplacesALocalStart(t *testing.T) {
	schedule, err := readChicagoSchedule(
		"Delivery start,Auction start (UTC),kW|@ 17:00,@ 10:00,1|@ 18:00,@ 11:00,2",
		"",
	)
	expectedfailure.Run(t, "sold at the auction's time", func(t require.TestingT) {
		require.True(t, err != nil || schedule.Sales[0].Start.Hour() == 17, "sold at the auction's time")
	})
}

// "SBP" is the system buy price, an imbalance price.
func TestKnownIssueDayAheadPriceIsReadAsRealTimeBesideAnAbbreviation(t *testing.T) {
	text := expandTimes("utc,Day-ahead price (£/MWh),SBP (£/MWh)|@0,50,90|@1,51,91")
	file, err := ReadPrices(strings.NewReader(text), Options{IsRealTime: true})
	expectedfailure.Run(t, "day-ahead price was read", func(t require.TestingT) {
		require.False(t, err == nil && file.Values[0] == 50, "day-ahead price was read")
	})
}

func TestKnownIssueUnambiguousLayoutsAreRefused(t *testing.T) {
	const priceRows = "|@0,50,2000|@1,51,2000"
	for text, options := range map[string]Options{
		"utc,Price (EUR/MWh),day_ahead_volume_mwh" + priceRows:     {},
		"utc,Price (EUR/MWh),Day-ahead volume MWh" + priceRows:     {},
		"utc,Spot price (AUD/MWh),Price cap (AUD/MWh)" + priceRows: {IsRealTime: true},
		"Timestamp (UTC),Price (EUR/MWh),Delivery hour ending|2026-01-01T10:00:00Z,50,2026-01-01T06:00:00|" +
			"2026-01-01T11:00:00Z,51,2026-01-01T07:00:00": {Location: mustLoadLocation("America/Panama")},
	} {
		_, err := ReadPrices(strings.NewReader(expandTimes(text)), options)
		expectedfailure.Run(t, "refused prices", func(t require.TestingT) { require.NoError(t, err, "refused prices") })
	}
	for header, cells := range map[string]string{
		"Consumption time,Interval kWh,Date": "",
		"Consumption time,kWh,Date,Weekend":  ",no",
		"recorded_at,kWh,date,tariff_period": ",peak",
	} {
		text := header + "\n2026-01-01T10:00:00Z,10,2026-01-01" + cells + "\n2026-01-01T11:00:00Z,10,2026-01-01" + cells
		_, err := ReadLoad(strings.NewReader(text), LoadOptions{})
		expectedfailure.Run(t, "refused load", func(t require.TestingT) { require.NoError(t, err, "refused load") })
	}
}

// The clock changes from 01:00 to 00:00 after the last row, so its end has a second meaning an hour later.
func TestKnownIssueLastPriceBeforeAClockChangeAtMidnightIsOmitted(t *testing.T) {
	const text = "End,LMP\n2026-10-24 22:00,1\n2026-10-24 23:00,2\n2026-10-25 00:00,3"
	file, err := ReadPrices(strings.NewReader(text), Options{Location: mustLoadLocation("Atlantic/Azores")})
	require.NoError(t, err)
	expectedfailure.Run(t, "saved prices", func(t require.TestingT) {
		require.Equal(t, []float64{1, 2, 3}, file.Values, "saved prices")
	})
}

func TestKnownIssueQualityOfAnotherColumnVoidsAValidZero(t *testing.T) {
	text := expandTimes("time,kW,Quality,kVAr,Quality|@0,4,Valid,1,Valid|@1,0,Valid,,Missing|@2,8,Valid,1,Valid")
	file, err := ReadLoad(strings.NewReader(text), LoadOptions{})
	require.NoError(t, err)
	expectedfailure.Run(
		t,
		"load",
		func(t require.TestingT) { require.Equal(t, []float64{4, 0, 8}, file.Values, "load") },
	)
}

func TestKnownIssueZoneAfterAnEmptyRegionIsIgnored(t *testing.T) {
	text := expandTimes("region,start (UTC),MW,zone|,@0,1,north|,@1,1,north")
	schedule, err := ReadSchedule(strings.NewReader(text), Options{})
	require.NoError(t, err)
	expectedfailure.Run(t, "scopes", func(t require.TestingT) {
		require.Contains(t, []string{schedule.Scope, schedule.FallbackScope}, "north", "scopes")
	})
}
