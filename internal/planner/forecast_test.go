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
