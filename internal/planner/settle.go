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
	settlement := Settlement{BilledKW: make([]float64, len(calendar.Intervals))}
	windows := make([]*demandWindow, len(calendar.Intervals))
	for start, end := 0, 0; start < len(calendar.Intervals); start = end {
		var usage monthUsage
		var window *demandWindow
		for ; end < len(calendar.Intervals) && calendar.Intervals[end].month == calendar.Intervals[start].month; end++ {
			if settlement.BilledKW[end] = loadKW[end] - batteryKW[end]; math.IsNaN(settlement.BilledKW[end]) {
				continue
			}
			usage.addImport(calendar, end, settlement.BilledKW[end])
			if window == nil || usage.window.slotCount == 1 {
				window = new(demandWindow)
			}
			*window, windows[end] = usage.window, window
		}
		for slot := start; slot < end; slot++ {
			if interval := &calendar.Intervals[slot]; interval.HasPrice && windows[slot] != nil {
				tradedKW := windows[slot].takeTradedPower(calendar, interval, &usage, settlement.BilledKW[slot], batteryKW[slot])
				settlement.BilledKW[slot] += tradedKW
				settlement.SoldKWh += max(tradedKW, 0) * calendar.Step.Hours()
				settlement.Revenue += tradedKW * calendar.Step.Hours() * interval.PricePerKWh
			}
		}
	}
	return settlement
}

// takeTradedPower returns the part of one slot's batteryKW that settles in the market, and adds it to the
// window's billed import.
func (w *demandWindow) takeTradedPower(calendar Calendar, interval *Interval, usage *monthUsage, gridKW, batteryKW float64) float64 {
	if calendar.Tariff == nil {
		return batteryKW
	}
	tradedKW := -gridKW
	keys := interval.getChargeKeys()
	if buy, _ := calendar.Tariff.GetEnergyRates(interval.Start, usage.importKWh, usage.peaks.getPeak(keys[1])); interval.PricePerKWh > buy {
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
		return energyRates{imported: unknownPricePerKWh, surplus: unknownPricePerKWh, consumed: -unknownPricePerKWh, exported: -unknownPricePerKWh}
	case calendar.Tariff == nil:
		return energyRates{imported: price, surplus: price, consumed: price, exported: price}
	case interval.HasPrice:
		return energyRates{imported: buy, surplus: sell, consumed: max(buy, price), exported: price}
	}
	// Net metering credits exports only up to the month's imports, so no plan counts on that credit.
	return energyRates{imported: buy, surplus: sell, consumed: buy, exported: min(calendar.Tariff.Energy[interval.periods.Energy][0].Sell, sell)}
}
