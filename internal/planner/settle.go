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
	for start, end := 0, 0; start < len(calendar.Intervals); start = end {
		var usage monthUsage
		for ; end < len(calendar.Intervals) && calendar.Intervals[end].month == calendar.Intervals[start].month; end++ {
			if settlement.BilledKW[end] = loadKW[end] - batteryKW[end]; !math.IsNaN(settlement.BilledKW[end]) {
				usage.addImport(calendar, end, settlement.BilledKW[end])
			}
		}
		for slot := start; slot < end; slot++ {
			if interval := &calendar.Intervals[slot]; interval.HasPrice && !math.IsNaN(settlement.BilledKW[slot]) {
				tradedKW := computeTradedPower(calendar, interval, &usage, settlement.BilledKW[slot], batteryKW[slot])
				settlement.BilledKW[slot] += tradedKW
				settlement.SoldKWh += max(tradedKW, 0) * calendar.Step.Hours()
				settlement.Revenue += tradedKW * calendar.Step.Hours() * interval.PricePerKWh
			}
		}
	}
	return settlement
}

// computeTradedPower returns the part of batteryKW that settles in the market.
func computeTradedPower(calendar Calendar, interval *Interval, usage *monthUsage, gridKW, batteryKW float64) float64 {
	if calendar.Tariff == nil {
		return batteryKW
	}
	var maxBilledKW float64
	keys := interval.getChargeKeys()
	if buy, _ := calendar.Tariff.GetEnergyRates(interval.Start, usage.importKWh, usage.peaks.getPeak(keys[1])); interval.PricePerKWh > buy {
		maxBilledKW = math.Inf(1)
		for _, key := range keys {
			if calendar.getDemandTiers(key) != nil {
				maxBilledKW = min(maxBilledKW, usage.peaks.getPeak(key))
			}
		}
	}
	return max(min(batteryKW, maxBilledKW-gridKW), 0)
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
	return energyRates{imported: buy, surplus: sell, consumed: buy, exported: sell}
}
