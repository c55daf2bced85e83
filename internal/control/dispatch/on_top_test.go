package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRegionsDeliverOnTopOnlyWhatOthersCannot(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	sites := []Site{{Region: 0, Available: rated, Sustained: rated}, {Region: 1, Available: rated, Sustained: rated}}
	setpoints := make([]units.Watts, len(sites))
	newTargets := func(power, onTop units.Watts) []Target {
		return []Target{{Region: 0, Power: 300}, {Region: FleetRegion, Power: power, OnTop: onTop}}
	}
	Split(sites, newTargets(1100, 800), setpoints)
	require.Equal(t, []units.Watts{300, 800}, setpoints)
	Split(sites, newTargets(1800, 0), setpoints)
	require.Equal(t, []units.Watts{300, 1000}, setpoints, "a fleet order leaves the region at its target")
	Split(sites, newTargets(1800, 1500), setpoints)
	require.Equal(t, []units.Watts{800, 1000}, setpoints)

	sites[0].Current, sites[1].Current = 900, 900
	AdjustWithOptions(sites, newTargets(1800, 1500), setpoints, Options{IsExact: true})
	require.Equal(t, []units.Watts{900, 900}, setpoints, "a correction changes nothing while the targets are met")
	AdjustWithOptions(sites, newTargets(1100, 800), setpoints, Options{IsExact: true})
	require.Equal(t, []units.Watts{300, 800}, setpoints, "the region returns to its target first")
}

func TestRegionThatCannotSustainItsTargetCarriesNothingThatOthersCan(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	sites := []Site{
		{Region: 0, Available: rated, Sustained: lease.PowerRange{Min: -1000, Max: 100}},
		{Region: 1, Available: rated, Sustained: rated},
	}
	setpoints := make([]units.Watts, len(sites))
	Split(sites, []Target{{Region: 0, Power: 300}, {Region: FleetRegion, Power: -500, OnTop: -800}}, setpoints)
	require.Equal(t, []units.Watts{300, -800}, setpoints)
}

func TestOnTopFirstPreparesARegionForALaterClaim(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	sites := []Site{
		{Region: 0, Available: rated, Sustained: lease.PowerRange{Min: -1000, Max: -100}, IsPreparing: true},
		{Region: 1, Available: rated, Sustained: rated},
	}
	setpoints := make([]units.Watts, len(sites))
	Split(sites, []Target{{Region: 0, Power: 300}, {Region: FleetRegion, Power: -500, OnTop: -800}}, setpoints)
	require.Equal(t, []units.Watts{-100, -400}, setpoints)
}

func TestSlicesMoveOnTopBetweenScopes(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	sites := []Site{{Region: 0, Available: rated, Current: 0}, {Region: 1, Available: rated, Current: 500}}
	targets := []Target{{Region: 0, Power: -300}, {Region: FleetRegion, Power: 500, OnTop: 800}}
	for sliceCount := 3; sliceCount > 0; sliceCount-- {
		require.Equal(t, sliceCount == 1, MoveCurrent(sites, targets, []units.Watts{-300, 800}, sliceCount, true))
		require.EqualValues(t, 500, sites[0].Current+sites[1].Current)
	}
	require.EqualValues(t, -300, sites[0].Current)
}

// Region 0 is at rest. Only if it is silent and able to discharge does it deliver its sale and as much of the fleet's
// charge.
func TestOtherRegionsDeliverAnOppositeClaimUnlessASilentRegionCarriesIt(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	for _, c := range []struct{ silentHeadroom, optional, onTop, expected units.Watts }{
		{0, 0, -800, -800}, {0, 0, -200, -200}, {0, 0, 200, 200}, {0, 300, -800, -800}, {0, 100, -800, -800},
		{500, 0, -800, -500}, {500, 0, -200, 0}, {500, 0, 200, 200}, {500, 300, -800, -800}, {500, 100, -800, -600},
		{50, 0, -800, -750},
	} {
		sites := []Site{
			{Region: 0, SilentHeadroom: lease.PowerRange{Max: c.silentHeadroom}},
			{Region: 1, Available: rated, Sustained: rated},
		}
		setpoints := make([]units.Watts, len(sites))
		Split(sites, []Target{
			{Region: 0, Power: 300, Optional: c.optional},
			{Region: FleetRegion, Power: 300 + c.onTop, OnTop: c.onTop, AddsToRegions: true},
		}, setpoints)
		require.Equal(t, []units.Watts{0, c.expected}, setpoints, "%+v", c)
	}
}

// The plan of region 1 would rather keep its charge.
func TestRegionKeepsItsOrderWhileOtherSitesCanDepartFromTheirPlans(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	sites := []Site{
		{Region: 0, Available: rated, Sustained: rated, Offer: &Offer{}},
		{Region: 1, Available: rated, Sustained: rated, Offer: &Offer{}},
	}
	setpoints := make([]units.Watts, len(sites))
	Split(sites, []Target{
		{Region: 0, Power: -300, Optional: -300},
		{Region: FleetRegion, Power: 500, OnTop: 800, Optional: -300, AddsToRegions: true},
	}, setpoints)
	require.Equal(t, []units.Watts{-300, 800}, setpoints)
}

// Region 0 is silent at 400, which is its charge order of 100 and 500 of the fleet's sale.
func TestSilentRegionThatCarriesASaleKeepsItsChargeOrder(t *testing.T) {
	stated, rated := lease.PowerRange{Min: 400, Max: 400}, lease.PowerRange{Min: -1000, Max: 1000}
	sites := []Site{
		{Region: 0, Available: stated, Current: 400, SilentHeadroom: lease.PowerRange{Min: -1400, Max: 600}},
		{Region: 1, Available: rated, Sustained: rated, Current: 300},
	}
	setpoints := make([]units.Watts, len(sites))
	AdjustWithOptions(sites, []Target{
		{Region: 0, Power: -100, Optional: -100},
		{Region: FleetRegion, Power: 700, OnTop: 800, AddsToRegions: true},
	}, setpoints, Options{IsExact: true})
	require.Equal(t, []units.Watts{400, 300}, setpoints)
}

// Region 1 can charge 100 under its demand limit, and region 2 can charge 200 beyond its target.
func TestRegionKeepsItsSaleWhileOtherSitesCanExceedTheirDemandLimits(t *testing.T) {
	newSite := func(region int, minPower units.Watts) Site {
		limits := lease.PowerRange{Min: minPower, Max: 1000}
		return Site{Region: region, Available: limits, Sustained: limits, Offer: &Offer{PeakHeadroom: 500}}
	}
	sites := []Site{newSite(0, 0), newSite(1, -100), newSite(2, -250)}
	for onTop, expected := range map[units.Watts][]units.Watts{
		-250: {300, -100, -200}, -700: {300, -500, -250}, -1400: {200, -600, -750},
	} {
		setpoints := make([]units.Watts, len(sites))
		Split(sites, []Target{
			{Region: 0, Power: 300}, {Region: 2, Power: -50},
			{Region: FleetRegion, Power: 250 + onTop, OnTop: onTop, AddsToRegions: true},
		}, setpoints)
		require.Equal(t, expected, setpoints, "OnTop %d", onTop)
	}
}

// Region 0 must recharge with 340, and region 2 has no target. The call has 150, and the fleet's order 200.
func TestInnerTargetsOffsetARechargeOnlyAsFarAsACallNeeds(t *testing.T) {
	newSite := func(region int, minPower, maxPower units.Watts) Site {
		limits := lease.PowerRange{Min: minPower, Max: maxPower}
		return Site{Region: region, Available: limits, Sustained: limits}
	}
	for _, c := range []struct{ callPower, otherMax, expected units.Watts }{
		{150, 100, 390}, {150, 400, 170}, {0, 100, 170},
	} {
		sites := []Site{newSite(0, -340, -340), newSite(1, -1000, 1000), newSite(2, -1000, c.otherMax)}
		targets := []Target{
			{Region: 0, Power: 10}, {Region: 1, Power: 20},
			{Region: FleetRegion, Power: 350, OnTop: 150, CallPower: c.callPower},
		}
		expected, setpoints := []units.Watts{-340, c.expected, c.otherMax}, make([]units.Watts, len(sites))
		Split(sites, targets, setpoints)
		require.Equal(t, expected, setpoints, "%+v", c)
		for index := range sites {
			sites[index].Current = setpoints[index]
		}
		Adjust(sites, targets, setpoints)
		require.Equal(t, expected, setpoints, "%+v, after a correction", c)
	}
}
