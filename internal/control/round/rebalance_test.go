package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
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
