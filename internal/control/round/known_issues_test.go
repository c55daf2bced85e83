package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

func TestKnownIssueNoSiteCompensatesAnInverterUnderLocalControl(t *testing.T) {
	const orderedPower = 100 * units.Kilowatt
	f := newTestFleet(t)
	f.sites[0].localPower = -testRatedPower / 2
	f.advanceTime(3 * time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: orderedPower}}, "")
	f.advanceTime(5 * time.Second)
	var fleetPower units.Watts
	for _, site := range f.sites {
		fleetPower += site.status.Power
	}
	expectedfailure.Run(t, "fleet power", func(t require.TestingT) {
		require.InEpsilon(t, float64(orderedPower), float64(fleetPower), 0.02, "fleet power")
	})
}
