package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newLowChargeModel returns four regions of five equal sites under an order of 0 W. Each site has freeEnergy above its
// floors.
func newLowChargeModel(contingency escrow.ContingencyKind, freeEnergy units.WattHours) *energyModel {
	m := newSeededModel(modelFleet{[]int{5, 5, 5, 5}, 0, 0.9, 0.9, 60 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: contingency}})
	m.placeOrder(0)
	m.runFor(time.Minute)
	for index := range m.sites {
		m.sites[index].chargeWh = float64(m.sites[index].status.RestLevel + freeEnergy)
	}
	m.runFor(5 * time.Second)
	return m
}

// raiseFirstSite raises the reserve of site-0 by amount, and returns the new reserve.
func (m *energyModel) raiseFirstSite(amount units.WattHours) units.WattHours {
	reserve := m.State.Ledger.Rows[0].ClientReserve + amount
	m.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{
		{Site: "site-0", ClientReserve: &fleet.Amount{Energy: reserve}},
	}})
	return reserve
}

func TestDisplacedShareTakesTheLastPercentOfCharge(t *testing.T) {
	m := newLowChargeModel(escrow.ContingencyNone, testCapacity*8/1000)
	reserve := m.raiseFirstSite(40 * units.KilowattHour)
	m.runFor(5 * time.Second)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase, "active base")
	require.Zero(t, m.sumPower((*modelSite).getForcedPower), "recharge")
	require.Zero(t, m.State.Ledger.GetDeficit())
}

func TestDisplacedShareUsesTheContingencyOnlyAfterTheTimeout(t *testing.T) {
	m := newLowChargeModel(escrow.ContingencyLargestRegion, 0)
	reserve := m.raiseFirstSite(40 * units.KilowattHour)
	m.runFor(replacementTimeout)
	require.Zero(t, m.State.Ledger.GetContingencyShortfall(), "shortfall before the timeout")
	m.runFor(8 * time.Second)
	require.Equal(t, reserve, m.State.Ledger.Rows[0].ActiveBase, "active base")
	require.Zero(t, m.sumPower((*modelSite).getForcedPower), "recharge")
	require.Zero(t, m.State.Ledger.GetDeficit())
	require.Less(t, m.State.Ledger.GetContingencyShortfall(), 40*units.KilowattHour)
}

func TestSuccessiveDisplacedSharesKeepTheContingency(t *testing.T) {
	m := newLowChargeModel(escrow.ContingencyLargestRegion, 300*units.KilowattHour)
	for index := range 15 {
		site := &m.sites[index]
		change := newRaiseChange(100*site.chargeWh/float64(site.Capacity)-2, m.getTime().Wall, time.Hour)
		change.StartRaise.Sites, change.StartRaise.Region = []string{site.ID}, ""
		m.submitChange(change)
		m.runStep()
		require.Zero(t, m.State.Ledger.GetContingencyShortfall(), "shortfall after raise %d", index)
		require.Len(t, m.State.Raises.Open, index+1)
	}
}

func TestPendingBaseTakesTheContingencyFromVersion6(t *testing.T) {
	for version, isLowered := range map[fleet.ClusterVersion]bool{5: false, 6: true} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			m := newLowChargeModel(escrow.ContingencyLargestRegion, 0)
			m.raiseFirstSite(40 * units.KilowattHour)
			m.runFor(4 * time.Second)
			share := m.State.Ledger.Rows[0].Granted
			command := &fleet.Command{Kind: fleet.KindAllocation, EvidenceTerm: 1, Time: m.State.Calendar.Time}
			command.Shares.Add(0, share/2)
			m.State.ClusterVersion = version
			m.commitCommand(command)
			require.Equal(t, isLowered, m.State.Ledger.Rows[0].Granted < share)
		})
	}
}

func TestUrgentRefillTakesFreeChargeAtTheEndOfALargeCall(t *testing.T) {
	m := newLowChargeModel(escrow.ContingencyNone, 2500)
	order := 100 * units.Kilowatt
	m.placeOrder(order)
	call := m.placeCall(
		fleet.CallRequest{Power: 3 * units.Megawatt, Duration: 8 * time.Second, RefillTime: 30 * time.Second},
	)
	require.NotNil(t, call)
	m.runFor(6 * time.Second)
	command := newCommand(fleet.KindOperator, m.GetView(m.getTime()))
	command.Requests = []fleet.Request{{Change: fleet.Change{Key: "end", EndCall: call.ID}}}
	m.commitCommand(command)
	require.Nil(t, m.State.Calls.GetActive())
	require.Greater(t, m.sumPower((*modelSite).getPower), 3*units.Megawatt, "the statuses still show the call")
	require.Zero(t, m.GetView(m.getTime()).GetUncoveredCommitment())
	m.runStep()
	m.assertPowerFor(t, order, 20*time.Second)
	require.Equal(t, m.State.Ledger.Policy.Commitment, m.State.Ledger.ActiveCommitment)
}

// liftExportLimitUnderOrder returns a fleet in which region-0 may export again while order runs, and the reserve from
// before its limit.
func liftExportLimitUnderOrder(t *testing.T, order fleet.OrderRequest) (*energyModel, units.WattHours) {
	t.Helper()
	m := newSeededModel(modelFleet{[]int{10, 10, 10, 10}, 0.5, 0.5, 0.75, 100 * units.KilowattHour})
	m.runFor(time.Minute)
	least := m.State.Ledger.Confirmed
	setLimit := func(limit lease.MeterLimit) {
		m.submitChange(newTermsChange(commercial.TermsUpdate{Region: "region-0", Export: &limit}))
		m.runFor(time.Minute)
	}
	setLimit(lease.MeterLimit{IsSet: true, Power: 10 * units.Kilowatt})
	require.Greater(t, m.State.Ledger.Confirmed, least*108/100)
	m.submitChange(fleet.Change{PlaceOrder: &order})
	m.runFor(5 * time.Second)
	setLimit(lease.MeterLimit{})
	return m, least
}

func TestLiftedExportLimitReleasesTheSurplusUnderAFleetOrder(t *testing.T) {
	order := 6 * units.Megawatt
	m, least := liftExportLimitUnderOrder(t, fleet.OrderRequest{Power: order})
	require.Less(t, m.State.Ledger.Confirmed, least*102/100)
	require.Zero(t, m.State.Ledger.GetContingencyShortfall())
	m.assertPowerFor(t, order, time.Minute)
}

func TestSmallerTotalTakesNoChargeOfARegionalOrder(t *testing.T) {
	m, least := liftExportLimitUnderOrder(t, fleet.OrderRequest{Region: "region-0", Power: 2 * units.Megawatt})
	require.Greater(t, m.State.Ledger.Confirmed, least*108/100)
}

func TestSitesChargeFromOthersAfterACallOnlyForTheirLastPercent(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{4, 3, 3}, 0.5, 0.42, 0.45, 100 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.runFor(time.Hour)
	order := 170 * units.Kilowatt
	m.placeOrder(order)
	m.placeCall(fleet.CallRequest{Power: units.Megawatt, Duration: time.Minute})
	m.runFor(time.Minute + 2*time.Second)
	highestCharges := make([]float64, len(m.sites))
	for index := range m.sites {
		site := &m.sites[index]
		highestCharges[index] = max(site.chargeWh, float64(site.status.RestLevel+site.Capacity*11/1000))
	}
	for range 3 * time.Minute / modelStep {
		m.assertPowerFor(t, order, modelStep)
		for index := range m.sites {
			require.LessOrEqual(t, m.sites[index].chargeWh, highestCharges[index], "charge of site %d", index)
		}
	}
}

// The site falls silent before its raise arrives, so that raise covers none of the loss.
func TestUnconfirmedRaiseOfASilentSiteLeavesNoDeficit(t *testing.T) {
	for _, hasCall := range []bool{false, true} {
		m := newLowChargeModel(escrow.ContingencyNone, 30*units.KilowattHour)
		if hasCall {
			m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: 5 * time.Minute})
			m.runFor(5 * time.Second)
		}
		m.sites[0].failBattery()
		m.sites[1].failBattery()
		m.runStep()
		m.sites[2].isCut, m.sites[3].isCut = true, true
		m.runFor(3 * time.Second)
		rows := m.State.Ledger.Rows
		require.Greater(t, rows[2].Granted+rows[3].Granted, rows[2].Confirmed+rows[3].Confirmed, "unconfirmed raises")
		m.runFor(7 * time.Second)
		require.Zero(t, m.State.Ledger.GetDeficit(), "deficit, with a call: %t", hasCall)
	}
}
