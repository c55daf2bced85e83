package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The center is down at the end of the call, so the sites have only their timetables (D2).
func TestRegionThatACallHasSuspendedChargesAfterThatCall(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		s.regionCount = 1
		s.addSites(4)
		s.runFor(10 * time.Second)
		var ratedPower units.Watts
		for _, h := range s.sites {
			h.setChargePercent(80)
			ratedPower += h.battery.GetNameplate().RatedPower
		}
		s.runFor(10 * time.Second)
		region, order := s.sites[0].definition.Region, -ratedPower/10
		s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: region, Power: ratedPower / 10}})
		s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 2 * ratedPower, Duration: 5 * time.Second}})
		s.runFor(7 * time.Second)
		call := s.findLeader().control.State.Calls.Find(1)
		require.True(t, call.SuspendsOrders)
		s.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: region, Power: order, Start: call.GetLatestEnd()}},
		)
		s.runFor(time.Second)
		for _, v := range s.voters {
			s.stopNode(v.node, true)
		}
		s.runFor(4 * time.Second)
		require.InEpsilon(t, order.For(time.Second).KWh(), s.meterFor(time.Second).KWh(), 0.01)
	})
	require.NoError(t, err)
}

// The call asks for more than the rated power, so it runs on to its latest end. A controller freezes just before that.
func TestKnownIssueFrozenControllerDischargesAfterTheLatestEndOfACall(t *testing.T) {
	const duration, responseTime = 35 * time.Second, 300 * time.Millisecond
	var metered units.WattHours
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 5 * units.Megawatt, Duration: duration}})
		s.runFor(duration + tracking.GetMaxCallOverrun(duration) - responseTime)
		s.sites[0].controller.isPaused = true
		require.Positive(t, s.meterFor(2*responseTime), "the call runs on")
		metered = s.meterFor(10 * time.Second)
		s.sites[0].controller.resumeEvents()
	})
	require.NoError(t, err)
	expectedfailure.Run(t, "energy after the latest end", func(t require.TestingT) {
		require.Zero(t, metered, "energy after the latest end")
	})
}
