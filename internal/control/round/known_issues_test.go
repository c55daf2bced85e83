package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
)

// A SunSpec device states no self-discharge, and no sample reveals a loss of less than minReleaseTime.
func TestKnownIssueCallForWholeCommitmentLacksUnstatedSelfDischarge(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	for index := range m.sites {
		m.sites[index].exportedWh = 0
	}
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
	m.runFor(callTestDuration / 2)
	for index := range m.sites {
		m.sites[index].chargeWh -= 2
	}
	m.runFor(callTestDuration)
	var exportedWh float64
	for _, site := range m.sites {
		exportedWh += site.exportedWh
	}
	expectedfailure.Run(t, "exported energy", func(t require.TestingT) {
		require.GreaterOrEqual(t, exportedWh, float64(callTestCommitment), "exported energy")
	})
}

func TestKnownIssueEarlierControllerLosesARegularReserveAtTheLevelOfARaise(t *testing.T) {
	f := newTestFleet(t)
	raise := f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Hour), "").Raise
	f.advanceTime(5 * time.Second)
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newReserveChange(70, "site-0"), "")
	f.State.Sites[0].EnvelopeRaise.RegularReserve = 0 // That controller does not decode it.
	f.recoverFrom(snapshot)
	f.assertOutcome(fleet.Change{EndRaise: raise}, "")
	f.confirmCommitment()
	expectedfailure.Run(t, "client reserve of site 0", func(t require.TestingT) {
		require.Equal(t, testCapacity*70/100, f.State.Ledger.Rows[0].ClientReserve, "client reserve of site 0")
	})
}

// The center gets the same messages as in TestCallMakesUpForSilentSitesThatKeepCharging, but the silent sites have stopped.
func TestKnownIssueCallCatchesUpForTheStatedChargingOfStoppedSites(t *testing.T) {
	const stoppedCount = testRegionSize + testRegionSize/2
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -8 * units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	f.setCut(stoppedCount, true)
	request := &fleet.CallRequest{Power: 3 * units.Megawatt, Duration: time.Minute}
	id, end := f.assertOutcome(fleet.Change{PlaceCall: request}, "").Call, f.now.Add(request.Duration)
	var meteredWh float64
	for ; f.now < end; f.advanceTime(testStep) {
		for _, site := range f.sites[stoppedCount:] {
			meteredWh += float64(site.status.Power) * testStep.Hours()
		}
	}
	calledWh := float64(f.State.Calls.Find(id).GetEnergy())
	require.GreaterOrEqual(t, meteredWh, calledWh)
	expectedfailure.Run(t, "metered energy", func(t require.TestingT) {
		require.InEpsilon(t, calledWh, meteredWh, 0.02, "metered energy")
	})
}

// Until a share has moved, the forecast counts it at both its old and its new site.
func TestKnownIssueShorterCallDurationPredictsAShortfallOfADeliveredSale(t *testing.T) {
	m := newTightModel(10 * units.KilowattHour)
	start, power := m.sellOffer(t, 20*time.Second)
	m.updateSettings(fleet.SettingsUpdate{CallDuration: new(13 * time.Minute)})
	var riskCount int
	m.runUntil(start, func() { riskCount += len(m.readCapability().ListRisks()) })
	m.requireDeliveredSale(t, start, power)
	expectedfailure.Run(t, "risks", func(t require.TestingT) { require.Zero(t, riskCount, "risks") })
}

// Region 3 expires after the first release, and region 2 then returns with the shares that the call lacks.
func TestKnownIssueExpiryDuringACallWithholdsTheSharesOfReturnedSites(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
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
	called := reachable * 95 / 100
	call := m.placeCall(fleet.CallRequest{Power: called.Over(time.Hour), Duration: time.Hour})
	end := call.End.Time()
	delivered := m.runUntil(m.getTime().Wall.Add(25*time.Second), func() {})
	m.setRegionCut(2, false)
	delivered += m.runUntil(end.Add(time.Minute), func() {})
	require.Greater(t, delivered, called/2)
	expectedfailure.Run(t, "delivered energy", func(t require.TestingT) {
		require.InEpsilon(t, called.KWh(), delivered.KWh(), 0.02, "delivered energy")
	})
}

func TestKnownIssueAnnouncedCallIsForecastShortWhileSitesChargeForIt(t *testing.T) {
	m := newTightModel(0)
	start, power := m.getTime().Wall.Add(time.Hour), 550*units.Kilowatt
	m.placeCall(fleet.CallRequest{Power: power, Duration: time.Hour, Start: fleet.UnixMilli(start.UnixMilli())})
	m.runFor(5 * time.Second)
	shortfall := m.GetView(m.getTime()).ForecastCalls()[1].Shortfall
	m.runUntil(start, func() {})
	require.InEpsilon(t, power.KW(), m.runUntil(start.Add(time.Hour), func() {}).KWh(), 0.005, "called energy")
	expectedfailure.Run(t, "forecast shortfall", func(t require.TestingT) {
		require.Zero(t, shortfall, "forecast shortfall")
	})
}

func TestKnownIssueRestoredSharesRetakeTheReleasedEnergyOfACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.restoreDuringCall()
	m.runFor(time.Minute)
	require.NotNil(t, m.State.Calls.GetActive())
	power := m.sumPower((*modelSite).getPower)
	expectedfailure.Run(t, "power of the call", func(t require.TestingT) {
		require.InEpsilon(t, (callTestPower / 2).KW(), power.KW(), 0.02, "power of the call")
	})
}

func TestKnownIssueRestoredCallThatIsDeliveredHasAShortfall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.restoreDuringCall()
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(callTestCommitment)})
	m.runFor(5 * time.Second)
	forecast := m.GetView(m.getTime()).ForecastCalls()[m.State.Calls.GetActive().ID]
	m.assertDischarge(t, callTestDuration/2-time.Minute, callTestPower/2)
	expectedfailure.Run(t, "forecast shortfall", func(t require.TestingT) {
		require.Less(t, forecast.Shortfall, (callTestPower / 2).For(time.Minute), "forecast shortfall")
	})
}

// The refill restores only the commitment, and the order's target prevents all other charging.
func TestKnownIssueOrderSpendsTheFreeChargeOfACallAfterARefill(t *testing.T) {
	m := newTightModel(70 * units.KilowattHour)
	first, power := m.getTime().Wall.Add(45*time.Minute), 600*units.Kilowatt
	second := first.Add(40 * time.Minute)
	announceCall := func(start time.Time, duration time.Duration) {
		m.placeCall(fleet.CallRequest{
			Power: power, Duration: duration, Start: fleet.UnixMilli(start.UnixMilli()), RefillTime: 20 * time.Minute,
		})
	}
	announceCall(first, time.Minute)
	announceCall(second, 50*time.Minute)
	m.placeOrder(power)
	m.runUntil(second, func() {})
	called := m.runUntil(second.Add(50*time.Minute), func() {})
	expectedfailure.Run(t, "energy of the second call", func(t require.TestingT) {
		require.Greater(t, called.KWh(), 0.995*power.For(50*time.Minute).KWh(), "energy of the second call")
	})
}

// Each call fits into the commitment, so the second needs only the refill between them.
func TestKnownIssueOrderPreventsTheRefillBetweenTwoAnnouncedCalls(t *testing.T) {
	m := newTightModel(0)
	first, power := m.getTime().Wall.Add(time.Minute), 500*units.Kilowatt
	second := first.Add(time.Hour)
	for _, start := range []time.Time{first, second} {
		request := fleet.CallRequest{
			Power:    power,
			Duration: 30 * time.Minute,
			Start:    fleet.UnixMilli(start.UnixMilli()),
		}
		m.placeCall(request)
	}
	m.placeOrder(0)
	m.runUntil(second, func() {})
	called := m.runUntil(second.Add(30*time.Minute), func() {})
	expectedfailure.Run(t, "energy of the second call", func(t require.TestingT) {
		require.Greater(t, called.KWh(), 0.995*power.For(30*time.Minute).KWh(), "energy of the second call")
	})
}

func TestKnownIssueNoSiteCompensatesAnInverterUnderLocalControl(t *testing.T) {
	const orderedPower = 100 * units.Kilowatt
	f := newTestFleet(t)
	f.sites[0].localPower = -testRatedPower / 2
	f.advanceTime(3 * time.Second)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: orderedPower}}, "")
	f.advanceTime(5 * time.Second)
	var fleetPower units.Watts
	for _, site := range f.sites {
		fleetPower += site.status.Power
	}
	expectedfailure.Run(t, "fleet power", func(t require.TestingT) {
		require.InEpsilon(t, float64(orderedPower), float64(fleetPower), 0.02, "fleet power")
	})
}

// Site 0 is full, and takes the lost share before the raise claims that capacity. Site 2 cannot replace it in time.
func TestKnownIssueDeficitTakesUnclaimedCapacityAndMakesARaiseLate(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{1, 2}, 0, 0.99, 0.99, 80 * units.KilowattHour})
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone}})
	m.placeOrder(0)
	m.runFor(10 * time.Second)
	m.submitChange(newRaiseChange(90, m.getTime().Wall.Add(30*time.Minute), time.Hour))
	m.sites[1].failBattery()
	m.sites[2].chargeWh = float64(m.sites[2].ClientReserve)
	m.runFor(30 * time.Minute)
	expectedfailure.Run(t, "active base of site 0", func(t require.TestingT) {
		require.Equal(t, testCapacity*90/100, m.State.Ledger.Rows[0].ActiveBase, "active base of site 0")
	})
}

// The silent share is small, but admission places the whole pending commitment on the charge of region 0's raise.
// Without the cut, the sale is refused.
func TestKnownIssueSmallSilentShareAdmitsASaleBesideAPendingCommitment(t *testing.T) {
	m := newSeededModel(modelFleet{[]int{3, 3, 1}, 0, 0.9, 0.9, 50 * units.KilowattHour})
	m.setFreeEnergy(0)
	m.submitChange(newRaiseChange(85, m.getTime().Wall.Add(235*time.Minute), time.Hour))
	m.runFor(5 * time.Second)
	for index := range 3 {
		m.sites[index].chargeWh = float64(testCapacity)
	}
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(1100 * units.KilowattHour)})
	m.setRegionCut(2, true)
	m.runFor(8 * time.Second)
	sale := newBlockSale("a", m.getTime().Wall.Add(20*time.Minute), 10*time.Minute, 600*units.Kilowatt)
	sale.SetSchedule.Region = "region-1"
	m.submitChange(sale)
	m.runFor(5 * time.Second)
	expectedfailure.Run(t, "accepted sales", func(t require.TestingT) {
		require.Empty(t, m.State.Schedules.Open, "accepted sales")
	})
}
