package settlement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// The node lies in region 0, and has both feeders.
var (
	nodeScope   = scopetree.NewGroup(0, 1)
	feederScope = scopetree.NewGroup(nodeScope, 2)
	otherFeeder = scopetree.NewGroup(nodeScope, 3)
	groupZones  = scopetree.Partition{RegionCount: 2}.Add(nodeScope, feederScope, otherFeeder)
)

// attributeByScope takes the energy of each scope's sites outside the scopes in it.
func attributeByScope(energyByScope map[int]units.WattHours, lines ...Line) (metered energies) {
	amounts, trades := scopetree.NewAmounts[units.WattHours](groupZones), []Trade{}
	for scope, energy := range energyByScope {
		amounts.ByZone[groupZones.FindZone(scope)] = energy
	}
	for _, line := range lines {
		trades = append(trades, line.Trade)
	}
	for _, metering := range AttributeEnergy(trades, oneHour, amounts) {
		metered = append(metered, sumEnergy(metering.RegionEnergy))
	}
	return metered
}

func TestGroupTradesTakeTheEnergyOfTheirOwnSites(t *testing.T) {
	energyByScope := map[int]units.WattHours{0: 1000, nodeScope: 200, feederScope: 90, otherFeeder: -40}
	feederOrder := newLine(KindOrder, feederScope, 100)
	require.Equal(t, energies{90, -40},
		attributeByScope(energyByScope, feederOrder, newLine(KindSchedule, otherFeeder, -50)), "siblings")
	require.Equal(t, energies{90, 160},
		attributeByScope(energyByScope, feederOrder, newLine(KindOrder, nodeScope, 250)), "inside an order")
	require.Equal(t, energies{90, 160, 1000}, attributeByScope(energyByScope,
		feederOrder, newLine(KindSchedule, nodeScope, 160), newLine(KindOrder, fleetScope, 1250)), "three levels")
	require.Equal(t, energies{100, 300}, attributeByScope(map[int]units.WattHours{nodeScope: 50, feederScope: 350},
		feederOrder, newLine(KindSchedule, nodeScope, 300)), "a feeder that carries its node's sale")
}

func TestNestedTradesAddUpToTheMeteredEnergy(t *testing.T) {
	scopes := []int{0, 1, nodeScope, feederScope, otherFeeder, fleetScope}
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var lines []Line
		for _, scope := range scopes {
			for _, kind := range []Kind{KindOrder, KindSchedule, KindSignal} {
				if random.IntN(4) == 0 {
					lines = append(lines, newLine(kind, scope, units.Watts(random.IntN(2001)-1000)))
				}
			}
		}
		var expected units.WattHours
		energyByScope := map[int]units.WattHours{}
		for _, scope := range scopes[:len(scopes)-1] {
			energyByScope[scope] = units.WattHours(random.IntN(2001) - 1000)
			if slices.ContainsFunc(lines, func(line Line) bool { return scopetree.Contains(line.Scope, scope) }) {
				expected += energyByScope[scope]
			}
		}
		require.Equal(t, expected, sumEnergy(attributeByScope(energyByScope, lines...)), "seed %d", seed)
	}
}
