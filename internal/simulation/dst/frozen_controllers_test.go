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

// runCallAfterSilence silences 30% of a discharging fleet, lowers its order, and places a call of 10 s. It returns the
// metered energy as a fraction of the called energy.
func runCallAfterSilence(t *testing.T, silenceSites func(*stepRun)) (fraction float64) {
	t.Helper()
	runSteps(t, 0, func(r *stepRun) {
		silenceSites(r)
		r.runFor(2 * time.Second)
		r.setOrder(r.ratedPower / 1000)
		r.runFor(4 * time.Second)
		request, before := &fleet.CallRequest{Power: r.ratedPower / 8, Duration: 10 * time.Second}, r.sumRegisters()
		r.submitChange(fleet.Change{PlaceCall: request})
		r.runFor(request.Duration + time.Second)
		fraction = (r.sumRegisters() - before).KWh() / request.Power.For(request.Duration).KWh()
	})
	return fraction
}

func TestShortCallDoesNotCountOnControllersThatFrozeBeforeIt(t *testing.T) {
	fraction := runCallAfterSilence(t, func(r *stepRun) {
		for _, h := range r.affected {
			h.controller.isPaused = true
			r.scheduleAfter(nil, 25*time.Second, h.controller.resumeEvents)
		}
	})
	require.GreaterOrEqual(t, fraction, 1.0)
}

// restartController stops the controller of h without closing its connection. It starts another after downtime, and
// returns the time that this one takes to apply its first envelope.
func (s *simulation) restartController(h *siteHost, downtime time.Duration) time.Duration {
	h.controller.isStopped = true
	s.runFor(downtime)
	h.startController()
	startedAt := s.now
	for h.controller.envelope == nil && s.now.Sub(startedAt) < leaseDuration {
		s.runFor(time.Millisecond)
	}
	return s.now.Sub(startedAt)
}

// The node has sent orders to the stopped controller. Its successor owes no acknowledgement of those.
func TestRestartedControllerIsLeasedDespiteUnansweredEnvelopes(t *testing.T) {
	configure := func(h *siteHost, _ *siteconfig.Battery) { h.latency = 40 * time.Millisecond }
	for downtime := time.Duration(0); downtime <= time.Second; downtime += 100 * time.Millisecond {
		runSaleScript(t, 3, configure, func(run *marketRun) {
			r := &deliveryRun{simulation: run.simulation}
			for _, h := range slices.Repeat(run.sites, 2) { // Some return to the node of their predecessors.
				for step := range 8 {
					power := units.Watts(1000+50*step) * units.Kilowatt
					r.scheduleAfter(nil, time.Duration(step)*200*time.Millisecond, func() { r.setOrder(power) })
				}
				require.Less(t, r.restartController(h, downtime), time.Second, "time to a lease after %v", downtime)
				r.runFor(5 * time.Second)
			}
		})
	}
}

// The leader has saved the statement of the stopped controller as the site's setpoints, and counts the new one at zero.
func TestRestartedControllerDoesNotGetThePowerThatItsPredecessorStated(t *testing.T) {
	var setpoint units.Watts
	runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(run *marketRun) {
		r, h := &deliveryRun{simulation: run.simulation}, run.sites[0]
		r.setOrder(900 * units.Kilowatt)
		r.runFor(5 * time.Second)
		require.Less(t, r.restartController(h, 6*time.Second), leaseDuration)
		setpoint = h.controller.envelope.Setpoint
	})
	require.Zero(t, setpoint, "first setpoint")
}
