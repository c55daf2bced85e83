package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// startNearRaise holds the fleet at 0 W, and starts a raise to 50% that shares make room for, but that claims no
// charge yet. It returns the time at which the raise is due.
func (m *energyModel) startNearRaise(t *testing.T) time.Time {
	t.Helper()
	m.placeOrder(0)
	readyBy, reserve := m.getTime().Wall.Add(235*time.Minute), m.State.Ledger.Rows[0].ClientReserve
	raise := newRaiseChange(50, readyBy, time.Hour)
	raise.StartRaise.Region = ""
	m.submitChange(raise)
	m.runFor(5 * time.Second)
	require.True(t, m.GetView(m.getTime()).hasNearRaise(0))
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ClientReserve)
	return readyBy
}

func TestLostShareIsReplacedFromTheChargeOfANearRaise(t *testing.T) {
	m := newTightModel(30 * units.KilowattHour)
	readyBy := m.startNearRaise(t)
	m.sites[0].chargeWh = float64(m.sites[0].ClientReserve)
	m.runFor(10 * time.Second)
	require.Zero(t, m.State.Ledger.GetDeficit())
	m.runFor(readyBy.Sub(m.getTime().Wall))
	require.Equal(t, testCapacity/2, m.State.Ledger.Rows[1].ActiveBase)
}

func TestRefillMeetsItsDeadlineBeforeANearRaise(t *testing.T) {
	m := newTightModel(0)
	m.startNearRaise(t)
	m.placeCall(fleet.CallRequest{
		Power: 600 * units.Kilowatt, Duration: 5 * time.Minute, RefillTime: 20 * time.Minute,
	})
	m.runFor(26 * time.Minute)
	require.Equal(t, m.State.Ledger.Policy.Commitment, m.State.Ledger.ActiveCommitment)
}

func TestLostShareIsReplacedFromTheCapacityOfANearRaise(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.99, 0.99, 250 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(10 * time.Second)
	m.startNearRaise(t)
	m.sites[0].failBattery()
	m.runFor(10 * time.Second)
	require.Zero(t, m.State.Ledger.GetDeficit())
}

// An empty battery has capacity, but would need hours to charge the lost share.
func TestLostShareDoesNotWaitForAnEmptyBatteryBesideANearRaise(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{5, 1}, 0, 0.99, 0.99, 210 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(10 * time.Second)
	m.sites[5].chargeWh = float64(m.sites[5].ClientReserve)
	m.runFor(10 * time.Second)
	m.startNearRaise(t)
	m.sites[0].failBattery()
	m.runFor(10 * time.Second)
	require.Zero(t, m.State.Ledger.GetDeficit())
}

func TestShareThatBlocksAFloorMovesToTheChargeOfANearRaise(t *testing.T) {
	m := newTightModel(30 * units.KilowattHour)
	m.startNearRaise(t)
	reserve := m.raiseFullSite()
	m.runFor(20 * time.Second)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase)
}

// Region 0 is full, but the allocator leaves it the raise's target. So the commitment takes what region 1 charges.
func TestNoSaleCountsOnTheChargeOfANearRaiseForAPendingCommitment(t *testing.T) {
	m := newTightModel(0)
	m.submitChange(newRaiseChange(85, m.getTime().Wall.Add(235*time.Minute), time.Hour))
	m.runFor(5 * time.Second)
	for index := range 3 {
		m.sites[index].chargeWh = float64(testCapacity)
	}
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(1000 * units.KilowattHour)})
	m.runFor(5 * time.Second)
	sale := newBlockSale("a", m.getTime().Wall.Add(20*time.Minute), 10*time.Minute, 600*units.Kilowatt)
	sale.SetSchedule.Region = "region-1"
	m.submitChange(sale)
	m.runFor(5 * time.Second)
	require.Empty(t, m.State.Schedules.Open)
}

// At their expiry, the silent shares take the charge and the capacity that the raise does not claim yet.
func TestNoSaleTakesTheChargeOfANearRaiseThatSilentSharesNeed(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.99, 0.99, 200 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.submitChange(newRaiseChange(85, m.getTime().Wall.Add(235*time.Minute), time.Hour))
	m.runFor(10 * time.Second)
	m.setRegionCut(1, true)
	m.runFor(8 * time.Second)
	sale := newBlockSale("a", m.getTime().Wall.Add(time.Minute), 45*time.Minute, 600*units.Kilowatt)
	sale.SetSchedule.Region = "region-0"
	m.submitChange(sale)
	m.runFor(10 * time.Second)
	require.Empty(t, m.State.Schedules.Open)
}

func TestDeficitLeavesTheCapacityThatARaiseClaims(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.2, 0.2, 15 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.placeOrder(0)
	m.runFor(10 * time.Second)
	m.submitChange(newRaiseChange(98, m.getTime().Wall.Add(14*time.Minute), time.Hour))
	m.sites[1].failBattery()
	m.sites[2].chargeWh = float64(m.sites[2].ClientReserve)
	m.runFor(2 * time.Second)
	view := m.GetView(m.getTime())
	require.Positive(t, m.State.Ledger.GetDeficit())
	require.Less(t, view.describeShare(0, view.getRaiseYield(), 0).Limit, testCapacity/50)
}

func TestForecastLeavesANearRaiseItsCapacityBesideABlockedFloor(t *testing.T) {
	m := newTightModel(0)
	m.startNearRaise(t)
	m.raiseFullSite()
	m.runFor(10 * time.Second)
	require.Equal(t, yieldCapacity, m.GetView(m.getTime()).getRaiseYield())
	site := m.readCapability().Sites[1]
	require.Zero(t, site.NearTarget)
	require.Equal(t, testCapacity/2-m.sites[1].ClientReserve, site.NearCapacity)
}
