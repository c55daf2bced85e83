package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

var groupA, groupB = scopetree.Scope{Path: "region-0/a"}, scopetree.Scope{Path: "region-0/b"}

// newGroupedFleet puts site-0 and site-1 into groupA, and site-2 into groupB.
func newGroupedFleet(t *testing.T) *testFleet {
	t.Helper()
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetGroups: []fleet.GroupUpdate{
		{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}, {Site: "site-2", Group: "b"},
	}}, "")
	f.advanceTime(3 * lease.RenewalInterval)
	return f
}

func newMoveToGroupB() fleet.Change {
	return fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "b"}}}
}

func newScopeLimit(scope scopetree.Scope, power units.Watts) fleet.Change {
	change := newLimit(power, power)
	change.SetLimit.Scope = scope
	return change
}

// stopAndConfirm saves a stop of scope, after which each blocked site in contact reports a rest.
func (f *testFleet) stopAndConfirm(scope scopetree.Scope) *fleet.Result {
	result := f.assertOutcome(newStop(scope, "fire"), "")
	for site := range units.SiteIndex(len(f.sites)) {
		if f.State.Ledger.Rows[site].IsBlocked {
			f.sendStatus(site, func(status *wire.Status) { status.Limit = wire.LimitOperatorStop })
		}
	}
	return result
}

func (f *testFleet) getResultProgress(result *fleet.Result) Progress {
	return f.GetView(f.getTime()).GetProgress(result)
}

// getRemainingTradeTime returns the time for which the oldest stop states that site-0 may follow its setpoints.
func (f *testFleet) getRemainingTradeTime() time.Duration {
	view := f.GetView(f.getTime())
	return view.GetLatestTradeEnd(0).Time().Sub(view.Time)
}

func (f *testFleet) restoreBackup(backup *fleet.State, used fleet.UsedIdentifiers) {
	backup.StartEpoch(2)
	backup.ReserveIdentifiers(used)
	f.Restore(backup.Clone(), f.now)
	f.electLeader()
	f.advanceTime(10 * time.Second)
}

// dropEnvelopesFromMove cuts off site-0 just before the entry that changes its group.
func (f *testFleet) dropEnvelopesFromMove() {
	f.beforeCommit = func(command *fleet.Command) {
		if len(command.Renewals) > 0 && command.Renewals[0].Site == 0 && f.State.Sites[0].IsChangingGroup() {
			f.setCut(1, true)
		}
	}
	f.assertOutcome(newMoveToGroupB(), "")
	f.advanceTime(2 * lease.RenewalInterval)
	require.Equal(f.t, groupB.Path, f.State.GetPath(0))
}

func TestRecoveryAdoptsAStopBehindAStopThatHasEndedSince(t *testing.T) {
	f := newTestFleet(t)
	ended := f.assertOutcome(newStop(scopetree.Scope{}, "drill"), "").Stop
	backup := f.State.Clone()
	f.assertOutcome(fleet.Change{Resume: ended}, "")
	f.stopAndConfirm(scopetree.Scope{SiteID: "site-0"})
	f.restoreBackup(backup, fleet.UsedIdentifiers{})
	f.assertOutcome(fleet.Change{Resume: ended}, "")
	require.Equal(t, 1, f.countStoppedEnvelopes(), "stopped sites")
}

func TestStopStatesTheLeaseOfASiteThatArrivesLater(t *testing.T) {
	f := newGroupedFleet(t)
	f.stopAndConfirm(groupB)
	f.advanceTime(time.Minute)
	f.setCut(1, true)
	f.assertOutcome(newMoveToGroupB(), "")
	require.InDelta(t, 26, f.getRemainingTradeTime().Seconds(), 4, "remaining time")
}

func TestStopStatesTheLeaseOfASilentSiteAfterAClockStep(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.stopAndConfirm(scopetree.Scope{})
	expected := f.getRemainingTradeTime()
	f.stepClock(time.Hour, true)
	f.advanceTime(time.Second)
	require.InDelta(t, expected.Seconds()-2, f.getRemainingTradeTime().Seconds(), 0.2, "remaining time")
}

func TestClockStepKeepsTheEndOfADoubt(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		f := newTestFleet(t)
		f.setCut(1, true)
		f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
		f.advanceTime(8 * time.Second)
		until := f.State.Sites[0].Doubt.Until
		require.NotZero(t, until)
		f.stepClock(step, true)
		f.advanceTime(2 * time.Second)
		require.Equal(t, until.Add(step), f.State.Sites[0].Doubt.Until, "end of the doubt")
	}
}

func TestClockStepReleasesNoOfflinePartOfASilentSite(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(0)
	f.setCut(1, true)
	f.advanceTime(time.Minute)
	f.stepClock(time.Hour, true)
	f.advanceTime(5 * time.Second)
	require.NotNil(t, f.State.Offline.FindPart(0), "offline part")
}

func TestStopListsARetiredSiteUntilItIsReleased(t *testing.T) {
	f := newTestFleet(t)
	f.retireSilentSite()
	stop := f.stopAndConfirm(scopetree.Scope{})
	require.Equal(t, ProgressPending, f.getResultProgress(stop), "before the release")
	f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, "")
	require.Equal(t, ProgressEnforced, f.getResultProgress(stop))
}

func TestSiteThatIsRetiredOutOfServiceDelaysNoStopOrLimit(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}}, "")
	f.advanceTime(20 * time.Second)
	f.retireSilentSite()
	f.restartCenter()
	f.advanceTime(10 * time.Second)
	f.setLimit(testRatedPower/2, testRatedPower/2)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	require.Equal(t, ProgressEnforced, f.getResultProgress(f.stopAndConfirm(scopetree.Scope{})))
}

func TestNewLimitCountsASiteUntilItConfirmsItsDeparture(t *testing.T) {
	f := newGroupedFleet(t)
	f.dropEnvelopesFromMove()
	f.assertOutcome(newScopeLimit(groupA, testRatedPower/2), "")
	f.advanceTime(time.Second)
	require.Equal(t, ProgressPending, f.getLimitStatus().Progress, "before the confirmation")
	f.setCut(1, false)
	f.advanceTime(10 * time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}

func TestStopListsASiteUntilItConfirmsItsDeparture(t *testing.T) {
	f := newGroupedFleet(t)
	f.dropEnvelopesFromMove()
	stop := f.stopAndConfirm(groupA)
	require.Equal(t, ProgressPending, f.getResultProgress(stop), "before the confirmation")
	f.setCut(1, false)
	f.advanceTime(10 * time.Second)
	require.Equal(t, ProgressEnforced, f.getResultProgress(stop))
	require.False(t, f.State.Ledger.Rows[0].IsBlocked)
}

func TestLimitCountsAnArrivingSite(t *testing.T) {
	for _, hasAllowance := range []bool{false, true} {
		f := newGroupedFleet(t)
		f.assertOutcome(newScopeLimit(groupB, testRatedPower/2), "")
		if hasAllowance {
			other := newScopeLimit(groupA, 2*testRatedPower)
			other.SetLimit.Name = "other"
			f.assertOutcome(other, "")
		}
		f.advanceTime(5 * time.Second)
		f.setCut(1, true)
		f.advanceTime(8 * time.Second)
		move := newMoveToGroupB()
		move.FreesSites = true
		f.assertOutcome(move, "")
		f.advanceTime(10 * time.Second)
		require.True(t, f.State.Sites[0].IsChangingGroup())
		require.Equal(t, testRatedPower, f.getLimitStatus().Counted[allowance.Discharge], "counted power")
		require.Equal(t, ProgressPending, f.getLimitStatus().Progress)
	}
}

func TestReleasedArrivingSiteCountsAgainOnlyWithALease(t *testing.T) {
	f := newGroupedFleet(t)
	f.assertOutcome(newScopeLimit(groupB, testRatedPower/2), "")
	f.startOfflineCall(0)
	f.setCut(1, true)
	f.advanceTime(time.Minute)
	f.assertOutcome(newMoveToGroupB(), "")
	require.True(t, f.State.Sites[0].IsChangingGroup())
	require.Equal(t, ProgressPending, f.getLimitStatus().Progress)
	f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, "")
	f.advanceTime(5 * time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)

	anchor := f.State.Sites[0].Anchor
	anchor.Sequence++
	renewal := &fleet.Command{Kind: fleet.KindLease, Time: f.State.Calendar.Time}
	renewal.Renewals.Add(0, anchor)
	f.commitCommand(renewal)
	require.Equal(t, ProgressPending, f.getLimitStatus().Progress)
}

func TestLostSiteKeepsEveryStopAndLimitPendingUntilItIsReleased(t *testing.T) {
	f := newTestFleet(t)
	f.restoreBackup(f.State.Clone(), fleet.UsedIdentifiers{SiteCount: len(f.sites) + 1})
	scope := scopetree.Scope{Path: "region-1"}
	f.assertOutcome(newScopeLimit(scope, testRatedPower), "")
	f.advanceTime(time.Second)
	stop := f.stopAndConfirm(scope)
	require.Equal(t, ProgressPending, f.getLimitStatus().Progress, "before the release")
	require.Equal(t, ProgressPending, f.getResultProgress(stop))
	f.assertOutcome(fleet.Change{ReleaseAllowance: f.State.Sites[len(f.sites)].ID}, "")
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	require.Equal(t, ProgressEnforced, f.getResultProgress(stop))
}

// startOfflineSale sells the power of one site in groupA, with an offline duration of 10 minutes.
func (f *testFleet) startOfflineSale() fleet.ScheduleID {
	for index := range f.sites {
		f.sites[index].status.TogglesDemandLimit = true
	}
	f.advanceTime(lease.ReportInterval)
	sale := newBlockSale("sale", f.getTime().Wall, 30*time.Minute, testRatedPower/2)
	sale.SetSchedule.Region, sale.SetSchedule.OfflineDuration = groupA.Path, new(10*time.Minute)
	id := f.assertOutcome(sale, "").Schedule
	f.advanceTime(lease.RenewalInterval)
	require.NotNil(f.t, f.State.Offline.FindPart(0))
	return id
}

func TestMoveWaitsForTheOfflinePartOfAWithdrawnSchedule(t *testing.T) {
	f := newGroupedFleet(t)
	id := f.startOfflineSale()
	f.setCut(1, true)
	f.advanceTime(time.Minute)
	f.assertOutcome(fleet.Change{WithdrawSchedule: id}, "")
	f.assertOutcome(newMoveToGroupB(), "")
	require.Equal(t, groupA.Path, f.State.GetPath(0), "path with a part")
	f.advanceTime(10 * time.Minute)
	require.Equal(t, groupB.Path, f.State.GetPath(0))
}

func TestSiteInContactGivesUpItsOfflinePartForAMove(t *testing.T) {
	f := newGroupedFleet(t)
	f.startOfflineSale()
	f.assertOutcome(newMoveToGroupB(), "")
	f.advanceTime(20 * time.Second)
	require.Equal(t, groupB.Path, f.State.GetPath(0), "path after the move")
	require.InEpsilon(t, testRatedPower.KW()/2, f.sumOfflinePower(1, 2).KW(), 0.01)
}

func TestEndOfARestrictionIsEnforcedOnlyOnceItsSitesHaveIt(t *testing.T) {
	for name, restrictSite := range map[string]func(*testFleet) (end fleet.Change){
		"stop": func(f *testFleet) fleet.Change { return fleet.Change{Resume: f.stopAndConfirm(groupA).Stop} },
		"limit": func(f *testFleet) fleet.Change {
			return fleet.Change{RemoveLimit: f.assertOutcome(newScopeLimit(groupA, 0), "").Limit}
		},
		"service": func(f *testFleet) fleet.Change {
			f.assertOutcome(fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0"}}, "")
			return fleet.Change{SetService: &fleet.ServiceUpdate{Site: "site-0", IsInService: true}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newGroupedFleet(t)
			end := restrictSite(f)
			f.advanceTime(20 * time.Second)
			f.sites[0].isCut, f.sites[2].isCut = true, true
			f.advanceTime(time.Minute)
			result := f.assertOutcome(end, "")
			f.advanceTime(time.Second)
			require.Equal(t, ProgressSaved, f.getResultProgress(result), "during the cut")
			f.setCut(1, false)
			f.advanceTime(5 * time.Second)
			require.Equal(t, ProgressEnforced, f.getResultProgress(result), "site-2 is outside the scope")
		})
	}
}

func TestStopOfAScopeWithoutSitesIsNotEnforced(t *testing.T) {
	f := newGroupedFleet(t)
	f.assertOutcome(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-2"}}}, "")
	f.advanceTime(3 * lease.RenewalInterval)
	stop := f.stopAndConfirm(groupB)
	require.Equal(t, ProgressPending, f.getResultProgress(stop), "without sites")
}
