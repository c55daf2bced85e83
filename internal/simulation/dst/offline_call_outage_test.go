package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// meterCallAcrossOutage returns the delivered fraction of an announced offline call of 70 s. All voters are down for
// 45 s, from outageOffset after the call's start. injectFault runs when the call is announced.
func meterCallAcrossOutage(t *testing.T, outageOffset time.Duration, injectFault func(*offlineRun)) (fraction float64) {
	const notice, outage, duration = time.Minute, 45 * time.Second, 70 * time.Second
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.saveChange(t, fleet.Change{PlaceCall: &fleet.CallRequest{
			Power: r.power, Start: r.getCalendar().Add(notice), Duration: duration, OfflineDuration: offlineDuration,
		}})
		injectFault(r)
		r.scheduleAfter(nil, notice+outageOffset, func() {
			for _, v := range r.voters {
				r.stopNode(v.node, true)
				r.scheduleAfter(nil, outage, func() { r.startNode(v) })
			}
		})
		fraction = float64(r.meterFor(notice+2*duration)) / float64(r.power.For(duration))
	})
	t.Logf("delivered %.4f", fraction)
	return fraction
}

func TestOfflineCallCountsAnOutageAfterItsFirstCheckpoint(t *testing.T) {
	require.InDelta(t, 1, meterCallAcrossOutage(t, 10*time.Second, func(*offlineRun) {}), 0.02, "delivered fraction")
}

// The new leader inherits no fleet.CallCheckpoint.
func TestOfflineCallCountsAnOutageBeforeItsFirstCheckpoint(t *testing.T) {
	for _, outageOffset := range []time.Duration{-5 * time.Second, -20 * time.Second} {
		fraction := meterCallAcrossOutage(t, outageOffset, func(*offlineRun) {})
		require.InDelta(t, 1, fraction, 0.02, "delivered fraction with an outage from %s", outageOffset)
	}
}

// The parts of the affected sites end with their restart 3 s before the call, so the call must run on for them.
func TestOfflineCallCountsNoPartOfAControllerThatRestartedInTheOutage(t *testing.T) {
	fraction := meterCallAcrossOutage(t, -5*time.Second, func(r *offlineRun) {
		r.scheduleAfter(nil, 57*time.Second, func() {
			r.killControllers()
			for _, h := range r.affected {
				h.startController()
			}
		})
	})
	require.InDelta(t, 1, fraction, 0.02, "delivered fraction")
}

// A dismissed site sends no further register, so none refutes the energy at which its silence was counted.
func TestOfflineCallKeepsTheEnergyOfASiteThatWasRetiredInACut(t *testing.T) {
	const duration = 4 * time.Minute
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.saveChange(t, fleet.Change{PlaceCall: &fleet.CallRequest{
			Power: r.power, Duration: duration, OfflineDuration: offlineDuration,
		}})
		r.scheduleAfter(nil, 20*time.Second, func() { r.cutAffectedSites(90*time.Second, 90*time.Second) })
		r.scheduleAfter(nil, 80*time.Second, func() {
			for _, h := range r.affected {
				r.submitChange(fleet.Change{RetireSite: h.definition.ID})
			}
		})
		fraction := float64(r.meterFor(duration+time.Minute)) / float64(r.power.For(duration))
		require.InDelta(t, 1, fraction, 0.02, "delivered fraction")
	})
}

// All parts end before the call, and the sites return 5 s after the center. A withdrawn estimate would look like energy
// that the registers refute, which a call makes up with power.
func TestOfflineCallDoesNotExceedItsPowerAfterAnOutageAtItsStart(t *testing.T) {
	var highest, called units.Watts
	meterCallAcrossOutage(t, -5*time.Second, func(r *offlineRun) {
		called, r.affected = r.power, r.sites
		r.scheduleAfter(nil, 57*time.Second, func() {
			r.killControllers()
			r.cutAffectedSites(48*time.Second, 48*time.Second)
			for _, h := range r.sites {
				h.startController()
			}
		})
		for delay := 115 * time.Second; delay < 130*time.Second; delay += time.Second {
			r.scheduleAfter(nil, delay, func() {
				var power units.Watts
				for _, h := range r.sites {
					power += h.battery.ComputeState().Power
				}
				highest = max(highest, power)
			})
		}
	})
	require.InEpsilon(t, called.KW(), highest.KW(), 0.02, "highest power")
}

// All voters are down from 10 s to 55 s after the start of the first call.
func TestOfflineCallCountsAnOutageInWhichAnotherStarts(t *testing.T) {
	const notice, duration = time.Minute, 80 * time.Second
	for _, delay := range []time.Duration{15 * time.Second, 50 * time.Second} {
		var fraction float64
		runOffline(t, 0, func(r *offlineRun) {
			r.removePlans()
			first := fleet.CallRequest{
				Power: r.power * 3 / 4, Start: r.getCalendar().Add(notice), Duration: duration,
				OfflineDuration: offlineDuration,
			}
			second := first
			second.Power, second.Start, second.Duration = r.power/4, first.Start.Add(delay), duration-delay
			r.saveChange(t, fleet.Change{PlaceCall: &first})
			r.saveChange(t, fleet.Change{PlaceCall: &second})
			r.scheduleAfter(nil, notice+10*time.Second, func() {
				for _, v := range r.voters {
					r.stopNode(v.node, true)
					r.scheduleAfter(nil, 45*time.Second, func() { r.startNode(v) })
				}
			})
			called := first.Power.For(first.Duration) + second.Power.For(second.Duration)
			fraction = float64(r.meterFor(notice+2*duration)) / float64(called)
		})
		t.Logf("delivered %.4f", fraction)
		require.InDelta(t, 1, fraction, 0.02, "delivered fraction with a second call after %s", delay)
	}
}
