package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestRebalanceDoesNotWaitForBatteriesToCharge(t *testing.T) {
	f := newTestFleet(t)
	f.isHeldLimitedByCharge = true
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment * 22 / 10)}}, "")
	f.advanceTime(5 * time.Second)
	f.State.Rebalance.Running, f.State.Rebalance.Version = true, f.State.Version
	f.advanceTime(10 * time.Second)
	require.Positive(t, f.State.Ledger.GetRequirementShortfall())
	require.False(t, f.State.Rebalance.Running)
}

// The site returns within its lease, or after its share has been replaced, which leaves it a rounding error.
func TestRebalanceMovesTheShareOfASiteThatWasSilentAtItsStart(t *testing.T) {
	for remainingCut, maxShare := range map[time.Duration]int64{time.Second: 0, 15 * time.Second: 0, time.Minute: 50} {
		f := newTestFleet(t)
		const expensiveSite = 1
		f.setSitePlans(time.Hour)
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment / 2)}}, "")
		f.sites[expensiveSite].isCut = true
		f.advanceTime(6 * time.Second)
		f.assertOutcome(fleet.Change{Rebalance: &fleet.RebalanceStart{}}, "")
		f.advanceTime(remainingCut)
		f.sites[expensiveSite].isCut = false
		f.advanceTime(time.Minute)
		require.False(t, f.State.Rebalance.Running)
		share := int64(f.State.Ledger.Rows[expensiveSite].Granted)
		require.LessOrEqual(t, share, maxShare, "share after a further cut of %v", remainingCut)
	}
}

// startSkewedRebalance gives every second site three times the weight of the others.
func (f *testFleet) startSkewedRebalance() {
	var weights []fleet.SiteWeight
	for index := range f.sites {
		weights = append(weights, fleet.SiteWeight{Site: f.State.Sites[index].ID, Weight: float64(1 + index%2*2)})
	}
	f.submitChange(fleet.Change{Rebalance: &fleet.RebalanceStart{Weights: weights}})
}

func (f *testFleet) assertRebalanceReachedGoals() {
	f.t.Helper()
	require.False(f.t, f.State.Rebalance.Running)
	require.Equal(f.t, len(f.sites), f.State.Rebalance.SavedCount)
	for index, row := range f.State.Ledger.Rows {
		require.InDelta(f.t, int64(f.State.Sites[index].Goal), int64(row.Granted), 100, "share of site %d", index)
	}
}

func TestRebalanceWaitsForANewLeadersReservation(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Kilowatt}}, "")
	f.electLeader()
	f.startSkewedRebalance()
	for range 2 * time.Second / testStep { // No sales task finishes in this time.
		f.now = f.now.Add(testStep)
		for _, command := range f.planWithTasks(f.getTime()).Commands {
			f.commitCommand(command)
		}
	}
	require.True(t, f.State.Rebalance.HasGoals)
	f.advanceTime(10 * time.Second)
	f.assertRebalanceReachedGoals()
}
