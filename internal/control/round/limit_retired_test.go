package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
)

// retireSilentSite cuts off site-0, and retires it once its lease has expired.
func (f *testFleet) retireSilentSite() {
	f.setCut(1, true)
	f.advanceTime(lease.ExpiryWait + 2*lease.RenewalInterval)
	f.assertOutcome(fleet.Change{RetireSite: "site-0"}, "")
}

func TestLimitCountsARetiredSiteThatMayFollowAnOfflineTimetable(t *testing.T) {
	f := newTestFleet(t)
	f.startOfflineCall(0)
	f.retireSilentSite()
	f.setLimit(testRatedPower/2, testRatedPower/2)
	status := f.getLimitStatus()
	require.Equal(t, ProgressPending, status.Progress)
	require.Equal(t, testRatedPower, status.Counted[allowance.Discharge])
	require.Zero(t, status.Deadline)

	f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, "")
	f.assertOutcome(newLimit(testLimit, testLimit), "")
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}

// A retired site still shaves peaks and recharges.
func TestNewLimitCountsARetiredSiteUntilItIsReleased(t *testing.T) {
	f := newTestFleet(t)
	f.retireSilentSite()
	f.setLimit(testRatedPower/2, testRatedPower/2)
	require.Equal(t, ProgressPending, f.getLimitStatus().Progress)
	require.Equal(t, testRatedPower, f.getLimitStatus().Counted[allowance.Charge])

	f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, "")
	f.assertOutcome(fleet.Change{RemoveLimit: "feeder"}, "")
	f.setLimit(testRatedPower/2, testRatedPower/2)
	require.Nil(t, f.State.Limits.FindRow(0))
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}

func TestNewLimitCountsASiteThatLeftItsScopeWithoutContact(t *testing.T) {
	limit := newLimit(testRatedPower/2, testRatedPower/2)
	limit.SetLimit.Scope.Path = "region-0/a"
	setLimit := func(f *testFleet) Progress {
		f.assertOutcome(limit, "")
		f.advanceTime(time.Second)
		return f.getLimitStatus().Progress
	}
	reconnect := func(f *testFleet) {
		f.setCut(1, false)
		f.advanceTime(10 * time.Second)
	}
	for name, endDeparture := range map[string]func(*testFleet){
		"confirmation": reconnect,
		"release":      func(f *testFleet) { f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, "") },
		"renewal without a limit": func(f *testFleet) {
			f.assertOutcome(fleet.Change{RemoveLimit: "feeder"}, "")
			reconnect(f)
			f.setCut(1, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			f.assertOutcome(fleet.Change{
				SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}},
			}, "")
			f.advanceTime(2 * lease.RenewalInterval)
			f.setCut(1, true)
			f.assertOutcome(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "b"}}}, "")
			f.advanceTime(2 * lease.Duration)
			require.Equal(t, "region-0/b", f.State.GetPath(0))
			require.Equal(t, ProgressPending, setLimit(f))
			require.Equal(t, testRatedPower, f.getLimitStatus().Counted[allowance.Discharge])

			endDeparture(f)
			require.Equal(t, ProgressEnforced, setLimit(f))
			require.Nil(t, f.State.Limits.FindRow(0))
		})
	}
}

func TestRestoreKeepsTheAllowanceOfARetiredSite(t *testing.T) {
	f := newTestFleet(t)
	f.setLimit(testRatedPower/2, testRatedPower/2)
	f.retireSilentSite()
	backup := f.State.Clone()
	backup.StartEpoch(2)
	f.Restore(backup, f.now)
	f.electLeader()
	f.advanceTime(10 * time.Second)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}
