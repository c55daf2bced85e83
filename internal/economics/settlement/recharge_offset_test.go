package settlement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
)

// Region 1 has no trade, and recharges. Dispatch offsets that beyond a region's order, but not beyond a region's sale.
func TestFleetSaleGetsWhatARegionWithAnOrderDeliversForARecharge(t *testing.T) {
	for kind, expected := range map[Kind]energies{KindOrder: {300, 50}, KindSchedule: {-300, 650}} {
		trades := []Trade{newLine(KindSchedule, fleetScope, 300).Trade, newLine(kind, 0, 50).Trade}
		var metered energies
		for _, line := range AttributeEnergy(trades, oneHour, scopetree.ByRegion(energies{950, -600})) {
			metered = append(metered, sumEnergy(line.RegionEnergy))
		}
		require.Equal(t, expected, metered, "kind %v of the region's trade", kind)
	}
}
