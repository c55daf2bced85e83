package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The group's only site is full. Its purchase fits only because it can first deliver the fleet's sale, which the other
// sites had been given.
func TestGroupMakesRoomForItsPurchaseWithAnOuterSale(t *testing.T) {
	for _, delay := range []time.Duration{0, 17 * time.Second, 24 * time.Second} {
		t.Run(fmt.Sprint("submitted after ", delay), func(t *testing.T) {
			runSaleScript(t, 4, func(h *siteHost, battery *siteconfig.Battery) {
				if h.definition.Region = "north"; h.definition.ID == "site-0" {
					h.definition.Group, battery.InitialCharge = "north/a", units.MegawattHour
				}
			}, func(r *marketRun) {
				start := r.getTime().Add(10 * time.Second)
				newInterval := func(first, end time.Duration, power units.Watts) fleet.ScheduleInterval {
					return fleet.ScheduleInterval{Start: start.Add(first), End: start.Add(end), Power: power}
				}
				const end = 40 * time.Second
				require.Nil(t, r.submitSchedule(fleet.ScheduleRequest{
					Reference: "group",
					Region:    "north/a",
					Intervals: []fleet.ScheduleInterval{newInterval(0, end, 10_000)},
				}))
				require.Nil(
					t,
					r.submitSchedule(fleet.ScheduleRequest{Reference: "fleet", Intervals: []fleet.ScheduleInterval{
						newInterval(
							0,
							end/4,
							200_000,
						),
						newInterval(end/4, end*3/4, 1_200_000),
						newInterval(end*3/4, end, 1_500_000),
					}}),
				)
				r.runFor(delay)
				request := fleet.ScheduleRequest{
					Reference: "purchase", Region: "north/a",
					Intervals: []fleet.ScheduleInterval{newInterval(end, end+saleDuration, -units.Megawatt)},
				}
				purchase := &request.Intervals[0]
				for refusal := r.submitSchedule(request); refusal != nil; refusal = r.submitSchedule(request) {
					purchase.Power = units.Watts(float64(purchase.Power) * min(refusal.Fit.Percent, 99.9) / 100)
				}
				require.Less(t, purchase.Power, -400*units.Kilowatt, "accepted power")
				fraction, _ := r.measureSale(*purchase)
				require.InDelta(t, 1, fraction, 0.01)
			})
		})
	}
}
