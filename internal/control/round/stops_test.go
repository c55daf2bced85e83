package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

func newStop(scope scopetree.Scope, reason string) fleet.Change {
	return fleet.Change{Stop: &fleet.StopRequest{Scope: scope, Reason: reason}}
}

func (f *testFleet) countStoppedEnvelopes() (count int) {
	for site := range units.SiteIndex(len(f.State.Sites)) {
		if envelope, _ := f.State.GetEnvelope(1, site); envelope.GetStopKind() == lease.StopByOperator {
			count++
		}
	}
	return count
}

func TestSiteRunsOnlyOnceNoStopContainsIt(t *testing.T) {
	f := newTestFleet(t)
	region := scopetree.Scope{Path: "region-0"}
	first := f.assertOutcome(newStop(region, "fire"), "").Stop
	require.Equal(t, first, f.assertOutcome(newStop(region, "fire"), "").Stop, "a repetition")
	second := f.assertOutcome(newStop(region, "utility"), "").Stop
	site := f.assertOutcome(newStop(scopetree.Scope{SiteID: "site-0"}, "smoke"), "").Stop
	require.Equal(t, testRegionSize, f.countStoppedEnvelopes())
	warnings := f.assertOutcome(fleet.Change{Resume: first}, "").Warnings
	require.Equal(t, testRegionSize, f.countStoppedEnvelopes(), "stopped sites")
	require.Equal(
		t,
		[]string{"stop 2 (region-0) holds sites of this scope at 0 W, and so do 1 further stops"},
		warnings,
	)
	f.assertOutcome(fleet.Change{Resume: first}, fleet.RefusedNotFound)
	f.assertOutcome(fleet.Change{Resume: second}, "")
	require.Equal(t, 1, f.countStoppedEnvelopes())
	require.Empty(t, f.assertOutcome(fleet.Change{Resume: site}, "").Warnings)
	require.Zero(t, f.countStoppedEnvelopes())
	require.NoError(t, f.State.Ledger.CheckInvariants())
	require.Zero(t, f.State.Ledger.Blocked.Enforced)
}

func TestStopsOfOneScopeAreBoundedAndNeverRefused(t *testing.T) {
	f := newTestFleet(t)
	for index := range 20 {
		f.assertOutcome(newStop(scopetree.Scope{}, fmt.Sprint(index)), "")
	}
	require.Len(t, f.State.Stops.Open, 16)
}

func TestStopFollowsTheSitesThatEnterAndLeaveItsScope(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newStop(scopetree.Scope{Path: "region-0"}, "fire"), "")
	f.assertOutcome(fleet.Change{AddSites: []fleet.SiteDefinition{
		{ID: "new", Region: "region-0", Capacity: testCapacity, RatedPower: testRatedPower},
	}}, "")
	require.Equal(t, testRegionSize+1, f.countStoppedEnvelopes(), "stopped sites")
	for region, expected := range map[string]int{"region-1": testRegionSize, "region-0": testRegionSize + 1} {
		f.assertOutcome(fleet.Change{EditSite: &fleet.SiteEdit{Site: "new", Region: region}, FreesSites: true}, "")
		require.Equal(t, expected, f.countStoppedEnvelopes(), "stopped sites")
	}
}

func TestLedgerKeepsABlockedShareAndDoesNotCountItForALowering(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newStop(scopetree.Scope{Path: "region-0"}, "fire"), "")
	ledger := f.State.Ledger.Clone()
	const other = testRegionSize
	ledger.Policy.Commitment, ledger.Policy.Contingency = ledger.GetDeliverable(), escrow.Contingency{
		Kind: escrow.ContingencyNone,
	}
	require.Greater(t, ledger.Blocked.Confirmed, ledger.Rows[other].Granted)
	require.ErrorIs(t, ledger.SetShare(other, 0, f.State.Version), escrow.ErrCommitment, "a lowering beside a stop")
	for _, share := range []units.WattHours{0, ledger.Rows[0].Granted + 1} {
		require.ErrorIs(t, ledger.SetShare(0, share, f.State.Version), escrow.ErrSiteState, "a blocked share")
	}
}

func TestStopOutlastsARestore(t *testing.T) {
	f := newTestFleet(t)
	id := f.assertOutcome(newStop(scopetree.Scope{Path: "region-0"}, "fire"), "").Stop
	f.State.StartEpoch(2)
	require.NoError(t, f.State.Ledger.CheckInvariants())
	f.electLeader()
	f.advanceTime(10 * time.Second)
	require.NotNil(t, f.State.Stops.Find(id))
	require.Equal(t, escrow.Leased, f.State.Ledger.Rows[0].State)
	require.Equal(t, testRegionSize, f.countStoppedEnvelopes())
	require.Positive(t, f.State.Ledger.Blocked.Confirmed)
}

func TestRecoveryAdoptsTheStopsThatItsDataLacks(t *testing.T) {
	f := newTestFleet(t)
	saved := f.assertOutcome(newStop(scopetree.Scope{SiteID: "site-1"}, "smoke"), "").Stop
	backup := f.State.Clone()
	f.assertOutcome(newStop(scopetree.Scope{Path: "region-0"}, "fire"), "")
	for site := range units.SiteIndex(testRegionSize) {
		f.sendStatus(site, func(status *wire.Status) { status.Limit = wire.LimitOperatorStop })
	}
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	backup.StartEpoch(2)
	f.Restore(backup, f.now)
	f.electLeader()
	f.advanceTime(10 * time.Second)
	require.Equal(t, testRegionSize-1, f.countStoppedEnvelopes(), "stopped sites after a recovery")
	require.Len(t, f.State.Stops.Open, 2)
	require.Len(t, f.State.Stops.AdoptedSites, testRegionSize-1, "a lost entry may have replaced the stop of site-1")
	require.NoError(t, f.State.CheckInvariants())
	adopted := f.State.Stops.Open[1]
	require.True(t, f.State.Overlaps(adopted.Scope, "region-0"))
	require.False(t, f.State.Overlaps(adopted.Scope, "region-1"))

	require.Equal(t, []string{"stop 2 (recovered sites) holds sites of this scope at 0 W"},
		f.assertOutcome(fleet.Change{Resume: saved}, "").Warnings)
	overlapping := f.assertOutcome(newStop(scopetree.Scope{SiteID: "site-2"}, "smoke"), "").Stop
	require.Equal(t, []string{"stop 3 (site:site-2) holds sites of this scope at 0 W"},
		f.assertOutcome(fleet.Change{Resume: adopted.ID}, "").Warnings)
	f.assertOutcome(fleet.Change{Resume: overlapping}, "")
	f.advanceTime(10 * time.Second)
	require.Zero(t, f.countStoppedEnvelopes(), "an outdated status renews no stop")

	f.setCut(1, false)
	f.advanceTime(10 * time.Second)
	require.Equal(t, 1, f.countStoppedEnvelopes(), "a site that connects after the resumption")
	require.Equal(t, []units.SiteIndex{0}, f.State.Stops.AdoptedSites)
}

func TestZeroPowerConfirmsNoRestWhileItMayPredateAStart(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newStop(scopetree.Scope{}, "fire"), "")
	for isOutdated, expected := range map[bool]RunningCause{true: RunningNotAtRest, false: ""} {
		f.sendStatus(0, func(status *wire.Status) {
			status.Limit, status.MayPredateStart = wire.LimitOperatorStop, isOutdated
		})
		require.Equal(t, expected, f.GetView(f.getTime()).GetRunningCause(0), "cause of an outdated measurement")
	}
}

func TestZeroPowerConfirmsNoRestInABlackoutOrUnderForeignControl(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newStop(scopetree.Scope{}, "fire"), "")
	for _, test := range []struct {
		flags    wire.Flags
		faults   wire.Faults
		expected RunningCause
	}{
		{0, 0, ""},
		{wire.FlagDeviceFault, wire.FaultTripped, ""},
		{wire.FlagIslanded, 0, RunningBlackout},
		{wire.FlagDeviceFault, wire.FaultStopped | wire.FaultLocalControl, RunningNotAtRest},
		{wire.FlagDeviceFault, wire.FaultConflict, RunningNotAtRest},
		{wire.FlagDeviceFault, wire.FaultUncontrolled, RunningNotAtRest},
	} {
		f.sendStatus(0, func(status *wire.Status) {
			status.Limit, status.Flags, status.Faults = wire.LimitOperatorStop, test.flags, test.faults
		})
		require.Equal(t, test.expected, f.GetView(f.getTime()).GetRunningCause(0), "cause for %+v", test)
	}
}

// The lost entries resume the stop of the backup, and add the first trade with an offline duration.
func TestStopListsASiteForEveryTimetableThatARecoveryMayHaveLost(t *testing.T) {
	f := newTestFleet(t)
	id := f.assertOutcome(newStop(scopetree.Scope{}, "fire"), "").Stop
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}}, "")
	f.assertOutcome(fleet.Change{RetireSite: "site-1"}, "")
	backup := f.State.Clone()
	f.assertOutcome(fleet.Change{Resume: id}, "")
	f.advanceTime(time.Minute)
	f.startOfflineCall(0)
	f.setCut(3, true)
	f.advanceTime(10 * time.Second)
	backup.StartEpoch(2)
	f.Restore(backup, f.now)
	f.electLeader()
	require.Equal(t, RunningUnacknowledged, f.GetView(f.getTime()).GetRunningCause(3), "a status of the lost epoch")

	recoveredAt := f.getTime().Wall
	f.advanceTime(time.Minute)
	view := f.GetView(f.getTime())
	require.Equal(t, RunningNoContact, view.GetRunningCause(2))
	require.WithinDuration(t, recoveredAt.Add(lease.MaxOfflineDuration),
		view.GetLatestTradeEnd(2).Time(), time.Second, "latest end after a recovery")
	require.True(t, view.GetLatestTradeEnd(1).Time().Before(view.Time),
		"a site that the backup has as retired")
	unknown, _ := view.ListUnknownTimetables()
	require.Equal(t, []units.SiteIndex{0, 2}, unknown)
}

// A cut loses the envelope that follows the adoption, and a restart of the center loses the site's status.
func TestSiteMayHoldALostTimetableUntilItAcknowledgesTheNewEpoch(t *testing.T) {
	f := newTestFleet(t)
	f.State.StartEpoch(2)
	f.setCut(1, true)
	f.electLeader()
	f.advanceTime(10 * time.Second)
	f.State.Ledger.AdoptFloors(0, f.State.GetFloors(0), f.State.Version)
	view := *f.GetView(f.getTime())
	view.Records = make([]contact.StatusRecord, len(view.Records))
	unknown, _ := view.ListUnknownTimetables()
	require.Equal(t, []units.SiteIndex{0}, unknown)
}

func TestRangeOfASilentSiteHoldsEveryTimetableThatARecoveryMayHaveLost(t *testing.T) {
	f := newTestFleet(t)
	backup := f.State.Clone()
	f.startOfflineCall(0)
	lostPower := f.sumOfflinePower(0, 1)
	require.Positive(t, lostPower)
	f.setCut(1, true)
	f.advanceTime(time.Minute)
	backup.StartEpoch(2)
	f.Restore(backup, f.now)
	f.electLeader()
	f.advanceTime(time.Minute)
	view := *f.GetView(f.getTime())
	power, _ := view.FindUnconfirmedPower(0)
	require.GreaterOrEqual(t, power.Range.Max, lostPower, "range after a recovery")
	require.Equal(t, -testRatedPower, power.Range.Min, "a lost purchase")

	view.Time, view.Now = view.Time.Add(lease.MaxOfflineDuration), view.Now.Add(lease.MaxOfflineDuration)
	power, _ = view.FindUnconfirmedPower(0)
	require.Zero(t, power.Range.Max, "range after the longest timetable")
}

// A proxy that fails closes the connection of a controller that runs on.
func TestStopStatesTheEndOfATimetableThatEvidenceHasReleased(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(0)
	f.setCut(1, true)
	closedAt, record := f.getTime().Wall, f.Contacts.Records[0]
	record.RecordDisconnect(contact.ClosureStopped, f.now)
	f.outbox.publishRecord(f.Contacts, record)
	f.advanceTime(time.Minute)
	require.Nil(t, f.State.Offline.FindPart(0))
	f.assertOutcome(newStop(scopetree.Scope{}, "fire"), "")
	end := f.GetView(f.getTime()).GetLatestTradeEnd(0).Time()
	require.WithinDuration(t, closedAt.Add(10*time.Minute), end, 10*time.Second, "end of a released timetable")
}

// The node sends the dismissal into a cut.
func TestStopListsARetiredSiteWhoseDismissalMayBeLost(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}}, "")
	f.startOfflineCall(0)
	f.assertOutcome(fleet.Change{RetireSite: "site-0"}, "")
	f.setCut(1, true)
	retiredAt, record := f.getTime().Wall, f.Contacts.Records[0]
	record.RecordDisconnect(contact.ClosureRevoked, f.now)
	f.outbox.publishRecord(f.Contacts, record)
	f.advanceTime(time.Minute)
	f.assertOutcome(newStop(scopetree.Scope{}, "fire"), "")
	view := f.GetView(f.getTime())
	require.Equal(t, contact.ClosureRevoked, view.Records[0].Closure)
	require.Equal(t, RunningRetired, view.GetRunningCause(0), "cause after a dismissal")
	require.WithinDuration(t, retiredAt.Add(10*time.Minute), view.GetLatestTradeEnd(0).Time(), 10*time.Second)
	f.advanceTime(10 * time.Minute)
	require.Equal(t, RunningRetired, f.GetView(f.getTime()).GetRunningCause(0), "it still shaves peaks and recharges")
}
