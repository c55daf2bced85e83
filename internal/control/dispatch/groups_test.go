package dispatch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

var (
	node   = scopetree.NewGroup(0, 1)
	feeder = scopetree.NewGroup(node, 2)
)

// The sites lie in the feeder, in the rest of its node, in the rest of their region, and in another region.
func TestNestedTargetsFollowTheRulesOfTheFleetAndItsRegions(t *testing.T) {
	for name, test := range map[string]struct {
		targets  []Target
		expected []units.Watts
	}{
		"a group's power stays inside it": {[]Target{{Region: feeder, Power: 500}}, []units.Watts{100, 0, 0, 0}},
		"a group includes those inside":   {[]Target{{Region: node, Power: 60}}, []units.Watts{30, 30, 0, 0}},
		"each order includes the inner ones": {
			[]Target{{Region: feeder, Power: 70}, {Region: node, Power: 50}, {Region: 0, Power: 90}, {Region: -1}},
			[]units.Watts{70, -20, 40, -90},
		},
		"an order replaces what a group lacks, and takes no more": {
			[]Target{{Region: feeder, Power: 150}, {Region: node, Power: 10}, {Region: 0, Power: 500}},
			[]units.Watts{100, -90, 100, 0},
		},
		"a sale replaces nothing": {
			[]Target{{Region: feeder, Power: 150}, {Region: node, Power: 170, OnTop: 20, AddsToRegions: true}},
			[]units.Watts{100, 20, 0, 0},
		},
		"nor does a sale around it": {
			[]Target{
				{Region: feeder, Power: 150}, {Region: node, Power: 170, OnTop: 20, AddsToRegions: true},
				{Region: -1, Power: 200, OnTop: 30, AddsToRegions: true},
			},
			[]units.Watts{100, 20, 15, 15},
		},
		"the other sites deliver an opposite sale in full beside a feeder that lacks power": {
			[]Target{
				{Region: feeder, Power: 150}, {Region: node, Power: 170, OnTop: 20, AddsToRegions: true},
				{Region: -1, Power: 90, OnTop: -80, AddsToRegions: true},
			},
			[]units.Watts{100, 20, -40, -40},
		},
		"the fleet's sale reaches a feeder through two orders": {
			[]Target{
				{Region: feeder, Power: 10}, {Region: node, Power: 110}, {Region: 0, Power: 210},
				{Region: -1, Power: 360, OnTop: 150, AddsToRegions: true},
			},
			[]units.Watts{60, 100, 100, 100},
		},
		"a node stops carrying its region's sale for an opposite one of the fleet": {
			[]Target{
				{Region: node, Power: 10}, {Region: 0, Power: -280, OnTop: -290, AddsToRegions: true},
				{Region: -1, Power: 70, OnTop: 350, AddsToRegions: true},
			},
			[]units.Watts{5, 5, -40, 100},
		},
		"a region that lacks its order passes all of the fleet's sale to its node": {
			[]Target{
				{Region: node, Power: 10}, {Region: 0, Power: 150},
				{Region: -1, Power: 400, OnTop: 250, AddsToRegions: true},
			},
			[]units.Watts{80, 80, 100, 100},
		},
		"an order takes nothing of what a feeder may carry for the fleet": {
			[]Target{
				{Region: feeder, Power: 10}, {Region: node, Power: 150},
				{Region: -1, Power: 200, OnTop: 50, AddsToRegions: true},
			},
			[]units.Watts{10, 100, 25, 25},
		},
	} {
		var sites []Site
		for _, scope := range []int{feeder, node, 0, 1} {
			limits := lease.PowerRange{Min: -100, Max: 100}
			sites = append(sites, Site{Region: scope, Available: limits, Sustained: limits})
		}
		setpoints := make([]units.Watts, len(sites))
		Split(sites, test.targets, setpoints)
		assert.Equal(t, test.expected, setpoints, name)
		for index := range sites {
			sites[index].Current = setpoints[index]
		}
		Adjust(sites, test.targets, setpoints)
		assert.Equal(t, test.expected, setpoints, "%s, after a correction", name)
	}
}

func TestChangeOfAGroupAffectsOnlyTheScopesThatIncludeIt(t *testing.T) {
	previous := []Target{{Region: feeder, Power: 10}, {Region: 0, Power: 50}, {Region: 1, Power: 50}}
	next := []Target{{Region: feeder, Power: 20}, previous[1], previous[2]}
	for scope, expected := range map[int]bool{feeder: true, node: true, 0: true, 1: false, 2: false} {
		assert.Equal(t, expected, new(CompareTargets(previous, next)).AffectsScope(scope), "scope %d", scope)
	}
	assert.False(t, new(CompareTargets(next, next[:1])).AffectsScope(feeder), "the end of the region's order")
}
