package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

// runWithDemandLimit runs script on siteCount sites of 1 MWh and ratedPower. The load of the first exceeds its demand limit
// by 40% of ratedPower.
func runWithDemandLimit(t *testing.T, siteCount int, ratedPower units.Watts, script func(*deliveryRun)) {
	t.Helper()
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		h.definition.RatedPower, h.load, battery.Load = ratedPower, ratedPower/2, ratedPower/2
	}
	runSaleScript(t, siteCount, configure, func(r *marketRun) {
		leader, limit := r.findLeader(), lease.MeterLimit{IsSet: true, Power: ratedPower / 10}
		plans := make([]round.SitePlan, siteCount)
		plans[0].Steps = []round.Step{{End: r.getTime().Add(time.Hour), Plan: commercial.SavedPlan{Demand: limit}}}
		leader.control.SetSitePlans(leader.status.Term, plans)
		script(&deliveryRun{simulation: r.simulation, affected: r.sites[:1]})
	})
}

// The call suspends the order of the site's region. The site must not spend the call's release on its demand limit (D1).
func TestDemandLimitInASuspendedRegionYieldsToACall(t *testing.T) {
	const power, duration = 100 * units.Kilowatt, 10 * time.Minute
	var firstHalf, secondHalf units.WattHours
	runWithDemandLimit(t, 1, units.Megawatt, func(r *deliveryRun) {
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Commitment: new(490 * units.KilowattHour), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "site-0", Power: 500 * units.Kilowatt}})
		r.runFor(2 * time.Minute)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: power, Duration: duration}})
		firstHalf, secondHalf = r.meterFor(duration/2), r.meterFor(duration/2)
	})
	for _, metered := range []units.WattHours{firstHalf, secondHalf} {
		require.InEpsilon(t, power.For(duration/2).KWh(), metered.KWh(), 0.01, "energy in half of the call")
	}
}

// The battery charges in a minute, and its recharge may end just after a control step. The silent site has stated that it
// then rests, so it must store no excess that it would spend on its demand limit. The reserves cover one control period.
func TestSilentSiteRestsAfterARechargeBesideItsDemandLimit(t *testing.T) {
	var maxMissedTime time.Duration
	for reserve := 600 * units.KilowattHour; reserve < 635*units.KilowattHour; reserve += units.KilowattHour {
		runWithDemandLimit(t, 2, 60*units.Megawatt, func(r *deliveryRun) {
			r.setOrder(-10 * units.Megawatt)
			r.runFor(time.Second)
			update := fleet.ReserveUpdate{Site: "site-0", ClientReserve: &fleet.Amount{Energy: reserve}}
			r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{update}})
			r.runFor(time.Second)
			r.cutBothWays()
			missedTime, _ := r.measureError()
			maxMissedTime = max(maxMissedTime, missedTime)
		})
	}
	require.LessOrEqual(t, maxMissedTime, tracking.MaxOffTarget, "time off target")
}

// The site rests at its floor, and charges for an order whose acknowledgement is lost. The leader restates zero power and
// the demand limit, so the site spends that charge on the limit, and the leader does not count it.
func TestRangeCoversAnUnacknowledgedChargeThatIsSpentOnADemandLimit(t *testing.T) {
	runWithDemandLimit(t, 2, 10*units.Megawatt, func(r *deliveryRun) {
		update := fleet.ReserveUpdate{Site: "site-0", ClientReserve: &fleet.Amount{Energy: 500 * units.KilowattHour}}
		r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{update}})
		r.runFor(10 * time.Second)
		r.cutAffectedSites(time.Hour, 0)
		r.setOrder(-20 * units.Megawatt)
		r.runFor(300 * time.Millisecond)
		r.setOrder(-5 * units.Megawatt)
		// A lease of charging at 10 MW lasts 75 s at the 4 MW that hold the limit.
		r.requireTrueRanges(t, leaseDoubtTime+76*time.Second, func(*siteHost) lease.PowerRange {
			return lease.PowerRange{Min: -10 * units.Megawatt, Max: 4 * units.Megawatt}
		})
	})
}
