package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// runCallAcrossAnExpiry lets region 3 expire after the first release. Region 2 then returns with the shares that the call
// lacks. afterExpiry runs in between.
func (m *energyModel) runCallAcrossAnExpiry(afterExpiry func()) (called, delivered units.WattHours) {
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(5 * time.Second)
	m.setRegionCut(3, true)
	m.runFor(10 * time.Second)
	m.setRegionCut(2, true)
	m.runFor(8 * time.Second)
	var reachable units.WattHours
	for index := range m.State.Ledger.Rows {
		if row := &m.State.Ledger.Rows[index]; row.Region < 3 {
			reachable += row.GetReserve()
		}
	}
	called = reachable * 95 / 100
	call := m.placeCall(fleet.CallRequest{Power: called.Over(time.Hour), Duration: time.Hour})
	end := call.End.Time()
	delivered = m.runUntil(m.getTime().Wall.Add(25*time.Second), func() {})
	afterExpiry()
	m.setRegionCut(2, false)
	delivered += m.runUntil(end.Add(time.Minute), func() {})
	return called, delivered
}

func TestCallGetsTheSharesOfReturnedSitesAfterAnExpiry(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	called, delivered := m.runCallAcrossAnExpiry(func() {})
	require.InEpsilon(t, called.KWh(), delivered.KWh(), 0.02, "delivered energy")
	require.Zero(t, m.State.Ledger.GetDeficit())
}

func TestExpiryWithholdsACallsSharesInClusterVersion5(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.runCallAcrossAnExpiry(func() {
		require.Greater(t, m.State.GetPermittedCallDeficit(), m.State.Ledger.CallDeficit)
		released := m.State.Clone()
		released.ClusterVersion = 5
		require.Equal(t, released.Ledger.CallDeficit, released.GetPermittedCallDeficit())
	})
}

// The commitment outranks the call (D1), so the expired shares cover no release beside a lost one.
func TestExpiryPermitsNoReleaseOfTheReplacementOfALostShare(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.runCallAcrossAnExpiry(func() {
		releasable := m.State.GetPermittedCallDeficit() - m.State.Ledger.GetPossibleDeficit()
		m.State.Ledger.Enforced -= units.KilowattHour
		m.State.Ledger.Confirmed -= units.KilowattHour
		remaining := m.State.GetPermittedCallDeficit() - m.State.Ledger.GetPossibleDeficit()
		m.State.Ledger.Enforced += units.KilowattHour
		m.State.Ledger.Confirmed += units.KilowattHour
		require.InDelta(t, float64(releasable-units.KilowattHour), float64(remaining), 100, "releasable energy")
	})
}

func TestRestoredSharesLeaveTheReleasedEnergyOfACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.restoreDuringCall()
	m.runFor(time.Minute)
	require.NotNil(t, m.State.Calls.GetActive())
	power := m.sumPower((*modelSite).getPower)
	require.InEpsilon(t, (callTestPower / 2).KW(), power.KW(), 0.02, "power of the call")
}

// newLongCallModel has a call of 1 kW for a day, beside the refill of a large call that is due at the returned time.
func newLongCallModel(t *testing.T, delay time.Duration) (m *energyModel, long fleet.Call, deadline time.Time) {
	t.Helper()
	m = newCallModel(t, escrow.ContingencyNone)
	m.placeOrder(0)
	first := *m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: time.Minute, RefillTime: 20 * time.Minute})
	m.runFor(delay)
	long = *m.placeCall(fleet.CallRequest{Power: units.Kilowatt, Duration: 24 * time.Hour})
	m.runFor(2 * time.Minute)
	return m, long, first.End.Add(first.RefillTime).Time()
}

func (m *energyModel) addFreeCharge(perSite units.WattHours) {
	for index := range m.sites {
		m.sites[index].chargeWh += float64(perSite)
	}
}

// The long call starts during the first one, or after it.
func TestFreeChargeRefillsACallByItsDeadlineDuringAnother(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * time.Minute} {
		m, long, deadline := newLongCallModel(t, delay)
		m.addFreeCharge(20 * units.KilowattHour)
		m.runUntil(deadline, func() {})
		require.Empty(t, m.State.ListRefills(), "delay %v", delay)
		require.LessOrEqual(t, m.State.GetCalledEnergy(), long.GetEnergy(), "called energy")
		m.assertDischarge(t, time.Minute, long.Power)
	}
}

// No site charges against a call, so the refill is overdue.
func TestRefillTakesNoEnergyOfARunningCall(t *testing.T) {
	m, long, deadline := newLongCallModel(t, 0)
	shortfall := m.GetView(m.getTime()).ForecastCalls()[long.ID].Shortfall
	m.runUntil(deadline.Add(time.Minute), func() {})
	require.Len(t, m.State.ListRefills(), 1)
	require.InDelta(t, shortfall.KWh(), m.GetView(m.getTime()).ForecastCalls()[long.ID].Shortfall.KWh(), 0.05)
	m.assertDischarge(t, time.Minute, long.Power)
}

func TestRefillWaitsForAllCallsInClusterVersion5(t *testing.T) {
	m, _, _ := newLongCallModel(t, 0)
	m.State.ClusterVersion = 5
	uncalled, due := m.State.Ledger.Policy.Uncalled, m.State.Calls.Find(1).RefillDeadline
	m.commitCommand(&fleet.Command{Time: due - 1})
	require.Empty(t, m.State.Refill.Earlier)
	m.commitCommand(&fleet.Command{Time: due})
	require.Equal(t, due, m.State.Refill.Earlier[0].OverridesAt)
	require.Equal(t, uncalled, m.State.Ledger.Policy.Uncalled)
}
