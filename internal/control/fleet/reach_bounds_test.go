package fleet

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/lease"
)

func newReachUpdate(scope int, reach lease.PowerRange) ReachUpdate {
	return ReachUpdate{Scope: scope, Reach: position.Reach{PowerRange: reach, IsBounded: true}}
}

func TestReachBoundsLastUntilSettlementHasStoredThem(t *testing.T) {
	var bounds ReachBounds
	bounds.applyUpdate(newReachUpdate(1, lease.PowerRange{Max: 5}), 100)
	bounds.applyUpdate(newReachUpdate(1, lease.PowerRange{}), 200)
	bounds.splitAtStep(300, 1000)
	expected := []ReachBound{
		{Scope: 1, Start: 100, End: 200, Range: lease.PowerRange{Max: 5}},
		{Scope: 1, Start: 200, End: 300},
		{Scope: 1, Start: 1000, End: 1100},
	}
	require.Equal(t, expected, bounds.ListUntil(1100))
	bounds.applyUpdate(ReachUpdate{Scope: 1}, 1100)
	bounds.removeStored(250)
	require.Equal(t, expected[1:], bounds.ListUntil(2000))
	require.False(t, bounds.GetReach(1).IsBounded)
}

func TestFullReachHistoryOnlyNarrowsAnOpenBound(t *testing.T) {
	bounds := ReachBounds{Closed: slices.Repeat([]ReachBound{{End: 1}}, maxClosedReachBoundCount)}
	bounds.applyUpdate(newReachUpdate(1, lease.PowerRange{Min: -5, Max: 5}), 100)
	bounds.applyUpdate(newReachUpdate(1, lease.PowerRange{Min: -9, Max: 2}), 200)
	bounds.applyUpdate(ReachUpdate{Scope: 1}, 300)
	require.Equal(t, []ReachBound{{Scope: 1, Start: 100, Range: lease.PowerRange{Min: -5, Max: 2}}}, bounds.Open)
	require.Len(t, bounds.Closed, maxClosedReachBoundCount)
}
