package planner

import (
	"testing"
	"time"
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
				if hour := interval.Start.Hour(); dayTypes[interval.weekday] == 1 && hour >= 8 && hour < 18 {
					loadKW = 300
					if day := slot/slotsPerHour/24 - 28; day >= 0 {
						loadKW += test.changesKW[day]
					}
				}
				history.Observe(calendar, slot, loadKW, 0)
			}
			plan := new(Planner).PlanSite(calendar.Slice((30*24+11)*slotsPerHour, len(calendar.Intervals)), &history, testBattery)
			assertNear(t, test.name+", slots of "+step.String(), plan.Slots[3*slotsPerHour].LoadKW, test.expectedKW, test.allowedKW)
		}
	}
}

// forecastAfter observes hourCount hours of getLoad, and returns the forecast for leadHours after the last.
func forecastAfter(t *testing.T, hourCount, leadHours int, getLoad func(day, hour int, isWorkingDay bool) float64) float64 {
	calendar := createCalendar(t, testStart, time.Hour, hourCount/24+2, nil)
	var history History
	for slot, interval := range calendar.Intervals[:hourCount] {
		history.Observe(calendar, slot, getLoad(slot/24, slot%24, dayTypes[interval.weekday] == 1), 0)
	}
	loadKW, _ := history.forecaster.predictLoad(&calendar.Intervals[hourCount-1+leadHours])
	return loadKW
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
