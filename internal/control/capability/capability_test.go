package capability

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// requireFirmPower compares actual with expectedKW less the margin.
func requireFirmPower(t *testing.T, expectedKW float64, actual units.Watts) {
	t.Helper()
	require.InEpsilon(t, expectedKW*0.97, actual.KW(), 0.005)
}

func TestOffersFollowRatingsLossesAndRecharging(t *testing.T) {
	f := newTestFleet(newSite(150))
	intervals, block := f.ComputeOffers(newWindow(0, 2, time.Hour))
	requireFirmPower(t, 45, intervals[0].Up.Power)
	require.Equal(t, LimitEnergy, intervals[0].Up.Limit)
	requireFirmPower(t, 100, intervals[1].Up.Power)
	require.Equal(t, LimitPower, intervals[1].Up.Limit)
	requireFirmPower(t, 22.5, block.Up.Power)

	_, block = f.ComputeOffers(newWindow(10, 16, time.Hour))
	requireFirmPower(t, 400*0.9/6, block.Up.Power)
	requireFirmPower(t, -400/0.9/6, block.Down.Power)
	require.InEpsilon(t, 4*0.97, f.FindLongestDuration(newWindow(10, 20, time.Hour), 90_000).Hours(), 0.005)
	require.Equal(t, 2*time.Hour, f.FindLongestDuration(newWindow(10, 12, time.Hour), 90_000))
	require.Zero(t, f.FindLongestDuration(newWindow(10, 12, time.Hour), 98_000))
}

func TestOffersFollowMeterAndDemandLimits(t *testing.T) {
	site := newSite(300)
	site.Export, site.Load = lease.MeterLimit{IsSet: true, Power: 10_000}, 40_000
	_, block := newTestFleet(site).ComputeOffers(newWindow(0, 1, time.Hour))
	requireFirmPower(t, 10, block.Up.Power) // Without a forecast, the load may end.
	_, block = newTestFleet(site).ComputeOffers(newWindow(0, 0.25, time.Hour))
	requireFirmPower(t, 40*0.9+10, block.Up.Power) // It lasts for a quarter hour.

	site.Outlook = newConstantOutlook(OutlookSlot{
		LoadKW: 40, DemandLimitKW: 60, PeakKWh: 170, DischargeCostPerKWh: 0.1, PeakCostPerKW: 20,
	})
	f := newTestFleet(site)
	_, block = f.ComputeOffers(newWindow(0, 1, time.Hour))
	requireFirmPower(t, 40*0.9+10, block.Up.Power)
	require.Equal(t, LimitMeter, block.Up.Limit)
	require.InEpsilon(t, 0.1*block.Up.Power.KW(), block.Up.Cost, 0.001)
	requireFirmPower(t, 30*0.9, block.Up.PeakSafePower)
	requireFirmPower(t, -100, block.Down.Power)
	requireFirmPower(t, -20, block.Down.PeakSafePower)
	require.InEpsilon(t, 20*(97-20), block.Down.Cost, 0.01)
	require.Empty(t, f.AdmitSchedule(newRequest(0, 1, -19)).Warnings)
	require.Contains(t, f.submitSchedule(newRequest(0, 1, -50)).Warnings[0], "may raise the demand peaks")
	require.True(t, f.ComputeReservation(nil).OverridesDemandLimits)
}

func TestUnequalSitesAreNotPooled(t *testing.T) {
	strong := newSite(200)
	strong.Power = lease.PowerRange{Min: -1_000_000, Max: 1_000_000}
	// As one battery, the two could deliver 450 kW for an hour.
	_, block := newTestFleet(strong, newSite(500)).ComputeOffers(newWindow(0, 1, time.Hour))
	requireFirmPower(t, 90+100, block.Up.Power)
}

func TestRefusalNamesTheFirstFailingInterval(t *testing.T) {
	f := newTestFleet(newSite(300))
	refusal := f.submitSchedule(newRequest(0, 1, 80, 80, 80, 80)).Refusal
	require.Equal(t, getHour(2), refusal.Fit.Interval.Start)
	require.InEpsilon(t, 180*0.97-160, refusal.Fit.Power.KW(), 0.005)
	require.InDelta(t, 100*180*0.97/320, refusal.Fit.Percent, 0.35)
	require.Contains(t, refusal.Reason, "interval 3, from 2027-07-14T02:00:00Z to 2027-07-14T03:00:00Z, asks for 0.080")
}

func TestSoldEnergyCannotBeSoldAgain(t *testing.T) {
	for name, sellEnergy := range map[string]func(*testFleet){
		"schedule": func(f *testFleet) { require.Nil(t, f.submitSchedule(newRequest(3, 1, 90)).Refusal) },
		"order":    func(f *testFleet) { f.placeOrder(3, time.Hour, 90) },
	} {
		f := newTestFleet(newSite(300))
		sellEnergy(f)
		_, block := f.ComputeOffers(newWindow(0, 3, time.Hour))
		require.Equal(t, LimitSoldEnergy, block.Up.Limit, name)
		request := newRequest(0, 1, 50, 50, 0)
		request.Scope = 0
		refusal := f.submitSchedule(request).Refusal
		require.Contains(t, refusal.Reason, "because the rest is needed at 2027-07-14T03:", name)
		require.InDelta(t, 180*0.97-90, refusal.Fit.Percent, 0.5, name)
		require.Nil(t, f.submitSchedule(newRequest(0, 1, 50, 50)).Refusal, "%s: an unsold hour recharges", name)
	}
}

func TestOrderDoesNotHideAnUndeliverableSchedule(t *testing.T) {
	f := newTestFleet(newSite(300))
	f.placeOrder(0, 4*time.Hour, 1)
	require.NotNil(t, f.submitSchedule(newRequest(1, 1, 500)).Refusal)
	f.placeOrder(0, time.Hour, 500_000)
	require.Nil(t, f.submitSchedule(newRequest(8, 1, 90)).Refusal, "the order's own shortfall is no reason to refuse")
}

func TestLossOfSitesPutsScheduleAtRiskUntilItIsReduced(t *testing.T) {
	f := newTestFleet(newSite(300), newSite(300))
	id := f.submitSchedule(newRequest(0, 1, 50, 180)).Schedule
	require.Empty(t, f.ComputeReservation(nil).Risks)
	f.Fleet = Fleet{Supply: NewSupply(f.Sites[:1], Reserve{}), Position: f.Position}
	for _, powerKW := range []float64{180, 120, 99} {
		amendment := newRequest(0, 1, 50, powerKW)
		amendment.ID = id
		require.Nil(t, f.submitSchedule(amendment).Refusal)
		var expected []fleet.ScheduleRisk
		if powerKW > 100 {
			expected = []fleet.ScheduleRisk{{Schedule: id, At: getHour(1), Shortfall: units.ConvertKW(powerKW - 100)}}
		}
		require.Equal(t, expected, f.ComputeReservation(nil).Risks)
	}
}

func TestReservationMakesSitesChargeAndKeepSoldEnergy(t *testing.T) {
	f := newTestFleet(newSite(100))
	require.Nil(t, f.submitSchedule(newRequest(1, 1, 0.97*63)).Refusal)
	reservation := f.ComputeReservation(nil)
	// The sale needs 70 kWh, of which the last three quarter hours store 54 at 80% of the rated power.
	require.InEpsilon(t, -16*4/0.9, reservation.ListAllowances(testTime)[0].Power.Max.KW(), 0.001)
	duties := reservation.ListDuties(0, testTime, 30*time.Minute, 5)
	for index, expectedKWh := range []float64{134, 170, 135, 0, 0} {
		require.InDelta(t, expectedKWh, duties[index].MinCharge.KWh(), 0.01)
		require.Equal(t, index == 2 || index == 3, duties[index].IsSold)
	}
	require.InEpsilon(t, 63, duties[2].Power.KW(), 0.001)
}

func TestOnlyAScheduleMakesSitesDischargeForRoom(t *testing.T) {
	f := newTestFleet(newSite(500))
	f.placeOrder(0.25, 15*time.Minute, -50)
	require.Zero(t, f.ComputeReservation(nil).ListAllowances(testTime)[0].Power.Min)
	require.Nil(t, f.submitSchedule(newRequest(0.25, 0.25, -50)).Refusal)
	require.InEpsilon(t, 50/0.97*0.9*0.9, f.ComputeReservation(nil).ListAllowances(testTime)[0].Power.Min.KW(), 0.001)
}

func TestOrderEstimateStatesPowerAndDuration(t *testing.T) {
	f := newTestFleet(newSite(300))
	for _, test := range []struct{ orderKW, expectedKW, expectedHours float64 }{
		{40, 40, 4}, {80, 80, 2.25}, {500_000, 100, 1.8}, {-500, -100, 200 / 0.9 / 100},
	} {
		estimate, _ := f.EstimateOrder(f.placeOrder(0, 4*time.Hour, test.orderKW))
		require.InEpsilon(t, test.expectedKW, estimate.Power.KW(), 0.005)
		require.InEpsilon(t, test.expectedHours, estimate.Duration.Hours(), 0.005)
		require.Equal(t, test.orderKW == 40, estimate.IsComplete)
	}
	f = newTestFleet(newSite(300))
	f.submitSchedule(newRequest(2, 1, 90))
	estimate, _ := f.EstimateOrder(f.placeOrder(0, 2*time.Hour, 80))
	require.True(t, estimate.YieldsToSales)
	require.InEpsilon(t, (180-90/0.97)/80, estimate.Duration.Hours(), 0.01)
	require.Empty(t, f.ListRisks())
	order := &fleet.OrderRequest{Duration: 2 * time.Hour, Power: 80_000, TakesSoldEnergy: true}
	estimate, _ = f.EstimateOrder(f.applyRequest(fleet.Request{Change: fleet.Change{PlaceOrder: order}}).Order)
	require.True(t, estimate.IsComplete)
	require.Len(t, f.ListRisks(), 1)
}

func TestEstimateOfALaterChargeCountsOnlyThePresentRoom(t *testing.T) {
	f := newTestFleet(newSite(455))
	estimate, _ := f.EstimateOrder(f.placeOrder(2, time.Hour, -100))
	require.False(t, estimate.IsComplete)
	require.InEpsilon(t, 45/0.9, -estimate.Power.For(estimate.Duration).KWh(), 0.005)
}

func TestEstimateIgnoresABoundaryInItsFirstMinute(t *testing.T) {
	other := newSite(300)
	other.Region = 1
	f := newTestFleet(newSite(101), other)
	placeOrder := func(region string, duration time.Duration) fleet.OrderID {
		order := &fleet.OrderRequest{Region: region, Duration: duration, Power: 100_000}
		return f.applyRequest(fleet.Request{Change: fleet.Change{PlaceOrder: order}}).Order
	}
	placeOrder("south", 30*time.Second)
	estimate, _ := f.EstimateOrder(placeOrder("north", time.Hour))
	require.InEpsilon(t, 0.9*60, estimate.Power.KW(), 0.01)
	require.InEpsilon(t, 1, estimate.Duration.Minutes(), 0.02)
}

func TestRefusalNamesAPowerBelowTheRequestedOne(t *testing.T) {
	site := newSite(300)
	site.Power.Max = 10_500
	refusal := newTestFleet(site).submitSchedule(newRequest(0, 1, 10.4)).Refusal
	require.Contains(t, refusal.Reason, fmt.Sprintf("asks for 10400 W, and %d W would fit", refusal.Fit.Power))

	// The failure is in the first interval, but only the third causes it.
	index := findFailingInterval(newRequest(0, 1, 1, 2, 3, 4).Intervals, getHour(0.5), func(count int) bool {
		return count < 3
	})
	require.Equal(t, 2, index)
}

// TestStatedPowerIsDeliverable runs each site through its part of a schedule that a refusal said would fit.
func TestStatedPowerIsDeliverable(t *testing.T) {
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 2))
		f, request := drawFleet(random, 1+random.IntN(20)), shapes[int(seed)%len(shapes)].draw(random, 50_000)
		request.Intervals = scaleIntervals(request.Intervals, f.submitSchedule(request).Refusal.Fit.Percent/100)
		require.Nil(t, f.submitSchedule(request).Refusal, "seed %d", seed)
		solved := f.solveClaims(f.Position, firm)
		sums := make([]float64, len(solved.slots))
		for siteIndex, site := range f.Sites {
			battery := site.getBattery()
			energy := battery.Energy
			for index, step := range solved.plan.TraceBattery(siteIndex, false, nil) {
				hours, power := solved.slots[index].hours, step.Power
				if !step.HasTarget {
					power = battery.ComputePower(energy-clamp(energy, step.Required.Low, step.Required.High), hours)
				}
				energy -= battery.ComputeDrain(power, hours)
				require.InDelta(t, clamp(power, step.MinPower, step.MaxPower), power, 1, "seed %d", seed)
				require.InDelta(t, clamp(energy, 0, battery.Capacity), energy, 1, "seed %d", seed)
				sums[index] += power
			}
		}
		for index, current := range solved.slots {
			for _, target := range current.targets {
				expected := marginFactor * float64(target.Power)
				require.InDelta(t, expected, sums[index], 2+math.Abs(expected)/5000, "seed %d", seed)
			}
		}
	}
}

// The sites go to either end of their allowances until a schedule starts, while the reservation is computed again and
// again.
func TestAllowancesAlwaysCoverAScheduleInBothDirections(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 6))
		f, request := drawFleet(random, 8), newRequest(2, 0.25, drawPowers(random, 16, -50_000, 50_000)...)
		request.Intervals = scaleIntervals(request.Intervals, f.submitSchedule(request).Refusal.Fit.Percent/100)
		require.Nil(t, f.submitSchedule(request).Refusal)
		var reservation *Reservation
		for now := testTime; now < getHour(6); now = now.Add(OutlookStep) {
			supply := NewSupply(slices.Clone(f.Sites), Reserve{})
			reservation = (&Fleet{Supply: supply, Position: f.state.GetPosition(now)}).ComputeReservation(reservation)
			var ranges []lease.PowerRange
			var sum lease.PowerRange
			for index, allowance := range reservation.ListAllowances(now) {
				bounds := f.Sites[index].getLimits(FindOutlookSlot(now), exact)
				meter := lease.PowerRange{Min: units.Watts(bounds.minPower), Max: units.Watts(bounds.maxPower)}
				power := lease.PowerRange{Min: meter.Clamp(allowance.Power.Min), Max: meter.Clamp(allowance.Power.Max)}
				ranges = append(ranges, power)
				sum = lease.PowerRange{Min: sum.Min + power.Min, Max: sum.Max + power.Max}
			}
			target, isSold := f.state.Schedules.Open[0].FindPower(now)
			for index, power := range ranges {
				fraction, site := float64(random.IntN(2)), &f.Sites[index]
				if isSold {
					withMargin := scalePower(target, marginFactor)
					require.InDelta(t, withMargin.KW(), sum.Clamp(withMargin).KW(), 0.1+target.Abs().KW()/100,
						"seed %d", seed)
					fraction = float64(sum.Clamp(withMargin)-sum.Min) / float64(max(sum.Max-sum.Min, 1))
				}
				setpoint := float64(power.Min) + fraction*float64(power.Max-power.Min)
				battery := site.getBattery()
				site.Charge -= units.WattHours(battery.ComputeDrain(setpoint, OutlookStep.Hours()))
			}
		}
	}
}

// Beside earlier schedules, only the block is exact, because a new schedule changes how they are divided.
func TestOffersAreAccepted(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 3))
		f, earlier := drawFleet(random, 20), shapes[int(seed)%len(shapes)].draw(random, 50_000)
		earlier.Scope = []int{dispatch.FleetRegion, dispatch.FleetRegion, 0}[random.IntN(3)]
		window := newWindow(float64(random.IntN(20)), 24, 2*time.Hour)
		if random.IntN(3) == 0 {
			window.Scope = 0
		}
		requireAccepted := func(periods ...IntervalOffers) {
			for _, offers := range periods {
				part := Window{Scope: window.Scope, Start: offers.Start}
				for _, power := range []units.Watts{offers.Up.Power, offers.Down.Power} {
					refusal := f.AdmitSchedule(part.newBlock(power, offers.End)).Refusal
					require.True(t, power == 0 || refusal == nil, "seed %d: %+v", seed, refusal)
				}
			}
		}
		intervals, block := f.ComputeOffers(window)
		requireAccepted(append(intervals, block)...)
		earlier.Intervals = scaleIntervals(earlier.Intervals, f.submitSchedule(earlier).Refusal.Fit.Percent/150)
		require.Nil(t, f.submitSchedule(earlier).Refusal)
		_, block = f.ComputeOffers(window)
		requireAccepted(block)
	}
}

func TestSearchOnALargeFleetEndsAtItsOwnEdge(t *testing.T) {
	f, window := drawFleet(rand.New(rand.NewPCG(1, 5)), 2_500), newWindow(1, 4, time.Hour)
	_, block := f.ComputeOffers(window)
	require.Nil(t, f.AdmitSchedule(window.newBlock(block.Up.Power, window.End)).Refusal)
	require.NotNil(t, f.AdmitSchedule(window.newBlock(scalePower(block.Up.Power, 1.006), window.End)).Refusal)
}

func BenchmarkDayAhead(b *testing.B) {
	for _, siteCount := range []int{4_000, 40_000, 250_000} {
		random := rand.New(rand.NewPCG(1, 4))
		f := drawFleet(random, siteCount)
		powersKW := drawPowers(random, 96, -30*float64(siteCount), 30*float64(siteCount))
		fitting, excessive := newRequest(12, 0.25, powersKW...), newRequest(12, 0.25, powersKW...)
		excessive.Intervals[94].Power = units.Watts(siteCount) * units.Megawatt
		require.Nil(b, f.submitSchedule(fitting).Refusal)
		window, idle := newWindow(12, 36, OutlookStep), newTestFleet(f.Sites...)
		order := idle.placeOrder(0, 0, 100*float64(siteCount))
		for _, operation := range []struct {
			name string
			run  func()
		}{
			{"offers", func() { f.ComputeOffers(window) }},
			{"duration", func() { f.FindLongestDuration(window, 50_000*units.Watts(siteCount)) }},
			{"acceptance", func() { require.Nil(b, f.AdmitSchedule(fitting).Refusal) }},
			{"refusal", func() { require.NotNil(b, f.AdmitSchedule(excessive).Refusal) }},
			{"reservation", func() { f.ComputeReservation(nil) }},
			{"order", func() { idle.EstimateOrder(order) }},
		} {
			b.Run(fmt.Sprintf("%s/%d", operation.name, siteCount), func(b *testing.B) {
				for b.Loop() {
					supply := NewSupply(f.Sites, Reserve{})
					f.Fleet, idle.Fleet = Fleet{Supply: supply, Position: f.Position},
						Fleet{Supply: supply, Position: idle.Position}
					operation.run()
				}
				b.ReportMetric(float64(len(f.cohorts)), "cohorts")
			})
		}
	}
}

func TestAmendmentThatAddsNoIntervalPassesTheTimelineLimit(t *testing.T) {
	f := newTestFleet(newSite(300))
	sale := newRequest(1, 1.0/64, slices.Repeat([]float64{0.2, 0.4}, maxTimelineLength/2-2)...)
	saved := f.submitSchedule(sale)
	require.Nil(t, saved.Refusal)
	for hour := range 5 {
		f.placeOrder(float64(100+hour), time.Minute, 1)
	}
	require.NotNil(t, f.submitSchedule(newRequest(120, 1, 1)).Refusal)
	sale.ID, sale.Intervals = saved.Schedule, scaleIntervals(sale.Intervals, 0.5)
	require.Nil(t, f.submitSchedule(sale).Refusal)
}
