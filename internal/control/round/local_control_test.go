package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestOtherSitesCompensateAnInverterUnderLocalControl(t *testing.T) {
	const orderedPower = 100 * units.Kilowatt
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: orderedPower}}, "")
	for _, localPower := range []units.Watts{-testRatedPower / 2, testRatedPower, 0} {
		f.sites[0].localPower = localPower
		f.advanceTime(5 * time.Second)
		var fleetPower units.Watts
		for _, site := range f.sites {
			fleetPower += site.status.Power
		}
		require.InEpsilon(t, float64(orderedPower), float64(fleetPower), 0.02, "fleet power beside %d W", localPower)
	}
}
