package dst

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// plannedCall is a call that starts delay after the freeze of a frozenSiteScript.
type plannedCall struct {
	delay, duration time.Duration
	power           units.Watts
}

// frozenSiteScript freezes one of three controllers under an order, which the first call replaces. Its durations count
// from that freeze.
type frozenSiteScript struct {
	orderPower  units.Watts
	calls       []plannedCall
	returnDelay time.Duration
	// leaderStopDelay is zero if the leader stays.
	leaderStopDelay time.Duration
	// restartsVoters stops all voters instead of the leader.
	restartsVoters bool
}

// measureCalls returns the true energy of each call as a fraction of the called one. The active calls share the fleet's
// discharge by their power.
func (script frozenSiteScript) measureCalls(t *testing.T) []float64 {
	fractions := make([]float64, len(script.calls))
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		s.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: script.orderPower, Duration: 2 * time.Minute}},
		)
		s.runFor(5 * time.Second)
		frozen, run := s.sites[0].controller, &deliveryRun{simulation: s}
		frozen.isPaused = true
		s.scheduleAfter(nil, script.returnDelay, frozen.resumeEvents)
		s.scheduleAfter(nil, script.calls[0].delay, func() { s.submitChange(fleet.Change{CancelOrder: 1}) })
		for _, call := range script.calls {
			request := &fleet.CallRequest{Power: call.power, Duration: call.duration}
			s.scheduleAfter(nil, call.delay, func() { s.submitChange(fleet.Change{PlaceCall: request}) })
		}
		var active fleet.CallLog
		for step := range 2 * time.Minute / trackingInterval {
			if step > 0 && step*trackingInterval == script.leaderStopDelay {
				stopped := []*voter{s.findLeader().voter}
				if script.restartsVoters {
					stopped = s.voters
				}
				run.stopVoters(stopped, false)
			}
			if leader := s.findLeader(); leader != nil {
				active = append(active[:0], leader.control.State.Calls.ListActive()...)
			}
			var power units.Watts
			for _, h := range s.sites {
				power += h.battery.ComputeState().Power
			}
			for _, call := range active {
				part := float64(call.GetPower()) / float64(active.GetActivePower())
				fractions[call.ID-1] += part * max(power, 0).KW() * trackingInterval.Hours() / call.GetEnergy().KWh()
			}
			s.runFor(trackingInterval)
		}
	})
	require.NoError(t, err)
	return fractions
}

// The site is frozen from before the first call until after the start of the second.
func TestCallGetsItsRefutedEnergyAfterAnotherStarts(t *testing.T) {
	fractions := frozenSiteScript{
		orderPower: 2400 * units.Kilowatt,
		calls: []plannedCall{
			{8 * time.Second, time.Minute, 100 * units.Kilowatt},
			{13500 * time.Millisecond, 50 * time.Second, 50 * units.Kilowatt},
		},
		returnDelay: 17 * time.Second,
	}.measureCalls(t)
	require.GreaterOrEqual(t, fractions[0], 1.0, "energy of the first call")
	require.GreaterOrEqual(t, fractions[1], 1.0, "energy of the second call")
	require.Less(t, slices.Max(fractions), 1.04, "a call got the other's energy: %v", fractions)
}

// The second call has ended the checkpoint of the first, and the leader stops before or after it has saved another.
func TestNewLeaderGivesEachCallItsRefutedEnergy(t *testing.T) {
	for _, stopDelay := range []time.Duration{13600 * time.Millisecond, 19 * time.Second} {
		fractions := frozenSiteScript{
			orderPower: 2400 * units.Kilowatt,
			calls: []plannedCall{
				{8 * time.Second, time.Minute, 900 * units.Kilowatt},
				{13500 * time.Millisecond, 50 * time.Second, 450 * units.Kilowatt},
			},
			returnDelay: 53 * time.Second, leaderStopDelay: stopDelay,
		}.measureCalls(t)
		require.GreaterOrEqual(t, slices.Min(fractions), 1.0, "energies %v with a stop after %v", fractions, stopDelay)
		require.Less(t, slices.Max(fractions), 1.04, "energies %v with a stop after %v", fractions, stopDelay)
	}
}

// The voters restart before the leader has saved a checkpoint for both calls, so no node has the site's last status.
func TestCallsGetTheirRefutedEnergyAfterARestartWithoutACheckpoint(t *testing.T) {
	fractions := frozenSiteScript{
		orderPower: 2400 * units.Kilowatt,
		calls: []plannedCall{
			{8 * time.Second, time.Minute, 900 * units.Kilowatt},
			{13500 * time.Millisecond, 50 * time.Second, 450 * units.Kilowatt},
		},
		returnDelay: 40 * time.Second, leaderStopDelay: 14200 * time.Millisecond, restartsVoters: true,
	}.measureCalls(t)
	require.GreaterOrEqual(t, slices.Min(fractions), 1.0, "energies %v", fractions)
	require.Less(t, slices.Max(fractions), 1.04, "energies %v", fractions)
}
