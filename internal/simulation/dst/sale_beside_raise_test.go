package dst

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/site/siteconfig"
)

// The first site must charge 100 kWh for its raise during a sale of 23 kWh, and the other two have 180 kWh. So the order
// may take only 57 kWh, and the check must count the raise's claim before the floor has reached it.
func TestOrderLeavesTheEnergyThatOffsetsARaiseDuringASale(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		r := startSaleRun(s, 3, func(h *siteHost, battery *siteconfig.Battery) {
			if h.definition.ID != "site-0" {
				battery.InitialCharge = 90 * units.KilowattHour
			}
		})
		now := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli())
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Region: "site-0", Reserve: fleet.Amount{Percent: 60},
			ReadyBy: now.Add(12 * time.Minute), Until: now.Add(time.Hour),
		}})
		r.runFor(2 * time.Second)
		sale := fleet.ScheduleInterval{
			Start: now.Add(3 * time.Minute), End: now.Add(10 * time.Minute), Power: 200 * units.Kilowatt,
		}
		require.Nil(
			t,
			r.submitSchedule(fleet.ScheduleRequest{Reference: "sale", Intervals: []fleet.ScheduleInterval{sale}}),
		)
		r.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt, Duration: 170 * time.Second}},
		)
		fraction, _ := r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
		for _, h := range r.sites[1:] {
			require.Less(t, h.battery.ComputeState().ChargeWh, 15_000.0, "the sale has needed what the order left")
		}
		recorder.checkTracking()
	})
	require.NoError(t, err)
}

// checkOrderBesideAShortSale returns the verdict on an order of 170 s, before a sale of 3 kWh that ends in 4 minutes. The
// first site needs 100 kWh for its raise, but must start to charge only after 5 minutes. The other two have 112 kWh, which
// covers the order and the sale. A cancelDelay other than 0 ends the order early, unknown to the check.
func checkOrderBesideAShortSale(t *testing.T, cancelDelay time.Duration) error {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		r := startSaleRun(s, 3, func(h *siteHost, battery *siteconfig.Battery) {
			if h.definition.ID != "site-0" {
				battery.InitialCharge = 56 * units.KilowattHour
			}
		})
		now := fleet.UnixMilli(r.findLeader().control.GetPresentView().Time.UnixMilli())
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Region: "site-0", Reserve: fleet.Amount{Percent: 60},
			ReadyBy: now.Add(14 * time.Minute), Until: now.Add(time.Hour),
		}})
		r.runFor(2 * time.Second)
		sale := fleet.ScheduleInterval{
			Start: now.Add(3 * time.Minute), End: now.Add(4 * time.Minute), Power: 200 * units.Kilowatt,
		}
		require.Nil(
			t,
			r.submitSchedule(fleet.ScheduleRequest{Reference: "sale", Intervals: []fleet.ScheduleInterval{sale}}),
		)
		r.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt, Duration: 170 * time.Second}},
		)
		if cancelDelay != 0 {
			r.runFor(cancelDelay)
			r.submitChange(fleet.Change{CancelOrder: r.requests[len(r.requests)-1].result.Order})
			r.runFor(time.Second)
			r.requests[len(r.requests)-1].change = fleet.Change{}
		}
		fraction, _ := r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
		recorder.checkTracking()
	})
	return err
}

func TestCheckRejectsAnOrderThatYieldsToARaiseWhoseChargeCanFollowTheSale(t *testing.T) {
	require.ErrorContains(t, checkOrderBesideAShortSale(t, 160*time.Second), "the fleet was off a feasible target")
}

func TestOrderRunsBesideARaiseWhoseChargeCanFollowTheSale(t *testing.T) {
	require.NoError(t, checkOrderBesideAShortSale(t, 0))
}

// Under its import limit the first site needs half an hour for the 100 kWh of its raise, although its rated power would
// need 6 minutes. The other two have 300 kWh, which must offset that charge during a sale of 140 kWh.
func TestOrderLeavesTheEnergyThatOffsetsARaiseUnderAnImportLimit(t *testing.T) {
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		r := startSaleRun(s, 3, func(h *siteHost, battery *siteconfig.Battery) {
			if h.definition.ID == "site-0" {
				h.definition.Terms.Import = &lease.MeterLimit{IsSet: true, Power: 200 * units.Kilowatt}
			} else {
				battery.InitialCharge = 150 * units.KilowattHour
			}
		})
		now := r.getTime()
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Region: "site-0", Reserve: fleet.Amount{Percent: 60},
			ReadyBy: now.Add(45 * time.Minute), Until: now.Add(time.Hour),
		}})
		r.runFor(2 * time.Second)
		sale := fleet.ScheduleInterval{
			Start: now.Add(3 * time.Minute), End: now.Add(45 * time.Minute), Power: 200 * units.Kilowatt,
		}
		r.submitSale(t, "sale", "", sale)
		r.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt, Duration: 170 * time.Second}},
		)
		fraction, _ := r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
		for _, h := range r.sites[1:] {
			require.Less(t, h.battery.ComputeState().ChargeWh, 15_000.0, "the sale has needed what the order left")
		}
		recorder.checkTracking()
	})
	require.NoError(t, err)
}

// checkOrderBesideAShortRaise returns the verdict on an order of 170 s, before a sale of 285 kWh that ends in an hour. The
// raise takes 100 kWh from the other two sites' 400 kWh, but ends after 31 minutes, when the sale has used only half of
// its energy. A cancelDelay other than 0 ends the order early, unknown to the check.
func checkOrderBesideAShortRaise(t *testing.T, cancelDelay time.Duration) error {
	t.Helper()
	_, err := runScript(Profile{MaxChargeTime: 2 * time.Hour}, 0, nil, func(s *simulation) {
		recorder := s.startTracking()
		r := startSaleRun(s, 3, func(h *siteHost, battery *siteconfig.Battery) {
			if h.definition.ID != "site-0" {
				battery.InitialCharge = 200 * units.KilowattHour
			}
		})
		now := r.getTime()
		r.submitChange(fleet.Change{StartRaise: &fleet.RaiseRequest{
			Region: "site-0", Reserve: fleet.Amount{Percent: 60},
			ReadyBy: now.Add(30 * time.Minute), Until: now.Add(31 * time.Minute),
		}})
		r.runFor(2 * time.Second)
		sale := fleet.ScheduleInterval{
			Start: now.Add(3 * time.Minute), End: now.Add(time.Hour), Power: 300 * units.Kilowatt,
		}
		r.submitSale(t, "sale", "", sale)
		r.submitChange(
			fleet.Change{PlaceOrder: &fleet.OrderRequest{Power: 2 * units.Megawatt, Duration: 170 * time.Second}},
		)
		if cancelDelay != 0 {
			r.runFor(cancelDelay)
			r.submitChange(fleet.Change{CancelOrder: r.requests[len(r.requests)-1].result.Order})
			r.runFor(time.Second)
			r.requests[len(r.requests)-1].change = fleet.Change{}
		}
		fraction, _ := r.measureSale(sale)
		require.InDelta(t, 1, fraction, 0.01, "delivered fraction")
		recorder.checkTracking()
	})
	return err
}

func TestCheckRejectsAnOrderThatYieldsToARaiseThatEndsDuringTheSale(t *testing.T) {
	require.ErrorContains(t, checkOrderBesideAShortRaise(t, 100*time.Second), "the fleet was off a feasible target")
}

func TestOrderRunsBesideARaiseThatEndsDuringTheSale(t *testing.T) {
	require.NoError(t, checkOrderBesideAShortRaise(t, 0))
}
