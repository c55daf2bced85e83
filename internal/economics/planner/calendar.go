package planner

import (
	"time"

	"zephra.example/zephra/internal/economics/tariff"
)

// Calendar is a run of equal slots with their tariff periods and prices. It is immutable, so sites with
// the same tariff, time zone and market can share one.
type Calendar struct {
	// Tariff is nil for a site whose energy settles only in the market.
	Tariff    *tariff.Tariff
	Step      time.Duration
	Intervals []Interval
}

// Interval is one slot of a Calendar.
type Interval struct {
	Start       time.Time
	HasPrice    bool
	PricePerKWh float64

	periods tariff.Periods
	// month counts billing months from year 0.
	month int
	// bin and minuteOfDay follow the site's wall clock.
	bin, minuteOfDay int
}

// NewCalendar returns slotCount slots from start, whose location is the site's time zone. step divides
// an hour. getPrice returns the wholesale price of the slot with the given start; it may be nil.
func NewCalendar(rates *tariff.Tariff, start time.Time, step time.Duration, slotCount int,
	getPrice func(start time.Time) (perKWh float64, ok bool),
) Calendar {
	intervals := make([]Interval, slotCount)
	for index := range intervals {
		localTime := start.Add(time.Duration(index) * step)
		interval := Interval{
			Start: localTime, month: getMonthNumber(localTime),
			bin: getBin(localTime), minuteOfDay: localTime.Hour()*60 + localTime.Minute(),
		}
		if rates != nil {
			interval.periods = rates.GetPeriods(localTime)
		}
		if getPrice != nil {
			if price, ok := getPrice(localTime); ok {
				interval.HasPrice, interval.PricePerKWh = true, price
			}
		}
		intervals[index] = interval
	}
	return Calendar{Tariff: rates, Step: step, Intervals: intervals}
}

// Slice returns the slots from index from up to index to, or up to the end if that is earlier.
func (c Calendar) Slice(from, to int) Calendar {
	c.Intervals = c.Intervals[from:min(to, len(c.Intervals))]
	return c
}

// chargeKindCount is the number of demand charges that apply to a slot: time-of-use and flat.
const chargeKindCount = 2

// chargeKey identifies one demand charge of one month.
type chargeKey struct {
	month, period int
	isFlat        bool
}

func (i *Interval) getChargeKeys() [chargeKindCount]chargeKey {
	return [...]chargeKey{{i.month, i.periods.Demand, false}, {i.month, i.periods.FlatDemand, true}}
}

// getDemandTiers returns the price of a demand charge, or nil if it is free.
func (c Calendar) getDemandTiers(key chargeKey) tariff.Tiers {
	if c.Tariff == nil {
		return nil
	}
	periods := c.Tariff.Demand
	if key.isFlat {
		periods = c.Tariff.FlatDemand
	}
	for _, tier := range periods[key.period] {
		if tier.Rate > 0 {
			return periods[key.period]
		}
	}
	return nil
}
