package dispatch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestUnreachableRegionalTargetsDoNotUseUpOnTop(t *testing.T) {
	empty, small := lease.PowerRange{Min: -1000}, lease.PowerRange{Min: -50, Max: 50}
	sites := []Site{{Region: 0, Available: empty}, {Region: 1, Available: empty}, {Region: 2, Available: small}}
	targets := []Target{{Region: 0, Power: 18}, {Region: 1, Power: 34}, {Region: FleetRegion, Power: -90, OnTop: -39}}
	expected, setpoints := []units.Watts{-39, 0, -50}, make([]units.Watts, len(sites))
	Split(sites, targets, setpoints)
	require.Equal(t, expected, setpoints)
	for index := range sites {
		sites[index].Current = setpoints[index]
	}
	Adjust(sites, targets, setpoints)
	require.Equal(t, expected, setpoints, "after a correction")
}

func TestInnerTargetsBeyondTheirReachCarryAnOppositeSale(t *testing.T) {
	rated := lease.PowerRange{Min: -100, Max: 100}
	for _, optional := range []units.Watts{0, -500} {
		sites := []Site{{Available: rated, Sustained: rated}, {Region: 1, Available: rated, Sustained: rated}}
		targets := []Target{
			{Region: 0, Power: -500, Optional: optional}, {Region: 1, Power: -500, Optional: optional},
			{Region: FleetRegion, Power: -750, Optional: 2 * optional, OnTop: 250, AddsToRegions: true},
		}
		setpoints := make([]units.Watts, len(sites))
		Split(sites, targets, setpoints)
		require.Equal(t, []units.Watts{100, -50}, setpoints)
		sites[0].Current, sites[1].Current = 20, 30
		Adjust(sites, targets, setpoints)
		require.Equal(t, []units.Watts{20, 30}, setpoints, "after a correction")
	}
}

func TestEndOfOnTopLeavesNoSitesRunningAgainstEachOther(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	sites := slices.Repeat([]Site{{Available: rated, Sustained: rated, Current: 400}}, 3)
	setpoints := make([]units.Watts, len(sites))
	Adjust(sites, []Target{{Region: 0, Power: 30}}, setpoints)
	require.Equal(t, []units.Watts{10, 10, 10}, setpoints)
}

// The group cannot charge, because its only site is under a target of its own. That site may carry the fleet's purchase.
func TestPowerThatAnInnerScopeCouldOnlyCarryIsNoPartOfItsReach(t *testing.T) {
	rated := lease.PowerRange{Min: -1000, Max: 1000}
	group := scopetree.NewGroup(0, 1)
	inner := scopetree.NewGroup(group, 2)
	sites := []Site{{Region: inner, Available: rated}, {Region: 1, Available: rated, Sustained: rated}}
	targets := []Target{
		{Region: inner, Power: 50, Optional: 50}, {Region: group, Power: -30, Optional: -30},
		{Region: 0, Power: 900, Optional: 900},
		{Region: FleetRegion, Power: 700, Optional: 900, OnTop: -200, AddsToRegions: true},
	}
	setpoints := make([]units.Watts, len(sites))
	Split(sites, targets, setpoints)
	require.Equal(t, []units.Watts{50, -200}, setpoints)
}
