package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// raiseFullSite gives site-0 a full battery, and a reserve that leaves no room for its share. It returns that reserve.
func (m *energyModel) raiseFullSite() units.WattHours {
	m.sites[0].chargeWh = float64(testCapacity)
	m.runFor(5 * time.Second)
	m.submitChange(newReserveChange(98, "site-0"))
	return testCapacity * 98 / 100
}

func startPendingCommitmentUnderOrder() *energyModel {
	m := newTightModel(0)
	m.placeOrder(0)
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(1500 * units.KilowattHour)})
	return m
}

func TestOrderYieldsToTheChargeForAShareThatAFloorDisplaces(t *testing.T) {
	m := newTightModel(0)
	m.placeOrder(0)
	reserve := m.raiseFullSite()
	m.runFor(10 * time.Minute)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase)
	require.Zero(t, m.sumPower((*modelSite).getPower), "the order resumes")
}

func TestRaisedFloorChargesNoPendingCommitmentAgainstAnOrder(t *testing.T) {
	m := startPendingCommitmentUnderOrder()
	m.raiseFullSite()
	m.runFor(30 * time.Minute)
	require.Less(t, m.State.Ledger.ActiveCommitment, 900*units.KilowattHour)
}

func TestRaisedFloorUsesAContingencyThatFreeChargeCannotKeep(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{3, 3}, 0, 0.9, 0.9, 50 * units.KilowattHour})
	m.placeOrder(0)
	for index := range m.sites {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel)
	}
	m.runFor(5 * time.Second)
	reserve := m.raiseFullSite()
	m.runFor(replacementTimeout - 5*time.Second)
	require.Zero(t, m.State.Ledger.GetContingencyShortfall(), "shortfall before the timeout")
	for range 30 {
		m.runFor(time.Second)
		require.Zero(t, m.GetView(m.getTime()).GetUncoveredCommitment(), "charge against the order")
		require.Zero(t, m.State.Ledger.GetDeficit())
	}
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase, "active base")
}

func TestRaisedFloorDoesNotWaitForAFailedBattery(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{2, 2, 1}, 0, 0.9, 0.9, 100 * units.KilowattHour})
	m.sites[4].failBattery()
	m.runFor(time.Minute)
	require.Zero(t, m.State.Ledger.GetContingencyShortfall())
	reserve := m.raiseFullSite()
	m.runFor(5 * time.Minute)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase, "active base")
}

func TestOrderYieldsToAShareThatAFloorDisplacesBesideAPendingCommitment(t *testing.T) {
	m := startPendingCommitmentUnderOrder()
	reserve := m.raiseFullSite()
	m.runFor(time.Hour)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase, "active base")
	require.Zero(t, m.State.Ledger.GetDeficit())
	require.Zero(t, m.sumPower((*modelSite).getPower), "the order resumes")
}

func TestBlockingShareActivatesTheCommitmentInClusterVersion5(t *testing.T) {
	m := startPendingCommitmentUnderOrder()
	m.raiseFullSite()
	m.runFor(2 * time.Minute)
	ledger := &m.State.Ledger
	require.Less(t, ledger.ActiveCommitment, ledger.Confirmed)
	m.State.ClusterVersion = 5
	m.commitCommand(&fleet.Command{Time: fleet.UnixMilli(m.getTime().Wall.UnixMilli())})
	require.Equal(t, ledger.Confirmed, ledger.ActiveCommitment)
}
