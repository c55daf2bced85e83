package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The new leader has no register that it could compare with the saved ones.
func TestCallRunsOnWithinItsLimitAfterMetersResetInAnOutage(t *testing.T) {
	var excessTime time.Duration
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		r := startDeliveryRun(s)
		power := r.order
		r.setOrder(0)
		s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: time.Minute}})
		metered := s.meterFor(10 * time.Second)
		for _, v := range s.voters {
			s.stopNode(v.node, true)
			s.scheduleAfter(nil, 20*time.Second, func() { s.startNode(v) })
		}
		for _, h := range s.sites {
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionResetMeter})
		}
		metered += s.meterFor(35 * time.Second)
		view := s.findLeader().control.GetPresentView()
		forecast, recorded := view.ForecastCalls()[1], view.State.Calls.Find(1).Run.GetEnergy()
		require.Zero(t, forecast.Shortfall, "least shortfall")
		require.InDelta(t, metered.KWh(), (recorded + forecast.Uncertainty).KWh(), power.For(2*time.Second).KWh())
		metered += s.meterFor(25 * time.Second)
		excessTime = time.Duration(float64(metered)/float64(power)*float64(time.Hour)) - time.Minute
	})
	require.NoError(t, err)
	require.Positive(t, excessTime)
	require.LessOrEqual(t, excessTime, tracking.GetMaxCallOverrun(time.Minute)+200*time.Millisecond)
}

// The leases end during the outage, and the registers show by how much the call is short.
func TestShortfallAfterAnOutageIsCertainOnceTheRegistersAreRead(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		r := startDeliveryRun(s)
		call := &fleet.CallRequest{Power: r.order, Duration: 2 * time.Minute}
		r.setOrder(0)
		s.submitChange(fleet.Change{PlaceCall: call})
		metered := s.meterFor(10 * time.Second)
		for _, v := range s.voters {
			s.stopNode(v.node, true)
			s.scheduleAfter(nil, 55*time.Second, func() { s.startNode(v) })
		}
		metered += s.meterFor(80 * time.Second)
		forecast := s.findLeader().control.GetPresentView().ForecastCalls()[1]
		metered += s.meterFor(time.Minute)
		require.Zero(t, forecast.Uncertainty)
		missing := call.Power.For(call.Duration) - metered
		require.InDelta(t, missing.KWh(), forecast.Shortfall.KWh(), call.Power.For(2*time.Second).KWh())
	})
	require.NoError(t, err)
}

// A silent site's charge takes power from the call. Its lease ends in an outage, so the fleet exceeds the call for some
// seconds, which makes up for that.
func TestCallCountsAnExcessInAnOutageInsteadOfCatchingUp(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -3 * units.Megawatt, Duration: time.Minute}})
		r.runFor(5 * time.Second)
		r.cutBothWays()
		r.runFor(5 * time.Second)
		call := &fleet.CallRequest{Power: 1300 * units.Kilowatt, Duration: time.Minute}
		r.submitChange(fleet.Change{PlaceCall: call})
		metered := r.meterFor(12 * time.Second)
		r.stopVoters(r.voters, true)
		metered += r.meterFor(time.Minute)
		require.GreaterOrEqual(t, metered, call.Power.For(call.Duration), "the call is short")
	})
}

// The regions' orders exceed the fleet's for some seconds. That energy is theirs (P6), so the call still catches up with
// all that a silent site's charge has taken.
func TestCallCatchesUpBesideAnExcessOfTheRegions(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		r.setOrder(-3 * units.Megawatt)
		r.runFor(5 * time.Second)
		r.cutAffectedSites(10*time.Second, 10*time.Second)
		r.runFor(3 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 1300 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(15 * time.Second)
		r.setOrder(100 * units.Kilowatt)
		for _, h := range r.sites {
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
				Region: h.definition.Region, Power: 900 * units.Kilowatt, Duration: 4 * time.Second,
			}})
		}
		r.runFor(time.Minute)
	})
}

// The call asks for more than the rated power, so it runs on to its limit.
func TestCallEndsAtItsLimitThroughALeaderCrash(t *testing.T) {
	const duration, responseTime = 35 * time.Second, 300 * time.Millisecond
	for _, delay := range []time.Duration{10 * time.Second, duration, duration + 4*time.Second} {
		requireTracking(t, func(r *deliveryRun) {
			r.scheduleAfter(nil, delay, func() { r.stopNode(r.findLeader(), true) })
			r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 5 * units.Megawatt, Duration: duration}})
			r.runFor(duration + tracking.GetMaxCallOverrun(duration) - time.Second)
			require.Positive(t, r.meterFor(time.Second+responseTime), "the call runs on")
			require.Zero(t, r.meterFor(10*time.Second), "energy after the limit")
		})
	}
}
