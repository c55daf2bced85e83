package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// newDeficitModel is newCallModel after the batteries of region 0 have failed.
func newDeficitModel(t *testing.T) *energyModel {
	t.Helper()
	m := newCallModel(t, escrow.ContingencyNone)
	for index := range 5 {
		site := &m.sites[index]
		site.chargeWh, site.RatedPower = float64(site.ClientReserve), 0
	}
	m.runFor(3 * time.Second)
	require.Greater(t, m.State.Ledger.GetDeficit(), callTestCommitment/8)
	return m
}

// assertDischarge runs for duration, and requires the mean power of the batteries to be within 2% of expected.
func (m *energyModel) assertDischarge(t *testing.T, duration time.Duration, expected units.Watts) {
	t.Helper()
	var sum units.Watts
	for range duration / modelStep {
		sum += m.sumPower((*modelSite).getPower)
		m.runStep()
	}
	require.InEpsilon(t, expected.KW(), sum.KW()/float64(duration/modelStep), 0.02, "mean power")
}

func TestCallsInADeficitAreDeliveredAndLeaveItUnchanged(t *testing.T) {
	m := newDeficitModel(t)
	ledger, request := &m.State.Ledger, fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration}
	deficit := ledger.GetDeficit()
	first := m.placeCall(request).ID
	require.Zero(t, m.GetView(m.getTime()).ForecastCalls()[first].Shortfall)
	m.assertDischarge(t, request.Duration/2, request.Power)
	m.StartLeading(1, 2, m.now)
	m.placeCall(request)
	m.assertDischarge(t, request.Duration-10*time.Second, request.Power*3/2)
	require.LessOrEqual(t, ledger.GetDeficit(), deficit)
	require.InEpsilon(t, deficit.KWh(), ledger.GetDeficit().KWh(), 0.02, "deficit")
	m.runFor(time.Hour)
	require.Zero(t, ledger.GetDeficit())
}

func TestCallInASplitIsDeliveredBesideExpiredShares(t *testing.T) {
	for _, silence := range []time.Duration{10 * time.Second, 45 * time.Second} {
		m := newCallModel(t, escrow.ContingencyNone)
		m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
		m.runFor(3 * time.Second)
		m.setRegionCut(0, true)
		m.runFor(silence)
		call := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration})
		require.InEpsilon(t, call.GetEnergy().KWh(), m.meterFor(t, call.Duration).KWh(), 0.02, "silence of %v", silence)
	}
}

// The silent region holds a part of what the ended call returns to the commitment.
func TestCallKeepsItsReleaseWhenAnotherEndsInASplit(t *testing.T) {
	for _, contingency := range []escrow.ContingencyKind{escrow.ContingencyLargestRegion, escrow.ContingencyNone} {
		m := newCallModel(t, contingency)
		ended := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: 3 * callTestDuration}).ID
		request := fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration}
		m.placeCall(request)
		m.runFor(8 * time.Second)
		m.setRegionCut(0, true)
		m.runFor(6 * time.Second)
		m.submitChange(fleet.Change{EndCall: ended})
		m.runFor(30 * time.Second)
		m.assertDischarge(t, request.Duration-time.Minute, request.Power)
	}
}

func TestChargeThatNoCallNeedsEndsTheDeficit(t *testing.T) {
	m := newDeficitModel(t)
	ledger, request := &m.State.Ledger, fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration}
	m.placeCall(request)
	m.runFor(10 * time.Second)
	require.Positive(t, ledger.CallDeficit)
	for index := 5; index < len(m.sites); index++ {
		m.sites[index].chargeWh += float64(ledger.GetDeficit()) / 10
	}
	m.runFor(10 * time.Second)
	require.Zero(t, ledger.GetDeficit())
	require.Zero(t, ledger.CallDeficit)
}

// As after a restore in mid-call, every site charges for its grant, and the call exceeds the deficit.
func TestCallIsDeliveredBySitesThatChargeForTheirGrants(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	for index := range m.sites {
		m.sites[index].chargeWh -= float64(m.State.Ledger.Rows[index].Granted) / 5
	}
	m.runFor(2 * time.Second)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 3, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	m.assertDischarge(t, call.Duration*95/100, call.Power) // The rest is in the guard bands, which the sites lacked.
}

func TestLateReleaseCausesNoNewDeficit(t *testing.T) {
	m := newDeficitModel(t)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration})
	command := newCommand(fleet.KindAllocation, m.GetView(m.getTime()))
	command.Call, command.EvidenceTerm = fleet.CallRound{ID: call.ID, Spends: true}, 1
	m.commitCommand(command)
	require.Zero(t, call.Released)
	m.runFor(time.Minute)
	require.Positive(t, call.Released)
	require.Zero(t, m.State.Ledger.GetDeficit())
}

func TestLostShareIsReplacedDuringACallBesideAnExpiredSite(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(3 * time.Second)
	m.setRegionCut(0, true)
	m.runFor(45 * time.Second)
	m.placeCall(fleet.CallRequest{Power: callTestPower / 3, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	site := &m.sites[len(m.sites)-1]
	site.chargeWh, site.RatedPower = float64(site.ClientReserve), 0
	m.runFor(5 * time.Second)
	require.Zero(t, m.State.Ledger.GetDeficit())
}
