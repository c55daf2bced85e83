package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The first region sells the power that the fleet has bought. It can deliver both at rest, unless its battery fails.
func TestOtherRegionsKeepTheFleetScheduleBesideAFailedRegion(t *testing.T) {
	const soldPower = 300 * units.Kilowatt
	for name, test := range map[string]struct {
		isFailed   bool
		faultDelay time.Duration
		expected   units.Watts
	}{
		"failure before the start": {true, 0, -soldPower},
		"failure after the start":  {true, 25 * time.Second, -soldPower},
		"cut":                      {false, 25 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
				recorder, first := r.startTracking(), r.sites[0]
				start := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()).Add(20 * time.Second)
				for index, region := range []string{first.definition.Region, ""} {
					power := units.Watts(1-2*index) * soldPower
					require.Nil(t, r.submitSchedule(fleet.ScheduleRequest{
						Reference: "sale" + region, Region: region,
						Intervals: []fleet.ScheduleInterval{{Start: start, End: start.Add(time.Minute), Power: power}},
					}))
				}
				r.runFor(test.faultDelay)
				if test.isFailed {
					first.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionFail})
				} else {
					(&deliveryRun{simulation: r.simulation, affected: r.sites[:1]}).cutBothWays()
				}
				r.runFor(35*time.Second - test.faultDelay)
				var power units.Watts
				for _, h := range r.sites {
					power += h.battery.ComputeState().Power
				}
				require.InDelta(t, test.expected.KW(), power.KW(), 3, "power of the fleet")
				recorder.checkTracking()
			})
		})
	}
}
