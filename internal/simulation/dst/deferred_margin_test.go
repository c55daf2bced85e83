package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/commercial"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// site-1 has no losses, and is registered with an efficiency of 0.7. So its margin above a deferred stacked floor is
// 23.8 kWh, and not 16.7 kWh (D1). With 23 kWh it serves no order, and with 60 kWh it must.
func TestMarginOfADeferredStackedFloorFollowsTheRegisteredEfficiency(t *testing.T) {
	script := func(surplus units.WattHours) func(*deliveryRun) {
		return func(r *deliveryRun) {
			r.submitChange(fleet.Change{Economics: &commercial.Update{
				SetTerms: &commercial.TermsUpdate{Sites: []string{r.sites[1].definition.ID}, Efficiency: new(0.7)},
			}})
			r.deferStackedFloors(t)
			floors := r.findLeader().control.GetPresentView().State.Ledger.Rows[1].GetFloors(lease.Stacked)
			r.sites[1].injectBatteryEvent(
				siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: floors.Total() + surplus})
			r.runFor(10 * time.Second)
			r.setOrder(1500 * units.Kilowatt)
			r.runFor(20 * time.Second)
		}
	}
	requireTracking(t, script(23*units.KilowattHour))
	requireTracking(t, script(60*units.KilowattHour),
		wrongPower{55 * time.Second, 60 * time.Second, []units.Watts{1000, 0, 100}})
}

// deferStackedFloors places a call during a change to stacked, which only the first site has the charge for.
func (r *deliveryRun) deferStackedFloors(t *testing.T) {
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
	r.sites[0].injectBatteryEvent(
		siteconfig.BatteryEvent{Action: siteconfig.ActionSetCharge, Charge: r.sites[0].definition.Capacity})
	r.runFor(3 * time.Second)
	r.submitChange(fleet.Change{SetSettings: &fleet.SettingsUpdate{Accounting: new(lease.Stacked)}})
	r.runFor(500 * time.Millisecond)
	r.submitChange(fleet.Change{PlaceCall: &fleet.CallRequest{Power: 100 * units.Kilowatt, Duration: time.Minute}})
	r.runFor(5 * time.Second)
	ledger := &r.findLeader().control.GetPresentView().State.Ledger
	require.Equal(t, []bool{false, true}, []bool{ledger.DefersAccounting(0), ledger.DefersAccounting(1)})
}
