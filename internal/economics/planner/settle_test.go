package planner

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"zephra.example/zephra/internal/importer/series"
)

func TestSettlementOfOneSlot(t *testing.T) {
	for _, test := range []struct {
		name                              string
		price, loadKW, batteryKW          float64
		expectedBilledKW, expectedRevenue float64
	}{
		{"price below the tariff", 0.05, 100, 60, 40, 0},
		{"price above the tariff", 0.5, 100, 60, 100, 30},
		{"discharge that holds the peak", 0.5, 340, 60, 300, 10},
		{"export", 0.05, 20, 60, 0, 2},
		{"export at a negative price", -0.05, 20, 60, 0, -2},
		{"charge", 0.5, 100, -60, 160, 0},
		{"surplus generation", 0.5, -30, 60, -30, 30},
	} {
		calendar := createCalendar(
			t,
			testStart,
			time.Hour,
			1,
			func(time.Time) (float64, bool) { return test.price, true },
		)
		settlement := Settle(
			calendar.Slice(0, 3),
			[]float64{test.loadKW, math.NaN(), 300},
			[]float64{test.batteryKW, math.NaN(), 0},
		)
		assertNear(t, test.name+": BilledKW", settlement.BilledKW[0], test.expectedBilledKW, 1e-9)
		assertNear(t, test.name+": Revenue", settlement.Revenue, test.expectedRevenue, 1e-9)
	}
}

func TestNoEnergyIsCreditedToBothTariffAndMarket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, step := range []time.Duration{5 * time.Minute, time.Hour} {
		calendar := createCalendar(
			t,
			testStart,
			step,
			40,
			func(time.Time) (float64, bool) { return random.NormFloat64(), random.IntN(9) > 0 },
		)
		slotCount := len(calendar.Intervals)
		loadKW, batteryKW, gridKW := make([]float64, slotCount), make([]float64, slotCount), make([]float64, slotCount)
		for slot := range loadKW {
			loadKW[slot], batteryKW[slot] = 600*random.Float64(), 400*random.Float64()-50
			gridKW[slot] = loadKW[slot] - batteryKW[slot]
		}
		settlement := Settle(calendar, loadKW, batteryKW)
		var dischargedKWh, unbilledKWh float64
		for slot, billedKW := range settlement.BilledKW {
			dischargedKWh += max(batteryKW[slot], 0) * step.Hours()
			unbilledKWh += max(loadKW[slot]-billedKW, 0) * step.Hours()
		}
		assertNear(t, "credited energy", unbilledKWh+settlement.SoldKWh, dischargedKWh, 1e-6)
		computeDemandCharge := func(powerKW []float64) float64 {
			return calendar.Tariff.ComputeBill(series.Series{Start: testStart, Step: step, Values: powerKW}).Demand
		}
		assertNear(
			t,
			"demand charge at "+step.String(),
			computeDemandCharge(settlement.BilledKW),
			computeDemandCharge(gridKW),
			1e-6,
		)
	}
}
