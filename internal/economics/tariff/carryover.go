package tariff

import (
	"slices"
	"time"
)

// Carryover is what earlier months contribute to a bill. The zero value describes a new account.
type Carryover struct {
	// PeaksKW holds the measured peaks of consecutive months, and ends with the preceding one.
	PeaksKW []float64
	// CreditKWh holds the unused net metering credit of each energy period. It is nil if there is none.
	CreditKWh []float64
}

// GetCarryoverMonthCount returns the number of preceding months whose usage can affect the bill of month.
func (t *Tariff) GetCarryoverMonthCount(month time.Month) int {
	if t.NetMetering {
		return max(t.GetLookbackMonthCount(), int(month-time.January))
	}
	return t.GetLookbackMonthCount()
}

// CarryForward returns the carryover of the month after usage.
func (t *Tariff) CarryForward(earlier Carryover, usage Usage) Carryover {
	next := Carryover{PeaksKW: append(slices.Clip(earlier.PeaksKW), usage.PeakKW)}
	if month := usage.Start.Month(); t.carriesCredit(month) {
		next.CreditKWh = make([]float64, len(t.Energy))
		for period := range t.Energy {
			_, surplusKWh := t.netEnergy(earlier, usage, period)
			next.CreditKWh[t.EnergySchedule.findSuccessor(month, period)] += surplusKWh
		}
	}
	return next
}

// carriesCredit reports whether the surplus of month passes to the next month, instead of earning the sell rate.
func (t *Tariff) carriesCredit(month time.Month) bool { return t.NetMetering && month != time.December }

// netEnergy returns the imports and the exports of an energy period that remain after net metering.
func (t *Tariff) netEnergy(earlier Carryover, usage Usage, period int) (billedKWh, surplusKWh float64) {
	if !t.NetMetering {
		return usage.ImportKWh[period], usage.ExportKWh[period]
	}
	netKWh := usage.ImportKWh[period] - usage.ExportKWh[period]
	if earlier.CreditKWh != nil {
		netKWh -= earlier.CreditKWh[period]
	}
	return max(netKWh, 0), max(-netKWh, 0)
}

// findSuccessor returns period if the month after month has it, and otherwise the period that takes over
// most of its hours.
func (s *Schedule) findSuccessor(month time.Month, period int) int {
	listHours := func(index int) []uint8 { return slices.Concat(s.Weekday[index][:], s.Weekend[index][:]) }
	nextHours, successor := listHours(getMonthIndex(month, 1)), period
	if slices.Contains(nextHours, uint8(period)) {
		return period
	}
	var hourCounts [maxPeriodCount]int
	for hour, hourPeriod := range listHours(getMonthIndex(month, 0)) {
		if next := int(nextHours[hour]); int(hourPeriod) == period {
			hourCounts[next]++
			if hourCounts[next] > hourCounts[successor] {
				successor = next
			}
		}
	}
	return successor
}
