package round

import (
	"testing"
	"time"

	"zephra.example/zephra/internal/fleet"
	"zephra.example/zephra/internal/units"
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
