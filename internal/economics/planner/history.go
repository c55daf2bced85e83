package planner

import (
	"slices"
	"time"
)

// History is what the planner knows of one site's past: its recent load, this month's usage and the peaks of
// earlier months. The zero value has seen nothing.
type History struct {
	load  loadLog
	usage monthUsage
	// monthPeaksKW holds the highest import by getMonthNumber.
	monthPeaksKW map[int]float64
}

// Observe adds the mean load and battery power of a finished slot. Calls are in time order, and may skip slots.
func (h *History) Observe(calendar Calendar, slot int, loadKW, batteryKW float64) {
	interval := &calendar.Intervals[slot]
	h.load.addLoad(interval.bin, calendar.Step, float32(loadKW))
	if interval.month != h.usage.month && len(h.usage.peaks) > 0 {
		h.increaseMonthPeak(h.usage.month, h.usage.peaks.getHighest())
	}
	h.usage.addImport(calendar, slot, loadKW-batteryKW)
}

// monthUsage is the import of the newest observed month.
type monthUsage struct {
	month            int
	importKWh, hours float64
	peaks            peakSet
	windowStart      time.Time
	window           demandWindow
}

// demandWindow is the import in the observed slots of one of the intervals over which a tariff averages demand.
type demandWindow struct{ slotCount, meanKW float64 }

func (u *monthUsage) addImport(calendar Calendar, slot int, importKW float64) {
	if calendar.Tariff == nil {
		return
	}
	interval := &calendar.Intervals[slot]
	if interval.month != u.month {
		*u = monthUsage{month: interval.month}
	}
	u.importKWh += max(importKW, 0) * calendar.Step.Hours()
	u.hours += calendar.Step.Hours()

	window := max(calendar.Tariff.DemandWindow, calendar.Step)
	elapsed := time.Duration(interval.minuteOfDay) * time.Minute % window
	if start := interval.Start.Add(-elapsed); !start.Equal(u.windowStart) {
		u.windowStart, u.window = start, demandWindow{}
	}
	u.window.slotCount++
	u.window.meanKW += (importKW - u.window.meanKW) / u.window.slotCount
	if elapsed+calendar.Step >= window {
		for _, key := range interval.getChargeKeys() {
			u.peaks.increasePeak(key, u.window.meanKW)
		}
	}
}

// peakSet holds a power for each of a few demand charges.
type peakSet []peak

type peak struct {
	key     chargeKey
	powerKW float64
}

func (s peakSet) findIndex(key chargeKey) int {
	return slices.IndexFunc(s, func(candidate peak) bool { return candidate.key == key })
}

// getPeak returns zero for an absent key.
func (s peakSet) getPeak(key chargeKey) float64 {
	if index := s.findIndex(key); index >= 0 {
		return s[index].powerKW
	}
	return 0
}

func (s peakSet) getHighest() (powerKW float64) {
	for _, candidate := range s {
		powerKW = max(powerKW, candidate.powerKW)
	}
	return powerKW
}

func (s *peakSet) increasePeak(key chargeKey, powerKW float64) {
	if index := s.findIndex(key); index >= 0 {
		(*s)[index].powerKW = max((*s)[index].powerKW, powerKW)
	} else if powerKW > 0 {
		*s = append(*s, peak{key, powerKW})
	}
}
