package position

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

const fleet, north, south = dispatch.FleetRegion, 0, 1

func newClaim(kind Kind, scope int, power units.Watts) Claim {
	return Claim{Kind: kind, Scope: scope, Power: power, End: NoEnd}
}

func TestComputeTargets(t *testing.T) {
	call := newClaim(KindCall, fleet, 1000)
	exclusiveCall := call
	exclusiveCall.IsExclusive = true
	earlierCall := call
	earlierCall.DisplacesWholeScope = true
	for name, test := range map[string]struct {
		claims   []Claim
		expected []dispatch.Target
	}{
		"energy claims set no target": {[]Claim{newClaim(KindCommitment, fleet, 0)}, nil},
		"a fleet schedule comes on top of a region's": {
			[]Claim{newClaim(KindSchedule, fleet, 2000), newClaim(KindSchedule, north, 1000)},
			[]dispatch.Target{{Region: north, Power: 1000}, {Region: fleet, Power: 3000, OnTop: 2000, AddsToRegions: true}},
		},
		"a regional signal adds to a fleet schedule": {
			[]Claim{newClaim(KindSchedule, fleet, 2000), newClaim(KindSignal, north, 100)},
			[]dispatch.Target{
				{Region: north, Power: 100, Optional: 100}, {Region: fleet, Power: 2100, OnTop: 2000, Optional: 100, AddsToRegions: true},
			},
		},
		"an order displaces the schedules of its scope, and the signal and the call add to it": {
			[]Claim{
				newClaim(KindSchedule, fleet, 2000), newClaim(KindOrder, fleet, 100),
				newClaim(KindSignal, fleet, 5), call,
			},
			[]dispatch.Target{{Region: fleet, Power: 1105, OnTop: 1005, Optional: 105}},
		},
		"a fleet order includes the regions' targets": {
			[]Claim{newClaim(KindOrder, fleet, 3000), newClaim(KindSchedule, north, 1000)},
			[]dispatch.Target{{Region: north, Power: 1000}, {Region: fleet, Power: 3000, Optional: 2000}},
		},
		"a call adds to discharge and displaces charge": {
			[]Claim{call, newClaim(KindSchedule, north, 300), newClaim(KindSchedule, south, -300)},
			[]dispatch.Target{{Region: north, Power: 300}, {Region: fleet, Power: 1300, OnTop: 1000, CallPower: 1000, AddsToRegions: true}},
		},
		"a call displaces a signal that outweighs a sale, and not that sale": {
			[]Claim{call, newClaim(KindSchedule, fleet, 100), newClaim(KindSignal, fleet, -110)},
			[]dispatch.Target{{Region: fleet, Power: 1100, OnTop: 1100}},
		},
		"before cluster version 4 it displaces both": {
			[]Claim{earlierCall, newClaim(KindSchedule, fleet, 100), newClaim(KindSignal, fleet, -110)},
			[]dispatch.Target{{Region: fleet, Power: 1000, OnTop: 1000}},
		},
		"an exclusive call displaces every trade": {
			[]Claim{exclusiveCall, newClaim(KindSchedule, north, 300), newClaim(KindOrder, fleet, 500)},
			[]dispatch.Target{{Region: fleet, Power: 1000, OnTop: 1000}},
		},
	} {
		require.Equal(t, test.expected, ComputeTargets(test.claims), name)
	}
}

func TestListIntervalsDividesAtEveryStartAndEnd(t *testing.T) {
	first, second := Claim{ID: 1, Start: 5, End: 30}, Claim{ID: 2, Start: 20, End: 40}
	require.Equal(t, []Interval{
		{10, 20, []Claim{first}}, {20, 30, []Claim{first, second}}, {30, 40, []Claim{second}}, {40, NoEnd, []Claim{}},
	}, New(10, 1, []Claim{second, first, {ID: 3, Start: 1, End: 10}}).ListIntervals())
}

// Suspending only the purchase would turn a sale that was bought back into a discharge, for which no energy is set aside.
func TestCallJudgesTheSchedulesOfAScopeByTheirSum(t *testing.T) {
	for purchase, expected := range map[units.Watts]units.Watts{-300: 100, -150: 150} {
		targets := ComputeTargets([]Claim{
			newClaim(KindCall, fleet, 100), newClaim(KindSchedule, fleet, 200), newClaim(KindSchedule, fleet, purchase),
		})
		require.Equal(t, expected, targets[0].Power, "fleet power beside a purchase of %d W", purchase)
	}
}
