package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// callTestCommitment is that of newCallModel. callTestPower spends it in callTestDuration.
	callTestCommitment = 800 * units.KilowattHour
	callTestPower      = 2400 * units.Kilowatt
	callTestDuration   = 20 * time.Minute
)

// newCallModel returns 20 unequal sites in 4 regions that have sold all of their free energy under order 1.
func newCallModel(t *testing.T, contingency escrow.ContingencyKind) *energyModel {
	t.Helper()
	m := newSeededModel(modelFleet{[]int{5, 5, 5, 5}, 0.5, 0.42, 0.5, 40 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: contingency}})
	m.runFor(5 * time.Second)
	m.placeOrder(10 * units.Megawatt)
	m.runFor(2 * time.Hour)
	require.Less(t, m.sumPower((*modelSite).getPower), units.Kilowatt)
	return m
}

func (m *energyModel) placeCall(request fleet.CallRequest) *fleet.Call {
	m.submitChange(fleet.Change{PlaceCall: &request})
	m.runStep()
	return m.State.Calls.GetActive()
}

// meterFor runs for duration, and returns the net energy that the batteries discharge.
func (m *energyModel) meterFor(t *testing.T, duration time.Duration) units.WattHours {
	t.Helper()
	var energyWh float64
	for range duration / modelStep {
		energyWh += float64(m.sumPower((*modelSite).getPower)) * modelStep.Hours()
		m.runStep()
		require.Zero(t, m.State.Ledger.GetDeficit())
	}
	for _, site := range m.sites {
		require.Greater(t, site.status.Charge, site.ClientReserve)
	}
	return units.WattHours(energyWh)
}

func TestCallSpendsWholeCommitmentAndRefills(t *testing.T) {
	for _, contingency := range []escrow.ContingencyKind{escrow.ContingencyLargestRegion, escrow.ContingencyNone} {
		m := newCallModel(t, contingency)
		ledger := &m.State.Ledger
		call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration, RefillTime: time.Hour})
		metered := m.meterFor(t, callTestDuration/2)
		require.Zero(t, ledger.ActiveCommitment)
		require.GreaterOrEqual(t, call.Released, callTestCommitment)
		require.InEpsilon(t, callTestPower.KW(), m.sumPower((*modelSite).getPower).KW(), 0.01, "the order is suspended")
		m.StartLeading(1, 2, m.now)
		metered += m.meterFor(t, callTestDuration/2+time.Minute)
		require.Equal(t, fleet.CallCompleted, call.State)
		require.InEpsilon(t, callTestCommitment.KWh(), metered.KWh(), 0.002)
		require.InEpsilon(t, callTestCommitment.KWh(), call.Released.KWh(), 0.001)
		require.InDelta(t, 0, m.meterFor(t, 20*time.Minute).KWh(), 1, "the refill yields to the order at first")
		m.runFor(39 * time.Minute)
		require.Equal(t, callTestCommitment, ledger.ActiveCommitment, "commitment at the deadline")
		require.Zero(t, m.State.Refill)
	}
}

func TestOrderGetsNothingOfAnEarlyEndedCall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration / 2, Reference: "EV-1"})
	m.runFor(time.Minute)
	require.Equal(t, callTestCommitment/2, m.State.Ledger.ActiveCommitment)
	m.Submit(fleet.Change{Key: "second", PlaceCall: &call.CallRequest})
	m.submitChange(fleet.Change{EndCall: call.ID})
	m.runFor(2 * time.Second)
	require.Equal(t, fleet.RefusedConflict, m.State.Results.Find("second").Refusal.Code)
	require.InDelta(t, 0, m.meterFor(t, 10*time.Minute).KWh(), 1)
	require.InEpsilon(t, (callTestCommitment - call.Run.GetEnergy()).KWh(), m.State.Ledger.ActiveCommitment.KWh(), 0.02)
}

func TestCallInSplitSpendsSharesOnlyIfAllowed(t *testing.T) {
	for _, isAllowed := range []bool{false, true} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: &isAllowed})
		m.runFor(3 * time.Second)
		ledger := &m.State.Ledger
		silentShare := ledger.Rows[0].Granted
		m.setRegionCut(0, true)
		call := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration})
		metered := m.meterFor(t, 10*time.Second)
		forecast := m.GetView(m.getTime()).ForecastCalls()[call.ID]
		m.Submit(fleet.Change{Key: "allow", SetSettings: &fleet.SettingsUpdate{AllowsCallInSplit: new(true)}})
		metered += m.meterFor(t, callTestDuration+time.Minute)
		require.Equal(t, silentShare, ledger.Rows[0].Granted)
		require.InEpsilon(t, call.GetEnergy().KWh(), (metered + forecast.Shortfall).KWh(), 0.005)
		if isAllowed {
			require.Zero(t, forecast)
		} else {
			require.Zero(t, call.Released)
			require.Contains(t, forecast.Obstacle, "standby_call_in_split")
			require.Equal(t, fleet.RefusedSplit, m.State.Results.Find("allow").Refusal.Code)
		}
	}
}

func TestOrdersRunBesideCallFromFreeEnergy(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-0", Power: units.Megawatt}}, "")
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-1", Power: -units.Megawatt / 2}}, "")
	start := fleet.UnixMilli(f.getTime().Wall.Add(2 * time.Second).UnixMilli())
	call := &fleet.CallRequest{Power: 3 * units.Megawatt, Duration: 10 * time.Second, Start: start}
	f.assertOutcome(fleet.Change{PlaceCall: call}, "")
	f.assertPower(len(f.sites), units.Megawatt/2)
	f.advanceTime(5 * time.Second)
	f.assertPower(testRegionSize, units.Megawatt)
	f.assertPower(len(f.sites), 4*units.Megawatt)
	f.advanceTime(10 * time.Second)
	f.assertPower(len(f.sites), units.Megawatt/2)
	require.Equal(t, testCommitment, f.State.Ledger.ActiveCommitment)
}

func TestCallKeepsItsEnergyIfCalendarTimeStepsBack(t *testing.T) {
	m := newModelWithoutContingency()
	call := m.placeCall(fleet.CallRequest{Power: units.Megawatt, Duration: 5 * time.Minute})
	metered := m.meterFor(t, time.Minute)
	m.wallOffset = -time.Hour
	m.submitChange(fleet.Change{AcceptClockStep: new(-time.Hour)})
	metered += m.meterFor(t, 10*time.Minute)
	require.Equal(t, fleet.CallCompleted, call.State)
	require.InEpsilon(t, call.GetEnergy().KWh(), metered.KWh(), 0.02)
}

func TestLoweringPlannedBeforeACallIsSkipped(t *testing.T) {
	f := newTestFleet(t)
	share := f.State.Ledger.Rows[0].Granted
	setShare := func(share units.WattHours) {
		command := &fleet.Command{Kind: fleet.KindAllocation, EvidenceTerm: f.term}
		command.Shares.Add(0, share)
		f.commitCommand(command)
	}
	setShare(share + 2)
	setShare(share + 1)
	call := fleet.Change{Key: "call", PlaceCall: &fleet.CallRequest{Power: units.Kilowatt, Duration: time.Minute}}
	command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
	command.Requests = []fleet.Request{{Change: call}}
	f.commitCommand(command)
	setShare(share)
	require.Equal(t, share+1, f.State.Ledger.Rows[0].Granted)
}

func TestReleaseInASplitNeedsItsSettingAtTheCommit(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{AllowsCallInSplit: new(true)}}, "")
	f.setCut(testRegionSize, true)
	f.advanceTime(10 * time.Second)
	f.beforeCommit = func(command *fleet.Command) {
		if command.Call.Spends {
			f.State.Standby.AllowsCallInSplit = false
		}
	}
	f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Kilowatt, Duration: time.Minute}}, "")
	f.advanceTime(5 * time.Second)
	require.False(t, f.State.Standby.AllowsCallInSplit, "the leader has planned no release")
	require.False(t, f.State.Calls.GetActive().HasSpent)
}
