package settlement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

const fleetScope = dispatch.FleetRegion

// oneHour makes a span's energy in Wh equal to its power in W.
var oneHour = Period{0, 3_600_000}

type energies = []units.WattHours

func newLine(kind Kind, scope int, power units.Watts) Line {
	trade := Trade{Kind: kind, Scope: scope, Spans: []Span{{Period: oneHour, Power: power}}}
	return Line{Trade: trade, Requested: units.WattHours(power), Metering: Metering{RegionEnergy: make(energies, 2)}}
}

func TestOverlappingTradesShareTheMeteredEnergy(t *testing.T) {
	schedule := func(power units.Watts) Line { return newLine(KindSchedule, fleetScope, power) }
	call := func(power units.Watts) Line { return newLine(KindCall, fleetScope, power) }
	for name, test := range map[string]struct {
		first, second                                    Line
		regionEnergy, expectedMetered, expectedDisplaced energies
	}{
		"region within a fleet order": {
			newLine(KindOrder, fleetScope, 500), newLine(KindOrder, 0, 100),
			energies{90, 410}, energies{410, 90}, energies{90, 0},
		},
		"fleet schedule on top of a region": {
			schedule(500), newLine(KindOrder, 0, 100), energies{350, 250}, energies{500, 100}, energies{0, 0},
		},
		"fleet charging on top of a region": {
			schedule(-500), newLine(KindSchedule, 0, 100), energies{-150, -250}, energies{-500, 100}, energies{0, 0},
		},
		"shortfall of a region under a fleet schedule": {
			schedule(500), newLine(KindOrder, 0, 100), energies{40, 500}, energies{500, 40}, energies{0, 0},
		},
		"fleet schedule before a region's order": {
			schedule(500), newLine(KindOrder, 0, 900), energies{400, 150}, energies{500, 50}, energies{0, 0},
		},
		"error of a region that another offsets": {
			schedule(100), newLine(KindSchedule, 0, -200), energies{-50, -50}, energies{50, -150}, energies{0, 0},
		},
		"two calls":                   {call(300), call(100), energies{100, 100}, energies{150, 50}, energies{0, 0}},
		"call beside a schedule":      {call(300), schedule(200), energies{250, 250}, energies{300, 200}, energies{0, 0}},
		"call takes only what it got": {call(50), schedule(200), energies{30, 30}, energies{50, 10}, energies{0, 50}},
		"order over schedule": {
			schedule(500), newLine(KindOrder, fleetScope, 200), energies{50, 150}, energies{0, 200}, energies{500, 0},
		},
		"shortfall of two schedules": {schedule(300), schedule(100), energies{100, 100}, energies{150, 50}, energies{0, 0}},
		"signal against a schedule": {
			schedule(100), newLine(KindSignal, fleetScope, -100), energies{0, 0}, energies{100, -100}, energies{0, 0},
		},
		"signal that yields to a schedule": {
			schedule(100), newLine(KindSignal, fleetScope, 200), energies{60, 60}, energies{100, 20}, energies{0, 0},
		},
		"shortfall beyond a signal": {
			schedule(100), newLine(KindSignal, fleetScope, 200), energies{40, 40}, energies{80, 0}, energies{0, 0},
		},
		"shortfall of an order and a signal": {
			newLine(KindOrder, 0, 100), newLine(KindSignal, 0, 200), energies{150, 0}, energies{50, 100}, energies{0, 0},
		},
		"call before a schedule": {call(300), schedule(200), energies{200, 200}, energies{300, 100}, energies{0, 100}},
		"call suspends charging": {call(300), schedule(-200), energies{150, 160}, energies{310, 0}, energies{0, -200}},
		"call before a region": {
			call(300), newLine(KindOrder, 0, 100), energies{100, 250}, energies{300, 50}, energies{0, 50},
		},
		"a region without trades": {
			newLine(KindOrder, 0, 60), newLine(KindSignal, 0, 40), energies{100, 7}, energies{60, 40}, energies{0, 0},
		},
	} {
		lines := AttributeEnergy(
			[]Trade{test.first.Trade, test.second.Trade},
			oneHour,
			scopetree.ByRegion(test.regionEnergy),
		)
		metered := energies{sumEnergy(lines[0].RegionEnergy), sumEnergy(lines[1].RegionEnergy)}
		require.Equal(t, test.expectedMetered, metered, name)
		require.Equal(t, test.expectedDisplaced, energies{lines[0].Displaced, lines[1].Displaced}, name)
	}
}

func TestCallLeavesARegionsSaleWhileAFleetOrderChargesElsewhere(t *testing.T) {
	trades := []Trade{
		newLine(KindCall, fleetScope, 700).Trade, newLine(KindOrder, fleetScope, 150).Trade,
		newLine(KindSchedule, 0, 1500).Trade,
	}
	var metered energies
	for _, line := range AttributeEnergy(trades, oneHour, scopetree.ByRegion(energies{1500, -650})) {
		metered = append(metered, sumEnergy(line.RegionEnergy))
	}
	require.Equal(t, energies{700, -1350, 1500}, metered)
}

// The first region carries the signal, because the second can only charge. The order includes the sale.
func TestRegionsSaleGetsNoEnergyOfTheFleetsSignalWhileOtherRegionsRunAgainstIt(t *testing.T) {
	for _, sign := range []units.Watts{1, -1} {
		trades := []Trade{
			newLine(KindOrder, fleetScope, sign*2400).Trade, newLine(KindSignal, fleetScope, sign*360).Trade,
			newLine(KindSchedule, 0, sign*3000).Trade,
		}
		var metered energies
		factor := units.WattHours(sign)
		for _, line := range AttributeEnergy(trades, oneHour, scopetree.ByRegion(energies{factor * 3360, factor * -600})) {
			metered = append(metered, factor*sumEnergy(line.RegionEnergy))
		}
		require.Equal(t, energies{-600, 360, 3000}, metered, "sign %d", sign)
	}
}

// With a trade for the whole fleet, the trades together have exactly the energy of each region.
func TestNoEnergyIsAttributedTwiceOrLost(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for iteration := range 5000 {
		lines := []Line{newLine(KindOrder, fleetScope, 10_000)}
		for range random.IntN(3) {
			lines = append(lines, newLine(KindCall, fleetScope, units.Watts(1+random.IntN(1000))))
		}
		for range random.IntN(6) {
			kind := []Kind{KindOrder, KindSchedule, KindSignal}[random.IntN(3)]
			lines = append(lines, newLine(kind, random.IntN(3)-1, units.Watts(100*random.IntN(11)-500)))
		}
		metered := energies{units.WattHours(77 * (random.IntN(21) - 5)), units.WattHours(77 * (random.IntN(21) - 5))}
		attributeSegment(listPointers(lines), oneHour, scopetree.ByRegion(metered), noCallLimit)
		attributed := make(energies, len(metered))
		for _, line := range lines {
			for region, energy := range line.RegionEnergy {
				attributed[region] += energy
				site := placement{scope: region}
				require.True(t, energy == 0 || site.isInScope(line.Scope), "iteration %d", iteration)
			}
		}
		require.Equal(t, metered, attributed, "iteration %d", iteration)
	}
}

// The exact parts are 1.4, 2.2 and 6.4. Rounding their running sum would give the second 3.
func TestDivisionRoundsUpTheLargestRemainders(t *testing.T) {
	require.EqualValues(t, 2, divideEnergy(10, energies{14, 22, 64})[1])
}

func TestPartsOfASiteAddUpToItsEnergy(t *testing.T) {
	inputs := &Inputs{Regions: []string{"north", "south"}, Sites: []Site{{}, {}, {Region: 1}, {Region: 1}}}
	lines := []Line{
		newLine(KindSchedule, fleetScope, 500), newLine(KindSignal, fleetScope, -200),
		newLine(KindCall, fleetScope, 300), newLine(KindOrder, 0, 100),
	}
	expected, actual := energies{131, -29, 577, -83}, make(energies, len(inputs.Sites))
	for _, line := range lines {
		sites := inputs.listPlacements(oneHour)
		for site, part := range computeSiteParts(inputs, sites, &line.Trade, lines, oneHour, expected) {
			actual[site] += part
		}
	}
	require.Equal(t, expected, actual)
}
