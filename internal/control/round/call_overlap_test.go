package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestOrderGetsNothingOfAnOverlappingCallThatEndsEarly(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	request := fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration / 2}
	first := m.placeCall(request).ID
	m.runFor(5 * time.Second)
	m.placeCall(request)
	m.runFor(5 * time.Second)
	m.submitChange(fleet.Change{EndCall: first})
	m.runFor(2 * time.Second)
	const duration = 5 * time.Minute
	require.InEpsilon(t, request.Power.For(duration).KWh(), m.meterFor(t, duration).KWh(), 0.01, "discharged energy")
}

// Cluster version 3 returns nothing to the commitment, so only the reservation protects the released energy.
func TestEndedCallsReleaseStaysReservedInClusterVersion3(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	request := fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration / 2}
	first := m.placeCall(request).ID
	m.runFor(5 * time.Second)
	m.placeCall(request)
	m.runFor(5 * time.Second)
	now := fleet.UnixMilli(m.getTime().Wall.UnixMilli())
	m.State.ClusterVersion = 3
	m.commitCommand(
		&fleet.Command{Time: now, Requests: []fleet.Request{{Change: fleet.Change{Key: "end", EndCall: first}}}},
	)
	require.Equal(t, fleet.CallEndedEarly, m.State.Calls.Find(first).State)
	expected := request.Power.For(2*request.Duration - 15*time.Second) // The calls have run for 10 s and 5 s.
	require.InEpsilon(t, expected.KWh(), m.State.GetEnergyReservedForCalls(now).KWh(), 0.01, "reserved energy")
}

// The running call has lowered the requirement, but the whole contingency is due again after it.
func TestEndedCallsEnergyRestoresTheContingencyOfTheWholeCommitment(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	request := fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration / 2}
	first := m.placeCall(request).ID
	m.runFor(5 * time.Second)
	m.placeCall(request)
	m.runFor(5 * time.Second)
	m.submitChange(fleet.Change{EndCall: first})
	ledger, confirmed := &m.State.Ledger, m.State.Ledger.Confirmed
	const duration = 5 * time.Minute
	sold := m.meterFor(t, duration) - request.Power.For(duration)
	require.Zero(t, ledger.GetContingencyShortfall())
	require.Less(t, sold, request.Power.For(request.Duration/50))
	require.InEpsilon(t, request.Power.For(request.Duration).KWh(), (sold + ledger.Confirmed - confirmed).KWh(), 0.05)
	m.runFor(request.Duration)
	require.Equal(t, callTestCommitment, m.State.Ledger.ActiveCommitment)
}

// Only the ended call's unused release outranks the order (D1), although the contingency could take more charge.
func TestOrderGetsTheChargeBeyondAnEndedCallsRelease(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	request := fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration / 2}
	first := m.placeCall(request).ID
	m.runFor(5 * time.Second)
	m.placeCall(request)
	m.runFor(5 * time.Second)
	const addedCharge = 100 * units.KilowattHour
	for index := range m.sites {
		m.sites[index].chargeWh += float64(addedCharge) / float64(len(m.sites))
	}
	m.submitChange(fleet.Change{EndCall: first})
	const duration = 5 * time.Minute
	sold := m.meterFor(t, duration) - request.Power.For(duration)
	require.InEpsilon(t, addedCharge.KWh()*modelEfficiency, sold.KWh(), 0.02, "sold energy")
}

// The fleet has 8 MW. Only the short call's 20 s lack power.
func TestShortfallOfOverlappingCallsEndsWithTheShorter(t *testing.T) {
	f := newTestFleet(t)
	long := &fleet.CallRequest{Power: units.Megawatt, Duration: time.Hour}
	short := &fleet.CallRequest{Power: 10 * units.Megawatt, Duration: 20 * time.Second}
	f.assertOutcome(fleet.Change{PlaceCall: long}, "")
	f.assertOutcome(fleet.Change{PlaceCall: short}, "")
	f.advanceTime(time.Second)
	var shortfall units.WattHours
	for _, forecast := range f.GetView(f.getTime()).ForecastCalls() {
		shortfall += forecast.Shortfall
	}
	const shortRunTime = 21 * time.Second
	expected := short.Power.For(short.Duration) + (long.Power - 8*units.Megawatt).For(shortRunTime)
	require.InDelta(t, expected.KWh(), shortfall.KWh(), short.Power.For(minReportedShortfall).KWh())
}

// In a split the second call releases nothing, so no release saves a decision for both calls.
func TestOverlappingCallsAgreeOnSuspendingOrders(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
	placeCall := func(power units.Watts) {
		f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: 10 * time.Minute}}, "")
	}
	placeCall(4 * units.Megawatt)
	f.advanceTime(3 * time.Second)
	f.setCut(3*testRegionSize, true)
	f.advanceTime(10 * time.Second)
	require.True(t, f.State.Calls.GetActive().SuspendsOrders)
	placeCall(100 * units.Kilowatt)
	require.True(t, f.State.Calls.GetActive().SuspendsOrders, "the order's warning reads the newest call")
	f.setCut(2*testRegionSize+testRegionSize/2, false)
	f.advanceTime(10 * time.Second)
	require.Len(t, f.State.Calls.ListActive(), 2)
	for _, call := range f.State.Calls.ListActive() {
		require.False(t, call.SuspendsOrders, "call %d", call.ID)
	}
}

func TestCallKeepsItsEnergyAcrossAHeldClockStep(t *testing.T) {
	m := newModelWithoutContingency()
	call := m.placeCall(fleet.CallRequest{Power: units.Megawatt, Duration: 5 * time.Minute})
	metered := m.meterFor(t, time.Minute)
	m.wallOffset = -time.Hour
	metered += m.meterFor(t, 10*time.Minute)
	require.Equal(t, fleet.CallCompleted, call.State)
	require.InEpsilon(t, call.GetEnergy().KWh(), metered.KWh(), 0.02)
}

func TestCallKeepsTheDatesOfItsRunBeforeAnAcceptedClockStep(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Megawatt, Duration: time.Minute}}, "")
	call := f.State.Calls.GetActive()
	start, end := call.Start, call.End
	f.advanceTime(9 * time.Second)
	f.stepClock(3*time.Hour, true)
	f.advanceTime(2 * time.Second)
	runs := call.ListRuns()
	require.Len(t, runs, 2)
	steppedAt := runs[0].End
	require.WithinDuration(t, start.Add(10*time.Second).Time(), steppedAt.Time(), time.Second)
	require.Equal(t, []fleet.RunPeriod{
		{Start: start, End: steppedAt}, {Start: steppedAt.Add(3 * time.Hour), End: end.Add(3 * time.Hour)},
	}, runs)
}

func TestRegionWithASuspendedOrderDoesNotCharge(t *testing.T) {
	f := newTestFleet(t)
	// The sites that fall silent go on delivering their part of these orders, which is more than the call.
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 6 * units.Megawatt}}, "")
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "region-3", Power: units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 3 * units.Megawatt, Duration: 2 * time.Hour}}, "")
	f.advanceTime(3 * time.Second)
	f.setCut(3*testRegionSize, true)
	f.advanceTime(10 * time.Second)
	require.True(t, f.State.Calls.GetActive().SuspendsOrders)
	for _, site := range f.sites[3*testRegionSize:] {
		require.Zero(t, site.status.Power)
	}
}

func TestShortfallOfACallExcludesWhatItHasDelivered(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	short := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: 2 * time.Minute}).ID
	long := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: 4 * callTestDuration}).ID
	m.runFor(time.Minute)
	forecasts, call := m.GetView(m.getTime()).ForecastCalls(), m.State.Calls.Find(short)
	require.LessOrEqual(t, forecasts[short].Shortfall, call.GetEnergy()-call.Run.GetEnergy())
	total := forecasts[short].Shortfall + forecasts[long].Shortfall
	require.InEpsilon(t, (callTestCommitment + call.GetEnergy()).KWh(), total.KWh(), 0.01, "total shortfall")
}

// Region 0 is cut off with its part of the first call's release. The sites then get twice that call's energy.
func TestOrderResumesAfterAPartlyDeliveredCall(t *testing.T) {
	for _, otherDuration := range []time.Duration{time.Minute, time.Hour} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		m.placeOrder(100 * units.Kilowatt)
		short := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 5 * time.Minute}).ID
		m.placeCall(fleet.CallRequest{Power: units.Kilowatt, Duration: otherDuration})
		m.runFor(5 * time.Second)
		m.setRegionCut(0, true)
		m.runFor(6 * time.Minute)
		require.Positive(t, m.State.Calls.Find(short).GetFinalShortfall())
		m.setRegionCut(0, false)
		for index := range m.sites {
			m.sites[index].chargeWh += float64(callTestCommitment) / 40
		}
		m.runFor(10 * time.Second)
		m.assertDischarge(t, time.Minute, 100*units.Kilowatt+m.State.Calls.GetActivePower())
	}
}
