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

// The south has no order, and recharges at 1 MW throughout the sale. The north must offset that beyond its order, which
// ends once the rest of northCharge is needed for that (D1).
func TestRegionWithAnOrderOffsetsARechargeElsewhereForAFleetSale(t *testing.T) {
	for northCharge, expectedOrder := range map[units.WattHours]units.Watts{500_000: 100_000, 66_000: 0} {
		_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
			recorder := s.startTracking()
			r := startSaleRun(s, 2, func(h *siteHost, battery *siteconfig.Battery) {
				if h.definition.Region = "south"; h.definition.ID == "site-1" {
					h.definition.Region, h.definition.RatedPower = "north", 2*units.Megawatt
					battery.InitialCharge = northCharge
				}
			})
			start := r.getTime().Add(time.Minute)
			sale := fleet.ScheduleInterval{Start: start, End: start.Add(3 * time.Minute), Power: 200 * units.Kilowatt}
			r.submitSale(t, "sale", "", sale)
			reserve := fleet.ReserveUpdate{Site: "site-0", ClientReserve: &fleet.Amount{Percent: 60}}
			r.submitChange(fleet.Change{SetReserves: []fleet.ReserveUpdate{reserve}})
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Region: "north", Power: 100 * units.Kilowatt}})
			for at := sale.Start.Add(5 * time.Second); at < sale.End; at = at.Add(10 * time.Second) {
				r.readMeters(at)
				power := r.sites[0].battery.ComputeState().Power + r.sites[1].battery.ComputeState().Power
				require.GreaterOrEqual(t, power, sale.Power*99/100, "power of the fleet at %s", at.FormatRFC3339())
				if at.Add(10*time.Second) > sale.End {
					require.InDelta(t, (sale.Power + expectedOrder).KW(), power.KW(), 10, "last power of the fleet")
				}
			}
			r.readMeters(sale.End)
			recorder.checkTracking()
		})
		require.NoError(t, err)
	}
}
