package planner

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"zephra.example/zephra/examples"
	"zephra.example/zephra/internal/economics/tariff"
	"zephra.example/zephra/internal/protocol/lease"
)

var testBattery = Battery{
	CapacityKWh: 400,
	FloorKWh:    100,
	ChargeKWh:   400,
	PowerKW:     100,
	Efficiency:  0.95,
	WearPerKWh:  0.02,
}

func assertNear(t testing.TB, name string, actual, expected, allowed float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= allowed) {
		t.Errorf("%s: expected %g within %g, actual %g", name, expected, allowed, actual)
	}
}

// testStart is a Wednesday. The example tariff's peak period is then from 16:00 to 21:00.
var testStart = time.Date(2027, time.July, 14, 0, 0, 0, 0, time.UTC)

func createCalendar(
	t testing.TB,
	start time.Time,
	step time.Duration,
	dayCount int,
	getPrice func(time.Time) (float64, bool),
) Calendar {
	t.Helper()
	rate, err := tariff.Parse(examples.Tariff, "")
	if err != nil {
		t.Fatal(err)
	}
	return NewCalendar(rate, start, step, dayCount*int(24*time.Hour/step), getPrice)
}

// createPeakLoad returns a day of hourly load: 200 kW, and 300 kW from 16:00 to 21:00.
func createPeakLoad() []float64 {
	return slices.Concat(
		slices.Repeat([]float64{200}, 16),
		slices.Repeat([]float64{300}, 5),
		slices.Repeat([]float64{200}, 3),
	)
}

// Operators have reported planners that flatten prices to hours.
func TestDischargeFallsInTheSlotOfAPriceSpike(t *testing.T) {
	for _, step := range []time.Duration{5 * time.Minute, 15 * time.Minute, 30 * time.Minute, time.Hour} {
		spike := testStart.Add(17*time.Hour + step)
		calendar := NewCalendar(
			nil,
			testStart,
			step,
			int(24*time.Hour/step),
			func(slotStart time.Time) (float64, bool) {
				if slotStart.Equal(spike) {
					return 1, true
				}
				return 0.03, true
			},
		)
		battery := testBattery
		battery.ChargeKWh = battery.FloorKWh
		for index, slot := range new(Planner).PlanSite(calendar, &History{}, battery).Slots {
			expectedKW := 0.0
			if calendar.Intervals[index].Start.Equal(spike) {
				expectedKW = battery.PowerKW
			}
			assertNear(
				t,
				"discharge at "+calendar.Intervals[index].Start.String(),
				max(slot.PowerKW, 0),
				expectedKW,
				1e-6,
			)
		}
	}
}

// Operators have reported batteries that are full when prices turn negative.
func TestPlanDischargesBeforeNegativePrices(t *testing.T) {
	calendar := NewCalendar(nil, testStart, time.Hour, 24, func(start time.Time) (float64, bool) {
		if start.Hour() >= 11 && start.Hour() < 14 {
			return -0.9, true
		}
		return 0.01, true // Less than the wear cost.
	})
	plan := new(Planner).PlanSite(calendar, &History{}, testBattery)
	for _, slot := range plan.Slots[11:14] {
		assertNear(t, "power at a negative price", slot.PowerKW, -testBattery.PowerKW, 1e-6)
	}
	assertNear(t, "charge before the negative prices", plan.Slots[10].ChargeKWh, 400-3*100*0.95, 1e-6)
}

func TestSiteWithoutATariffIdlesInAPriceGap(t *testing.T) {
	calendar := NewCalendar(
		nil,
		testStart,
		time.Hour,
		24,
		func(start time.Time) (float64, bool) { return 0.5, start.Hour() >= 12 },
	)
	battery := testBattery
	battery.ChargeKWh = 200
	for _, slot := range new(Planner).PlanSite(calendar, &History{}, battery).Slots[:12] {
		assertNear(t, "power without a price", slot.PowerKW, 0, 1e-6)
	}
	assertNear(
		t,
		"power without any price",
		new(Planner).PlanSite(calendar.Slice(0, 12), &History{}, battery).Slots[0].PowerKW,
		0,
		1e-6,
	)
}

func TestDemandLimitStartsFromThisMonthsPeak(t *testing.T) {
	calendar := createCalendar(t, testStart, time.Hour, 1, nil)
	for dayCount, expectedKW := range map[int]float64{7: 280, 14: 300 - 300*0.95/5} {
		var history History
		history.Observe(createCalendar(t, testStart.AddDate(0, 0, -dayCount), time.Hour, 1, nil), 17, 290, 10)
		plan := new(Planner).PlanKnownLoad(calendar, &history, testBattery, createPeakLoad())
		assertNear(t, "demand limit", plan.GetMeterLimits(17).Demand.Power.KW(), expectedKW, 0.01)
		assertNear(
			t,
			"fallback limit an hour before the peak period",
			plan.GetMeterLimits(15).FallbackDemand.Power.KW(),
			expectedKW,
			0.01,
		)
	}
}

func TestPlanShavesNoPeakInAFreeDemandTier(t *testing.T) {
	for expectedKW, tiers := range map[float64]tariff.Tiers{
		280: {{Max: 280}, {Max: math.Inf(1), Rate: 10}},
		300: {{Max: 100, Rate: 10}, {Max: math.Inf(1)}},
	} {
		rate := &tariff.Tariff{
			Energy:     []tariff.Tiers{{{Rate: 0.1}}},
			Demand:     []tariff.Tiers{{{}}},
			FlatDemand: []tariff.Tiers{tiers},
		}
		calendar := NewCalendar(rate, testStart, time.Hour, 24, nil)
		plan := new(Planner).PlanKnownLoad(calendar, &History{}, testBattery, createPeakLoad())
		assertNear(t, "demand limit", plan.Slots[17].DemandLimitKW, expectedKW, 0.01)
	}
}

func TestEnergyTierFollowsTheMonthsConsumption(t *testing.T) {
	// Only the second tier makes the hour from 17:00 expensive.
	rate := &tariff.Tariff{
		Energy: []tariff.Tiers{{{Rate: 0.1}}, {{Max: 100_000, Rate: 0.1}, {Max: math.Inf(1), Rate: 0.5}}},
		Demand: []tariff.Tiers{{{}}}, FlatDemand: []tariff.Tiers{{{}}},
	}
	rate.EnergySchedule.Weekday[testStart.Month()-1][17] = 1
	for loadKW, expectedKW := range map[float64]float64{120: 0, 150: 100} {
		calendar := NewCalendar(rate, testStart, time.Hour, 24, nil)
		plan := new(Planner).PlanKnownLoad(calendar, &History{}, testBattery, slices.Repeat([]float64{loadKW}, 24))
		assertNear(t, "power at 17:00", plan.Slots[17].PowerKW, expectedKW, 1e-6)
	}
}

func TestMarginalCostsIncludeTheDemandCharges(t *testing.T) {
	calendar := createCalendar(t, testStart, time.Hour, 1, nil)
	plan := new(Planner).PlanKnownLoad(calendar, &History{}, testBattery, createPeakLoad())
	// A kWh that is missing in the 5-hour peak raises both peaks by 0.2 kW.
	const demandCost = (14 + 19) / 5.0
	assertNear(t, "ReserveCostPerKWhDay", plan.ReserveCostPerKWhDay, 0.95*(demandCost+0.24-0.02)-0.09/0.95, 1e-3)
	assertNear(t, "DischargeCostPerKWh in the peak", plan.GetOffer(17).DischargeCostPerKWh, demandCost, 1e-3)
	assertNear(t, "SpareKWh before the peak", plan.GetOffer(15).SpareKWh, 0, 1e-3)
	assertNear(t, "DischargeCostPerKWh at night", plan.GetOffer(2).DischargeCostPerKWh, 0.09/0.95/0.95+0.02-0.09, 1e-3)
	assertNear(t, "SpareKWh at night", plan.GetOffer(2).SpareKWh, 300*0.95, 1e-3)
}

func TestRandomPlansObeyEveryLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	var sitePlanner Planner
	for trial := range 500 {
		calendar := createCalendar(
			t,
			testStart.Add(time.Duration(trial)*time.Hour),
			15*time.Minute,
			1,
			func(time.Time) (float64, bool) {
				return draw(-1, 1), random.IntN(4) > 0
			},
		)
		if trial%3 == 0 {
			calendar.Tariff = nil
		}
		battery := Battery{
			CapacityKWh: 400,
			FloorKWh:    draw(0, 400),
			ChargeKWh:   draw(0, 400),
			PowerKW:     draw(10, 400),
			Efficiency:  draw(0.8, 1),
			Import:      lease.MeterLimit{IsSet: true, Power: 320_000},
			Export:      lease.MeterLimit{IsSet: true, Power: 60_000},
		}
		loadKW := make([]float64, len(calendar.Intervals))
		for index := range loadKW {
			loadKW[index] = draw(-50, 300)
		}
		chargeKWh := battery.ChargeKWh
		for index, slot := range sitePlanner.PlanKnownLoad(calendar, &History{}, battery, loadKW).Slots {
			// Below its floor the battery charges as fast as the import limit allows.
			lowestKWh := min(battery.FloorKWh, chargeKWh+min(battery.PowerKW, 320-loadKW[index])*battery.Efficiency/4)
			chargeKWh -= max(slot.PowerKW/battery.Efficiency, slot.PowerKW*battery.Efficiency) / 4
			assertNear(t, "ChargeKWh", slot.ChargeKWh, chargeKWh, 1e-6)
			assertNear(t, "charge", chargeKWh, min(max(chargeKWh, lowestKWh), 400), 1e-6)
			assertNear(t, "power", slot.PowerKW, 0, battery.PowerKW+1e-6)
			assertNear(t, "import", loadKW[index]-slot.PowerKW, 130, 190+1e-6)
			if t.Failed() {
				t.Fatalf("trial %d, slot %d, battery %+v", trial, index, battery)
			}
		}
	}
}

// BenchmarkReplanFleet plans 4,000 sites for 24 hours at 15 minutes. The horizon spans two months, which
// has the most demand limits to search.
func BenchmarkReplanFleet(b *testing.B) {
	const pastSlotCount = 14 * 96
	random := rand.New(rand.NewPCG(1, 2))
	calendar := createCalendar(
		b,
		time.Date(2027, time.June, 16, 19, 0, 0, 0, time.UTC),
		15*time.Minute,
		15,
		func(time.Time) (float64, bool) {
			return 0.1 * random.ExpFloat64(), true
		},
	)
	histories := make([]History, 4000)
	for index := range histories {
		for slot := range pastSlotCount {
			histories[index].Observe(
				calendar,
				slot,
				300+150*math.Sin(float64(slot+index)*math.Pi/48)+30*random.NormFloat64(),
				50,
			)
		}
	}
	for b.Loop() {
		var workers sync.WaitGroup
		for part := range slices.Chunk(histories, len(histories)/runtime.GOMAXPROCS(0)) {
			workers.Go(func() {
				var sitePlanner Planner
				for index := range part {
					sitePlanner.PlanSite(calendar.Slice(pastSlotCount, pastSlotCount+96), &part[index], testBattery)
				}
			})
		}
		workers.Wait()
	}
}
