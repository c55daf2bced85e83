package planner

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/importer/series"
)

// getSeasonalLoad returns 100 kW, and 10 kW more for each month of the year in the working hours.
func getSeasonalLoad(localTime time.Time) float64 {
	if isWorkingDay(getBin(localTime)/binsPerDay) && localTime.Hour() >= 8 && localTime.Hour() < 18 {
		return 100 + 10*float64(localTime.Month())
	}
	return 100
}

func createSeasonalLoad(start, end time.Time) series.Series {
	loadKW := series.Series{Start: start, Step: 15 * time.Minute}
	for loadKW.End().Before(end) {
		loadKW.Values = append(loadKW.Values, getSeasonalLoad(loadKW.End()))
	}
	return loadKW
}

func TestImportedHistoryPredictsTheFirstDay(t *testing.T) {
	now := time.Date(2027, time.July, 23, 12, 0, 0, 0, time.FixedZone("India", 330*60))
	for name, test := range map[string]struct{ fileEnd, expectedEnd time.Time }{
		"file that extends into the future": {now.AddDate(0, 3, 0), now},
		"file that ended two days ago":      {now.AddDate(0, 0, -2), now.AddDate(0, 0, -2)},
		"file that ended in winter":         {now.AddDate(0, -6, 0), now.AddDate(-1, 0, 0)},
	} {
		past, err := SummarizeLoad(createSeasonalLoad(now.AddDate(0, -18, 0), test.fileEnd), now, 15*time.Minute)
		require.NoError(t, err)
		require.WithinDuration(t, test.expectedEnd, past.End, 12*time.Hour, name)
		require.Equal(t, []float64{210, 220}, past.ListPeaksKW(now.AddDate(0, -6, 0), 2), name)
		require.NotContains(t, past.MonthPeaks, "2027-08", name)

		var history History
		history.ImportPast(past, now)
		calendar := createCalendar(t, now, 15*time.Minute, 1, nil)
		for index, slot := range new(Planner).PlanSite(calendar, &history, testBattery).Slots {
			expectedKW := getSeasonalLoad(calendar.Intervals[index].Start)
			require.InDelta(t, expectedKW, slot.LoadKW, 8, "%s, slot %d", name, index)
		}
	}
	_, err := SummarizeLoad(createSeasonalLoad(now.AddDate(0, 0, -6), now.AddDate(0, 1, 0)), now, time.Hour)
	require.ErrorContains(t, err, "less than a week of load before 2027-07-23")
}

func TestImportedPeakIsTheMeanOfAnAlignedDemandWindow(t *testing.T) {
	loadKW := series.Series{
		Start:  testStart.Add(15 * time.Minute),
		Step:   15 * time.Minute,
		Values: make([]float64, 800),
	}
	loadKW.Values[2], loadKW.Values[3] = 100, 100 // From 00:45 to 01:15.
	for window, expectedKW := range map[time.Duration]float64{15 * time.Minute: 100, 30 * time.Minute: 50} {
		past, err := SummarizeLoad(loadKW, loadKW.End(), window)
		require.NoError(t, err)
		require.Equal(t, expectedKW, past.MonthPeaks["2027-07"].KW())
	}
}

func TestPlanUnderARatchet(t *testing.T) {
	rate, err := tariff.Parse(
		[]byte(`{"energyratestructure": [[{"rate": 0.1}]], "flatdemandstructure": [[{"rate": 10}]],
		"lookbackpercent": 0.8, "lookbackrange": 11}`),
		"",
	)
	require.NoError(t, err)
	planDay := func(earlierPeaksKW, loadKW []float64) *Plan {
		var history History
		history.AddEarlierPeaks(testStart, earlierPeaksKW)
		calendar := NewCalendar(rate, testStart, time.Hour, 24, nil)
		return new(Planner).PlanKnownLoad(calendar, &history, testBattery, loadKW)
	}
	const shavedKW = 300 - 300*0.95/5
	assertNear(t, "limit below the ratchet's floor",
		planDay(slices.Repeat([]float64{350}, 11), createPeakLoad()).Slots[17].DemandLimitKW, 0.8*350, 0.01)

	// A charge of 15 per kW from 21:00 pays more for each kWh than this month's flat charge, but less than the year's.
	rate.Demand = []tariff.Tiers{{{Max: math.Inf(1)}}, {{Max: math.Inf(1), Rate: 15}}}
	copy(rate.DemandSchedule.Weekday[testStart.Month()-1][21:], []uint8{1, 1, 1})
	assertNear(t, "limit that sets the floor", planDay(nil, createPeakLoad()).Slots[17].DemandLimitKW, shavedKW, 0.01)
	rate.Ratchets = nil
	assertNear(t, "limit without the ratchet", planDay(nil, createPeakLoad()).Slots[17].DemandLimitKW, 300, 0.01)
}
