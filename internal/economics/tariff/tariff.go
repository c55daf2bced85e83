// Package tariff reads utility rates in OpenEI URDB form, and computes bills from them.
// Amounts are in the tariff's currency. Every time is read in its own location, which must be the site's.
package tariff

import "time"

// Tier is the price of the quantity between the previous tier's Max and its own.
type Tier struct {
	Max  float64 // Cumulative kWh or kW; +Inf in the last tier.
	Rate float64 // Per kWh or kW, adjustment included.
	Sell float64 // Per exported kWh.
	// IsDaily and IsPerKW multiply the Max of an energy tier by the billed days and by the billing demand.
	IsDaily, IsPerKW bool
	// Block, unless nil, is the kWh/kW tier that contains this tier, and so bounds its Max.
	Block *Tier
}

// Tiers is the price of one period. It is never empty.
type Tiers []Tier

// ComputeCost returns the price of quantity.
func (t Tiers) ComputeCost(quantity float64) float64 {
	cost, billed := 0.0, 0.0
	for _, tier := range t {
		if upper := min(quantity, tier.Max); upper > billed {
			cost, billed = cost+(upper-billed)*tier.Rate, upper
		}
	}
	return cost
}

// GetMarginalRate returns the price of the next unit after quantity.
func (t Tiers) GetMarginalRate(quantity float64) float64 {
	for _, tier := range t {
		if quantity < tier.Max {
			return tier.Rate
		}
	}
	return t[len(t)-1].Rate
}

// resolveLimits returns energy tiers with every Max in kWh.
func (t Tiers) resolveLimits(dayCount, peakKW float64) Tiers {
	if len(t) == 1 {
		return t
	}
	resolved := append(Tiers(nil), t...)
	for index, tier := range t[:len(t)-1] {
		resolved[index].Max = tier.resolveLimit(dayCount, peakKW)
	}
	return resolved
}

// Schedule holds a period index for each month and hour.
type Schedule struct{ Weekday, Weekend [12][24]uint8 }

// Recurring is an amount that accrues with time.
type Recurring struct{ PerDay, PerMonth float64 }

// Tariff is a validated rate. It is immutable.
type Tariff struct {
	Name, Utility string
	// Energy, Demand and FlatDemand are indexed by period. A charge that the rate lacks has one free period.
	Energy, Demand, FlatDemand     []Tiers
	EnergySchedule, DemandSchedule Schedule
	FlatDemandMonths               [12]uint8
	// FuelAdjustments add to the price of each kWh, by month.
	FuelAdjustments [12]float64
	// DemandWindow is the interval over which demand is averaged.
	DemandWindow time.Duration
	Ratchets     []Ratchet
	// NetMetering offsets exports against the imports of the same period, in that month or later in the year.
	NetMetering bool
	// NetsHourly offsets exports against the imports of the same clock hour.
	NetsHourly     bool
	Fixed, Minimum Recurring
	AnnualMinimum  float64
	// Unbilled names each charge of the rate that bills omit or approximate.
	Unbilled []string
	// Source is the rate alone as compact JSON, which Parse accepts.
	Source []byte
}

// Periods holds indexes into the charges of a Tariff.
type Periods struct{ Energy, Demand, FlatDemand int }

// GetPeriods returns the periods in effect at localTime.
func (t *Tariff) GetPeriods(localTime time.Time) Periods {
	month, hour := localTime.Month()-1, localTime.Hour()
	energy, demand := &t.EnergySchedule.Weekday, &t.DemandSchedule.Weekday
	if weekday := localTime.Weekday(); weekday == time.Saturday || weekday == time.Sunday {
		energy, demand = &t.EnergySchedule.Weekend, &t.DemandSchedule.Weekend
	}
	return Periods{
		Energy:     int(energy[month][hour]),
		Demand:     int(demand[month][hour]),
		FlatDemand: int(t.FlatDemandMonths[month]),
	}
}

// GetEnergyRates returns the marginal prices of an imported and an exported kWh at localTime,
// in a month that ends with monthKWh imported and a peak of monthPeakKW.
func (t *Tariff) GetEnergyRates(localTime time.Time, monthKWh, monthPeakKW float64) (buy, sell float64) {
	tiers := t.Energy[t.GetPeriods(localTime).Energy]
	if len(tiers) > 1 { // One tier has no limit, and counting the days costs more than the rest of this function.
		tiers = tiers.resolveLimits(countMonthDays(localTime), monthPeakKW)
	}
	buy = tiers.GetMarginalRate(monthKWh) + t.FuelAdjustments[localTime.Month()-1]
	if t.NetMetering {
		return buy, buy
	}
	return buy, tiers[0].Sell
}

// GetMonthStart returns the start of the billing month that contains localTime.
func GetMonthStart(localTime time.Time) time.Time {
	return time.Date(localTime.Year(), localTime.Month(), 1, 0, 0, 0, 0, localTime.Location())
}

func countMonthDays(localTime time.Time) float64 {
	return float64(time.Date(localTime.Year(), localTime.Month()+1, 0, 0, 0, 0, 0, time.UTC).Day())
}
