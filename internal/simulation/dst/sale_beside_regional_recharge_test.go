package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// runSaleBesideRegionalRecharge gives the north two sites. One recharges at 1 MW for 5 minutes, and the other spends its
// 30 kWh on the north's order. The site of the south has southCharge, and with hasSouthOrder an order too. A fleet
// sale of 10 kWh starts after a minute. The south must still deliver that sale in its last seconds.
func runSaleBesideRegionalRecharge(t *testing.T, southCharge units.WattHours, hasSouthOrder bool) {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		r := startSaleRun(s, 3, func(h *siteHost, battery *siteconfig.Battery) {
			switch h.definition.Region = "north"; h.definition.ID {
			case "site-1":
				h.definition.RatedPower, battery.InitialCharge = 2*units.Megawatt, 30*units.KilowattHour
			case "site-2":
				h.definition.Region, h.definition.RatedPower = "south", 2*units.Megawatt
				battery.InitialCharge = southCharge
			}
		})
		start := r.getTime().Add(time.Minute)
		sale := fleet.ScheduleInterval{Start: start, End: start.Add(3 * time.Minute), Power: 200 * units.Kilowatt}
		r.submitSale(t, "sale", "", sale)
		reserve := fleet.ReserveUpdate{Site: "site-0", ClientReserve: &fleet.Amount{Energy: 583 * units.KilowattHour}}
		r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{reserve}})
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "north", Power: 500 * units.Kilowatt}})
		if hasSouthOrder {
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "south", Power: 100 * units.Kilowatt}})
		}
		r.readMeters(sale.End.Add(-5 * time.Second))
		require.GreaterOrEqual(t, r.sites[2].battery.ComputeState().Power, sale.Power*99/100, "power of the south")
		r.readMeters(sale.End)
		recorder.checkTracking()
	})
	require.NoError(t, err)
}

// The north's recharge is an error of the north's order, and not of the fleet's sale. So that order keeps its energy,
// although the south may carry no more than the sale (D4).
func TestRegionalOrderYieldsToNoOffsetOfItsRechargeForAFleetSale(t *testing.T) {
	runSaleBesideRegionalRecharge(t, 500*units.KilowattHour, true)
}

func TestOffsetOfARegionsRechargeSpendsNoSoldEnergy(t *testing.T) {
	runSaleBesideRegionalRecharge(t, 15*units.KilowattHour, false)
}
