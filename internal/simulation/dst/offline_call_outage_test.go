package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
)

// meterCallAcrossOutage returns the delivered fraction of an announced offline call of 70 s. All voters are down for
// 45 s, from outageOffset after the call's start.
func meterCallAcrossOutage(t *testing.T, outageOffset time.Duration) (fraction float64) {
	const notice, outage, duration = time.Minute, 45 * time.Second, 70 * time.Second
	runOffline(t, 0, func(r *offlineRun) {
		r.removePlans()
		r.saveChange(t, fleet.Change{PlaceCall: &fleet.CallRequest{
			Power: r.power, Start: r.getCalendar().Add(notice), Duration: duration, OfflineDuration: offlineDuration,
		}})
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
	require.InDelta(t, 1, meterCallAcrossOutage(t, 10*time.Second), 0.02, "delivered fraction")
}

// The new leader inherits no fleet.CallCheckpoint, so it counts no energy for the outage and extends the call.
func TestKnownIssueOfflineCallCountsAnOutageBeforeItsFirstCheckpoint(t *testing.T) {
	fraction := meterCallAcrossOutage(t, -5*time.Second)
	require.Greater(t, fraction, 0.98, "delivered fraction")
	expectedfailure.Run(t, "delivered fraction", func(t require.TestingT) {
		require.InDelta(t, 1, fraction, 0.02, "delivered fraction")
	})
}
