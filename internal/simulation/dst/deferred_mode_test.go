package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// measureOrderBesideAPendingStackedFloor returns the fleet's power for a call of 100 kW and an order of 500 kW, while two
// sites lack the charge for a change to stacked. The third has 300 kWh above its stacked floor. With hasRaise, a short
// raise makes its floor pending at the start of the call, and has ended before the order. finish, unless nil,
// continues the run after the measurement.
func measureOrderBesideAPendingStackedFloor(t *testing.T, hasRaise bool, finish func(*marketRun)) (power units.Watts) {
	t.Helper()
	runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
		var reserves []fleet.ReserveUpdate
		for _, h := range r.sites {
			reserve := &fleet.Amount{Energy: 300 * units.KilowattHour}
			reserves = append(reserves, fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: reserve})
		}
		r.submitChange(fleet.Change{SetReserves: reserves})
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Accounting: new(lease.Overlapping), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		r.runFor(10 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(900 * units.KilowattHour)}})
		r.runFor(10 * time.Second)
		charged := r.sites[0]
		charged.injectBatteryEvent(
			siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: 900 * units.KilowattHour})
		r.runFor(3 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Accounting: new(lease.Stacked)}})
		if now := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli()); hasRaise {
			r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
				Region: "site-0", Reserve: fleet.Amount{Percent: 95}, ReadyBy: now, Until: now.Add(5 * time.Second),
			}})
		}
		r.runFor(1500 * time.Millisecond)
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute}})
		r.runFor(15 * time.Second)
		ledger := &r.findLeader().control.GetPresentView().State.Ledger
		stackedFloor := ledger.Rows[0].GetFloors(lease.Stacked).Total()
		require.Greater(t, charged.battery.ComputeState().ChargeWh, float64(stackedFloor+100*units.KilowattHour))
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 500 * units.Kilowatt}})
		r.runFor(10 * time.Second)
		for _, h := range r.sites {
			power += h.battery.ComputeState().Power
		}
		if finish != nil {
			finish(r)
		}
	})
	return power
}

func TestDeferredSiteServesAnOrderFromTheChargeAboveItsStackedFloor(t *testing.T) {
	require.InEpsilon(t, 600, measureOrderBesideAPendingStackedFloor(t, false, nil).KW(), 0.01, "power without a raise")
	require.InEpsilon(t, 600, measureOrderBesideAPendingStackedFloor(t, true, nil).KW(), 0.01, "power after the raise")
}

func TestOrderStopsAtTheStackedFloorOfADeferredSite(t *testing.T) {
	measureOrderBesideAPendingStackedFloor(t, true, func(r *marketRun) {
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Kilowatt, Duration: time.Hour}})
		r.runFor(50 * time.Minute)
		ledger := &r.findLeader().control.GetPresentView().State.Ledger
		require.True(t, ledger.DefersAccounting(0))
		surplusWh := r.sites[0].battery.ComputeState().ChargeWh - float64(
			ledger.Rows[0].GetFloors(lease.Stacked).Total(),
		)
		require.Positive(t, surplusWh, "charge above the stacked floor")
		require.Less(t, surplusWh, float64(25*units.KilowattHour), "charge above the stacked floor")
	})
}

// The site does not enforce its stacked floor, and follows the order until its lease ends. The cut starts when the
// order has spent all but 1 kWh above that floor, or else when the leader has stopped the site.
func TestOrderStopsAtTheStackedFloorOfADeferredSiteInACut(t *testing.T) {
	measureOrderBesideAPendingStackedFloor(t, true, func(r *marketRun) {
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Kilowatt, Duration: time.Hour}})
		battery := r.sites[0].battery
		getSurplusWh := func() float64 {
			ledger := &r.findLeader().control.GetPresentView().State.Ledger
			require.True(t, ledger.DefersAccounting(0))
			return battery.ComputeState().ChargeWh - float64(ledger.Rows[0].GetFloors(lease.Stacked).Total())
		}
		r.runFor(5 * time.Second)
		require.Greater(t, battery.ComputeState().Power, 400*units.Kilowatt, "power for the order")
		for getSurplusWh() > float64(units.KilowattHour) && battery.ComputeState().Power > 10*units.Kilowatt {
			r.runFor(time.Second)
		}
		(&deliveryRun{simulation: r.simulation, affected: r.sites[:1]}).cutBothWays()
		r.runFor(lease.Duration)
		require.Positive(t, getSurplusWh(), "charge above the stacked floor")
	})
}

// The call's release lowers each stacked floor from 800 kWh to 500 kWh, which is below the site's charge. The deferral must
// continue, because only 105 kWh of each release of 300 kWh lie above that floor.
func TestCallKeepsItsReleaseAtSitesAboveTheirLoweredStackedFloors(t *testing.T) {
	call := fleet.CallRequest{Power: 2700 * units.Kilowatt, Duration: 20 * time.Minute}
	var metered units.WattHours
	runSaleScript(t, 3, func(*siteHost, *siteconfig.Battery) {}, func(r *marketRun) {
		var reserves []fleet.ReserveUpdate
		for _, h := range r.sites {
			reserve := &fleet.Amount{Energy: 200 * units.KilowattHour}
			reserves = append(reserves, fleet.ReserveUpdate{Site: h.definition.ID, ClientReserve: reserve})
			h.injectBatteryEvent(
				siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: 605 * units.KilowattHour})
		}
		r.submitChange(fleet.Change{SetReserves: reserves})
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{
			Accounting: new(lease.Overlapping), Contingency: &escrow.Contingency{Kind: escrow.ContingencyNone},
		}})
		r.runFor(10 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Commitment: new(1800 * units.KilowattHour)}})
		r.runFor(20 * time.Second)
		r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Accounting: new(lease.Stacked)}})
		r.runFor(2 * time.Second)
		r.submitChange(fleet.Change{PlaceCall: new(call)})
		metered = r.meterFor(call.Duration)
	})
	require.InEpsilon(t, call.Power.For(call.Duration).KWh(), metered.KWh(), 0.01, "energy of the call")
}

// The only site that may trade has 1 MW, and the calls need 1.1 MW. Shortly before the end its energy would cover them,
// but the trades must stay suspended, because the deferred sites give nothing beside a trade.
func TestCallKeepsThePowerOfDeferredSitesUntilItsEnd(t *testing.T) {
	measureOrderBesideAPendingStackedFloor(t, false, func(r *marketRun) {
		r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: units.Megawatt, Duration: 25 * time.Second}})
		r.runFor(3 * time.Second)
		steps := &stepRun{deliveryRun: &deliveryRun{simulation: r.simulation}}
		for elapsed := 3 * time.Second; elapsed < 25*time.Second; elapsed += time.Second {
			require.GreaterOrEqual(t, steps.sumPower().KW(), 0.99*1100, "power after %v", elapsed)
			r.runFor(time.Second)
		}
	})
}
