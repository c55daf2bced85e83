package position

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

var (
	node   = scopetree.NewGroup(0, 1)
	feeder = scopetree.NewGroup(node, 2)
)

func TestOrdersIncludeTheInnerTargetsAndSalesComeOnTop(t *testing.T) {
	assert.Equal(t, []dispatch.Target{
		{Region: feeder, Power: 10, Optional: 10},
		{Region: node, Power: 30, Optional: 10, OnTop: 20, AddsToRegions: true},
		{Region: 0, Power: 100, Optional: 80},
		{Region: dispatch.FleetRegion, Power: 105, Optional: 80, OnTop: 5, CallPower: 5, AddsToRegions: true},
	}, ComputeTargets([]Claim{
		{Kind: KindOrder, Scope: 0, Power: 100}, {Kind: KindCall, Scope: dispatch.FleetRegion, Power: 5},
		{Kind: KindSchedule, ID: 1, Scope: node, Power: 20}, {Kind: KindSignal, Scope: feeder, Power: 10},
	}))
}

// The powers are those of the rest of the region, the rest of the node, and the feeder.
func TestNestedScopesGetTheirOwnPower(t *testing.T) {
	orders := []Claim{{Kind: KindOrder, Scope: feeder, Power: 10}, {Kind: KindOrder, Scope: node, Power: 110}}
	sale := func(scope int) Claim { return Claim{Kind: KindSchedule, ID: 1, Scope: scope, Power: 50} }
	for name, test := range map[string]struct {
		other               Claim
		delivered, expected []units.Watts
	}{
		"the feeder carries the fleet's sale":  {sale(-1), []units.Watts{0, 100, 60}, []units.Watts{0, 100, 10}},
		"the feeder carries the region's sale": {sale(0), []units.Watts{20, 100, 40}, []units.Watts{50, 100, 10}},
		"an excess stays with the feeder":      {sale(0), []units.Watts{50, 100, 40}, []units.Watts{50, 100, 40}},
		"an order gets no excess":              {Claim{}, []units.Watts{7, 60, 40}, []units.Watts{0, 60, 40}},
		"a sale outranks the orders":           {sale(0), []units.Watts{0, 30, 0}, []units.Watts{30, 0, 0}},
	} {
		delivered := Powers{Partition: scopetree.Partition{RegionCount: 1}.Add(node, feeder), ByZone: test.delivered}
		assert.Equal(t, test.expected, ComputeSettledPowers(append(orders, test.other), delivered).ByZone, name)
	}
}

// The feeder is stopped, and the rest of its node delivers the node's sale. The fleet's order makes up for the feeder.
func TestNoScopeGetsThePowerThatAnInnerOneCannotDeliver(t *testing.T) {
	claims := []Claim{
		{Kind: KindSchedule, ID: 1, Scope: feeder, Power: 180, Reach: Reach{IsBounded: true}},
		{Kind: KindSchedule, ID: 2, Scope: node, Power: 100},
		{Kind: KindOrder, Scope: scopetree.Fleet, Power: 400}, {Kind: KindSignal, Scope: scopetree.Fleet, Power: -200},
	}
	partition := scopetree.Partition{RegionCount: 1}.Add(node, feeder)
	delivered := Powers{Partition: partition, ByZone: []units.Watts{100, 100, 0}}
	assert.Equal(t, []units.Watts{0, 100, 0}, ComputeSettledPowers(claims, delivered).ByZone)
}
