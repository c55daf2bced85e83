package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// One site has spare charge beyond what its share can deliver in the call duration. The order would also spend the call's
// release at the other sites, so the call suspends it (D5). The check sums the free charge, and expects the order's power.
func TestKnownIssueCheckExpectsAnOrderToSpendAReturnableRelease(t *testing.T) {
	expectTrackingViolation(t, "expected 2.300 MW, actual 0.300 MW", func(r *deliveryRun) {
		for index, charge := range []units.WattHours{1000, 305, 305} {
			r.sites[index].injectBatteryEvent(
				siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: charge * units.KilowattHour})
		}
		r.runFor(20 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: new(920 * units.KilowattHour), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
			CallDuration: new(20 * time.Minute),
		}})
		r.runFor(20 * time.Second)
		call := &fleet.CallRequest{Power: 300 * units.Kilowatt, Duration: 10 * time.Minute}
		r.submitChange(fleet.Change{PlaceCall: call})
		r.runFor(5 * time.Second)
		r.setOrder(2 * units.Megawatt)
		r.runFor(3 * time.Minute)
	})
}

// A region's order exceeds the fleet's for some seconds, which the check credits to the call. The center does not, and
// catches up with all that a silent site's charge has taken.
func TestKnownIssueCallCatchesUpDespiteAnExcessOfARegion(t *testing.T) {
	expectTrackingViolation(t, "expected 1.400 MW, actual 1.4", func(r *deliveryRun) {
		r.setOrder(-3 * units.Megawatt)
		r.runFor(5 * time.Second)
		r.cutAffectedSites(10*time.Second, 10*time.Second)
		r.runFor(3 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 1300 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(15 * time.Second)
		r.setOrder(100 * units.Kilowatt)
		for _, h := range r.sites {
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{
				Region: h.definition.Region, Power: 900 * units.Kilowatt, Duration: 4 * time.Second,
			}})
		}
		r.runFor(time.Minute)
	})
}

// A silent site's timetable returns to its region's charge when a call ends. The site cannot hear of a second call, and
// neither can the others, but the check expects it to discharge.
func TestKnownIssueCheckRejectsTheTimetableOfASiteThatMissesASecondCall(t *testing.T) {
	expectTrackingViolation(t, "expected 1.200 MW, actual -0.100 MW", func(r *deliveryRun) {
		r.affected = r.sites[1:]
		r.cutAffectedSites(2*time.Minute, 2*time.Minute)
		r.runFor(40 * time.Second)
		r.setOrder(400 * units.Kilowatt)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "site-0", Power: -100 * units.Kilowatt}})
		call := fleet.CallRequest{Power: 800 * units.Kilowatt, Duration: 10 * time.Second}
		r.submitChange(fleet.Change{PlaceCall: new(call)})
		r.runFor(8 * time.Second)
		r.affected = r.sites[:1]
		r.cutAffectedSites(time.Minute, 0)
		r.runFor(7 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: new(call)})
		r.runFor(30 * time.Second)
	})
}

// A returning site is cut off again between its lease and its first setpoints. The check expects its timetable to hold
// the end of an order, after which the call is feasible.
func TestKnownIssueCheckExpectsATimetableWithTheFirstLease(t *testing.T) {
	expectTrackingViolation(t, "expected 2.500 MW, actual 2.000 MW", func(r *deliveryRun) {
		r.cutAffectedSites(time.Minute, time.Minute)
		r.runFor(50 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 2500 * units.Kilowatt, Duration: time.Minute}})
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: units.Megawatt, Duration: 20 * time.Second}})
		for deadline := r.now.Add(18 * time.Second); !r.affected[0].isLeased && r.now < deadline; {
			r.runFor(time.Millisecond)
		}
		require.True(t, r.affected[0].isLeased)
		r.cutBothWays()
		r.runFor(30 * time.Second)
	})
}
