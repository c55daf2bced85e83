package round

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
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
	for range 8 {
		if m.runFor(15 * time.Minute); m.sumPower((*modelSite).getPower) < units.Kilowatt {
			break
		}
	}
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
		require.Equal(t, callTestCommitment, call.Released, "released energy")
		require.InDelta(t, 0, m.meterFor(t, 20*time.Minute).KWh(), 1, "the refill yields to the order at first")
		m.runFor(39 * time.Minute)
		require.Equal(t, callTestCommitment, ledger.ActiveCommitment, "commitment at the deadline")
		require.Zero(t, m.State.Refill)
	}
}

func TestCallsThatUseUpTheCommitmentReleaseNoMore(t *testing.T) {
	for name, powers := range map[string][]units.Watts{
		"just under the commitment": {callTestPower - 500},
		"just over the commitment":  {callTestPower + 500},
		"two calls":                 {callTestPower * 3 / 4, callTestPower / 4},
	} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		for _, power := range powers {
			m.placeCall(fleet.CallRequest{Power: power, Duration: callTestDuration})
			m.runFor(10 * time.Second)
		}
		m.runFor(callTestDuration + time.Minute)
		var released units.WattHours
		for _, call := range m.State.Calls {
			released += call.Released
		}
		require.LessOrEqual(t, released, callTestCommitment, "released energy of %s", name)
		require.InEpsilon(t, callTestCommitment.KWh(), released.KWh(), 0.001, name)
	}
}

// Each loss is less than minReleaseTime of the call's power, so no sample reveals it.
func TestCallForWholeCommitmentReplacesSelfDischarge(t *testing.T) {
	const lossPerSite units.WattHours = 2
	for name, addLoss := range map[string]func(*modelSite){
		"before the call": func(site *modelSite) { site.chargeWh -= float64(lossPerSite) },
		"during the call": func(site *modelSite) { site.status.SelfDischarge = lossPerSite.Over(callTestDuration) },
	} {
		m := newCallModel(t, escrow.ContingencyLargestRegion)
		for index := range m.sites {
			addLoss(&m.sites[index])
			m.sites[index].exportedWh = 0
		}
		m.runStep()
		call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration})
		m.runFor(callTestDuration + 30*time.Second)
		var exportedWh float64
		for _, site := range m.sites {
			exportedWh += site.exportedWh
		}
		require.GreaterOrEqual(t, exportedWh, float64(callTestCommitment), "exported energy with a loss %s", name)
		require.LessOrEqual(t, call.Released, callTestCommitment+lossPerSite*units.WattHours(len(m.sites)),
			"released energy with a loss %s", name)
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
			require.Zero(t, forecast.Shortfall)
			require.Empty(t, forecast.Obstacle)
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

func TestCallKeepsItsEnergyAcrossAnAcceptedClockStep(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, 3 * time.Hour} {
		m := newModelWithoutContingency()
		call := m.placeCall(fleet.CallRequest{Power: units.Megawatt, Duration: 5 * time.Minute})
		metered := m.meterFor(t, time.Minute)
		m.wallOffset = step
		m.submitChange(fleet.Change{AcceptClockStep: &step})
		metered += m.meterFor(t, 10*time.Minute)
		require.WithinDuration(t, m.getTime().Wall, m.GetView(m.getTime()).Time, time.Second, "step %s", step)
		require.Equal(t, fleet.CallCompleted, call.State, "step %s", step)
		require.InEpsilon(t, call.GetEnergy().KWh(), metered.KWh(), 0.02, "step %s", step)
	}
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

func TestCallForNowRunsBesideAnnouncedCalls(t *testing.T) {
	f := newTestFleet(t)
	placeCall := func(delay, duration time.Duration, power units.Watts) fleet.CallID {
		start := fleet.UnixMilli(f.getTime().Wall.Add(delay).UnixMilli())
		request := &fleet.CallRequest{Power: power, Duration: duration, Start: start}
		return f.assertOutcome(fleet.Change{PlaceCall: request}, "").Call
	}
	tomorrow := placeCall(24*time.Hour, time.Hour, 4*units.Megawatt)
	overlapping := placeCall(10*time.Second, 5*time.Second, 2*units.Megawatt)
	immediate := placeCall(0, 30*time.Second, units.Megawatt)
	for _, expected := range []units.Watts{units.Megawatt, 3 * units.Megawatt, units.Megawatt, units.Megawatt, 0} {
		f.advanceTime(7 * time.Second)
		f.assertPower(len(f.sites), expected)
	}
	for _, id := range []fleet.CallID{overlapping, immediate} {
		call := f.State.Calls.Find(id)
		require.Equal(t, fleet.CallCompleted, call.State)
		require.Equal(t, call.GetEnergy(), call.Released)
		require.Zero(t, call.GetFinalShortfall())
	}
	require.Equal(t, fleet.CallScheduled, f.State.Calls.Find(tomorrow).State)
	f.assertOutcome(fleet.Change{EndCall: tomorrow}, "")
	require.Equal(t, immediate+1, placeCall(time.Hour, time.Hour, units.Megawatt))
}

func TestConsecutiveCallsNeverAddUp(t *testing.T) {
	f := newTestFleet(t)
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Second).UnixMilli())
	for index := range 2 {
		f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{
			Power: units.Megawatt, Duration: 5 * time.Second, Start: start.Add(time.Duration(5*index) * time.Second),
		}}, "")
	}
	f.advanceTime(time.Second)
	for range 95 {
		f.advanceTime(100 * time.Millisecond)
		f.assertPower(len(f.sites), units.Megawatt)
	}
}

func TestLongCallReleasesOnlyTheCommitment(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	contingency := m.State.Ledger.Confirmed - callTestCommitment
	call := m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 10 * time.Hour})
	m.runFor(5 * time.Second)
	shortfall := m.GetView(m.getTime()).ForecastCalls()[call.ID].Shortfall
	m.runFor(time.Hour)
	require.Equal(t, callTestCommitment, call.Released, "released energy")
	require.InEpsilon(t, (call.GetEnergy() - callTestCommitment).KWh(), shortfall.KWh(), 0.001)
	require.Equal(t, contingency, m.State.Ledger.Confirmed)
}

func TestCallCreatesNoSplitForTheNextCall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	ledger := &m.State.Ledger
	silent := slices.IndexFunc(ledger.Rows, func(row escrow.Row) bool {
		return row.GetReserve() > ledger.Confirmed/25 && row.GetReserve() < ledger.Confirmed/12
	})
	m.sites[silent].isCut = true
	for _, duration := range []time.Duration{callTestDuration, callTestDuration / 10} {
		call := m.placeCall(fleet.CallRequest{Power: callTestPower * 9 / 10, Duration: duration})
		require.InEpsilon(t, call.GetEnergy().KWh(), m.meterFor(t, duration+10*time.Second).KWh(), 0.02)
		require.Empty(t, m.GetView(m.getTime()).FindSplit())
	}
}

// Each site's free charge lasts for 40 s of the call, which is less than the time of a ramp.
func TestLostShareIsReplacedDuringACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 45 * time.Second})
	m.runFor(5 * time.Second)
	site, row := &m.sites[0], &m.State.Ledger.Rows[0]
	site.chargeWh -= 5_000
	site.RatedPower = 0
	confirmed := row.Confirmed
	m.runFor(4 * time.Second)
	require.Less(t, row.Confirmed, confirmed-2*units.KilowattHour)
	require.NotNil(t, m.State.Calls.GetActive())
	require.Zero(t, m.State.Ledger.GetDeficit())
}

func TestRefillSkipsTheRampThatWouldMissItsDeadline(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	power := m.sumPower((*modelSite).getRatedPower) / 2
	m.placeCall(fleet.CallRequest{Power: power, Duration: 40 * time.Second, RefillTime: 40 * time.Second})
	m.runFor(50 * time.Second)
	require.Positive(t, m.State.GetCalledEnergy())
	m.runFor(m.State.Refill.Deadline.Time().Sub(m.getTime().Wall))
	require.Equal(t, callTestCommitment, m.State.Ledger.ActiveCommitment)
}

func TestLaterCallKeepsTheDeadlineOfAnOverdueRefill(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: callTestDuration / 2, RefillTime: time.Second})
	m.runFor(callTestDuration/2 + 20*time.Second)
	deadline, overdue := m.State.Refill.Deadline, m.State.GetCalledEnergy()
	second := *m.placeCall(fleet.CallRequest{Power: callTestPower, Duration: 30 * time.Second})
	for range 2 { // During the second call, and after it.
		m.runFor(17 * time.Second)
		require.NotEmpty(t, m.State.ListRefills(), "earlier refill")
		first := m.State.ListRefills()[0]
		require.Equal(t, deadline, first.Deadline)
		require.InEpsilon(t, overdue.KWh(), m.State.GetRefillEnergy(first).KWh(), 0.03)
	}
	m.runFor(time.Hour)
	require.Len(t, m.State.ListRefills(), 1, "only the second call's energy may wait for the order")
	require.LessOrEqual(t, m.State.GetCalledEnergy(), second.GetEnergy())
}

func TestCallCountsSilentSitesAtTheirStatements(t *testing.T) {
	m := newModelWithoutContingency()
	call := m.placeCall(fleet.CallRequest{Power: units.Megawatt, Duration: 30 * time.Second})
	metered := m.meterFor(t, 6*time.Second)
	m.setRegionCut(0, true)
	metered += m.meterFor(t, 17*time.Second)
	m.setRegionCut(0, false)
	metered += m.meterFor(t, time.Minute)
	require.Equal(t, call.Start.Add(31*time.Second), call.End)
	require.InEpsilon(t, call.Power.For(31*time.Second).KWh(), metered.KWh(), 0.01)
}

// Without the silent region's stated power, the others would lack the power for the call alone.
func TestOrderRunsBesideACallThatSilentSitesServe(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 500 * units.Kilowatt}}, "")
	f.assertOutcome(
		fleet.Change{PlaceCall: &fleet.CallRequest{Power: 7 * units.Megawatt, Duration: 15 * time.Second}},
		"",
	)
	f.advanceTime(3 * time.Second)
	f.setCut(testRegionSize, true)
	f.advanceTime(9 * time.Second)
	call := f.State.Calls.GetActive()
	require.False(t, call.SuspendsOrders)
	require.Zero(t, f.GetView(f.getTime()).ForecastCalls()[call.ID].Shortfall)
}

func TestNoSiteChargesForAGrantAgainstACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	m.sites[0].chargeWh -= 10_000
	m.runFor(10 * time.Second)
	require.Zero(t, m.sumPower((*modelSite).getForcedPower), "forced charging")
}

func TestCallInASplitWithdrawsNoGrant(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyLargestRegion)
	m.updateSettings(fleet.SettingsUpdate{AllowsCallInSplit: new(true)})
	m.runFor(3 * time.Second)
	m.placeCall(fleet.CallRequest{Power: callTestPower / 10, Duration: callTestDuration})
	m.runFor(5 * time.Second)
	m.setRegionCut(3, true)
	m.runFor(10 * time.Second)
	granted := m.State.Ledger.Rows[0].Granted
	m.sites[0].chargeWh -= 10_000
	m.runFor(10 * time.Second)
	require.Equal(t, granted, m.State.Ledger.Rows[0].Granted)
}

func TestCallMakesUpForSilentSitesThatKeepCharging(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: -8 * units.Megawatt}}, "")
	f.advanceTime(3 * time.Second)
	f.setCut(testRegionSize+testRegionSize/2, true)
	request := &fleet.CallRequest{Power: 3 * units.Megawatt, Duration: time.Minute}
	id, end := f.assertOutcome(fleet.Change{PlaceCall: request}, "").Call, f.now.Add(request.Duration)
	var meteredWh float64
	for ; f.now < end; f.advanceTime(testStep) {
		for _, site := range f.sites {
			if f.now < site.status.LeaseEnd {
				meteredWh += float64(site.status.Power) * testStep.Hours()
			}
		}
	}
	require.InEpsilon(t, f.State.Calls.Find(id).GetEnergy().KWh(), meteredWh/1000, 0.02)
}

func TestIslandLearnsInASplitThatItsLossIsSaved(t *testing.T) {
	f := newTestFleet(t)
	const site = 3 * testRegionSize
	f.setCut(testRegionSize, true)
	f.advanceTime(10 * time.Second)
	share := f.State.Ledger.Rows[site].Granted
	for _, flags := range []wire.Flags{wire.FlagIslanded, 0} {
		f.sites[site].status.Flags = flags
		f.advanceTime(2 * lease.RenewalInterval)
		envelope, _ := f.State.GetEnvelope(1, site)
		require.Equal(t, share, envelope.Floors.Share)
		require.Equal(t, flags != 0, envelope.IsIslandLossSaved)
		require.Equal(t, flags != 0, f.State.Ledger.Rows[site].Confirmed == 0)
	}
}

// The call's catch-up makes up less than 1 Wh per sample.
func TestCatchUpOfASmallCallEnds(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 50 * units.Kilowatt, Duration: time.Hour}}, "")
	f.advanceTime(3 * time.Second)
	call := f.State.Calls.GetActive()
	call.Diverted = 5
	f.advanceTime(3 * time.Second)
	require.Equal(t, units.Kilowatt, call.CatchUpPower)
	f.advanceTime(time.Minute)
	require.Zero(t, call.CatchUpPower)
}
