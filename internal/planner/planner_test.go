package planner

import (
	"math"
	"testing"
	"time"
)

var testBattery = Battery{CapacityKWh: 400, FloorKWh: 100, ChargeKWh: 400, PowerKW: 100, Efficiency: 0.95, WearPerKWh: 0.02}

func assertNear(t testing.TB, name string, actual, expected, allowed float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= allowed) {
		t.Errorf("%s: expected %g within %g, actual %g", name, expected, allowed, actual)
	}
}

func TestDischargeFallsInTheSlotOfAPriceSpike(t *testing.T) {
	start := time.Date(2027, time.July, 14, 0, 0, 0, 0, time.UTC)
	for _, step := range []time.Duration{5 * time.Minute, 15 * time.Minute, 30 * time.Minute, time.Hour} {
		spike := start.Add(17*time.Hour + step)
		calendar := NewCalendar(nil, start, step, int(24*time.Hour/step), func(slotStart time.Time) (float64, bool) {
			if slotStart.Equal(spike) {
				return 1, true
			}
			return 0.03, true
		})
		battery := testBattery
		battery.ChargeKWh = battery.FloorKWh
		for index, slot := range new(Planner).PlanSite(calendar, &History{}, battery).Slots {
			expectedKW := 0.0
			if calendar.Intervals[index].Start.Equal(spike) {
				expectedKW = battery.PowerKW
			}
			assertNear(t, "discharge at "+calendar.Intervals[index].Start.String(), max(slot.PowerKW, 0), expectedKW, 1e-6)
		}
	}
}
