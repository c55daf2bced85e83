package round

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRaiseThatCannotReachASiteDoesNotChangeItsPredictedPower(t *testing.T) {
	const power = 2 * units.Megawatt
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
	f.setCut(2, true)
	f.advanceTime(3 * time.Second)
	f.assertOutcome(newReserveChange(95, "site-0", "site-1"), "")
	f.advanceTime(time.Second)
	f.assertPower(len(f.sites), power)
}

func TestSlowSiteChangesItsPowerOnlyIfTheOthersAreExhausted(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].roundTrip = 3 * time.Second
	f.advanceTime(3 * time.Second)
	for _, test := range []struct{ order, expected units.Watts }{
		{units.Megawatt, 0}, {8 * units.Megawatt, testRatedPower},
	} {
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: test.order}}, "")
		f.assertPower(len(f.sites), test.order)
		f.assertPower(1, test.expected)
	}
}
