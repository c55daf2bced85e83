package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestWithdrawnChangeLeavesNoStepInAnotherScope(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: units.Megawatt}}, "")
	f.assertOutcome(
		fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt, Duration: 35 * time.Second}},
		"",
	)
	// At the end of the fleet's order, the region's timetables make up for the lease of its silent site.
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 3 * units.Megawatt}}, "")
	f.setCut(1, false)
	f.advanceTime(3 * time.Second)
	var power units.Watts
	for index := range testRegionSize {
		power += f.State.Sites[index].GetSetpoint(fleet.UnixMilli(f.getTime().Wall.Add(25 * time.Second).UnixMilli()))
	}
	require.InEpsilon(t, units.Megawatt.KW(), power.KW(), 0.01)
}
