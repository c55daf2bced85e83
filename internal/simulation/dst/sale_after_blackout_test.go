package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// orderAfterBlackout returns a script in which the first site supplies 1 MW to its building for blackoutDuration, and
// regains the grid at 6 minutes. It starts 10 kWh above its reserve, and each other site 50 kWh. An order of 300 kW
// then runs for orderDuration, and a sale of 50 kWh follows it.
func orderAfterBlackout(t *testing.T, blackoutDuration, orderDuration time.Duration) func(*deliveryRun) {
	return func(run *deliveryRun) {
		r, restoredAt := &marketRun{simulation: run.simulation}, units.Instant(6*time.Minute)
		var reserves []fleet.ReserveUpdate
		for index, energy := range []units.WattHours{490, 450, 450} {
			reserve := &fleet.Amount{Energy: energy * units.KilowattHour}
			reserves = append(reserves, fleet.ReserveUpdate{Site: r.sites[index].definition.ID, ClientReserve: reserve})
		}
		r.submitChange(fleet.Change{SetReserves: reserves})
		r.runUntil(restoredAt.Add(-blackoutDuration))
		r.sites[0].recordEnergyLoss()
		r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionBlackout, Load: units.Megawatt})
		r.runUntil(restoredAt.Add(-5 * time.Second))
		now := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli())
		start := now.Add(orderDuration + 6*time.Second)
		sale := fleet.ScheduleInterval{Start: start, End: start.Add(20 * time.Minute), Power: 150 * units.Kilowatt}
		r.submitSale(t, "sale", "", sale)
		r.runUntil(restoredAt)
		r.sites[0].injectBatteryEvent(siteconfig.BatteryEvent{Action: siteconfig.ActionRestoreGrid})
		r.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 300 * units.Kilowatt, Duration: orderDuration}},
		)
		fraction, _ := r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
	}
}

// The other sites must offset the first site's recharge during the sale, so its deficit is a claim from the return of the
// grid (D1). The order yields to that claim only if it leaves no energy.
func TestOrderYieldsToTheDeficitOfABlackoutOnlyIfTheSaleNeedsThatEnergy(t *testing.T) {
	idle := wrongPower{6 * time.Minute, 6*time.Minute + 9*time.Second, []units.Watts{unchanged, 0, 0}}
	requireTracking(t, orderAfterBlackout(t, time.Minute, time.Minute), idle)
	requireTracking(t, orderAfterBlackout(t, 5*time.Minute, time.Minute))
}

// By itself the first site refills at a quarter of its power. The order spends what the sale can spare if that site
// charges at full power until the sale starts, so it must get that setpoint.
func TestSaleThatCountsOnTheRefillAfterABlackoutIsDelivered(t *testing.T) {
	requireTracking(t, orderAfterBlackout(t, 5*time.Minute, 3*time.Minute))
}
