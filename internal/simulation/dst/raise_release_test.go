package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The release of a raise needs a contact check, so the recharge of site 0 may last for 10 s after the raise. Site 1
// withholds the energy to offset that from the order, but only for a sale that starts within that time.
func TestOrderYieldsOnlyToARechargeThatMayLastIntoASale(t *testing.T) {
	const power, orderDuration = 900 * units.Kilowatt, 19 * time.Second
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		if h.definition.ID == "site-1" {
			battery.InitialCharge, h.definition.Capacity = 5*units.KilowattHour, 100*units.KilowattHour
		}
	}
	for _, pause := range []time.Duration{2 * time.Second, 10 * time.Second} {
		runSaleScript(t, 3, configure, func(r *marketRun) {
			until := r.getTime().Add(22 * time.Second)
			start := until.Add(pause)
			r.submitSale(
				t,
				"sale",
				"",
				fleet.ScheduleInterval{Start: start, End: start.Add(saleDuration), Power: power},
			)
			r.raiseFirstSite(until)
			r.runFor(2 * time.Second)
			r.submitChange(fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: power, Duration: orderDuration}})
			withheld := power.For(orderDuration) - r.meterFor(orderDuration)
			recharge := r.sites[0].definition.RatedPower.For(10*time.Second - pause)
			require.LessOrEqual(t, withheld, recharge+power.For(time.Second/2), "pause of %v", pause)
			r.readMeters(start.Add(time.Second))
			require.InEpsilon(t, power.For(saleDuration/2).KWh(), r.meterFor(saleDuration/2).KWh(), 0.01, "sold energy")
		})
	}
}

// submitSale submits a schedule of one interval, which must be accepted.
func (r *marketRun) submitSale(t *testing.T, reference, region string, interval fleet.ScheduleInterval) {
	t.Helper()
	intervals := []fleet.ScheduleInterval{interval}
	require.Nil(t, r.submitSchedule(fleet.ScheduleRequest{Reference: reference, Region: region, Intervals: intervals}))
}
