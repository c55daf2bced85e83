package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

func (s *simulation) sumRegisters() (energy units.WattHours) {
	for _, h := range s.sites {
		state := h.battery.ComputeState()
		energy += units.WattHours(state.DischargedWh - state.ChargedWh)
	}
	return energy
}

// runCallWithFault runs a call of one minute on 8 full batteries, and calls injectFault 10 s after its start.
// It checks the center's estimate, and returns the true energy as a fraction of the called energy.
func runCallWithFault(t *testing.T, injectFault func(*simulation)) (metered float64) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		s.regionCount = 2
		s.addSites(8)
		s.runFor(10 * time.Second)
		var ratedPower units.Watts
		for _, h := range s.sites {
			battery := h.battery.GetNameplate()
			h.injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: battery.Capacity})
			ratedPower += battery.RatedPower
		}
		s.runFor(10 * time.Second)
		request := &fleet.CallRequest{Power: ratedPower / 10, Duration: time.Minute}
		s.submitChange(fleet.Change{PlaceCall: request})
		var total, served units.WattHours
		for second := range 75 {
			if second == 10 {
				injectFault(s)
			}
			before := s.sumRegisters()
			s.runFor(time.Second)
			energy := s.sumRegisters() - before
			total, served = total+energy, served+min(energy, request.Power.For(time.Second))
		}
		// Power beyond the called one counts only as far as the call was short.
		call := s.findLeader().control.State.Calls.Find(1)
		tolerance := call.GetEnergy() / 100
		require.GreaterOrEqual(t, call.Run.GetEnergy(), served-tolerance, "the estimate is low")
		require.LessOrEqual(t, call.Run.GetEnergy(), total+tolerance, "the estimate is high")
		metered = total.KWh() / call.GetEnergy().KWh()
	})
	require.NoError(t, err)
	return metered
}

func TestCallMakesUpForFrozenControllers(t *testing.T) {
	metered := runCallWithFault(t, func(s *simulation) {
		for _, h := range s.sites[:3] {
			h.controller.isPaused = true
			s.scheduleAfter(nil, 14*time.Second, h.controller.resumeEvents)
		}
	})
	require.GreaterOrEqual(t, metered, 1.0, "the call is short")
}

func TestCallEstimateMatchesTheMetersAfterDegradedLinks(t *testing.T) {
	for _, maxDelay := range []time.Duration{8 * time.Second, 20 * time.Second} {
		runCallWithFault(t, func(s *simulation) {
			for _, h := range s.sites[:6] {
				h.degradation = degradation{
					until:           s.now.Add(40 * time.Second),
					lossProbability: 0.3,
					maxDelay:        maxDelay,
				}
			}
		})
	}
}

// The frozen controllers have stated that they go on charging, but their batteries stop before the call.
func TestCallStopsCatchingUpForChargingThatTheMetersRefute(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 10 * time.Minute}, 1, nil, func(s *simulation) {
		s.regionCount = 2
		s.addSites(8)
		s.runFor(10 * time.Second)
		var ratedPower units.Watts
		for _, h := range s.sites {
			h.setChargePercent(80)
			ratedPower += h.battery.GetNameplate().RatedPower
		}
		s.runFor(10 * time.Second)
		s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -ratedPower / 2}})
		s.runFor(5 * time.Second)
		for _, h := range s.sites[:6] {
			h.controller.isPaused = true
			s.scheduleAfter(nil, 14*time.Second, h.controller.resumeEvents)
		}
		s.runFor(9 * time.Second)
		s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: ratedPower / 20, Duration: time.Minute}})
		s.runFor(4 * time.Second)
		require.Positive(t, s.findLeader().control.State.Calls.Find(1).CatchUpPower, "in the silence")
		s.runFor(6 * time.Second)
		require.Zero(t, s.findLeader().control.State.Calls.Find(1).CatchUpPower, "after the silence")
	})
	require.NoError(t, err)
}

// The sites deliver until their leases end, which is later than any sample can stand for.
func TestCallCountsTheEnergyOfAnOutageOfTheCenter(t *testing.T) {
	for _, outage := range []time.Duration{12 * time.Second, 17 * time.Second, 19 * time.Second, 25 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			metered := runCallWithFault(t, func(s *simulation) {
				for _, v := range s.voters {
					s.stopNode(v.node, true)
					s.scheduleAfter(nil, outage, func() { s.startNode(v) })
				}
			})
			require.Less(t, metered, 1.03, "the call ran on with its energy")
		})
	}
}

// The earlier leader has counted the frozen controllers at their statements.
func TestNewLeaderMakesUpForFrozenControllers(t *testing.T) {
	metered := runCallWithFault(t, func(s *simulation) {
		for _, h := range s.sites[:3] {
			h.controller.isPaused = true
			s.scheduleAfter(nil, 14*time.Second, h.controller.resumeEvents)
		}
		s.scheduleAfter(nil, 13*time.Second, func() {
			leader := s.findLeader()
			s.stopNode(leader, false)
			s.startNode(leader.voter)
		})
	})
	require.GreaterOrEqual(t, metered, 1.0, "the call is short")
}

// The new leader's first sample has only the power of the longer call, and stands for the whole outage.
func TestCallKeepsItsEnergyIfAnotherEndsInAnOutage(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder, r := s.startTracking(), startDeliveryRun(s)
		power := r.order / 2
		r.setOrder(0)
		for _, duration := range []time.Duration{40 * time.Second, 12 * time.Second} {
			s.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: duration}})
		}
		metered := s.meterFor(10 * time.Second)
		r.stopVoters(r.voters, false)
		metered += s.meterFor(40 * time.Second)
		require.GreaterOrEqual(t, metered, power.For(52*time.Second), "the calls are short")
		require.Less(t, metered, power.For(55*time.Second), "a call ran on with its energy")
		recorder.checkTracking()
	})
	require.NoError(t, err)
}

// measureExcessWithDrift returns the energy that a call gets beyond the called one, as a time at its power. The voters'
// monotonic clocks run at each of drifts for 15 minutes, and the leader changes in between.
func measureExcessWithDrift(t *testing.T, drifts ...float64) time.Duration {
	const phase = 15 * time.Minute
	call := &fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Duration(len(drifts)) * phase}
	var metered units.WattHours
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		setDrift := func(drift float64) {
			for _, v := range s.voters {
				v.node.origin -= units.Instant(float64(s.now) * (drift - v.node.drift))
				v.node.drift, v.wallOffset = drift, 0
			}
		}
		setDrift(drifts[0])
		startSaleRun(s, 2, func(*siteHost, *siteconfig.Battery) {})
		s.submitChange(fleet.Change{PlaceCall: call})
		for _, drift := range drifts[1:] {
			metered += s.meterFor(phase)
			setDrift(drift)
			s.stopNode(s.findLeader(), false)
		}
		metered += s.meterFor(phase + time.Minute)
	})
	require.NoError(t, err)
	return time.Duration(float64(metered)/float64(call.Power)*float64(time.Hour)) - call.Duration
}

// Calendar time follows the wall clocks, so it runs slower than the leader's monotonic clock.
func TestCallEndsOnTimeWhileTheLeadersClockRunsFast(t *testing.T) {
	require.InDelta(t, 0.8, measureExcessWithDrift(t, maxDrift).Seconds(), 0.8, "seconds beyond the call")
}

// Calendar time follows the first leader's slow clock, and then makes up for that.
func TestCallKeepsTheEnergyOfASlowLeadersClock(t *testing.T) {
	require.InDelta(t, 0.8, measureExcessWithDrift(t, -maxDrift, maxDrift).Seconds(), 0.8, "seconds beyond the call")
}
