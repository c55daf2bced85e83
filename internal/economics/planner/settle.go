package planner

import "math"

// unknownPricePerKWh keeps a battery idle in a slot that has neither a tariff nor a price.
const unknownPricePerKWh = 1000

// Settlement divides a site's metered energy between its tariff and the market.
type Settlement struct {
	// BilledKW is the grid power that the tariff bills in each slot: the meter's, plus the discharge that was sold.
	BilledKW []float64
	// SoldKWh is the discharge that the market pays for.
	SoldKWh float64
	// Revenue is the market's payment. For a site without a tariff it is net of the cost of charging.
	Revenue float64
}

// Settle credits each discharged kWh to the tariff or to the market, never to both. loadKW and batteryKW
// hold the mean power of each slot of calendar; NaN marks a gap.
//
// The tariff bills all charging. In a slot with a price, the market takes the discharge that is exported.
// It takes the rest too if the price exceeds the tariff's rate, except what holds down a billed peak.
func Settle(calendar Calendar, loadKW, batteryKW []float64) Settlement {
	return new(Settler).Settle(calendar, loadKW, batteryKW)
}

// Settler holds the memory of a settlement for reuse. The zero value is ready for use by one goroutine.
type Settler struct {
	billedKW []float64
	// windows holds each demand window at the index of its first slot, and firstSlots that index for each slot.
	windows    []demandWindow
	firstSlots []int
}

// Settle is the function Settle. The next call overwrites the result's BilledKW.
func (s *Settler) Settle(calendar Calendar, loadKW, batteryKW []float64) Settlement {
	if count := len(calendar.Intervals); count > len(s.billedKW) {
		*s = Settler{make([]float64, count), make([]demandWindow, count), make([]int, count)}
	}
	settlement, stepHours := Settlement{BilledKW: s.billedKW[:len(calendar.Intervals)]}, calendar.Step.Hours()
	for start, end := 0, 0; start < len(calendar.Intervals); start = end {
		var usage monthUsage
		firstSlot := start
		for ; end < len(calendar.Intervals) && calendar.Intervals[end].month == calendar.Intervals[start].month; end++ {
			settlement.BilledKW[end] = loadKW[end] - batteryKW[end]
			if math.IsNaN(settlement.BilledKW[end]) {
				continue
			}
			usage.addImport(calendar, end, settlement.BilledKW[end])
			if usage.window.slotCount == 1 {
				firstSlot = end
			}
			s.windows[firstSlot], s.firstSlots[end] = usage.window, firstSlot
		}
		for slot := start; slot < end; slot++ {
			if interval := &calendar.Intervals[slot]; interval.HasPrice && !math.IsNaN(settlement.BilledKW[slot]) {
				tradedKW := s.windows[s.firstSlots[slot]].takeTradedPower(
					calendar,
					interval,
					&usage,
					settlement.BilledKW[slot],
					batteryKW[slot],
				)
				settlement.BilledKW[slot] += tradedKW
				settlement.SoldKWh += max(tradedKW, 0) * stepHours
				settlement.Revenue += tradedKW * stepHours * interval.PricePerKWh
			}
		}
	}
	return settlement
}

// takeTradedPower returns the part of one slot's batteryKW that settles in the market, and adds it to the
// window's billed import.
func (w *demandWindow) takeTradedPower(
	calendar Calendar,
	interval *Interval,
	usage *monthUsage,
	gridKW, batteryKW float64,
) float64 {
	if calendar.Tariff == nil {
		return batteryKW
	}
	if batteryKW <= 0 {
		return 0
	}
	tradedKW := -gridKW
	keys := interval.getChargeKeys()
	buy, _ := calendar.Tariff.GetEnergyRates(interval.Start, usage.importKWh, usage.peaks.getPeak(keys[1]))
	if interval.PricePerKWh > buy {
		headroomKW := math.Inf(1)
		for _, key := range keys {
			if calendar.getDemandTiers(key) != nil {
				headroomKW = min(headroomKW, (usage.peaks.getPeak(key)-w.meanKW)*w.slotCount)
			}
		}
		tradedKW = max(tradedKW, headroomKW)
	}
	tradedKW = max(min(batteryKW, tradedKW), 0)
	w.meanKW += tradedKW / w.slotCount
	return tradedKW
}

// getSettledRates returns the prices that Settle applies in a slot whose tariff rates are buy and sell.
func getSettledRates(calendar Calendar, interval *Interval, buy, sell float64) energyRates {
	price, sell := interval.PricePerKWh, min(sell, buy)
	switch {
	case calendar.Tariff == nil && !interval.HasPrice:
		return energyRates{
			imported: unknownPricePerKWh,
			surplus:  unknownPricePerKWh,
			consumed: -unknownPricePerKWh,
			exported: -unknownPricePerKWh,
		}
	case calendar.Tariff == nil:
		return energyRates{imported: price, surplus: price, consumed: price, exported: price}
	case interval.HasPrice:
		return energyRates{imported: buy, surplus: sell, consumed: max(buy, price), exported: price}
	}
	// Net metering credits exports only up to the month's imports, so no plan counts on that credit.
	return energyRates{
		imported: buy,
		surplus:  sell,
		consumed: buy,
		exported: min(calendar.Tariff.Energy[interval.periods.Energy][0].Sell, sell),
	}
}
