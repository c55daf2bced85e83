package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/platform/expectedfailure"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
	"zephra.example/zephra/internal/site/siteconfig"
)

// submitSale submits a schedule of one interval, which must be accepted.
func (r *marketRun) submitSale(t *testing.T, reference, region string, interval fleet.ScheduleInterval) {
	t.Helper()
	intervals := []fleet.ScheduleInterval{interval}
	require.Nil(t, r.submitSchedule(fleet.ScheduleRequest{Reference: reference, Region: region, Intervals: intervals}))
}

// A raise forces sites 0 and 1 to charge at 1 MW each, and site 2 offsets 300 kW. The schedules sum to -1,090 kW.
// Settlement and the alarm give the whole error to the sale of site 0, but the sale check gives it to that of the fleet.
func TestKnownIssueCheckExpectsAnAlarmForAFleetSaleThatIsSettledInFull(t *testing.T) {
	configure := func(h *siteHost, battery *siteconfig.Battery) {
		if h.definition.ID == "site-2" {
			battery.InitialCharge, h.definition.RatedPower = 950*units.KilowattHour, 300*units.Kilowatt
		}
	}
	var sales []tracking.SaleOutcome
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder, r := s.startTracking(), startSaleRun(s, 3, configure)
		observer, now := s.startSaleObserver(), r.getTime()
		start := now.Add(10 * time.Second)
		newInterval := func(power units.Watts) fleet.ScheduleInterval {
			return fleet.ScheduleInterval{Start: start, End: start.Add(time.Minute), Power: power}
		}
		r.submitSale(t, "purchase", "", newInterval(-1200*units.Kilowatt))
		r.submitSale(t, "fleet sale", "", newInterval(100*units.Kilowatt))
		r.submitSale(t, "regional sale", "site-0", newInterval(10*units.Kilowatt))
		r.readMeters(start.Add(5 * time.Second))
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Reserve: fleet.Amount{Percent: 75}, ReadyBy: now, Until: start.Add(20 * time.Second),
		}})
		r.readMeters(start.Add(65 * time.Second))
		tracked, result := recorder.checkTracking()
		sales = result.Sales
		settledWh, _ := observer.settleSales(recorder, tracked)
		require.InEpsilon(t, sales[1].NetWh, settledWh[2], 0.01, "settled energy of the fleet's sale")
		require.Negative(t, settledWh[3], "settled energy of the regional sale")
		require.Equal(t, map[fleet.ScheduleID]bool{3: true}, observer.isNamed)
	})
	require.NoError(t, err)
	expectedfailure.Run(t, "no alarm named schedule 2", func(t require.TestingT) {
		require.NoError(t, sales[1].CheckDelivery(true, false))
	})
}

// The release of the raise reaches the recharging site about 0.1 s after the other site has stopped offsetting it.
func TestKnownIssueReleaseThatReachesARechargingSiteLateMakesABriefSaleShort(t *testing.T) {
	configure := func(h *siteHost, _ *siteconfig.Battery) {
		if h.definition.ID == "site-1" {
			h.definition.RatedPower, h.latency = 2*units.Megawatt, 5*time.Millisecond
		}
	}
	var fraction float64
	runSaleScript(t, 2, configure, func(r *marketRun) {
		start := r.getTime().Add(10 * time.Second)
		sale := fleet.ScheduleInterval{Start: start, End: start.Add(8 * time.Second), Power: 500 * units.Kilowatt}
		r.raiseFirstSite(start.Add(4 * time.Second))
		r.runFor(2 * time.Second)
		r.submitSale(t, "sale", "", sale)
		sale.Start, sale.End = sale.Start.Add(time.Second), sale.End.Add(-time.Second)
		fraction, _ = r.measureSale(sale)
	})
	require.Greater(t, fraction, 0.95)
	expectedfailure.Run(t, "delivered fraction", func(t require.TestingT) {
		require.Greater(t, fraction, 0.99, "delivered fraction")
	})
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
