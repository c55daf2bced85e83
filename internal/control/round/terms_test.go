package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func newTermsChange(update commercial.TermsUpdate) fleet.Change {
	return fleet.Change{Economics: &commercial.Update{SetTerms: &update}}
}

func TestTermsThatReduceTheCountedReserveAreRefusedInASplit(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(testRegionSize, true)
	f.advanceTime(10 * time.Second)
	enforced := f.State.Ledger.Enforced
	for _, region := range []string{"region-0", "region-1"} {
		for _, update := range []commercial.TermsUpdate{
			{Region: region, Export: &lease.MeterLimit{IsSet: true}}, {Region: region, Efficiency: new(0.9)},
		} {
			require.Len(t, f.assertOutcome(newTermsChange(update), fleet.RefusedSplit).SiteRefusals, testRegionSize)
		}
		f.assertOutcome(newTermsChange(commercial.TermsUpdate{
			Region: region, Export: &lease.MeterLimit{IsSet: true, Power: testRatedPower}, WearPerKWh: new(0.1),
		}), "")
	}
	require.Equal(t, enforced, f.State.Ledger.Enforced)
}

func TestTermsAreLoweredOnlyAtSitesThatAnswer(t *testing.T) {
	f := newTestFleet(t)
	f.setCut(1, true)
	update := commercial.TermsUpdate{Sites: []string{"site-0", "site-1"}, Export: &lease.MeterLimit{IsSet: true}}
	result := f.assertOutcome(newTermsChange(update), "")
	require.Len(t, result.SiteRefusals, 1)
	require.Equal(t, "site-0", result.SiteRefusals[0].Site)
	require.Equal(t, fleet.RefusedNoContact, result.SiteRefusals[0].Code)
	require.Positive(t, f.State.Ledger.Rows[0].GetReserve())
	require.Zero(t, f.State.Ledger.Rows[1].GetReserve())
}

func TestTermsNeverTakeTheReserveBelowTheCommitment(t *testing.T) {
	f := newTestFleet(t)
	update := commercial.TermsUpdate{Export: &lease.MeterLimit{IsSet: true}}
	for _, site := range f.State.Sites {
		update.Sites = append(update.Sites, site.ID)
	}
	result := f.assertOutcome(newTermsChange(update), "")
	require.GreaterOrEqual(t, f.State.Ledger.Confirmed, f.State.Ledger.Policy.Commitment)
	require.NotEmpty(t, result.Sites)
	require.NotEmpty(t, result.SiteRefusals)
	for _, refusal := range result.SiteRefusals {
		require.Equal(t, fleet.RefusedCommitment, refusal.Code)
		site, _ := f.State.FindSite(refusal.Site)
		require.False(t, f.State.Economics.GetTerms(site).Export.IsSet, refusal.Site)
	}
}

func TestPendingRecountWaitsForEvidence(t *testing.T) {
	for name, makePending := range map[string]func(*testFleet){
		"accounting":    func(f *testFleet) { f.State.Ledger.ActiveAccounting = lease.Overlapping },
		"call duration": func(f *testFleet) { f.State.Standby.CallDuration = 46 * time.Minute },
	} {
		f := newTestFleet(t)
		f.setCut(testRegionSize, true)
		f.advanceTime(10 * time.Second)
		makePending(f) // The change was saved just before the split.
		enforced := f.State.Ledger.Enforced
		f.advanceTime(10 * time.Second)
		require.True(t, f.State.HasPendingRecount(), "%s: recounted in a split", name)
		require.GreaterOrEqual(t, f.State.Ledger.Enforced, enforced, name)
		f.setCut(testRegionSize, false)
		f.advanceTime(10 * time.Second)
		require.False(t, f.State.HasPendingRecount(), name)
	}
}

func TestReserveNeverCountsMoreThanTheStatedEfficiency(t *testing.T) {
	f := newTestFleet(t)
	for efficiency, expected := range map[float64]units.WattHours{0.9600009: 9_600_000, 0.97: 9_700_000} {
		update := &commercial.TermsUpdate{Sites: []string{"site-0"}, Efficiency: &efficiency}
		f.assertOutcome(fleet.Change{Economics: &commercial.Update{SetTerms: update}}, "")
		require.Equal(t, expected, f.State.Ledger.Rows[0].Delivery.SubtractLoss(10*units.MegawattHour))
	}
}
