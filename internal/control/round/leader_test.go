package round

import (
	"fmt"
	"testing"
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

func TestSharesMoveOnlyAfterSureExpiryDespiteElections(t *testing.T) {
	f := newTestFleet(t)
	initial := f.sumGranted()
	f.setCut(testRegionSize, true)
	f.advanceTime(5 * time.Second)
	expiry := f.anchorAppliedAt[0].Add(35_300 * time.Millisecond)
	f.advanceTime(15 * time.Second)
	f.electLeader()
	f.advanceTime(expiry.Sub(f.now) - testStep)
	if row := f.State.Ledger.Rows[0]; row.State != escrow.Leased || f.sumGranted() != initial {
		t.Fatalf("before sure expiry: state %d, granted %d Wh, expected %d Wh", row.State, f.sumGranted(), initial)
	}
	f.advanceTime(time.Second)
	if row := f.State.Ledger.Rows[0]; row.State != escrow.Expired || row.Granted == 0 ||
		f.State.Ledger.GetRequirementShortfall() != 0 {
		t.Fatalf(
			"after sure expiry: row %+v, contingency shortfall %d Wh",
			row,
			f.State.Ledger.GetRequirementShortfall(),
		)
	}
	f.setCut(testRegionSize, false)
	f.advanceTime(5 * time.Second)
	if actual := f.sumGranted(); actual > initial*101/100 {
		t.Fatalf("granted after the return: expected about %d Wh, actual %d Wh", initial, actual)
	}
}

func TestLoweringNeedsContactAfterRequest(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(newReserveChange(19, "site-0"), "")
	f.setCut(4, true)
	f.assertOutcome(newReserveChange(18, "site-0"), fleet.RefusedNoContact)
	result := f.assertOutcome(newReserveChange(18, "site-0", "site-39"), "")
	if len(result.SiteRefusals) != 1 || result.SiteRefusals[0].Site != "site-0" {
		t.Fatalf("site refusals: expected site-0 only, actual %+v", result.SiteRefusals)
	}
	f.setCut(5, true)
	f.assertOutcome(newReserveChange(17, "site-39"), fleet.RefusedSplit)
	f.assertOutcome(
		fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(testCommitment - 1)}},
		fleet.RefusedSplit,
	)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{SplitFleetPercent: new(90.0)}}, fleet.RefusedSplit)
	f.assertOutcome(fleet.Change{RetireSite: "site-39"}, fleet.RefusedSplit)
	raise := f.assertOutcome(newReserveChange(30, "site-0"), "")
	if actual := f.GetView(f.getTime()).GetProgress(raise); actual != ProgressSaved {
		t.Fatalf("progress at a silent site: expected saved, actual %s", actual)
	}
	f.advanceTime(40 * time.Second)
	f.assertOutcome(fleet.Change{RetireSite: "site-1"}, "")
	f.setCut(5, false)
	f.advanceTime(3 * time.Second)
	if actual := f.GetView(f.getTime()).GetProgress(raise); actual != ProgressEnforced {
		t.Fatalf("progress after the return: expected enforced, actual %s", actual)
	}
}

func TestEvidenceOfAnotherTermIsVoid(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(units.WattHours(0))}}, "")
	expected := f.State.Ledger.Rows[0]
	f.electLeader()
	command := &fleet.Command{EvidenceTerm: 1, Requests: []fleet.Request{{
		Change: newReserveChange(1, "site-0"), Evidence: &fleet.Evidence{Term: 1, Contacted: []units.SiteIndex{0}},
	}}}
	command.Shares.Add(0, 0)
	f.commitCommand(command)
	if actual := f.State.Ledger.Rows[0]; actual != expected || actual.Granted == 0 {
		t.Fatalf("row: expected %+v, actual %+v", expected, actual)
	}
}

func TestNewLeaderFinishesRebalanceAfterSplit(t *testing.T) {
	f := newTestFleet(t)
	var start fleet.RebalanceStart
	for index := range f.sites {
		start.Weights = append(
			start.Weights,
			fleet.SiteWeight{Site: fmt.Sprint("site-", index), Weight: float64(2 + index%2)},
		)
	}
	f.assertOutcome(fleet.Change{Rebalance: &start}, "")
	f.advanceTime(2 * testStep)
	f.electLeader()
	f.setCut(5, true)
	f.advanceTime(10 * time.Second)
	if actual := f.State.Rebalance; actual.SavedCount != 20 || actual.TotalCount != 40 || !actual.Running {
		t.Fatalf("during the split: expected 20 of 40 share changes, actual %+v", actual)
	}
	f.setCut(5, false)
	f.advanceTime(4 * time.Second)
	for index, row := range f.State.Ledger.Rows {
		if goal := f.State.Sites[index].Goal; row.Confirmed != goal || f.State.Rebalance.Running {
			t.Fatalf(
				"site %d: expected %d Wh, actual %d Wh; rebalance %+v",
				index,
				goal,
				row.Confirmed,
				f.State.Rebalance,
			)
		}
	}
}

func TestPowerOfSilentSitesIsMadeUp(t *testing.T) {
	f := newTestFleet(t)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt}}, "")
	f.setCut(testRegionSize, true)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 4 * units.Megawatt}}, "")
	for range 40 { // The period includes the end of the silent sites' leases.
		f.advanceTime(time.Second)
		f.assertPower(len(f.sites), 4*units.Megawatt)
	}
}

func TestOrdersCombineReplaceAndComplete(t *testing.T) {
	f := newTestFleet(t)
	newer := fleet.Change{
		Key:        "newer",
		PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt, Source: "desk", Sequence: 2},
	}
	result := f.assertOutcome(newer, "")
	f.assertOutcome(
		fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 5 * units.Megawatt, Source: "desk", Sequence: 1}},
		"",
	)
	f.assertOutcome(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "missing"}}, fleet.RefusedNotFound)
	start := fleet.UnixMilli(f.getTime().Wall.Add(time.Second).UnixMilli())
	f.assertOutcome(
		fleet.Change{
			PlaceOrder: &fleet.OrderRequest{
				Region:   "region-0",
				Power:    -units.Megawatt,
				Start:    start,
				Duration: 3 * time.Second,
			},
		},
		"",
	)
	f.assertPower(testRegionSize, units.Megawatt/2)
	f.advanceTime(2 * time.Second)
	f.assertPower(testRegionSize, -units.Megawatt)
	f.assertPower(len(f.sites), 2*units.Megawatt)
	f.assertOutcome(fleet.Change{CancelOrder: result.Order}, "")
	f.submitChange(newer) // A retry must not revive the cancelled order.
	f.advanceTime(3 * time.Second)
	f.assertPower(len(f.sites), 0)
}

func TestLateLeaderRenewsEverySite(t *testing.T) {
	f := newTestFleet(t)
	var definitions []fleet.SiteDefinition
	for index := range 2 * minRenewalSliceSize {
		definitions = append(
			definitions,
			fleet.SiteDefinition{ID: fmt.Sprint("added-", index), Region: "added", Capacity: testCapacity},
		)
	}
	f.assertOutcome(fleet.Change{AddSites: definitions}, "")
	f.sites = append(f.sites, make([]idealSite, len(definitions))...)
	f.advanceTime(time.Second)
	f.StopLeading()
	f.advanceTime(6 * time.Second)
	f.electLeader()
	f.advanceTime(testStep)
	for site, renewedAt := range f.anchorAppliedAt {
		if renewedAt != f.now {
			t.Fatalf("site %d: last renewed %v ago, expected a renewal in the first round", site, f.now.Sub(renewedAt))
		}
	}
}
