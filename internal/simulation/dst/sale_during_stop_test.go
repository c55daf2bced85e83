package dst

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// Settlement credits neither of two opposite schedules while the batteries cannot run (G1).
func TestOppositeScheduleIsRefusedDuringAStop(t *testing.T) {
	const soldPower = 500 * units.Kilowatt
	for _, purchasedPower := range []units.Watts{soldPower / 2, soldPower} {
		runSaleScript(t, 2, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
			start := r.getTime().Add(time.Minute)
			newRequest := func(id fleet.ScheduleID, power units.Watts) fleet.ScheduleRequest {
				interval := fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: power}
				request := fleet.ScheduleRequest{ID: id, Intervals: []fleet.ScheduleInterval{interval}}
				if id == 0 {
					request.Reference = fmt.Sprint(power)
				}
				return request
			}
			require.Nil(t, r.submitSchedule(newRequest(0, soldPower)))
			stop := r.saveStop(t, scopetree.Scope{})
			refusal := r.submitSchedule(newRequest(0, -purchasedPower))
			require.NotNil(t, refusal, "refusal of the purchase")
			require.Contains(t, refusal.Reason, "would fit at 0.0% of its power")
			require.Nil(t, r.submitSchedule(newRequest(1, soldPower/2)), "refusal of a smaller sale")
			r.submitChange(fleet.Change{Resume: stop})
			r.runFor(5 * time.Second)
			require.Nil(t, r.submitSchedule(newRequest(0, -purchasedPower)), "refusal after the stop")
		})
	}
}
