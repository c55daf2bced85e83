package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// placeCallBesideSilence silences the first site while it discharges 300 kW for an order. It then ends that order, and
// places a call of the same power 5 s after the start of the silence.
func (r *deliveryRun) placeCallBesideSilence(silenceSite func(), duration time.Duration) *fleet.CallRequest {
	r.setOrder(900 * units.Kilowatt)
	r.scheduleAfter(nil, 5*time.Second, silenceSite)
	r.scheduleAfter(nil, 8*time.Second, func() { r.setOrder(0) })
	r.runFor(10 * time.Second)
	call := &fleet.CallRequest{Power: 300 * units.Kilowatt, Duration: duration}
	r.submitChange(fleet.Change{PlaceCall: call})
	return call
}

func TestCallCountsASilentSiteAtItsStatement(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		call := r.placeCallBesideSilence(r.cutBothWays, time.Minute)
		metered := r.meterFor(70 * time.Second)
		require.GreaterOrEqual(t, metered, call.Power.For(call.Duration), "the call is short")
		require.Less(t, metered, call.Power.For(call.Duration+2*time.Second), "the call got the statement twice")
	})
}

// The call lacks about 15 s of its power, which is more than it may run on for.
func TestCallMakesUpForAControllerThatFrozeBeforeIt(t *testing.T) {
	for _, pause := range []time.Duration{12 * time.Second, 25 * time.Second, 45 * time.Second} {
		requireTracking(t, func(r *deliveryRun) {
			controller := r.affected[0].controller
			call := r.placeCallBesideSilence(func() {
				controller.isPaused = true
				r.scheduleAfter(nil, pause, controller.resumeEvents)
			}, time.Minute)
			metered := r.meterFor(70 * time.Second)
			require.GreaterOrEqual(t, metered, call.Power.For(call.Duration), "energy after a pause of %v", pause)
			require.Less(t, metered, call.Power.For(call.Duration+2*time.Second), "energy after a pause of %v", pause)
		})
	}
}

func TestLaterOrderMakesUpForNoneOfACallsEnergy(t *testing.T) {
	requireTracking(t, func(r *deliveryRun) {
		controller := r.affected[0].controller
		call := r.placeCallBesideSilence(func() {
			controller.isPaused = true
			r.scheduleAfter(nil, 25*time.Second, controller.resumeEvents)
		}, time.Minute)
		metered := r.meterFor(25 * time.Second)
		r.setOrder(200 * units.Kilowatt)
		metered += r.meterFor(45*time.Second) - r.order.For(45*time.Second)
		require.GreaterOrEqual(t, metered, call.Power.For(call.Duration), "the call is short")
	})
}

// The controller returns after these calls, so they cannot catch up.
func TestShortCallGetsItsEnergyBesideAControllerThatStaysFrozen(t *testing.T) {
	for _, seconds := range []time.Duration{10, 22, 31, 43} {
		requireTracking(t, func(r *deliveryRun) {
			call := r.placeCallBesideSilence(r.pauseControllers, seconds*time.Second)
			metered := r.meterFor(call.Duration + time.Second)
			require.GreaterOrEqual(t, metered, call.Power.For(call.Duration), "call of %v", call.Duration)
		})
	}
}
