package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func TestLeaseRoundsStayBoundedIfTheWholeFleetFallsSilentInAStall(t *testing.T) {
	maxStatementCount := 0
	f := newSweptFleet(t, lease.Duration, func(command *fleet.Command) {
		maxStatementCount = max(maxStatementCount, len(command.Statements), len(command.Expiries))
	})
	f.ScanLimits.SiteCount = 1
	f.setCut(len(f.sites), true)
	f.now = f.now.Add(10 * time.Second)
	f.advanceTime(2 * time.Second)
	for index := range f.State.Sites {
		require.NotNil(t, f.State.Sites[index].Statement, "site %d", index)
	}
	f.now = f.now.Add(lease.ExpiryWait)
	f.advanceTime(2 * time.Second)
	for index := range f.State.Sites {
		require.Equal(t, escrow.Expired, f.State.Ledger.Rows[index].State, "site %d", index)
	}
	require.Equal(t, len(f.sites)/minLeaseRoundCount, maxStatementCount)
}

func TestLateStatusesSpaceOutTheScansOfALargeFleetButNoOrder(t *testing.T) {
	roundCount := 0
	f := newSweptFleet(t, lease.ContactDuration, func(command *fleet.Command) {
		if command.Kind == fleet.KindLease {
			roundCount++
		}
	})
	f.Contacts.SetInputDelay(2*time.Second, f.now)
	planFor := func(duration time.Duration) { // advanceTime would scan after each reserve task.
		for range duration / testStep {
			f.now = f.now.Add(testStep)
			for _, command := range f.Plan(f.getTime()).Commands {
				f.commitCommand(command)
			}
		}
	}
	planFor(1500 * time.Millisecond)
	require.Contains(t, []int{1, 2}, roundCount)
	f.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: testRatedPower}})
	planFor(testStep)
	require.Len(t, f.State.Orders.Open, 1)
}

func TestOrderThatExceedsAnEntryIsCompletedInFurtherRounds(t *testing.T) {
	maxSetpointCount := 0
	f := newSweptFleet(t, lease.Duration, func(command *fleet.Command) {
		maxSetpointCount = max(maxSetpointCount, len(command.Setpoints))
	})
	f.ScanLimits.SiteCount, f.MaxTimetableBytes = 8, 18*len(f.sites)/3
	power := testRatedPower * units.Watts(len(f.sites)) * 9 / 10
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: 10 * time.Second}}, "")
	requirePower := func(expected units.Watts) {
		var sum units.Watts
		for index := range f.State.Sites {
			sum += f.State.Sites[index].GetSetpoint(fleet.UnixMilli(f.getTime().Wall.UnixMilli()))
		}
		require.InDelta(t, int64(expected), int64(sum), float64(power/100))
	}
	f.advanceTime(time.Second)
	requirePower(power)
	f.advanceTime(10 * time.Second)
	requirePower(0)
	require.InDelta(t, len(f.sites)/3, maxSetpointCount, 8)
}
