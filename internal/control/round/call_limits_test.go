package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// Serving the call would lower reserves in a split (P4), which only standby_call_in_split permits.
func TestCallInASplitGetsNoShareAndNamesTheObstacle(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.setRegionCut(0, true)
	m.runFor(time.Minute)
	enforced := m.State.Ledger.Enforced
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration})
	m.runFor(10 * time.Second)
	forecast := m.GetView(m.getTime()).ForecastCalls()[call.ID]
	require.Contains(t, forecast.Obstacle, "standby_call_in_split is off")
	m.runFor(callTestDuration + time.Minute)
	require.Zero(t, call.Released)
	require.GreaterOrEqual(t, m.State.Ledger.Enforced, enforced)
	require.Greater(t, call.GetFinalShortfall(), call.GetEnergy()/2)
	require.InEpsilon(t, call.GetFinalShortfall().KWh(), forecast.Shortfall.KWh(), 0.01, "forecast shortfall")
}

// requireShortfall checks that the active call is forecast to lack expected, and that it ends with that shortfall.
func (m *energyModel) requireShortfall(t *testing.T, expected units.WattHours) {
	t.Helper()
	m.runFor(10 * time.Second)
	call := m.State.Calls.GetActive()
	forecast := m.GetView(m.getTime()).ForecastCalls()[call.ID]
	m.runUntil(call.GetLatestEnd().Time().Add(time.Minute), func() {})
	tolerance := call.Power.For(5 * time.Second).KWh()
	require.InDelta(t, expected.KWh(), call.GetFinalShortfall().KWh(), tolerance, "shortfall of the call")
	require.InDelta(t, call.GetFinalShortfall().KWh(), forecast.Shortfall.KWh(), tolerance, "forecast shortfall")
	require.Zero(t, m.State.Ledger.GetDeficit())
}

// The commitment outranks a call (D1), so no allocation meets both.
func TestCallLacksTheShareOfAFailedBatteryWithoutAContingency(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	share := m.State.Ledger.Rows[0].GetReserve()
	m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	m.sites[0].chargeWh, m.sites[0].RatedPower = float64(m.sites[0].ClientReserve), 0
	m.requireShortfall(t, share)
}

// The released energy is free charge, so the higher reserves are active at once, and outrank the call (D1).
func TestCallLacksWhatReservesThatAreRaisedDuringItTake(t *testing.T) {
	const raise = 2 * units.KilowattHour
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration / 10})
	m.runFor(5 * time.Second)
	var change fleet.Change
	for _, site := range m.sites {
		reserve := &fleet.Amount{Energy: site.ClientReserve + raise}
		change.SetReserves = append(change.SetReserves, fleet.ReserveUpdate{Site: site.ID, ClientReserve: reserve})
	}
	m.submitChange(change)
	m.requireShortfall(t, units.WattHours(float64(raise)*float64(len(m.sites))*modelEfficiency))
}

// A SunSpec device states no self-discharge, and no sample reveals a loss of less than CallEnergyMargin and
// minReleaseTime.
func TestCallForWholeCommitmentLacksAtMostHalfASecondOfUnstatedSelfDischarge(t *testing.T) {
	for _, lossPerSiteWh := range []float64{2, 20, 200} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		for index := range m.sites {
			m.sites[index].exportedWh = 0
		}
		m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
		m.runFor(callTestDuration / 2)
		for index := range m.sites {
			m.sites[index].chargeWh -= lossPerSiteWh
		}
		m.runFor(callTestDuration)
		var exportedWh float64
		for _, site := range m.sites {
			exportedWh += site.exportedWh
		}
		require.InDelta(t, float64(callTestCommitment), exportedWh, float64(callTestPower.For(time.Second/2)),
			"exported energy after a loss of %v Wh at each site", lossPerSiteWh)
	}
}

// Until a share has moved, the forecast counts it at both its old and its new site. The risk is shown as conditional
// while the call duration is pending.
func TestRiskOfADeliveredSaleIsConditionalOnAPendingCallDuration(t *testing.T) {
	m := newTightModel(10 * units.KilowattHour)
	start, power := m.sellOffer(t, 20*time.Second)
	m.updateSettings(fleet.SettingsUpdate{CallDuration: new(13 * time.Minute)})
	m.runUntil(start, func() {
		if len(m.readCapability().ListRisks()) > 0 {
			require.True(t, m.State.Standby.HasPendingCallDuration(), "the risk is conditional")
		}
	})
	m.requireDeliveredSale(t, start, power)
	m.runFor(5 * time.Minute)
	require.False(t, m.State.Standby.HasPendingCallDuration(), "the shares have moved")
}
