package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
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

// The region's leases expire during the calls, which is no loss either.
func TestCallInADeficitKeepsItsReleaseInASplit(t *testing.T) {
	for _, endsOtherCall := range []bool{true, false} {
		m := newDeficitModel(t)
		other := *m.placeCall(fleet.CallRequest{Power: callTestPower / 24, Duration: 3 * callTestDuration})
		expected := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 3 * time.Minute}).Power
		m.runFor(8 * time.Second)
		m.setRegionCut(1, true)
		m.runFor(6 * time.Second)
		if endsOtherCall {
			m.submitChange(fleet.Change{EndCall: other.ID})
		} else {
			expected += other.Power
		}
		m.runFor(40 * time.Second)
		m.assertDischarge(t, time.Minute, expected)
	}
}

func TestCallThatEndsEarlyLeavesTheDeficitUnchanged(t *testing.T) {
	for _, callCount := range []int{1, 3} {
		m := newDeficitModel(t)
		ledger, deficit := &m.State.Ledger, m.State.Ledger.GetDeficit()
		for range callCount {
			call := m.placeCall(fleet.CallRequest{Power: callTestPower / 3, Duration: callTestDuration}).ID
			m.runFor(5 * time.Second)
			m.submitChange(fleet.Change{EndCall: call})
		}
		for range 10 {
			m.runStep()
			require.LessOrEqual(t, ledger.GetDeficit(), deficit, "deficit after %d calls", callCount)
		}
		require.InEpsilon(t, callTestCommitment.KWh(), ledger.ActiveCommitment.KWh(), 0.02, "%d calls", callCount)
		m.runFor(10 * time.Minute)
		require.Zero(t, ledger.GetDeficit(), "deficit after %d calls", callCount)
	}
}

func TestCallKeepsItsReleaseBesideASiteWithAnExportLimit(t *testing.T) {
	for _, limit := range []units.Watts{0, units.Kilowatt} {
		m := newCallModel(t, escrow.ContingencyNone)
		limited := len(m.sites) - 1
		m.sites[limited].RatedPower = limit
		m.setExportLimit(t, limited, limit)
		m.sites[limited].chargeWh = float64(m.sites[limited].Capacity)
		ended := m.placeCall(fleet.CallRequest{Power: callTestPower / 5, Duration: 3 * callTestDuration}).ID
		expected := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 3 * time.Minute}).Power
		m.runFor(8 * time.Second)
		m.setRegionCut(0, true)
		m.runFor(6 * time.Second)
		m.submitChange(fleet.Change{EndCall: ended})
		m.runFor(40 * time.Second)
		m.assertDischarge(t, 2*time.Minute, expected)
	}
}

// setExportLimit first lowers the commitment by the site's share, so that the ledger accepts the limit.
func (m *energyModel) setExportLimit(t *testing.T, index int, power units.Watts) {
	t.Helper()
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(callTestCommitment - m.State.Ledger.Rows[index].Granted)})
	limit := lease.MeterLimit{IsSet: true, Power: power}
	m.submitChange(newTermsChange(commercial.TermsUpdate{Sites: []string{m.sites[index].ID}, Export: &limit}))
	m.runFor(10 * time.Minute)
	require.Equal(t, limit, m.State.Economics.GetTerms(units.SiteIndex(index)).Export)
}

func TestCallInASplitKeepsItsFreeChargeWhenLeasesExpire(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.submitChange(fleet.Change{CancelOrder: 1})
	m.runFor(2 * time.Second)
	for index := range m.sites {
		m.sites[index].chargeWh += 3_000
	}
	m.setRegionCut(0, true)
	m.runFor(8 * time.Second)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 5 * time.Minute})
	m.assertDischarge(t, call.Duration, call.Power)
}

func TestTwoCallsThatEndEarlyRestoreTheContingency(t *testing.T) {
	for _, pause := range []time.Duration{5 * time.Second, 5 * time.Minute} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		enforced := m.State.Ledger.Enforced
		request := fleet.CallRequest{Power: callTestPower / 60, Duration: 24 * callTestDuration}
		for _, call := range []fleet.CallID{m.placeCall(request).ID, m.placeCall(request).ID} {
			m.runFor(5 * time.Second)
			m.submitChange(fleet.Change{EndCall: call})
			m.runFor(pause)
		}
		m.runFor(time.Minute)
		require.Greater(t, m.State.Ledger.Enforced, enforced*98/100, "enforced reserve after a pause of %v", pause)
	}
}

func TestCallCountsNoChargeThatASiteCannotDischarge(t *testing.T) {
	for name, limitPower := range map[string]func(*energyModel, int){
		"out of service": func(m *energyModel, index int) { m.State.Ledger.Rows[index].Service = escrow.OutOfService },
		"weak inverter":  func(m *energyModel, index int) { m.sites[index].status.RatedPower = units.Kilowatt },
		"derated inverter": func(m *energyModel, index int) {
			m.sites[index].status.Derating = m.sites[index].RatedPower - units.Kilowatt
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newCallModel(t, escrow.ContingencyLargestRegion)
			for index := range 3 {
				limitPower(m, index)
				m.sites[index].RatedPower, m.sites[index].chargeWh = units.Kilowatt, float64(m.sites[index].Capacity)
			}
			m.runFor(5 * time.Second)
			call := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 2 * time.Minute})
			m.runFor(10 * time.Second)
			m.assertDischarge(t, 100*time.Second, call.Power)
		})
	}
}

func TestChangeThatMakesAReleaseUndeliverableIsRefused(t *testing.T) {
	for name, change := range map[string]fleet.Change{
		"export limit": newTermsChange(
			commercial.TermsUpdate{Sites: []string{"site-0"}, Export: &lease.MeterLimit{IsSet: true}}),
		"retirement": {RetireSite: "site-0"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCalledFleet(t, escrow.Contingency{Kind: escrow.ContingencyNone})
			f.assertOutcome(change, fleet.RefusedCommitment)
		})
	}
}

func TestLossAtASiteThatExpiredBeforeACallDoesNotStopIt(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	site := &m.sites[0]
	site.isCut, site.chargeWh, site.RatedPower = true, float64(site.ClientReserve), 0
	m.runFor(45 * time.Second)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: 6 * time.Minute})
	m.runFor(8 * time.Second)
	site.isCut = false
	m.assertDischarge(t, 100*time.Second, call.Power)
}

func TestReleasesOfSeveralSitesCountAgainstOneContingency(t *testing.T) {
	f := newCalledFleet(t, escrow.Contingency{Kind: escrow.ContingencyFixed, Energy: testCommitment / 20})
	f.assertOutcome(
		newTermsChange(commercial.TermsUpdate{Region: "region-0", Export: &lease.MeterLimit{IsSet: true}}),
		"",
	)
	require.False(t, f.State.Economics.GetTerms(testRegionSize-1).Export.IsSet, "export limit of the last site")
}

// newCalledFleet returns a fleet that has released its whole commitment for a call.
func newCalledFleet(t *testing.T, contingency escrow.Contingency) *testFleet {
	t.Helper()
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Contingency: &contingency}}, "")
	f.advanceTime(10 * time.Second)
	request := &fleet.CallRequest{Power: testCommitment.Over(2 * time.Hour), Duration: 2 * time.Hour}
	f.assertOutcome(fleet.Change{PlaceCall: request}, "")
	f.advanceTime(3 * time.Second)
	return f
}

func TestDrainingSiteDeliversTheReleaseOfACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration}).ID
	m.runFor(5 * time.Second)
	m.submitChange(newServiceChange(0, false))
	m.runFor(10 * time.Second)
	require.Zero(t, m.GetView(m.getTime()).ForecastCalls()[call].Shortfall, "shortfall of the call")
	require.Equal(t, escrow.Draining, m.State.Ledger.Rows[0].Service)
	m.runFor(callTestDuration + time.Minute)
	require.Less(t, m.State.Calls.Find(call).GetFinalShortfall(), callTestCommitment/1000)
	require.Equal(t, escrow.OutOfService, m.State.Ledger.Rows[0].Service)
}

func TestCallInADeficitIsDeliveredIfSitesWereSilentAtItsStart(t *testing.T) {
	m := newDeficitModel(t)
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(3 * time.Second)
	m.setRegionCut(1, true)
	m.setRegionCut(2, true)
	m.runFor(8 * time.Second)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower * 2 / 3, Duration: callTestDuration})
	m.runFor(3 * time.Second)
	m.setRegionCut(1, false)
	m.setRegionCut(2, false)
	m.runFor(callTestDuration + time.Minute)
	require.Less(t, call.GetFinalShortfall(), call.GetEnergy()/50, "shortfall of the call")
}

// A refill would wait for the order, where a deficit overrides it at once.
func TestCallBeyondTheHeldReserveLeavesTheDeficitUnchanged(t *testing.T) {
	for _, duration := range []time.Duration{callTestDuration / 4, 2 * callTestDuration} {
		m := newDeficitModel(t)
		ledger, deficit := &m.State.Ledger, m.State.Ledger.GetDeficit()
		call := m.placeCall(fleet.CallRequest{Power: callTestPower * 49 / 100, Duration: 2 * callTestDuration}).ID
		m.runFor(duration)
		m.submitChange(fleet.Change{EndCall: call})
		m.runFor(10 * time.Second)
		delivered := m.State.Calls.Find(call).Run.GetEnergy()
		require.InEpsilon(t, deficit.KWh(), ledger.GetDeficit().KWh(), 0.05, "deficit after %v", duration)
		require.InEpsilon(t, delivered.KWh(), m.State.GetCalledEnergy().KWh(), 0.05, "called energy after %v", duration)
	}
}

func TestCommitmentThatIsLoweredDuringACallInADeficitIncreasesNoDeficit(t *testing.T) {
	for _, percent := range []units.WattHours{20, 50, 80} {
		m := newDeficitModel(t)
		ledger, deficit, commitment := &m.State.Ledger, m.State.Ledger.GetDeficit(), callTestCommitment*percent/100
		runWithinDeficit := func(duration time.Duration) {
			for range duration / modelStep {
				m.runStep()
				require.LessOrEqual(t, ledger.GetDeficit(), deficit, "deficit at %d%%", percent)
			}
		}
		ended := m.placeCall(fleet.CallRequest{Power: callTestPower / 3, Duration: callTestDuration}).ID
		runWithinDeficit(5 * time.Second)
		m.updateSettings(fleet.SettingsUpdate{Commitment: &commitment})
		runWithinDeficit(5 * time.Second)
		last := m.placeCall(fleet.CallRequest{Power: callTestPower / 4, Duration: callTestDuration / 4}).ID
		runWithinDeficit(5 * time.Second)
		m.submitChange(fleet.Change{EndCall: ended})
		runWithinDeficit(callTestDuration)
		require.Less(
			t,
			m.State.Calls.Find(last).GetFinalShortfall(),
			callTestCommitment/1000,
			"shortfall at %d%%",
			percent,
		)
		require.Zero(t, ledger.GetDeficit(), "final deficit at %d%%", percent)
		require.Zero(t, ledger.PendingReturn, "pending return at %d%%", percent)
		require.GreaterOrEqual(t, ledger.ActiveCommitment, commitment-m.State.Calls.Find(last).GetEnergy()*11/10)
	}
}

// The site's share and its release fit under both limits within the call duration of 4 h, but the call lasts 20 minutes.
func TestExportLimitMustLeaveTheReleaseDeliverableWithinTheCall(t *testing.T) {
	for divisor, expected := range map[units.Watts]fleet.RefusalCode{1: "", 4: fleet.RefusedCommitment} {
		f := newTestFleet(t)
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}}, "")
		f.advanceTime(10 * time.Second)
		share := f.State.Ledger.Rows[0].GetReserve()
		request := &fleet.CallRequest{Power: testCommitment.Over(time.Hour), Duration: callTestDuration}
		f.assertOutcome(fleet.Change{PlaceCall: request}, "")
		f.advanceTime(3 * time.Second)
		limit := &lease.MeterLimit{IsSet: true, Power: share.Over(time.Hour) * 3 / 2 / divisor}
		f.assertOutcome(newTermsChange(commercial.TermsUpdate{Sites: []string{"site-0"}, Export: limit}), expected)
	}
}

// The call's energy falls between the planning of its first release and the time of that entry.
func TestLateFirstReleaseKeepsASmallDeficit(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.sites[0].RatedPower = 0
	m.sites[0].chargeWh -= 2_000
	m.runFor(3 * time.Second)
	deficit := m.State.Ledger.GetDeficit()
	require.Positive(t, deficit)
	m.leader.tasks.isRunning = true // No task starts, as in a stall.
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration}).ID
	m.runFor(7 * time.Second)
	m.leader.tasks.isRunning = false
	require.False(t, m.State.Calls.Find(call).HasSpent)
	for range 5 { // runStep adopts each task one testStep after its planning.
		if task := m.startAndRunTask(m.getTime()); task != nil {
			m.FinishReserveTask(task)
		}
		m.runStep()
	}
	require.InEpsilon(t, deficit.KWh(), m.State.Ledger.GetDeficit().KWh(), 0.02, "deficit")
	released := m.State.Calls.Find(call).Released
	require.Equal(t, callTestCommitment-m.State.Ledger.ActiveCommitment, released, "released energy")
	require.Greater(t, released, m.State.Calls.Find(call).GetEnergy()*98/100)
}

// The expiry takes the confirmed reserve below what the call's first release has permitted.
func TestCallInADeficitSpendsOnlyItsReleasesAfterALeaseHasExpired(t *testing.T) {
	m := newDeficitModel(t)
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(3 * time.Second)
	m.setRegionCut(1, true)
	m.setRegionCut(2, true)
	m.runFor(8 * time.Second)
	call := m.placeCall(fleet.CallRequest{Power: callTestPower * 2 / 3, Duration: callTestDuration}).ID
	m.runFor(45 * time.Second)
	ledger, firstRelease := &m.State.Ledger, m.State.Calls.Find(call).Released
	deficit := ledger.GetDeficit()
	require.Greater(t, ledger.GetPossibleDeficit(), ledger.CallDeficit)
	m.setRegionCut(1, false)
	m.setRegionCut(2, false)
	m.sites[5].isCut = true
	m.runFor(15 * time.Second)
	released := m.State.Calls.Find(call).Released
	require.Greater(t, released, firstRelease*3/2, "released energy")
	require.InEpsilon(t, released.KWh(), (callTestCommitment - ledger.ActiveCommitment).KWh(), 0.01, "spent commitment")
	require.InEpsilon(t, deficit.KWh(), ledger.GetDeficit().KWh(), 0.01, "deficit")
}

// A restarted site can acknowledge less than it holds. The release was planned for its whole share, and gives that up.
func TestFirstReleaseSpendsItsWholeEnergyIfADeficitFollowsItsPlanning(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.leader.tasks.isRunning = true // No task starts.
	call := m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration}).ID
	m.leader.tasks.isRunning = false
	for range 20 {
		if task := m.startAndRunTask(m.getTime()); task != nil {
			if task.command != nil && task.command.Call.Spends {
				ledger := &m.State.Ledger
				ack := ledger.Rows[0].Acknowledged
				ack.Sequence, ack.Held = ack.Sequence+1, ack.Held-ledger.Rows[0].Confirmed*3/4
				ledger.Acknowledge(0, ack)
				require.Positive(t, ledger.GetDeficit())
				m.commitCommand(task.command)
				require.Equal(t, callTestCommitment-m.State.Calls.Find(call).GetEnergy(), ledger.ActiveCommitment)
				return
			}
			m.FinishReserveTask(task)
		}
		m.runStep()
	}
	require.Fail(t, "no task has planned the first release")
}
