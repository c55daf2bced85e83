package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForecastOfAWorkingDay(t *testing.T) {
	for _, test := range []struct {
		name string
		// changesKW are added to the daytime load on the Wednesday, Thursday and Friday of the fifth week.
		changesKW             [3]float64
		expectedKW, allowedKW float64
	}{
		{"regular week", [3]float64{}, 300, 1},
		{"after a holiday", [3]float64{0, -200, 0}, 300, 5},
		{"after one outlier", [3]float64{0, 200, 0}, 300, 10},
		{"after a lasting rise", [3]float64{200, 200, 200}, 500, 10},
		{"after a high morning", [3]float64{0, 0, 10}, 307, 2},
	} {
		for _, step := range []time.Duration{5 * time.Minute, time.Hour} {
			calendar, slotsPerHour := createCalendar(t, testStart, step, 31, nil), int(time.Hour/step)
			var history History
			for slot, interval := range calendar.Intervals[:(30*24+11)*slotsPerHour] {
				loadKW := 100.0
				if hour := interval.Start.Hour(); isWorkingDay(interval.bin/binsPerDay) && hour >= 8 && hour < 18 {
					loadKW = 300
					if day := slot/slotsPerHour/24 - 28; day >= 0 {
						loadKW += test.changesKW[day]
					}
				}
				history.Observe(calendar, slot, loadKW, 0)
			}
			horizon := calendar.Slice((30*24+11)*slotsPerHour, len(calendar.Intervals))
			plan := new(Planner).PlanSite(horizon, &history, testBattery)
			assertNear(
				t,
				test.name+", slots of "+step.String(),
				plan.Slots[3*slotsPerHour].LoadKW,
				test.expectedKW,
				test.allowedKW,
			)
		}
	}
}

// forecastAfter observes hourCount hours of getLoad, and returns the forecast for leadHours after the last.
func forecastAfter(
	t *testing.T,
	hourCount, leadHours int,
	getLoad func(day, hour int, isWorkingDay bool) float64,
) float64 {
	calendar := createCalendar(t, testStart, time.Hour, hourCount/24+2, nil)
	var history History
	for slot, interval := range calendar.Intervals[:hourCount] {
		history.Observe(calendar, slot, getLoad(slot/24, slot%24, isWorkingDay(interval.bin/binsPerDay)), 0)
	}
	var forecast forecaster
	forecast.predictLoad(&history.load, calendar.Slice(hourCount, hourCount+leadHours))
	return forecast.loadKW[leadHours-1]
}

func TestForecastFollowsTheDaysThatResembleToday(t *testing.T) {
	const monday = 26
	for _, test := range []struct {
		name string
		// isOpen says whether the building is occupied on a working day.
		isOpen     func(day int) bool
		expectedKW float64
	}{
		{"first day after two closed weeks", func(day int) bool { return day < monday-14 || day == monday }, 400},
		{"holiday", func(day int) bool { return day != monday }, 100},
	} {
		actualKW := forecastAfter(t, monday*24+10, 5, func(day, hour int, isWorkingDay bool) float64 {
			switch {
			case !isWorkingDay || !test.isOpen(day) || hour < 8 || hour >= 18:
				return 100
			case hour < 12:
				return 300
			}
			return 400
		})
		assertNear(t, test.name, actualKW, test.expectedKW, 5)
	}
}

func TestSaturdayFollowsARiseOnWorkingDays(t *testing.T) {
	const monday, saturday = 26, 31
	actualKW := forecastAfter(t, saturday*24, 15, func(day, _ int, _ bool) float64 {
		if day >= monday {
			return 310
		}
		return 300
	})
	assertNear(t, "Saturday's forecast", actualKW, 307, 2)
}

func TestClosedDaysDoNotTrainTheCorrection(t *testing.T) {
	const friday = 58
	// A working day's deviation lasts all day. A closed day's reverses at noon.
	actualKW := forecastAfter(t, friday*24+11, 3, func(day, hour int, isWorkingDay bool) float64 {
		deviationKW := float64(day%2*20 - 10)
		switch {
		case day == friday:
			return 330
		case isWorkingDay:
			return 300 + deviationKW
		case hour < 12:
			return 100 + deviationKW
		}
		return 100 - deviationKW
	})
	assertNear(t, "the afternoon's forecast", actualKW, 330, 4)
}

func TestGapsAndClockChangesKeepARegularForecast(t *testing.T) {
	location, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	getLoad := func(interval Interval) float64 {
		if hour := interval.Start.Hour(); isWorkingDay(interval.bin/binsPerDay) && hour >= 8 && hour < 18 {
			return 300
		}
		return -50
	}
	for _, month := range []time.Month{time.March, time.October} {
		calendar := createCalendar(t, time.Date(2027, month, 1, 0, 0, 0, 0, location), 5*time.Minute, 40, nil)
		var history History
		for slot, interval := range calendar.Intervals[:35*288] {
			if day := slot / 288; day < 22 || day > 24 {
				history.Observe(calendar, slot, getLoad(interval), 0)
			}
		}
		var forecast forecaster
		future := calendar.Slice(37*288+100, 38*288+100)
		forecast.predictLoad(&history.load, future)
		for slot, interval := range future.Intervals {
			require.InDelta(t, getLoad(interval), forecast.loadKW[slot], 20, interval.Start)
		}
	}
}

func TestPlansAreFiniteForAnyHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	calendar := createCalendar(t, testStart, 15*time.Minute, 80, nil)
	var sitePlanner Planner
	for trial := range 200 {
		var history History
		scaleKW, slotCount := []float64{0, 1e-3, 300, 1e9}[trial%4], random.IntN(79*96)>>random.IntN(8)
		for slot := 0; slot < slotCount; slot += 1 + random.IntN(4000)*(random.IntN(500)/499) {
			history.Observe(calendar, slot, scaleKW*(random.Float64()-0.3), 0)
		}
		horizon := calendar.Slice(slotCount, slotCount+96)
		for _, slot := range sitePlanner.PlanSite(horizon, &history, testBattery).Slots {
			require.InDelta(t, 0, slot.LoadKW, 5*scaleKW, "trial %d", trial)
			require.InDelta(t, 0, slot.setpointKW, testBattery.PowerKW+1e-6, "trial %d", trial)
			require.GreaterOrEqual(t, slot.DemandLimitKW, 0.0, "trial %d", trial)
		}
	}
}
