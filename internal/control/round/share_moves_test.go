package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// saveRaise returns the time that it took to save a reserve that leaves 2% of the charge of site-39 for its share.
func (f *testFleet) saveRaise() time.Duration {
	f.t.Helper()
	require.Greater(f.t, f.State.GetFloors(39).Share, testCapacity/10)
	start := f.now
	f.assertOutcome(newReserveChange(88, "site-39"), "")
	return f.now.Sub(start)
}

func TestDisplacedShareMovesBeforeItsRaiseIsSaved(t *testing.T) {
	f := newTestFleet(t)
	f.beforeCommit = func(*fleet.Command) { require.Less(t, f.State.GetFloors(39).Total(), testCapacity*9/10) }
	require.Less(t, f.saveRaise(), shareMoveTimeout)
	f.advanceTime(time.Second)
}

func TestRaiseWaitsOnlyIfItsRechargeCanExceedTheTolerance(t *testing.T) {
	for power, isWaiting := range map[units.Watts]bool{10 * units.Megawatt: true, 150 * units.Megawatt: false} {
		f := newScaledFleet(t, largeScale)
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power}}, "")
		f.advanceTime(time.Second)
		require.Equal(t, isWaiting, f.saveRaise() > 2*testStep, "order of %d W", power)
	}
}

func TestRaiseInASplitDoesNotWaitForItsShare(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(testRegionSize, true)
	f.advanceTime(lease.Duration / 3)
	require.LessOrEqual(t, f.saveRaise(), 2*testStep)
}

func TestRaiseIsSavedAfterTheTimeoutIfItsShareCannotMove(t *testing.T) {
	f := newTestFleet(t)
	share := f.State.GetFloors(39).Share
	f.setCut(testRegionSize, true) // The split is not known yet, but no contact check passes.
	require.LessOrEqual(t, f.saveRaise(), shareMoveTimeout+3*testStep)
	require.Equal(t, share, f.State.GetFloors(39).Share)
}

// commitRaise saves a raise without waiting for its shares to move, as the leader does in a split or after the timeout.
func (f *testFleet) commitRaise(change fleet.Change) {
	f.t.Helper()
	change.Key = "raise"
	command := newCommand(fleet.KindOperator, f.GetView(f.getTime()))
	command.Requests = []fleet.Request{{Change: change}}
	f.commitCommand(command)
	require.Nil(f.t, f.State.Results.Find(change.Key).Refusal)
	f.advanceTime(testStep)
}

func TestRefusedRaiseMakesNoSiteCharge(t *testing.T) {
	m := newTightModel(0)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(m.State.Ledger.ShareCapacity * 99 / 100)})
	m.runFor(5 * time.Hour)
	require.Zero(t, m.sumPower((*modelSite).getPower))
	m.submitChange(newReserveChange(60, "site-0"))
	key := fmt.Sprint("key-", m.requestCount)
	for range 6 {
		m.runStep()
		require.Zero(t, m.sumPower((*modelSite).getPower))
	}
	require.Equal(t, fleet.RefusedCapacity, m.State.Results.Find(key).Refusal.Code)
}

func TestWaitingRaiseMovesNoShareOntoChargeThatItNeeds(t *testing.T) {
	f := newTestFleet(t)
	change := newReserveChange(88, "site-39")
	for index := range units.SiteIndex(38) { // These reserves leave 0.5% of each battery free.
		reserve := testCapacity*895/1000 - f.State.GetFloors(index).Share
		change.SetReserves = append(change.SetReserves,
			fleet.ReserveUpdate{Site: fmt.Sprint("site-", index), ClientReserve: &fleet.Amount{Energy: reserve}})
	}
	f.assertOutcome(change, "")
	for index := range units.SiteIndex(38) {
		require.Less(t, f.State.GetFloors(index).Total(), testCapacity*9/10, "floor of site %d", index)
	}
}
