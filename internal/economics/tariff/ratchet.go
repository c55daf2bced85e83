package tariff

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// defaultLookbackMonthCount makes a year with the billed month.
	defaultLookbackMonthCount = 11
	maxLookbackMonthCount     = 60
)

// Ratchet keeps a month's billing demand at or above a fraction of earlier peaks.
// Billing demand sets the flat demand charge and the limits of kWh/kW tiers.
type Ratchet struct {
	MonthCount  int         // The number of preceding months whose peaks count.
	IsPeakMonth [12]bool    // The calendar months whose peaks count.
	Fractions   [12]float64 // By billed month.
}

// GetLookbackMonthCount returns the number of preceding months whose peaks can affect a bill: 0 without a ratchet.
func (t *Tariff) GetLookbackMonthCount() (monthCount int) {
	for _, ratchet := range t.Ratchets {
		monthCount = max(monthCount, ratchet.MonthCount)
	}
	return monthCount
}

// getMonthIndex returns the index, from 0 for January, of the month that is offset months after month.
func getMonthIndex(month time.Month, offset int) int { return ((int(month)-1+offset)%12 + 12) % 12 }

// getRatchetFraction returns the fraction of the peak of age months earlier that billedMonth bills at least.
func (t *Tariff) getRatchetFraction(billedMonth time.Month, age int) (fraction float64) {
	for _, ratchet := range t.Ratchets {
		if age <= ratchet.MonthCount && ratchet.IsPeakMonth[getMonthIndex(billedMonth, -age)] {
			fraction = max(fraction, ratchet.Fractions[getMonthIndex(billedMonth, 0)])
		}
	}
	return fraction
}

// GetDemandFloorKW returns the lowest billing demand of month. earlierPeaksKW holds the measured peaks of
// consecutive months, and ends with the preceding one.
func (t *Tariff) GetDemandFloorKW(month time.Month, earlierPeaksKW []float64) (floorKW float64) {
	for index, peakKW := range earlierPeaksKW {
		floorKW = max(floorKW, peakKW*t.getRatchetFraction(month, len(earlierPeaksKW)-index))
	}
	return floorKW
}

// ComputePeakTiers returns what the measured peak of month adds to the flat demand charges of that month and of
// the following months, whose expected peaks are laterPeaksKW. The rate is 0 up to the floor of earlierPeaksKW,
// unless such a peak would raise the floor of a later month.
func (t *Tariff) ComputePeakTiers(month time.Month, earlierPeaksKW, laterPeaksKW []float64) Tiers {
	peaksKW := slices.Concat(earlierPeaksKW, []float64{0}, laterPeaksKW)
	var costs []Tiers
	for age := range len(laterPeaksKW) + 1 {
		billedMonth, index, fraction := month+time.Month(age), len(earlierPeaksKW)+age, 1.0
		if age > 0 {
			fraction = t.getRatchetFraction(billedMonth, age)
		}
		if fraction == 0 {
			continue
		}
		cost := Tiers{{Max: max(peaksKW[index], t.GetDemandFloorKW(billedMonth, peaksKW[:index])) / fraction}}
		for _, tier := range t.FlatDemand[t.FlatDemandMonths[getMonthIndex(month, age)]] {
			cost = append(cost, Tier{Max: tier.Max / fraction, Rate: tier.Rate * fraction})
		}
		costs = append(costs, cost)
	}
	return sumTiers(costs)
}

// sumTiers returns the tiers whose cost is the sum of costs.
func sumTiers(costs []Tiers) (sum Tiers) {
	limits := slices.Concat(costs...)
	slices.SortFunc(limits, func(a, b Tier) int { return cmp.Compare(a.Max, b.Max) })
	lower := 0.0
	for _, limit := range limits {
		if limit.Max == lower {
			continue
		}
		tier := Tier{Max: limit.Max}
		for _, cost := range costs {
			tier.Rate += cost.GetMarginalRate(lower)
		}
		if len(sum) > 0 && sum[len(sum)-1].Rate == tier.Rate {
			sum = sum[:len(sum)-1]
		}
		sum, lower = append(sum, tier), tier.Max
	}
	return sum
}

// readRatchets reads both URDB forms of a ratchet. It takes a tariff whose structures have been read.
func (c *converter) readRatchets(tariff *Tariff) (ratchets []Ratchet) {
	hasFlatDemand := slices.ContainsFunc(slices.Concat(tariff.FlatDemand...), func(t Tier) bool { return t.Rate != 0 })
	hasDemandTiers := slices.ContainsFunc(slices.Concat(tariff.Energy...), Tier.dependsOnDemand)
	add := func(key string, read func(key string, value any) Ratchet) {
		value := c.takeField(key)
		switch {
		case !hasAmount(value):
			if _, isText := value.(string); isText && value != "" {
				c.readFraction(key, value)
			}
		case hasFlatDemand || hasDemandTiers:
			ratchets = append(ratchets, read(key, value))
		default:
			c.addUnbilled("%s is not billed: it applies to flat demand and kWh/kW tiers, and the rate has neither", key)
		}
	}
	add("lookbackpercent", c.readLookback)
	add("demandratchetpercentage", c.readMonthlyRatchet)
	return ratchets
}

func (c *converter) readLookback(key string, value any) Ratchet {
	monthCount, isNumber := convertNumber(cmp.Or(c.rate["lookbackrange"], any(0.0)))
	if !isNumber || monthCount != math.Trunc(monthCount) || monthCount < 0 || monthCount > maxLookbackMonthCount {
		c.refuseUnlessSaved("lookbackrange is not a number of months from 0 to %d", maxLookbackMonthCount)
		return Ratchet{}
	}
	ratchet := Ratchet{MonthCount: cmp.Or(int(monthCount), defaultLookbackMonthCount)}
	ratchet.Fractions = c.readMonthlyFractions(key, value)
	flags := c.readMonthlyFractions("lookbackmonths", c.rate["lookbackmonths"])
	namesNoMonth := flags == [12]float64{}
	for month, flag := range flags {
		ratchet.IsPeakMonth[month] = flag != 0 || namesNoMonth
	}
	if namesNoMonth && monthCount == 0 {
		c.addUnbilled("%s has no lookbackrange or lookbackmonths: it applies for %d months", key, ratchet.MonthCount)
	}
	return ratchet
}

func (c *converter) readMonthlyRatchet(key string, value any) Ratchet {
	return Ratchet{
		MonthCount:  defaultLookbackMonthCount,
		IsPeakMonth: [12]bool(slices.Repeat([]bool{true}, 12)),
		Fractions:   c.readMonthlyFractions(key, value),
	}
}

// readMonthlyFractions takes one value for each month, or one for all.
func (c *converter) readMonthlyFractions(key string, value any) (fractions [12]float64) {
	elements, isArray := value.([]any)
	if !isArray {
		elements = slices.Repeat([]any{value}, 12)
	}
	if len(elements) != 0 && len(elements) != 12 {
		c.refuseUnlessSaved("%s has %d elements, expected 12", key, len(elements))
		return fractions
	}
	for month, element := range elements {
		fractions[month] = c.readFraction(key, element)
	}
	return fractions
}

// readFraction reads a number above 1 as a percentage, and true as 1.
func (c *converter) readFraction(key string, value any) float64 {
	switch number, isNumber := convertNumber(value); {
	case value == nil || value == false:
		return 0
	case value == true:
		return 1
	case !isNumber || number < 0 || number > 100:
		c.refuseUnlessSaved("%s: %.40v is not a fraction such as 0.8 or a percentage such as 80", key, value)
		return 0
	case number > 1:
		return number / 100
	default:
		return number
	}
}
