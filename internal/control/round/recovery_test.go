package round

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func TestRestoredStateLowersNothingWithoutEvidence(t *testing.T) {
	for _, savedAccounting := range []lease.Accounting{lease.Stacked, lease.Overlapping} {
		f := newTestFleet(t)
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Accounting: &savedAccounting}}, "")
		restored, err := fleet.ReadSnapshot(bytes.NewReader(f.State.EncodeSnapshot()))
		require.NoError(t, err)
		f.assertOutcome(newReserveChange(40, "site-1"), "")
		f.assertOutcome(
			fleet.Change{
				SetSettings: &fleet.SettingsUpdate{
					Commitment: new(testCommitment * 3 / 2),
					Accounting: new(lease.Stacked),
				},
			},
			"",
		)
		f.advanceTime(5 * time.Second)

		lost, lostGranted := f.State, f.sumGranted()
		for site := range units.SiteIndex(len(f.sites)) {
			f.sendStatus(site, func(status *wire.Status) { status.InheritedFloors = lost.GetFloors(site) })
		}
		f.sendStatus(0, func(status *wire.Status) { // Site 0 restarts.
			status.Mode, status.Version, status.InheritedFloors = wire.ModeHold, lease.Version{}, lease.Floors{}
		})
		restored.StartEpoch(2)
		require.Zero(t, restored.Ledger.Confirmed+restored.Ledger.Enforced)
		require.False(
			t,
			restored.Ledger.Renew(1, lease.Anchor{BootID: 1, Sequence: 1}),
			"a renewal must not precede the adoption",
		)
		f.Restore(restored, f.now)
		f.electLeader()
		f.advanceTime(20 * time.Second)
		require.GreaterOrEqual(t, restored.Ledger.Confirmed, lost.Ledger.Confirmed)
		for site := range units.SiteIndex(len(f.sites)) {
			require.Equal(t, uint64(2), f.sites[site].status.Version.Epoch)
			require.Equal(t, lost.GetFloors(site).ClientReserve, restored.GetFloors(site).ClientReserve)
			require.GreaterOrEqual(t, restored.GetFloors(site).Total(), lost.GetFloors(site).Total(), "site %d", site)
		}

		confirmation := fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment)}}
		f.setCut(testRegionSize, true)
		f.assertOutcome(confirmation, fleet.RefusedSplit)
		f.setCut(testRegionSize, false)
		f.advanceTime(5 * time.Second)
		f.assertOutcome(confirmation, "")
		f.advanceTime(10 * time.Second)
		require.Less(t, f.sumGranted(), lostGranted*3/4)
	}
}

// recoverFrom replaces the state by one that is recovered from snapshot. The sites keep running with their floors.
func (f *testFleet) recoverFrom(snapshot []byte) {
	restored, err := fleet.ReadSnapshot(bytes.NewReader(snapshot))
	require.NoError(f.t, err)
	for site := range units.SiteIndex(len(f.sites)) {
		envelope, _ := f.State.GetEnvelope(0, site)
		f.sendStatus(site, func(status *wire.Status) { status.InheritedFloors = envelope.Floors })
	}
	restored.StartEpoch(f.State.Version.Epoch + 1)
	f.Restore(restored, f.now)
	f.electLeader()
	f.advanceTime(10 * time.Second)
}

func (f *testFleet) confirmCommitment() {
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment)}}, "")
	f.advanceTime(10 * time.Second)
}

func TestRecoveryKeepsARegularReserveThatFollowedARaise(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 10*time.Second), "")
	f.advanceTime(5 * time.Second)
	snapshot := f.State.EncodeSnapshot()
	f.advanceTime(15 * time.Second)
	f.assertOutcome(newReserveChange(50, "site-0"), "")
	f.assertOutcome(newReserveChange(80, "site-1"), "")
	f.recoverFrom(snapshot)
	f.assertReservePercents(70, 80, 70)
	f.confirmCommitment()
	f.assertReservePercents(50, 80, 20)
}

func TestRaiseThatReachedItsTargetAfterTheBackupEnds(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Minute), "")
	snapshot := f.State.EncodeSnapshot()
	f.assertReservePercents(20)
	f.advanceTime(5 * time.Second)
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.assertReservePercents(70)
	f.advanceTime(time.Minute)
	f.assertReservePercents(20)
}

// The backup also lacks the regular reserve of site-1. That of site-2 is set after the recovery.
func TestRaiseThatTheBackupLacksEnds(t *testing.T) {
	for recoveryCount := 1; recoveryCount <= 2; recoveryCount++ {
		f := newTestFleet(t)
		snapshot := f.State.EncodeSnapshot()
		f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Minute), "")
		f.advanceTime(5 * time.Second)
		f.assertOutcome(newReserveChange(40, "site-1"), "")
		for range recoveryCount {
			f.recoverFrom(snapshot)
		}
		f.assertOutcome(newReserveChange(70, "site-2"), "")
		f.confirmCommitment()
		f.assertReservePercents(70, 70, 70)
		f.advanceTime(time.Minute)
		f.assertReservePercents(20, 40, 70)
	}
}

// The site reports the target of the saved raise, below which it has a regular reserve that the backup lacks.
func TestRecoveryKeepsARegularReserveThatWasSetDuringARaise(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Minute), "")
	f.advanceTime(5 * time.Second)
	snapshot := f.State.EncodeSnapshot()
	f.assertOutcome(newReserveChange(40, "site-1"), "")
	f.recoverFrom(snapshot)
	f.confirmCommitment()
	f.advanceTime(time.Minute)
	f.assertReservePercents(20, 40)
}

func TestRecoveryKeepsABasePending(t *testing.T) {
	f := newTestFleet(t)
	f.isHeldLimitedByCharge = true
	f.assertOutcome(newReserveChange(95, "site-0"), "")
	require.True(t, f.State.Ledger.Rows[0].HasPendingBase())
	require.Positive(t, f.State.Ledger.Rows[0].Confirmed)
	saved := f.State.Ledger.Rows[0]
	f.recoverFrom(f.State.EncodeSnapshot())
	require.Equal(t, saved.Confirmed, f.State.Ledger.Rows[0].Confirmed)
	f.assertReservePercents(95)
}

// The saved share no longer fits beside the reserve, whose energy it must not take.
func TestRecoveryKeepsAnEnforcedReserveActive(t *testing.T) {
	for _, isPendingInBackup := range []bool{false, true} {
		f := newTestFleet(t)
		f.isHeldLimitedByCharge = true
		snapshot := f.State.EncodeSnapshot()
		f.commitRaise(newReserveChange(88, "site-0"))
		if isPendingInBackup {
			require.True(t, f.State.Ledger.Rows[0].HasPendingBase())
			snapshot = f.State.EncodeSnapshot()
		}
		f.advanceTime(20 * time.Second)
		lost := f.State.Ledger.Rows[0]
		require.False(t, lost.HasPendingBase())
		for recoveryCount := 1; recoveryCount <= 2; recoveryCount++ {
			f.recoverFrom(snapshot)
			require.Greater(t, f.State.Ledger.Rows[0].Granted, lost.Granted)
			require.Equal(t, lost.ActiveBase, f.State.Ledger.Rows[0].ActiveBase, "recovery %d", recoveryCount)
		}
	}
}

// The backup holds the reserve as pending, and the restarted site cannot report that its share has moved since.
func TestRecoveryKeepsTheReserveOfARestartedSiteActive(t *testing.T) {
	f := newTestFleet(t)
	f.isHeldLimitedByCharge = true
	f.commitRaise(newReserveChange(88, "site-0"))
	require.True(t, f.State.Ledger.Rows[0].HasPendingBase())
	snapshot := f.State.EncodeSnapshot()
	f.advanceTime(20 * time.Second)
	lostBase := f.State.Ledger.Rows[0].ActiveBase
	f.sendStatus(0, func(status *wire.Status) { status.Mode, status.Version = wire.ModeHold, lease.Version{} })
	f.recoverFrom(snapshot)
	require.Equal(t, lostBase, f.State.Ledger.Rows[0].ActiveBase)
}

func TestRecoveryKeepsOnlyADeferralThatTheSiteStillHas(t *testing.T) {
	for _, reportedReserve := range []units.WattHours{100, 300} {
		ledger := &escrow.Ledger{}
		ledger.AddSite(0, 1000, 0, 300, lease.Version{})
		ledger.Rows[0].Deferral = escrow.Deferral{IsActive: true, ClientReserve: 100}
		ledger.StartEpoch(lease.Version{Epoch: 2})
		ledger.AdoptFloors(0, lease.Floors{ClientReserve: reportedReserve}, lease.Version{Epoch: 2})
		require.Equal(t, reportedReserve, ledger.GetEnvelopeFloors(0).ClientReserve)
	}
}

func TestRecoveryKeepsTheChargeOfARestartedSiteWithAFault(t *testing.T) {
	for _, flags := range []wire.Flags{wire.FlagDeviceFault, wire.FlagDeviceFault | wire.FlagChargeInvalid} {
		f := newTestFleet(t)
		snapshot := f.State.EncodeSnapshot()
		f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment * 3 / 2)}}, "")
		f.advanceTime(5 * time.Second)
		lostShare := f.State.Ledger.Rows[0].Granted
		f.sendStatus(0, func(status *wire.Status) {
			status.Mode, status.Version, status.Held, status.Flags = wire.ModeHold, lease.Version{}, 0, flags
		})
		f.recoverFrom(snapshot)
		_, isLeased := f.State.GetEnvelope(1, 0)
		require.Equal(t, flags&wire.FlagChargeInvalid == 0, isLeased, "only an unknown charge delays the lease")
		f.sendStatus(0, func(status *wire.Status) { status.Flags &^= wire.FlagChargeInvalid })
		f.advanceTime(5 * time.Second)
		envelope, isLeased := f.State.GetEnvelope(1, 0)
		require.True(t, isLeased)
		require.GreaterOrEqual(t, envelope.Floors.Share, lostShare)
	}
}

func TestRecoveredSiteWaitsForTheCapacityThatItsFloorsNeed(t *testing.T) {
	f := newTestFleet(t)
	snapshot, edit := f.State.EncodeSnapshot(), &fleet.SiteEdit{Site: "site-0", Capacity: 2 * testCapacity}
	f.sendStatus(0, func(status *wire.Status) { status.Capacity = edit.Capacity })
	f.assertOutcome(fleet.Change{EditSite: edit}, "")
	f.assertOutcome(newReserveChange(75, "site-0"), "")
	f.recoverFrom(snapshot)
	_, isLeased := f.State.GetEnvelope(1, 0)
	require.False(t, isLeased)
	f.assertOutcome(fleet.Change{EditSite: edit}, "")
	f.advanceTime(5 * time.Second)
	envelope, isLeased := f.State.GetEnvelope(1, 0)
	require.True(t, isLeased)
	require.Equal(t, testCapacity*3/2, envelope.Floors.ClientReserve)
}

func TestRecoveryCancelsOrdersAtCalendarTimeAndKeepsCalls(t *testing.T) {
	f := newTestFleet(t)
	placeCall := func(delay, duration time.Duration) fleet.CallID {
		start := fleet.UnixMilli(f.getTime().Wall.Add(delay).UnixMilli())
		call := &fleet.CallRequest{Power: 100 * units.Kilowatt, Start: start, Duration: duration}
		return f.assertOutcome(fleet.Change{PlaceCall: call}, "").Call
	}
	order := f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "").Order
	ended, announced := placeCall(0, 8*time.Second), placeCall(time.Minute, time.Hour)
	snapshot, plannedEnd := f.State.EncodeSnapshot(), f.State.Calls.Find(ended).End
	f.advanceTime(30 * time.Second)
	for site := range f.sites { // The leases have ended during the outage.
		f.sites[site].status.Power, f.sites[site].status.Setpoint = 0, 0
	}
	recoveredAt := f.getTime().Wall
	f.beforeCommit = func(command *fleet.Command) {
		for _, setpoint := range command.Setpoints {
			require.Zero(t, setpoint.Value, "the recovered order must not be dispatched")
		}
	}
	f.recoverFrom(snapshot)
	f.beforeCommit = nil
	require.Equal(t, fleet.OrderCancelled, f.State.Orders.Find(order).State)
	require.WithinDuration(t, recoveredAt, f.State.Orders.Find(order).ClosedAt.Time(), 3*time.Second)
	require.Equal(t, plannedEnd, f.State.Calls.Find(ended).End)
	f.advanceTime(30 * time.Second)
	require.Equal(t, fleet.CallActive, f.State.Calls.Find(announced).State)
	var power units.Watts
	for _, site := range f.sites {
		power += site.status.Power
	}
	require.InEpsilon(t, 100, power.KW(), 0.05)
}

func TestRaiseMovesNoFloorBeforeItsAdoption(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, time.Hour), "")
	view := f.GetView(f.getTime())
	f.State.Ledger.Rows[0].AwaitsFloors = true
	require.False(t, f.leader.planSiteRaise(view, 0, &fleet.Command{}))
	require.True(t, f.leader.planSiteRaise(view, 1, &fleet.Command{}))
}

// The small battery's target is neither the saved reserve nor that of its registered capacity.
func TestRecoveredStepOfASavedRaiseEndsWithIt(t *testing.T) {
	f := newSmallBatteryFleet(t)
	f.assertOutcome(newRaiseChange(75, f.getTime().Wall, time.Minute), "")
	snapshot := f.State.EncodeSnapshot()
	f.advanceTime(5 * time.Second)
	f.recoverFrom(snapshot)
	f.assertReservePercents(50, 75)
	f.confirmCommitment()
	f.advanceTime(time.Minute)
	f.assertReservePercents(20, 20)
}

func TestSavedRaiseThatEndedBeforeTheRecoveryIsReleased(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 6*time.Second), "")
	snapshot := f.State.EncodeSnapshot()
	f.advanceTime(5 * time.Second)
	f.now = f.now.Add(2 * time.Second)
	f.recoverFrom(snapshot)
	f.assertReservePercents(70)
	f.confirmCommitment()
	f.assertReservePercents(20)
}

func TestContractWithCallsInASplitAllowsConfirmingTheCommitmentThere(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{AllowsCallInSplit: new(true)}}, "")
	f.recoverFrom(f.State.EncodeSnapshot())
	f.setCut(testRegionSize, true)
	f.advanceTime(5 * time.Second)
	lowering := fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment - 1)}}
	f.assertOutcome(lowering, fleet.RefusedSplit)
	granted := f.sumGranted()
	f.confirmCommitment()
	require.False(t, f.State.AwaitsCommitment)
	require.GreaterOrEqual(t, f.sumGranted(), granted)
}

// The backup holds a raise that ends after 30 s, and in two cases one for next week. It lacks one to 70% for 90 s.
func TestLostRaiseKeepsItsOwnEndBesideSavedOnes(t *testing.T) {
	for name, percents := range map[string][2]float64{"higher": {40, 75}, "lower": {40, 30}, "extension": {70, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			f.assertOutcome(newRaiseChange(percents[0], f.getTime().Wall, 30*time.Second), "")
			if percents[1] != 0 {
				f.assertOutcome(newRaiseChange(percents[1], f.getTime().Wall.AddDate(0, 0, 7), time.Hour), "")
			}
			snapshot := f.State.EncodeSnapshot()
			f.assertOutcome(newRaiseChange(70, f.getTime().Wall, 90*time.Second), "")
			f.advanceTime(10 * time.Second)
			f.recoverFrom(snapshot)
			f.confirmCommitment()
			f.advanceTime(30 * time.Second)
			f.assertReservePercents(70)
			f.advanceTime(time.Minute)
			f.assertReservePercents(20)
		})
	}
}

// restoreDuringCall runs half of a call, and then restores a backup in which that call is only announced. It returns
// the lost ledger.
func (m *energyModel) restoreDuringCall() escrow.Ledger {
	start := fleet.UnixMilli(m.getTime().Wall.Add(10 * time.Second).UnixMilli())
	m.placeCall(fleet.CallRequest{Power: callTestPower / 2, Duration: callTestDuration, Start: start})
	backup := m.State.Clone()
	m.runFor(callTestDuration / 2)
	for index := range units.SiteIndex(len(m.sites)) {
		m.sites[index].status.InheritedFloors = m.State.GetFloors(index)
		m.sendStatus(index)
	}
	lost := m.State.Ledger.Clone()
	backup.StartEpoch(backup.Version.Epoch + 1)
	m.Restore(backup, m.now)
	m.StartLeading(1, 2, m.now)
	m.runFor(20 * time.Second)
	return lost
}

func TestNoSiteChargesAfterARestoreDuringACall(t *testing.T) {
	m := newCallModel(t, escrow.ContingencyNone)
	lost := m.restoreDuringCall()
	require.NotNil(t, m.State.Calls.GetActive())
	require.GreaterOrEqual(t, m.sumPower((*modelSite).getPower), units.Watts(0), "power during the call")
	for index, row := range lost.Rows {
		require.GreaterOrEqual(t, m.State.Ledger.Rows[index].Granted, row.Granted, "share of site %d", index)
	}
	m.updateSettings(fleet.SettingsUpdate{Commitment: new(callTestCommitment)})
	m.runFor(5 * time.Second)
	m.assertDischarge(t, callTestDuration/2-time.Minute, callTestPower/2)
	m.runFor(time.Hour)
	require.Equal(t, callTestCommitment, m.State.Ledger.ActiveCommitment)
	require.Zero(t, m.State.Ledger.GetDeficit())
}

// The small battery's reserve matches no saved level, but its end is that of the saved raise.
func TestEndRaiseReleasesTheRecoveredStepOfASavedRaise(t *testing.T) {
	f := newSmallBatteryFleet(t)
	raise := f.assertOutcome(newRaiseChange(75, f.getTime().Wall, time.Hour), "").Raise
	snapshot := f.State.EncodeSnapshot()
	f.advanceTime(5 * time.Second)
	f.recoverFrom(snapshot)
	f.assertReservePercents(50, 75)
	f.assertOutcome(fleet.Change{EndRaise: raise}, "")
	f.confirmCommitment()
	require.Equal(t, testCapacity/5, f.State.Ledger.Rows[1].ClientReserve, "client reserve of site 1")
	require.Equal(t, testCapacity/5, f.State.Ledger.Rows[0].ClientReserve, "client reserve of site 0")
}
