package position

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

func TestComputeOwnPowers(t *testing.T) {
	sale, order := newClaim(KindSchedule, fleet, 1100), newClaim(KindOrder, north, 2000)
	for name, test := range map[string]struct {
		claims              []Claim
		delivered, expected []units.Watts
	}{
		"the fleet gets what a region delivers beyond its order": {
			[]Claim{sale, newClaim(KindOrder, north, 100)}, []units.Watts{900, 300}, []units.Watts{100, 0},
		},
		"a region keeps nothing that makes up for another": {
			[]Claim{sale, order, newClaim(KindSchedule, south, 100)},
			[]units.Watts{1500, 600, 1100}, []units.Watts{1500, 100, 0},
		},
		"the fleet's sale outranks a region's order": {
			[]Claim{sale, order}, []units.Watts{860, 310}, []units.Watts{70, 0},
		},
		"the fleet's sold charge outranks a region's signal": {
			[]Claim{newClaim(KindSchedule, fleet, -500), newClaim(KindSignal, north, -400)},
			[]units.Watts{-400, -200}, []units.Watts{-100, 0},
		},
		"a region's sale keeps its power": {
			[]Claim{sale, newClaim(KindSchedule, north, 800), newClaim(KindSignal, north, 500)},
			[]units.Watts{860, 310}, []units.Watts{800, 0},
		},
		"the fleet's signal takes nothing of a region's order": {
			[]Claim{newClaim(KindSignal, fleet, 1100), order}, []units.Watts{860, 310}, []units.Watts{860, 0},
		},
		"an opposite signal reduces what the fleet's sale lacks": {
			[]Claim{sale, newClaim(KindSignal, fleet, -800), order}, []units.Watts{2000, 300}, []units.Watts{2000, 0},
		},
		"a smaller fleet order hides no shortfall of a region": {
			[]Claim{newClaim(KindOrder, fleet, 500), order}, []units.Watts{860, -360}, []units.Watts{860, 0},
		},
		"a fleet signal beside it explains at most its own power": {
			[]Claim{newClaim(KindOrder, fleet, 500), newClaim(KindSignal, fleet, -100), order},
			[]units.Watts{860, -360}, []units.Watts{960, 0},
		},
		"a displaced sale takes nothing": {
			[]Claim{sale, newClaim(KindOrder, fleet, 3000), order}, []units.Watts{860, 310}, []units.Watts{860, 0},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, ComputeOwnPowers(test.claims, scopetree.ByRegion(test.delivered)).ByZone)
		})
	}
}

func TestComputeSaleShortfalls(t *testing.T) {
	sale, regionalSale := newClaim(KindSchedule, fleet, 1000), newClaim(KindSchedule, north, 300)
	sale.ID, regionalSale.ID = 1, 2
	for name, test := range map[string]struct {
		other               Claim
		delivered, expected []units.Watts
	}{
		"both are delivered":    {regionalSale, []units.Watts{900, 400}, []units.Watts{0, 0}},
		"the fleet is short":    {regionalSale, []units.Watts{900, 300}, []units.Watts{100, 0}},
		"the region is short":   {regionalSale, []units.Watts{200, 1000}, []units.Watts{0, 100}},
		"a signal yields first": {newClaim(KindSignal, fleet, 200), []units.Watts{500, 450}, []units.Watts{50, 0}},
		"a call comes first":    {newClaim(KindCall, fleet, 200), []units.Watts{500, 450}, []units.Watts{250, 0}},
		"an order displaces it": {newClaim(KindOrder, fleet, 200), []units.Watts{0, 0}, []units.Watts{0, 0}},
	} {
		require.Equal(
			t,
			test.expected,
			ComputeSaleShortfalls([]Claim{sale, test.other}, scopetree.ByRegion(test.delivered)),
			name,
		)
	}
}

// North discharges 1400 W, of which the fleet's sale explains 500 W. South offsets the rest.
func TestRegionsSaleIsShortAlthoughAnotherRegionOffsetsItsError(t *testing.T) {
	sale, regionalSale := newClaim(KindSchedule, fleet, 500), newClaim(KindSchedule, north, -300)
	sale.ID, regionalSale.ID = 1, 2
	active := []Claim{sale, regionalSale}
	require.Equal(
		t,
		[]units.Watts{0, -300},
		ComputeSaleShortfalls(active, scopetree.ByRegion([]units.Watts{1400, -1200})),
	)
	require.Equal(t, []units.Watts{0, 0}, ComputeSaleShortfalls(active, scopetree.ByRegion([]units.Watts{200, 0})))
}

// The north delivers its sale and the fleet's purchase, while the south's order yields.
func TestOppositeSaleOfTheFleetLeavesARegionItsSaleBeforeAnotherItsOrder(t *testing.T) {
	claims := []Claim{
		newClaim(KindSchedule, fleet, -1000), newClaim(KindSchedule, north, 20), newClaim(KindOrder, south, 1200),
	}
	claims[0].ID, claims[1].ID = 1, 2
	delivered := scopetree.ByRegion([]units.Watts{-980, 0})
	require.Equal(t, []units.Watts{20, 0}, ComputeSettledPowers(claims, delivered).ByZone)
	require.Equal(t, []units.Watts{0, 0, 0}, ComputeSaleShortfalls(claims, delivered))
	require.Equal(t, []units.Watts{-526, 546}, ComputeOwnPowers(claims, delivered).ByZone, "cluster version 5")
}
