package round

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestCallThatEndsBesideAnotherReturnsItsCommitment(t *testing.T) {
	for _, contingency := range []escrow.ContingencyKind{escrow.ContingencyLargestRegion, escrow.ContingencyNone} {
		m := newCallModel(t, contingency)
		m.placeCall(fleet.CallRequest{Power: callTestPower / 30, Duration: 3 * callTestDuration})
		ended := m.placeCall(fleet.CallRequest{Power: callTestPower * 8 / 10, Duration: callTestDuration}).ID
		m.runFor(10 * time.Second)
		m.submitChange(fleet.Change{EndCall: ended})
		m.runFor(10 * time.Minute)
		require.InEpsilon(t, callTestCommitment.KWh()*0.9, m.State.Ledger.ActiveCommitment.KWh(), 0.02)
		last := m.placeCall(fleet.CallRequest{Power: callTestPower * 8 / 10, Duration: callTestDuration}).ID
		m.runFor(callTestDuration + time.Minute)
		require.Zero(t, m.State.Calls.Find(last).GetFinalShortfall())
	}
}

func TestCallBeyondTheCommitmentGetsWhatAnEndedCallReturns(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	ended := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration}).ID
	m.runFor(5 * time.Second)
	last := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration}).ID
	m.runFor(5 * time.Second)
	m.submitChange(fleet.Change{EndCall: ended})
	m.runFor(time.Minute)
	require.InEpsilon(t, callTestCommitment.KWh()/2, m.State.Ledger.ActiveCommitment.KWh(), 0.04)
	m.runFor(callTestDuration)
	require.Zero(t, m.State.Calls.Find(last).GetFinalShortfall())
}

func TestCallThatEndsEarlyKeepsAnEarlierRefill(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration / 4, RefillTime: time.Hour})
	m.runFor(callTestDuration/4 + 10*time.Second)
	ended := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 6 * callTestDuration}).ID
	m.runFor(5 * time.Second)
	earlier := m.State.Clone()
	m.submitChange(fleet.Change{EndCall: ended})
	m.runFor(time.Hour)
	require.InEpsilon(t, callTestCommitment.KWh(), m.State.Ledger.ActiveCommitment.KWh(), 0.005)

	expected := earlier.Refill.Earlier[0].Commitment
	earlier.ClusterVersion = 3
	earlier.Apply(m.index, 1, &fleet.Command{
		Kind: fleet.KindDispatch, Time: earlier.Calendar.Time,
		Requests: []fleet.Request{{Change: fleet.Change{Key: "end", EndCall: ended}}},
	})
	require.Equal(t, expected, earlier.Refill.Earlier[0].Commitment, "commitment of the refill at version 3")
}

func TestRefillTimeCountsOnlySitesThatCanHoldAShare(t *testing.T) {
	f := newTestFleet(t)
	call := &fleet.CallRequest{Power: 4 * units.Megawatt, Duration: 3 * time.Minute}
	f.assertOutcome(fleet.Change{PlaceCall: call}, "")
	f.advanceTime(time.Second)
	for version, expected := range map[fleet.ClusterVersion]time.Duration{3: 3 * time.Minute, 4: 2 * time.Hour} {
		state := f.State.Clone()
		for site := range units.SiteIndex(len(f.sites)) {
			state.Ledger.Rows[site].Service = escrow.Draining
		}
		state.Ledger.Rows[0].Service, state.Ledger.Confirmed, state.ClusterVersion = escrow.InService, 0, version
		state.Apply(
			f.index+1,
			f.term,
			&fleet.Command{Kind: fleet.KindDispatch, Time: state.Calendar.Time.Add(time.Hour)},
		)
		require.Equal(
			t,
			expected,
			(state.Refill.Deadline - state.Refill.FullPowerAt).GetOffset(),
			"version %d",
			version,
		)
	}
}

func TestEndingAndPlacingACallAgainKeepsTheContingency(t *testing.T) {
	for _, pause := range []time.Duration{0, 5 * time.Second} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		request := fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration}
		m.placeCall(request)
		m.runFor(5 * time.Second)
		for range 3 {
			m.submitChange(fleet.Change{EndCall: m.State.Calls.GetActive().ID})
			m.runFor(pause)
			m.placeCall(request)
			m.runFor(15 * time.Second)
		}
		require.Less(t, m.State.Ledger.GetContingencyShortfall(), request.Power.For(time.Minute), "pause of %v", pause)
	}
}

// The reservation is from before the release, as it is for up to minReservationSpacing.
func TestContingencyTakesNoEnergyThatACallHasJustReleased(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.updateSettings(fleet.SettingsUpdate{Contingency: &escrow.Contingency{Kind: escrow.ContingencyLargestRegion}})
	m.submitChange(fleet.Change{CancelOrder: 1})
	m.runStep()
	require.Positive(t, m.State.Ledger.GetContingencyShortfall())
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration})
	m.runSalesTask(m.getTime())
	require.Zero(t, call.Released)
	m.leader.sales.earliestReservationAt = m.now.Add(3 * modelStep)
	m.runFor(10 * modelStep)
	require.InEpsilon(t, call.GetEnergy().KWh(), call.Released.KWh(), 0.01)
}

func TestForecastCountsTheSharesThatAnEndedCallHasJustReturned(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	request := fleet.CallRequest{Power: callTestPower * 8 / 10, Duration: callTestDuration}
	ended := m.placeCall(request).ID
	m.runFor(5 * time.Second)
	m.submitChange(fleet.Change{EndCall: ended})
	isUnconfirmed := func(row escrow.Row) bool { return row.Confirmed < row.Granted }
	for range 5 {
		if !slices.ContainsFunc(m.State.Ledger.Rows, isUnconfirmed) {
			m.runStep()
		}
	}
	require.True(t, slices.ContainsFunc(m.State.Ledger.Rows, isUnconfirmed))
	command := newCommand(fleet.KindDispatch, m.GetView(m.getTime()))
	command.Requests = []fleet.Request{{Change: fleet.Change{Key: "again", PlaceCall: &request}}}
	m.commitCommand(command)
	call := m.State.Calls.GetActive().ID
	require.Zero(t, m.GetView(m.getTime()).ForecastCalls()[call].Shortfall)
	m.runFor(callTestDuration + time.Minute)
	require.Less(t, m.State.Calls.Find(call).GetFinalShortfall(), request.Power.For(minReportedShortfall))
}

func TestCarriedEnergyReturnsIfNoCallFollows(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower / 300, Duration: 3 * callTestDuration})
	replaced := m.placeCall(fleet.CallRequest{Power: callTestPower * 8 / 10, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	m.placeCall(fleet.CallRequest{
		Power:           callTestPower / 4,
		Duration:        20 * time.Second,
		Replaces:        replaced.ID,
		FollowingEnergy: replaced.GetEnergy(),
	})
	m.runFor(10 * time.Minute)
	require.InEpsilon(t, callTestCommitment.KWh()*0.98, m.State.Ledger.ActiveCommitment.KWh(), 0.02)
}

func TestUnusedReleaseRestoresTheContingencyAfterAFault(t *testing.T) {
	for _, cutDuration := range []time.Duration{0, 15 * time.Second, 2 * time.Minute} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		enforced := m.State.Ledger.Enforced
		call := *m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 8 * callTestDuration})
		m.runFor(8 * time.Second)
		m.setRegionCut(0, cutDuration > 0)
		m.runFor(6 * time.Second)
		command := newCommand(fleet.KindDispatch, m.GetView(m.getTime()))
		command.Requests = []fleet.Request{{Change: fleet.Change{Key: "end", EndCall: call.ID}}}
		m.commitCommand(command)
		if cutDuration == 0 {
			m.StartLeading(1, 2, m.now)
		}
		m.runFor(cutDuration)
		m.setRegionCut(0, false)
		m.runFor(10 * time.Minute)
		require.Greater(t, m.State.Ledger.Enforced, enforced*98/100, "enforced reserve after a cut of %v", cutDuration)
	}
}

func TestGapInCallIDsCountsNoOldReleaseAgain(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	request := fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration}
	ended := m.placeCall(request).ID
	m.runFor(10 * time.Second)
	m.submitChange(fleet.Change{EndCall: ended})
	m.runFor(time.Hour)
	require.Positive(t, m.State.Calls.Find(ended).Returned)
	// A met requirement would reset UnusedRelease in the same entry.
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(callTestCommitment * 5 / 4)})
	m.runFor(time.Minute)
	unusedRelease := m.State.UnusedRelease

	m.State.ReserveIdentifiers(fleet.UsedIdentifiers{LastCallID: ended + 3})
	m.StartLeading(1, 2, m.now)
	request.Start = fleet.UnixMilli(m.GetView(m.getTime()).Time.UnixMilli()).Add(time.Hour)
	m.placeCall(request)
	require.NotNil(t, m.State.Calls.Find(ended+4))
	require.Positive(t, m.State.Ledger.GetRequirementShortfall())
	require.LessOrEqual(t, m.State.UnusedRelease, unusedRelease)
}

func TestRefillMeetsItsDeadlineUnderTheBuildingLoad(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	for _, region := range m.State.Regions {
		m.limitImport(region, 100*units.Kilowatt)
	}
	for index := range m.sites {
		m.sites[index].status.Load, m.sites[index].importLimit.Power = 90*units.Kilowatt, 10*units.Kilowatt
	}
	m.placeOrder(0)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: time.Minute, RefillTime: 40 * time.Minute})
	m.runFor(10 * time.Minute)
	require.Zero(t, m.sumPower((*modelSite).getPower), "power before the refill overrides the order")
	m.runFor(31 * time.Minute)
	require.Equal(t, callTestCommitment, m.State.Ledger.ActiveCommitment, "commitment at the deadline")
}

// newOverlappedRefillModel returns a model at the refill deadline of a call that a small, long call has overlapped.
func newOverlappedRefillModel(t *testing.T) (m *energyModel, first, second fleet.Call) {
	t.Helper()
	m = newCallModel(t, escrow.ContingencyNone)
	first = *m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: time.Minute, RefillTime: 10 * time.Minute})
	second = *m.placeCall(fleet.CallRequest{Power: units.Kilowatt, Duration: 24 * time.Hour})
	m.runFor(first.Duration + first.RefillTime + 10*time.Second)
	return m, *m.State.Calls.Find(first.ID), second
}

func TestOverlappingCallDoesNotMoveARefillDeadline(t *testing.T) {
	m, first, _ := newOverlappedRefillModel(t)
	parts := m.State.ListRefills()
	require.Len(t, parts, 1)
	require.Equal(t, first.End.Add(first.RefillTime), parts[0].Deadline)
	require.InEpsilon(t, first.GetEnergy().KWh(), m.State.GetRefillEnergy(parts[0]).KWh(), 0.01)
}

// Each site's part of the release is below the allocator's minimum headroom.
func TestUnusedReleaseOfASmallCallRestoresTheContingency(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	enforced := m.State.Ledger.Enforced
	call := *m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration})
	m.runFor(10 * time.Second)
	m.submitChange(fleet.Change{EndCall: call.ID})
	m.runFor(5 * time.Minute)
	require.Greater(t, m.State.Ledger.Enforced, enforced-call.GetEnergy()/5)
}

func TestRefillMeetsItsDeadlineUnderALaterImportLimit(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeOrder(0)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: time.Minute, RefillTime: 40 * time.Minute})
	m.runFor(2 * time.Minute)
	for _, region := range m.State.Regions {
		m.limitImport(region, 10*units.Kilowatt)
	}
	m.runFor(m.State.Refill.Deadline.Time().Sub(m.getTime().Wall))
	require.Equal(t, callTestCommitment, m.State.Ledger.ActiveCommitment, "commitment at the deadline")
}

func TestClockStepMovesTheRefillDeadlineOfAnOverlappedCall(t *testing.T) {
	f := newTestFleet(t)
	for _, duration := range []time.Duration{5 * time.Second, time.Hour} {
		request := &fleet.CallRequest{Power: units.Megawatt, Duration: duration, RefillTime: 10 * time.Minute}
		f.assertOutcome(fleet.Change{PlaceCall: request}, "")
	}
	f.advanceTime(10 * time.Second)
	const step = 15 * time.Minute
	command := newCommand(fleet.KindDispatch, f.GetView(f.getTime()))
	command.Time, command.ClockSteps.Accepted = command.Time.Add(step), command.ClockSteps.Accepted+step
	f.commitCommand(command)
	require.Empty(t, f.State.ListRefills())
}

func TestOverlappingCallThatEndsBeforeARefillDeadlineKeepsIt(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 20 * time.Second})
	m.placeCall(fleet.CallRequest{Power: units.Kilowatt, Duration: time.Minute})
	m.runFor(2 * time.Minute)
	first, parts := m.State.Calls.Find(1), m.State.ListRefills()
	require.NotEmpty(t, parts)
	require.Equal(t, first.End.Add(first.RefillTime), parts[0].Deadline, "refill deadline")
}

func TestRefillOfAnOverlappedCallOverridesOrdersByItsOwnDeadline(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 5 * time.Minute, RefillTime: time.Hour})
	second := *m.placeCall(fleet.CallRequest{Power: 10 * units.Kilowatt, Duration: 30 * time.Minute})
	m.runFor(50 * time.Minute)
	require.Zero(t, m.sumPower((*modelSite).getPower), "power before the refill overrides the order")
	m.runFor(15 * time.Minute)
	require.LessOrEqual(t, m.State.GetCalledEnergy(), second.GetEnergy(), "called energy at the first deadline")
}

// Site 0 has the free charge for the call, but its export limit keeps it from holding the returned shares.
func TestOrderSellsNoReleaseThatFreeChargeCannotReplace(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.sites[0].RatedPower = m.State.Ledger.Rows[0].GetReserve().Over(fleet.DefaultCallDuration)
	m.setExportLimit(t, 0, m.sites[0].RatedPower)
	m.sites[0].chargeWh = float64(m.sites[0].Capacity)
	call := *m.placeCall(fleet.CallRequest{Power: m.sites[0].RatedPower / 2, Duration: 12 * time.Hour})
	m.runFor(2 * time.Minute)
	m.submitChange(fleet.Change{EndCall: call.ID})
	m.runFor(time.Minute)
	require.Less(t, m.State.GetCalledEnergy(), call.GetEnergy()/10, "called energy")
}

// The raise forces its floors from before the refill's deadline until after it. A raise of one site moves nothing.
func TestRefillMeetsItsDeadlineBesideATemporaryRaise(t *testing.T) {
	for _, sites := range [][]string{nil, {"site-0"}} {
		m := newCallModel(t, escrow.ContingencyNone)
		m.placeOrder(0)
		raise := newRaiseChange(50, m.getTime().Wall.Add(190*time.Minute), time.Hour)
		raise.StartRaise.Region, raise.StartRaise.Sites = "", sites
		m.submitChange(raise)
		m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 5 * time.Minute, RefillTime: 3 * time.Hour})
		m.runFor(time.Hour)
		require.Zero(t, m.sumPower((*modelSite).getPower), "power before the refill overrides the order")
		refill := m.State.Refill
		m.runFor(refill.Deadline.Time().Sub(m.getTime().Wall))
		require.Equal(t, callTestCommitment, m.State.Ledger.ActiveCommitment, "commitment with sites %v", sites)
		require.Equal(t, sites == nil, refill.Deadline.Add(-15*time.Minute) > refill.OverridesAt, "sites %v", sites)
	}
}

func TestEarlierRefillMeetsItsDeadlineBesideATemporaryRaise(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeOrder(0)
	raise := newRaiseChange(50, m.getTime().Wall.Add(190*time.Minute), time.Hour)
	raise.StartRaise.Region = ""
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 5 * time.Minute, RefillTime: 3 * time.Hour})
	m.runFor(10 * time.Minute)
	m.placeCall(fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute})
	m.runFor(2 * time.Minute)
	m.submitChange(raise)
	m.runFor(50 * time.Minute)
	require.Zero(t, m.sumPower((*modelSite).getPower), "power before the refill overrides the order")
	parts := m.State.ListRefills()
	require.Len(t, parts, 2)
	m.runFor(parts[0].Deadline.Time().Sub(m.getTime().Wall))
	require.Zero(t, m.State.GetRefillEnergy(parts[0]), "missing energy at the first deadline")
}
