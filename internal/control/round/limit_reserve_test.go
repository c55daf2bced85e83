package round

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// newTightlyLimitedFleet has no contingency, and a limit on the fleet that passes 2% more than its commitment.
func newTightlyLimitedFleet(t *testing.T) (f *testFleet, limit units.Watts) {
	f = newTestFleet(t)
	contingency := &escrow.Contingency{Kind: escrow.ContingencyNone}
	f.assertOutcome(newSettingsChange(fleet.SettingsUpdate{Contingency: contingency}), "")
	f.advanceTime(time.Minute)
	limit = testCommitment.Over(f.State.Standby.GetCallDuration()) * 102 / 100
	change := newLimit(limit, limit)
	change.SetLimit.Scope.Path = ""
	f.assertOutcome(change, "")
	f.advanceTime(20 * time.Second)
	require.GreaterOrEqual(t, f.State.Ledger.GetDeliverable(), testCommitment)
	return f, limit
}

func TestDeliverableReserveLeavesOutTheAllowancesOfSilentSites(t *testing.T) {
	f, limit := newTightlyLimitedFleet(t)
	f.placeScopeOrder("region-0", limit)
	f.setCut(testRegionSize, true)
	f.advanceTime(2 * lease.Duration)
	require.Less(t, f.State.Ledger.GetDeliverable(), testCommitment/100)
}

func TestDeliverableReserveLeavesOutTheAllowanceOfARetiredSite(t *testing.T) {
	f, limit := newTightlyLimitedFleet(t)
	f.assertOutcome(newSettingsChange(fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}), "")
	f.advanceTime(20 * time.Second)
	f.assertOutcome(fleet.Change{RetireSite: "site-0"}, "")
	f.setCut(1, true)
	f.assertOutcome(newSettingsChange(fleet.SettingsUpdate{Commitment: new(testCommitment)}), "")
	f.advanceTime(2 * lease.Duration)
	held := f.State.Limits.Rows[0].Current.Fallback[allowance.Discharge]
	passable := (limit - held).For(f.State.Standby.GetCallDuration())
	require.LessOrEqual(t, f.State.Ledger.GetDeliverable(), passable)
	require.Greater(t, f.State.Ledger.GetDeliverable(), passable*99/100)
}

func TestSitesDrainUnderALimitThatTheOthersCanFill(t *testing.T) {
	f, limit := newTightlyLimitedFleet(t)
	const drainedCount = 4
	for index := range drainedCount {
		f.assertOutcome(newServiceChange(index, false), "")
	}
	f.advanceTime(time.Minute)
	require.Empty(t, f.State.DrainingSites)
	require.GreaterOrEqual(t, f.State.Ledger.GetDeliverable(), testCommitment)
	require.LessOrEqual(t, f.State.Ledger.GetDeliverable(), limit.For(f.State.Standby.GetCallDuration()))
}

func TestOtherSitesOfALimitReplaceTheSharesOfStoppedSites(t *testing.T) {
	f, _ := newTightlyLimitedFleet(t)
	for index := range 4 {
		f.assertOutcome(newStop(scopetree.Scope{SiteID: fmt.Sprint("site-", index)}, "inspection"), "")
	}
	f.advanceTime(time.Minute)
	require.GreaterOrEqual(t, f.State.Ledger.GetDeliverable(), testCommitment)
}

func TestLimitAboveTheRatedPowerKeepsNoReserveFromTheGrid(t *testing.T) {
	f := newTestFleet(t)
	f.setLimit(testRegionSize*testRatedPower, 0)
	f.setCut(testRegionSize/2, true)
	f.advanceTime(2 * lease.Duration)
	require.Zero(t, f.State.GetUndeliverableReserve(0))
}

func TestRaiseUnderAConstantLimitIsForecastAtThatLimit(t *testing.T) {
	f := newTestFleet(t)
	f.setLimit(testRegionSize*units.Kilowatt, 0)
	f.assertOutcome(newRaiseChange(98, f.getTime().Wall.Add(6*time.Hour), time.Hour), "")
	forecast := f.GetView(f.getTime()).ForecastRaise(&f.State.Raises.Open[0])
	require.Equal(t, testRegionSize, forecast.LateCount)
}

func TestCallableReserveLeavesOutTheAllowancesOfSilentSitesBeforeTheirExpiry(t *testing.T) {
	f, limit := newTightlyLimitedFleet(t)
	sumCallable := func() (sum units.WattHours) {
		view := f.GetView(f.getTime())
		for site := range units.SiteIndex(len(view.Records)) {
			sum += view.GetCallableReserve(site)
		}
		return sum - view.SumUncallableReserve()
	}
	f.placeScopeOrder("region-0", limit)
	require.GreaterOrEqual(t, sumCallable(), testCommitment, "before the cut")
	f.setCut(testRegionSize, true)
	f.advanceTime(15 * time.Second)
	require.GreaterOrEqual(t, f.State.Ledger.GetDeliverable(), testCommitment, "the leases still count")
	require.Less(t, sumCallable()-f.State.Ledger.GetRegionDeliverable(0), testCommitment/100, "at the other sites")
}
