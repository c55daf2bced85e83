package dispatch

import (
	"slices"
	"testing"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

type solveFunc func([]Site, []Target, []units.Watts)

func computeSetpoints(solve solveFunc, sites []Site, targets []Target) []units.Watts {
	setpoints := make([]units.Watts, len(sites))
	solve(sites, targets, setpoints)
	return setpoints
}

func newSite(region int, sustained, available, current units.Watts) Site {
	return Site{
		Region: region, Current: current,
		Sustained: lease.PowerRange{Min: -sustained, Max: sustained},
		Available: lease.PowerRange{Min: -available, Max: available},
	}
}

func TestExamples(t *testing.T) {
	type watts = []units.Watts
	small, large := newSite(0, 1000, 1000, 500), newSite(1, 3000, 3000, 1500)
	nearFloor, silent := newSite(0, 100, 5000, 0), newSite(0, 0, 0, 700)
	charging := Site{Available: lease.PowerRange{Min: -1000, Max: -200}}
	scheduled := small
	scheduled.Preferred = 600
	for _, test := range []struct {
		name     string
		solve    solveFunc
		sites    []Site
		targets  []Target
		expected watts
	}{
		{"split in proportion", Split, []Site{small, large}, []Target{{Region: FleetRegion, Power: 2000}}, watts{500, 1500}},
		{"split a charge", Split, []Site{small, large}, []Target{{Region: FleetRegion, Power: -400}}, watts{-100, -300}},
		{"split from Preferred", Split, []Site{scheduled, small}, []Target{{Region: FleetRegion, Power: 1300}}, watts{800, 500}},
		{"split within Sustained", Split, []Site{small, nearFloor}, []Target{{Region: FleetRegion, Power: 550}}, watts{500, 50}},
		{"split beyond Sustained", Split, []Site{small, nearFloor}, []Target{{Region: FleetRegion, Power: 2000}}, watts{1000, 1000}},
		{"split offsets forced charging", Split, []Site{small, charging}, []Target{{Region: FleetRegion, Power: 0}}, watts{200, -200}},
		{"split offsets a saturated region", Split, []Site{small, large}, []Target{{Region: FleetRegion, Power: 500}, {Region: 0, Power: 9000}}, watts{1000, -500}},
		{"split skips sites without an order", Split, []Site{scheduled, large}, []Target{{Region: 1, Power: 50}, {Region: 7, Power: 10}}, watts{600, 50}},
		{"adjust at the deadband", Adjust, []Site{small, large}, []Target{{Region: FleetRegion, Power: 2002}}, watts{500, 1500}},
		{"adjust beyond the deadband", Adjust, []Site{small, large}, []Target{{Region: FleetRegion, Power: 2003}}, watts{500, 1503}},
		{"adjust at the width deadband", Adjust, []Site{newSite(0, 100, 40_000, 0)}, []Target{{Region: FleetRegion, Power: 2}}, watts{0}},
		{"adjust beyond the width deadband", Adjust, []Site{newSite(0, 100, 40_000, 0)}, []Target{{Region: FleetRegion, Power: 3}}, watts{3}},
		{"adjust replaces a silent site", Adjust, []Site{small, silent, nearFloor, large}, []Target{{Region: FleetRegion, Power: 2700}}, watts{500, 0, 0, 2200}},
	} {
		t.Run(test.name, func(t *testing.T) {
			if actual := computeSetpoints(test.solve, test.sites, test.targets); !slices.Equal(test.expected, actual) {
				t.Errorf("setpoints: expected %v, actual %v", test.expected, actual)
			}
		})
	}
}
