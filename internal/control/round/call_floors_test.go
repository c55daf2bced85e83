package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/capability"
	"zephra.example/zephra/internal/control/dispatch"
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
	supply := view.computeCallSupply(fleet.CallLog{call}, false)
	require.NotEmpty(t, supply.deferrals)
	require.Zero(t, supply.computeSelfDischarge(call.GetEnergy()))
}

// A restarted site understates what it holds, so the commitment may rest on more than its confirmed share (P2).
func TestCallWithdrawsNoShareThatTheChargeBesideAPendingBaseCovers(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	row := &m.State.Ledger.Rows[0]
	row.ClientReserve += row.Granted
	row.Confirmed = row.Granted / 2
	source := m.GetView(m.getTime()).describeCallSource(0, nil)
	require.Greater(t, source.share, row.Delivery.SubtractLoss(row.Granted)*9/10)
}

// The ledger learns of a lost charge one entry after the status. That loss is no self-discharge either (P6).
func TestSuddenLossOfChargeIsNoSelfDischarge(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	view := m.GetView(m.getTime())
	call := fleet.Call{CallRequest: fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration}}
	call.End = fleet.UnixMilli(view.Time.UnixMilli()).Add(callTestDuration)
	row := &m.State.Ledger.Rows[0]
	view.Records[0].Status.Charge -= row.Confirmed
	require.LessOrEqual(t, view.computeCallSupply(fleet.CallLog{call}, false).getRelease(),
		call.GetEnergy()+row.Capacity/restMarginDivisor)
}

// A follower can send a site a raised floor before a slow leader has applied it. The charge that the site then lacks is
// no loss, so the call must release no more for it (P6).
func TestRestLevelOfAnUnappliedFloorIsNoSelfDischarge(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	view := m.GetView(m.getTime())
	call := fleet.Call{CallRequest: fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration}}
	call.End = fleet.UnixMilli(view.Time.UnixMilli()).Add(callTestDuration)
	status := &view.Records[0].Status
	status.RestLevel, status.Version.Index = status.Charge+call.GetEnergy()/10, m.State.Version.Index+1
	require.Equal(t, call.GetEnergy(), view.computeCallSupply(fleet.CallLog{call}, false).getRelease())
}

func TestEndedCallReturnsItsCommitmentBeforeAPendingFloorTakesIt(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.raiseReserves(len(m.sites))
	call := m.placeCall(fleet.CallRequest{Power: callTestPower * 8 / 10, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	m.submitChange(fleet.Change{EndCall: call.ID})
	m.runFor(fleet.UnusedReleaseTimeout + 2*time.Second)
	require.InEpsilon(t, callTestCommitment.KWh(), m.State.Ledger.ActiveCommitment.KWh(), 0.01)
	require.Equal(t, -m.sumPower((*modelSite).getRatedPower), m.sumPower((*modelSite).getPower), "pending floors")
}

func TestLaterCallKeepsTheReturnedCommitmentFromAnOrder(t *testing.T) {
	for _, pause := range []time.Duration{0, 5 * time.Second} {
		m := newCallModel(t, escrow.ContingencyNone)
		m.raiseReserves(len(m.sites))
		small := fleet.CallRequest{Power: callTestPower / 100, Duration: callTestDuration}
		m.placeCall(small)
		ended := m.placeCall(fleet.CallRequest{Power: callTestPower * 8 / 10, Duration: callTestDuration}).ID
		m.runFor(5 * time.Second)
		m.submitChange(fleet.Change{EndCall: ended})
		m.runFor(pause)
		m.placeCall(small)
		m.runFor(10 * time.Minute)
		active := m.State.Ledger.ActiveCommitment
		require.InEpsilon(t, callTestCommitment.KWh()*0.98, active.KWh(), 0.02, "pause of %v", pause)
	}
}

func TestSmallCallIsServedWhileClientReservesArePending(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.raiseReserves(len(m.sites))
	m.submitChange(fleet.Change{CancelOrder: 1})
	call := m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute})
	m.runFor(20 * time.Second)
	m.assertPowerFor(t, call.Power, 35*time.Second)
}

func TestHigherFloorNamesTheCallThatItOutranks(t *testing.T) {
	f := newTestFleet(t)
	call := &fleet.CallRequest{Power: units.Megawatt, Duration: time.Hour}
	listCalls := func(change fleet.Change) []fleet.CallID {
		result := f.assertOutcome(change, "")
		return f.GetView(f.getTime()).ListOutrankedCalls(result)
	}
	require.Empty(t, listCalls(fleet.Change{PlaceCall: call}))
	f.advanceTime(time.Second)
	require.Empty(t, listCalls(newReserveChange(10, "site-0")))
	require.Equal(t, []fleet.CallID{1}, listCalls(newReserveChange(30, "site-0")))
	require.Empty(t, listCalls(newRaiseChange(40, f.getTime().Wall.Add(24*time.Hour), time.Hour)))
	require.Equal(t, []fleet.CallID{1}, listCalls(newRaiseChange(40, f.getTime().Wall.Add(time.Hour), time.Hour)))
}

// The deferral returns the sites to overlapping, under which the charge that they have reached is free.
func TestOrderSellsNoChargeOfADeferredStackedFloor(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Overlapping), Commitment: new(4 * callTestCommitment)})
	m.runFor(2 * time.Hour)
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Stacked)})
	m.runFor(5 * time.Minute)
	require.True(t, m.State.HasPendingRecount())
	call := *m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Hour})
	m.runFor(3 * time.Second)
	m.assertDischarge(t, time.Minute, call.Power)
	m.submitChange(fleet.Change{EndCall: call.ID})
	for range 2 * fleet.UnusedReleaseTimeout / modelStep {
		m.runStep()
		require.LessOrEqual(t, m.sumPower((*modelSite).getPower), call.Power, "power after the call")
	}
}

func TestOrderRunsAtOtherSitesBesideADeferredStackedFloor(t *testing.T) {
	const otherCount = 5
	m := newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Overlapping), Commitment: new(4 * callTestCommitment)})
	m.runFor(2 * time.Hour)
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Stacked)})
	m.runFor(5 * time.Minute)
	call := *m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: 10 * time.Minute})
	m.placeOrder(50 * units.Kilowatt)
	m.runFor(5 * time.Second)
	for index := range otherCount {
		m.sites[index].chargeWh = float64(m.sites[index].Capacity)
		m.State.Ledger.EndDeferral(units.SiteIndex(index))
	}
	m.runFor(10 * time.Second)
	m.assertDischarge(t, time.Minute, call.Power+50*units.Kilowatt)
	for index, site := range m.sites[otherCount:] {
		require.LessOrEqual(t, site.status.Power, units.Watts(0), "power of site %d", otherCount+index)
	}
}

// The deferral ends with the call, and the sites then charge for the saved mode.
func TestOfferExcludesTheChargeOfADeferredStackedFloor(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Overlapping), Commitment: new(3 * callTestCommitment)})
	m.runFor(2 * time.Hour)
	m.submitChange(fleet.Change{CancelOrder: 1})
	m.updateSettings(fleet.SettingsUpdate{Accounting: new(lease.Stacked)})
	m.runFor(5 * time.Minute)
	call := *m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute})
	m.runFor(3 * time.Second)
	require.True(t, m.State.Ledger.DefersAccounting(0))
	start := call.End.Add(time.Minute)
	_, block := m.readCapability().ComputeOffers(capability.Window{
		Scope: dispatch.FleetRegion, Start: start, End: start.Add(time.Minute), Step: time.Minute,
	})
	m.runUntil(start.Time(), func() {})
	require.LessOrEqual(t, block.Up.Power, m.sumPower(func(site *modelSite) units.Watts {
		return max(site.status.Available.Max, 0)
	}), "offered power")
}

func TestForecastCountsSitesThatHaveYetToAcknowledgeARaisedReserve(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	start := fleet.UnixMilli(m.getTime().Wall.Add(time.Minute).UnixMilli())
	m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration, Start: start})
	var ids []string
	for _, site := range m.sites {
		ids = append(ids, site.ID)
	}
	m.submitChange(newReserveChange(60, ids...))
	for step := range 5 {
		m.now = m.now.Add(testStep)
		for _, command := range m.Plan(m.getTime()).Commands {
			m.commitCommand(command)
		}
		require.Zero(t, m.GetView(m.getTime()).ForecastCalls()[1].Shortfall, "shortfall in step %d", step)
	}
	require.True(t, m.State.Ledger.Rows[0].HasPendingBase())
}
