package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// startOfflineCall makes every site but the first oldCount an upgraded controller, and places a call of 1 MW.
func (f *testFleet) startOfflineCall(oldCount int) {
	for index := oldCount; index < len(f.sites); index++ {
		f.sites[index].status.TogglesDemandLimit = true
	}
	f.advanceTime(lease.ReportInterval)
	call := &fleet.CallRequest{Power: units.Megawatt, Duration: time.Hour, OfflineDuration: 10 * time.Minute}
	f.assertOutcome(fleet.Change{PlaceCall: call}, "")
	f.advanceTime(lease.RenewalInterval)
}

// sumOfflinePower returns the power of the offline timetables in the envelopes of sites, a minute after their anchors.
func (f *testFleet) sumOfflinePower(first, end units.SiteIndex) (power units.Watts) {
	for index := first; index < end; index++ {
		envelope, _ := f.State.GetEnvelope(1, index)
		power += envelope.Offline.Setpoints.GetPower(time.Minute)
	}
	return power
}

func TestControllerOfAnEarlierReleaseGetsNoOfflinePart(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(15)
	require.Zero(t, f.sumOfflinePower(0, 15))
	require.InEpsilon(t, 1000, f.sumOfflinePower(15, 40).KW(), 0.001)
}

func TestSteadyOfflinePartsCauseNoEntries(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(0)
	partCount := 0
	f.beforeCommit = func(command *fleet.Command) { partCount += len(command.OfflineParts) }
	f.advanceTime(2 * time.Minute)
	require.Equal(t, 2*len(f.sites), partCount, "the profile grows once a minute")
}

func TestSilentSiteKeepsItsOfflinePartUntilThatHasSurelyEnded(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(0)
	silentPower := f.sumOfflinePower(0, 10)
	f.setCut(10, true)
	f.advanceTime(10 * time.Minute)
	f.electLeader()
	require.InEpsilon(t, (units.Megawatt - silentPower).KW(), f.sumOfflinePower(10, 40).KW(), 0.001)
	f.advanceTime(15 * time.Second)
	require.Equal(t, 30, f.State.Offline.SiteCount)
	require.InEpsilon(t, 1000, f.sumOfflinePower(10, 40).KW(), 0.001)
}

func TestLargeFleetGetsItsOfflinePartsInSeveralRounds(t *testing.T) {
	f := newScaledFleet(t, 120)
	maxPartCount := 0
	f.beforeCommit = func(command *fleet.Command) { maxPartCount = max(maxPartCount, len(command.OfflineParts)) }
	f.startOfflineCall(0)
	require.Less(t, maxPartCount, len(f.sites))
	require.InEpsilon(t, 1000, f.sumOfflinePower(0, units.SiteIndex(len(f.sites))).KW(), 0.005)
	f.assertOutcome(fleet.Change{EndCall: 1}, "")
	f.advanceTime(3 * time.Second)
	require.Zero(t, f.State.Offline)
}

// A lost entry may have ended the trade, so a recovery sends no saved part again. The call stays open, and gets new ones.
func TestRecoveryCountsSavedOfflinePartsAndSendsNoneAgain(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(0)
	silentPower := f.sumOfflinePower(0, 10)
	state := f.State.Clone()
	state.StartEpoch(2)
	f.Restore(state, f.now)
	require.Zero(t, f.sumOfflinePower(0, 40))
	f.setCut(10, true)
	f.electLeader()
	f.advanceTime(20 * time.Second)
	require.InEpsilon(t, (units.Megawatt - silentPower).KW(), f.sumOfflinePower(10, 40).KW(), 0.001)
}

func TestEndOfACallIsEnforcedOnlyOnceTheSitesInContactHaveLostItsParts(t *testing.T) {
	for _, hasOtherCall := range []bool{false, true} {
		f := newScaledFleet(t, 120)
		f.startOfflineCall(0)
		if hasOtherCall {
			call := &fleet.CallRequest{Power: units.Megawatt, Duration: time.Hour, OfflineDuration: 10 * time.Minute}
			f.assertOutcome(fleet.Change{PlaceCall: call}, "")
			f.advanceTime(2 * time.Second)
		}
		f.setCut(1, true)
		f.advanceTime(lease.RenewalInterval)
		key, isEnforced := f.submitChange(fleet.Change{EndCall: 1}), false
		for stepCount := 0; !isEnforced; stepCount++ {
			require.Less(t, stepCount, 100, "the change must become enforced")
			f.advanceTime(testStep)
			isEnforced = f.GetView(f.getTime()).GetProgress(f.State.Results.Find(key)) == ProgressEnforced
		}
		expected := map[bool]units.Watts{true: units.Megawatt}[hasOtherCall]
		require.LessOrEqual(t, f.sumOfflinePower(1, units.SiteIndex(len(f.sites))), expected)
	}
}
