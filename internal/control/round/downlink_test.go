package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// downlinkReportTime is the time for which a site goes on reporting after the loss of its downlink.
const downlinkReportTime = 4 * time.Second

// runDownlinkCut cuts the downlink of the first region, and places an order for power after orderDelay. It returns the
// last time after that order, within 12 s, at which the sites' power is off by over 1%.
func runDownlinkCut(t *testing.T, initial, power units.Watts, orderDelay time.Duration) (offTargetTime time.Duration) {
	f := newStaggeredFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: initial}}, "")
	for index := range f.sites {
		f.sites[index].status.IsRampless = true
	}
	f.advanceTime(2 * lease.ReportInterval)
	cutAt := f.now
	for index := range cutRegionSize {
		f.sites[index].downlinkCutAt = cutAt
	}
	f.advanceTime(orderDelay)
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}})
	for elapsed := testStep; elapsed <= 12*time.Second; elapsed += testStep {
		f.setCut(cutRegionSize, f.now.Sub(cutAt) >= downlinkReportTime)
		f.advanceTime(testStep)
		var actual units.Watts
		for index := range f.sites {
			actual += f.sites[index].status.Power
		}
		if (actual - power).Abs() > power/100 {
			offTargetTime = elapsed
		}
	}
	return offTargetTime
}

func TestCorrectionsAvoidARegionThatLostAnEnvelope(t *testing.T) {
	offTargetTime := runDownlinkCut(t, 0, 4*units.Megawatt, 500*time.Millisecond)
	require.Less(t, offTargetTime, time.Second, "time off target")
}

func TestEnvelopeAfterADownlinkCutIsNotCounted(t *testing.T) {
	offTargetTime := runDownlinkCut(t, 12*units.Megawatt, 11*units.Megawatt, downlinkReportTime-400*time.Millisecond)
	require.Less(t, offTargetTime, time.Second, "time off target")
}
