package dispatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestChargeOfMergedSitesIsNoForcedRecharge(t *testing.T) {
	newMergedSites := func(region int, power units.Watts) Site {
		fixed := lease.PowerRange{Min: power, Max: power}
		return Site{
			Region: region, Available: fixed, Sustained: fixed, Current: power, MergedWidth: 80_000,
			MergedHeadroom: lease.PowerRange{Min: -40_000 - power, Max: 40_000 - power},
		}
	}
	sites := []Site{newMergedSites(0, 25_000), newMergedSites(1, -20_000)}
	targets := []Target{{Region: 0}, {Region: FleetRegion, Power: 5_000, OnTop: 5_000, AddsToRegions: true}}
	isComplete := AdjustWithOptions(sites, targets, make([]units.Watts, 2), Options{UsesFirstTierOnly: true})
	require.False(t, isComplete, "region 0 delivers 25 kW beyond its target, and may deliver 5 kW")
}
