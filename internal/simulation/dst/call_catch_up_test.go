package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// runWhileCharging runs script for three sites that charge at 1 MW each for an order.
func runWhileCharging(t *testing.T, script func(*deliveryRun)) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		startSaleRun(s, 3, func(*siteHost, *siteconfig.Battery) {})
		s.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -3 * units.Megawatt, Duration: time.Minute}})
		s.runFor(5 * time.Second)
		script(&deliveryRun{simulation: s})
	})
	require.NoError(t, err)
}

// Two silent sites charge, and the call lacks that energy. One returns, and the other is frozen, so the fleet then
// gives the call several times as much. A second call causes a checkpoint in between.
func TestNewLeaderEndsACatchUpForALackBeforeItsCheckpoint(t *testing.T) {
	const calledPower = 401 * units.Kilowatt
	var power units.Watts
	runWhileCharging(t, func(r *deliveryRun) {
		r.affected = r.sites[1:2]
		r.cutAffectedSites(6*time.Second, 6*time.Second)
		frozen := r.sites[0].controller
		frozen.isPaused = true
		r.runFor(3 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 400 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(5 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Kilowatt, Duration: 50 * time.Second}})
		r.runFor(2 * time.Second)
		r.stopVoters([]*voter{r.findLeader().voter}, false)
		require.Greater(t, r.meterFor(5*time.Second), calledPower.For(15*time.Second), "energy of the excess")
		frozen.resumeEvents()
		r.runFor(10 * time.Second)
		power = r.meterFor(10 * time.Second).Over(10 * time.Second)
	})
	require.InEpsilon(t, float64(calledPower), float64(power), 0.01, "power after the excess")
}

// Two silent sites charge, so the fleet imports at the start of a call. When they return, the samples still show that
// import for about a second, and the registers refute it. Only the part above 0 W has reached the call.
func TestCallGetsNoCreditForARefutedImport(t *testing.T) {
	for name, test := range map[string]struct {
		power         units.Watts
		cutDuration   time.Duration
		hasSecondCall bool
	}{
		"short cut":   {400 * units.Kilowatt, 6 * time.Second, false},
		"long cut":    {100 * units.Kilowatt, 17 * time.Second, false},
		"second call": {100 * units.Kilowatt, 17 * time.Second, true},
	} {
		call := &fleet.CallRequest{Power: test.power, Duration: time.Minute}
		var dischargeSum units.Watts
		runWhileCharging(t, func(r *deliveryRun) {
			r.affected = r.sites[:2]
			r.cutAffectedSites(test.cutDuration, test.cutDuration)
			r.runFor(3 * time.Second)
			r.submitChange(fleet.Change{PlaceCall: call})
			for step := range (call.Duration + 10*time.Second) / trackingInterval {
				if test.hasSecondCall && step*trackingInterval == 2*time.Second {
					r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 100, Duration: 50 * time.Second}})
				}
				var power units.Watts
				for _, h := range r.sites {
					power += h.battery.ComputeState().Power
				}
				dischargeSum += max(power, 0)
				r.runFor(trackingInterval)
			}
		})
		delivered, called := dischargeSum.For(trackingInterval), call.Power.For(call.Duration)
		require.GreaterOrEqual(t, delivered, called, "energy of the call, %s", name)
		require.Less(t, delivered, called*105/100, "energy of the call, %s", name)
	}
}

// measureCallAfterEarlierFreeze returns the power of a call after a change of the leader, as a fraction of the called one.
// A frozen site has stated a discharge that it did not deliver before that call, and the first checkpoint holds that.
func measureCallAfterEarlierFreeze(t *testing.T, returnsBeforeChange bool) (fraction float64) {
	const calledPower = 200 * units.Kilowatt
	runWhileCharging(t, func(r *deliveryRun) {
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 3 * units.Megawatt, Duration: time.Minute}})
		r.runFor(5 * time.Second)
		frozen := r.sites[0].controller
		frozen.isPaused = true
		r.runFor(30 * time.Second)
		r.submitChange(fleet.Change{CancelOrder: 2})
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: calledPower, Duration: time.Minute}})
		returnDelay := 20 * time.Second
		if returnsBeforeChange {
			returnDelay = 3 * time.Second
		}
		r.scheduleAfter(nil, returnDelay, frozen.resumeEvents)
		r.runFor(15 * time.Second)
		r.stopVoters([]*voter{r.findLeader().voter}, false)
		r.runFor(20 * time.Second)
		fraction = float64(r.meterFor(10*time.Second).Over(10*time.Second)) / float64(calledPower)
	})
	return fraction
}

func TestNewLeaderChargesACallWithNoErrorFromBeforeItsStart(t *testing.T) {
	require.InDelta(t, 1, measureCallAfterEarlierFreeze(t, true), 0.01, "power under the new leader")
}

func TestSiteThatReturnsToANewLeaderChargesACallWithNoEarlierError(t *testing.T) {
	require.InDelta(t, 1, measureCallAfterEarlierFreeze(t, false), 0.01, "power under the new leader")
}
