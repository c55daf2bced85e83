package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// submitSale submits a schedule of one interval, which must be accepted.
func (r *marketRun) submitSale(t *testing.T, reference, region string, interval fleet.ScheduleInterval) {
	t.Helper()
	intervals := []fleet.ScheduleInterval{interval}
	require.Nil(t, r.submitSchedule(fleet.ScheduleRequest{Reference: reference, Region: region, Intervals: intervals}))
}

// The forecast lets the recharge of site 0 last for 10 s after its raise, into the sale. So site 1 withholds the energy
// to offset that from the order, although the release ends the recharge before the sale.
func TestKnownIssueOrderYieldsToARechargeThatEndsBeforeTheSale(t *testing.T) {
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		if h.definition.ID == "site-1" {
			battery.InitialCharge, h.definition.Capacity = 5*units.KilowattHour, 100*units.KilowattHour
		}
	}
	var power units.Watts
	runSaleScript(t, 3, configure, func(r *marketRun) {
		until := r.getTime().Add(22 * time.Second)
		start := until.Add(2 * time.Second)
		sale := fleet.ScheduleInterval{Start: start, End: start.Add(saleDuration), Power: 900 * units.Kilowatt}
		r.submitSale(t, "sale", "", sale)
		r.raiseFirstSite(until)
		r.runFor(2 * time.Second)
		r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: sale.Power, Duration: 19 * time.Second}})
		r.runFor(14 * time.Second)
		for _, h := range r.sites {
			power += h.battery.ComputeState().Power
		}
		r.readMeters(sale.Start.Add(time.Second))
		require.LessOrEqual(
			t,
			r.sites[1].battery.ComputeState().Power,
			units.Watts(0),
			"the sale needs no power of site 1",
		)
	})
	expectedfailure.Run(t, "power of the order", func(t require.TestingT) {
		require.InEpsilon(t, 900, power.KW(), 0.01, "power of the order")
	})
}
