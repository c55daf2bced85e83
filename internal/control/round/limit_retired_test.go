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

func TestLimitOmitsARetiredSiteWhoseSetpointsHaveEnded(t *testing.T) {
	f := newTestFleet(t)
	f.retireSilentSite()
	f.setLimit(testRatedPower/2, testRatedPower/2)
	require.Nil(t, f.State.Limits.FindRow(0))
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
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
