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
)

const testLimit = 500 * units.Kilowatt

// newLimit returns a constant limit on the first region.
func newLimit(power, fallback units.Watts) fleet.Change {
	return fleet.Change{SetLimit: &allowance.Limit{
		Name: "feeder", Scope: scopetree.Scope{Path: "region-0"},
		Base: allowance.Powers{power, power}, Default: allowance.Powers{fallback, fallback},
	}}
}

func (f *testFleet) getLimitStatus() LimitStatus {
	view := f.GetView(f.getTime())
	return view.GetLimitStatus(f.State.Limits.NewCounter(view.getCalendarTime()), 0)
}

func (f *testFleet) setLimit(power, fallback units.Watts) {
	f.assertOutcome(newLimit(power, fallback), "")
	f.advanceTime(time.Second)
}

func TestOrderUsesALimitAndThenTheOtherSites(t *testing.T) {
	f := newTestFleet(t)
	f.setLimit(testLimit, testLimit)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	f.assertOutcome(newFleetOrder(6400*units.Kilowatt), "")
	f.advanceTime(time.Second)
	f.assertPower(len(f.sites), 6400*units.Kilowatt)
	f.assertOutcome(newFleetOrder(8000*units.Kilowatt), "")
	f.advanceTime(time.Second)
	f.assertPower(testRegionSize, testLimit)
	require.Len(t, f.State.Limits.Rows, testRegionSize)

	f.assertOutcome(fleet.Change{RemoveLimit: "feeder"}, "")
	f.advanceTime(time.Second)
	f.assertPower(len(f.sites), 8000*units.Kilowatt)
	require.Empty(t, f.State.Limits.Rows)
	require.NoError(t, f.State.Ledger.CheckInvariants())
}

func TestLimitIsPendingUntilTheLeaseOfASilentSiteExpires(t *testing.T) {
	f := newTestFleet(t)
	f.setLimit(testLimit, testLimit/10)
	f.setCut(testRegionSize/2, true)
	f.advanceTime(10 * time.Second)
	f.setLimit(testLimit/5, testLimit/10)
	status := f.getLimitStatus()
	require.Equal(t, ProgressPending, status.Progress)
	require.Equal(t, testLimit/2-testLimit/5, status.Excess[allowance.Discharge])
	require.NotZero(t, status.Deadline)
	f.advanceTime(time.UnixMilli(int64(status.Deadline)).Sub(f.getTime().Wall))
	status = f.getLimitStatus()
	require.Equal(t, ProgressEnforced, status.Progress)
	require.InDelta(t, int(testLimit/5), int(status.Counted[allowance.Discharge]), testRegionSize)
}

func TestSilentSiteWithoutAnAllowanceCountsAtItsRatingUntilItIsReleased(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	f.advanceTime(10 * time.Second)
	f.setLimit(testRatedPower/2, testRatedPower/2)
	f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, fleet.RefusedConflict)
	f.advanceTime(2 * lease.Duration)
	status := f.getLimitStatus()
	require.Equal(t, ProgressPending, status.Progress)
	require.Equal(t, testRatedPower, status.Counted[allowance.Charge])
	require.Zero(t, status.Deadline)
	f.assertOutcome(fleet.Change{ReleaseAllowance: "site-0"}, "")
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
}

func TestSiteOfAnEarlierReleaseCountsAtItsRating(t *testing.T) {
	f := newTestFleet(t)
	f.sites[0].ignoresAllowance = true
	f.setLimit(testLimit, testLimit)
	require.Equal(t, ProgressEnforced, f.getLimitStatus().Progress)
	var others units.Watts
	for _, row := range f.State.Limits.Rows[1:] {
		others += row.Current.Leased[allowance.Discharge]
	}
	require.InDelta(t, int(testLimit-testRatedPower), int(others), testRegionSize)
}

func TestSilentSiteStaysCountedInTheScopeThatItLeaves(t *testing.T) {
	f := newTestFleet(t)
	limit := newLimit(testRatedPower, testRatedPower)
	limit.SetLimit.Scope.Path = "region-0/a"
	f.assertOutcome(
		fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "a"}, {Site: "site-1", Group: "a"}}},
		"",
	)
	f.assertOutcome(limit, "")
	f.advanceTime(2 * lease.RenewalInterval)
	f.setCut(1, true)
	f.assertOutcome(fleet.Change{SetGroups: []fleet.GroupUpdate{{Site: "site-0", Group: "b"}}, FreesSites: true}, "")
	f.advanceTime(2 * lease.Duration)
	require.Equal(t, "region-0/b", f.State.GetPath(0))
	require.Equal(t, testRatedPower/2, f.State.Limits.Rows[1].Current.Leased[allowance.Discharge])
	f.setCut(1, false)
	f.advanceTime(10 * time.Second)
	require.Nil(t, f.State.Limits.FindRow(0))
	require.Equal(t, testRatedPower, f.State.Limits.FindRow(1).Current.Leased[allowance.Discharge])
}

func TestOtherSitesReplaceTheReserveThatALimitBlocks(t *testing.T) {
	f := newTestFleet(t)
	share := f.State.Ledger.Rows[0].Granted
	f.setLimit(testLimit/10, 0)
	require.Positive(t, f.State.GetUndeliverableReserve(0))
	f.advanceTime(time.Minute)
	require.Equal(t, share, f.State.Ledger.Rows[0].Granted)
	require.GreaterOrEqual(t, f.State.Ledger.GetDeliverable(), testCommitment)
	require.NoError(t, f.State.Ledger.CheckInvariants())
}

func TestRestoredLimitCountsEachSiteAtItsRatingUntilItConfirms(t *testing.T) {
	f := newTestFleet(t)
	f.setLimit(testLimit, testLimit)
	backup := f.State.Clone()
	f.setCut(3, true)
	backup.StartEpoch(2)
	f.Restore(backup, f.now)
	f.electLeader()
	f.advanceTime(10 * time.Second)
	require.Equal(t, 3*testRatedPower-testLimit, f.getLimitStatus().Excess[allowance.Discharge])
	f.setCut(3, false)
	f.advanceTime(10 * time.Second)
	require.Equal(t, allowance.Usage{Counted: allowance.Powers{testLimit, testLimit}}, f.getLimitStatus().Usage)
}
