package planner

import (
	"time"

	"zephra.example/zephra/internal/economics/tariff"
)

// getMonthNumber counts calendar months from the year 0.
func getMonthNumber(localTime time.Time) int { return localTime.Year()*12 + int(localTime.Month()) }

// AddEarlierPeaks adds the highest imports of consecutive months, for demand ratchets. The last of peaksKW belongs
// to the month before that of localTime. A month keeps the highest peak that it was given or has observed.
func (h *History) AddEarlierPeaks(localTime time.Time, peaksKW []float64) {
	for index, peakKW := range peaksKW {
		h.increaseMonthPeak(getMonthNumber(localTime)-len(peaksKW)+index, peakKW)
	}
}

func (h *History) increaseMonthPeak(month int, peakKW float64) {
	if h.monthPeaksKW == nil {
		h.monthPeaksKW = map[int]float64{}
	}
	h.monthPeaksKW[month] = max(h.monthPeaksKW[month], peakKW)
}

// getMonthPeak returns 0 for an unknown month.
func (h *History) getMonthPeak(month int) float64 {
	if month == h.usage.month {
		return max(h.monthPeaksKW[month], h.usage.peaks.getHighest())
	}
	return h.monthPeaksKW[month]
}

// computeDemandTiers returns the price of a demand charge, or nil if it is free. Under a ratchet, a peak is free
// up to what earlier peaks already bill, and also costs in the later months whose billing demand it raises.
func (h *History) computeDemandTiers(calendar Calendar, key chargeKey) tariff.Tiers {
	if calendar.Tariff == nil || !key.isFlat || len(calendar.Tariff.Ratchets) == 0 {
		return calendar.getDemandTiers(key)
	}
	monthCount := calendar.Tariff.GetLookbackMonthCount()
	earlierKW, laterKW := make([]float64, monthCount), make([]float64, monthCount)
	for index := range earlierKW {
		earlierKW[index] = h.getMonthPeak(key.month - monthCount + index)
		// A later month is expected to repeat the newest peak of its calendar month.
		laterKW[index] = h.getMonthPeak(key.month - 12 + (index+1)%12)
	}
	return calendar.Tariff.ComputePeakTiers(time.Month((key.month-1)%12+1), earlierKW, laterKW)
}
