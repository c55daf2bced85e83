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

func (m *energyModel) sumCallableReserve() (sum units.WattHours) {
	for site := range units.SiteIndex(len(m.sites)) {
		sum += m.GetView(m.getTime()).GetCallableReserve(site)
	}
	return sum
}

// raiseReserves gives the first siteCount sites a client reserve that is above their charge.
func (m *energyModel) raiseReserves(siteCount int) {
	var ids []string
	for _, site := range m.sites[:siteCount] {
		ids = append(ids, site.ID)
	}
	m.submitChange(newReserveChange(60, ids...))
	m.runFor(5 * time.Second)
}

func TestCallIsServedWhileClientReservesArePending(t *testing.T) {
	for _, siteCount := range []int{5, 20} {
		m := newCallModel(t, escrow.ContingencyNone)
		m.raiseReserves(siteCount)
		require.GreaterOrEqual(t, m.sumCallableReserve(), callTestCommitment)
		before := m.State.Ledger.Clone()
		call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
		m.runFor(3 * time.Second)
		metered := m.meterFor(t, callTestDuration-4*time.Second)
		require.InEpsilon(t, call.GetEnergy().KWh(), metered.KWh(), 0.01, "%d pending sites", siteCount)
		for index, row := range before.Rows {
			require.Greater(t, m.sites[index].status.Charge, row.ActiveBase, "charge of site %d", index)
		}
		m.runFor(3 * time.Hour)
		for index, row := range before.Rows {
			require.Greater(t, m.sites[index].status.Charge, row.ClientReserve, "final charge of site %d", index)
		}
	}
}

func TestPendingReserveKeepsChargingBesideACallThatOthersServe(t *testing.T) {
	m := newModelWithoutContingency()
	m.sites[0].chargeWh = float64(m.sites[0].Capacity) / 2
	m.raiseReserves(1)
	m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: 5 * time.Minute})
	m.runFor(time.Minute)
	require.Equal(t, -m.sites[0].RatedPower, m.sites[0].status.Power)
	require.InEpsilon(t, 100, m.sumPower((*modelSite).getPower).KW(), 0.01)
}

func TestPendingFloorIsNotCallableBeforeVersion4(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.raiseReserves(len(m.sites))
	m.State.ClusterVersion = 3
	require.Zero(t, m.sumCallableReserve())
}

func TestPendingStackedAccountingKeepsTheCallableEnergy(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Overlapping), Commitment: new(4 * callTestCommitment)})
	m.submitChange(fleet.Change{CancelOrder: 1})
	m.runFor(2 * time.Hour)
	m.placeOrder(10 * units.Megawatt)
	m.runFor(2 * time.Hour)
	callable := m.sumCallableReserve()
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Stacked)})
	m.runFor(5 * time.Second)
	require.True(t, m.State.HasPendingRecount())
	require.InEpsilon(t, callable.KWh(), m.sumCallableReserve().KWh(), 0.02)
	call := m.placeCall(fleet.CallRequest{Power: callable.Over(2 * time.Hour), Duration: time.Hour})
	require.InEpsilon(t, call.GetEnergy().KWh(), m.meterFor(t, time.Hour).KWh(), 0.01)
}

func TestGuardBandOfADeferredSiteIsNoSelfDischarge(t *testing.T) {
	const guardBand = 100
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.raiseReserves(len(m.sites))
	view := m.GetView(m.getTime())
	call := fleet.Call{CallRequest: fleet.CallRequest{Power: callTestPower, Duration: callTestDuration}}
	call.End = fleet.UnixMilli(view.Time.UnixMilli()).Add(callTestDuration)
	for index := range units.SiteIndex(len(m.sites)) {
		view.Records[index].Status.Charge = m.State.Ledger.GetCallFloors(index).Total()
		view.Records[index].Status.SelfDischarge = 0
		view.Records[index].Status.RestLevel = m.State.GetFloors(index).Total() + guardBand
	}
	supply := view.computeCallSupply(fleet.CallLog{call})
	require.NotEmpty(t, supply.deferrals)
	require.Zero(t, supply.computeSelfDischarge(call.GetEnergy()))
}
