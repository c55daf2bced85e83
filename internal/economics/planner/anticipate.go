package planner

import (
	"math"
	"slices"
	"time"
)

const (
	// referenceMemoryDays is the age at which a day's weight in the reference day has fallen by a factor of e.
	// The weight is also proportional to the day's peak to the power of peakExponent, which excludes holidays.
	referenceMemoryDays = 16
	peakExponent        = 5
	// The reference day is below the mean by mildDeviationCount standard deviations and by mildFraction,
	// so that even a mild month reaches it.
	mildDeviationCount = 2
	mildFraction       = 0.045

	// certainHours is the time after midnight up to which lowerPresentLimits checks a limit.
	certainHours   = 6
	bisectionCount = 8
)

// anticipatePeaks returns the peaks that later days of the month are almost certain to need. Shaving below
// them, as on a weekend that starts a month, would probably save nothing. Before the first working day, that is
// only the newest load: the bill without a battery already has that peak, so charging up to it raises no bill.
func (p *Planner) anticipatePeaks(calendar Calendar, history *History, battery Battery) (peaks peakSet) {
	log, now := &history.load, calendar.Intervals[0].Start
	peaks = anticipateNextMonth(calendar, log)
	if !log.hasWorkingDay() {
		for _, key := range calendar.Intervals[0].getChargeKeys() {
			peaks.increasePeak(key, log.getLoad(log.last))
		}
		return peaks
	}
	daysToWorkingDay := [...]int{1, 1, 1, 1, 1, 3, 2}[now.Weekday()]
	start := time.Date(now.Year(), now.Month(), now.Day()+daysToWorkingDay, 0, 0, 0, 0, now.Location())
	if last := p.workingDay.Intervals; len(last) == 0 || p.workingDay.Tariff != calendar.Tariff ||
		!last[0].Start.Equal(start) || last[0].Start.Location() != start.Location() {
		p.workingDay = NewCalendar(calendar.Tariff, start, time.Hour, 24, nil)
	}
	p.peakLoadKW = appendReferenceDay(p.peakLoadKW[:0], log)
	battery.ChargeKWh = battery.CapacityKWh
	p.buildProblem(p.workingDay, history, battery, p.peakLoadKW, p.peakLoadKW)
	p.searchLimits()
	for index, charge := range p.problem.charges {
		peaks.increasePeak(charge.key, p.bestKW[index])
	}
	return peaks
}

// anticipateNextMonth expects the demand charges of the next month's first slot to reach the mean load. Otherwise a
// plan that ends a few hours into that month would raise this month's peak to shave only those hours.
func anticipateNextMonth(calendar Calendar, log *loadLog) (peaks peakSet) {
	month := calendar.Intervals[0].month
	index := slices.IndexFunc(calendar.Intervals, func(interval Interval) bool { return interval.month != month })
	if index < 0 {
		return nil
	}
	for _, key := range calendar.Intervals[index].getChargeKeys() {
		peaks.increasePeak(key, log.computeMean(log.last, binsPerDay))
	}
	return peaks
}

// appendReferenceDay appends the 24 hourly loads of a mild working day. log has a working day.
func appendReferenceDay(loadKW []float64, log *loadLog) []float64 {
	var hours [24]moments
	for age := 1; age <= maxDayCount; age++ {
		day := log.last/binsPerDay - age
		if day*binsPerDay < log.first || !isWorkingDay(day) {
			continue
		}
		var dayKW [len(hours)]float64
		for hour := range dayKW {
			dayKW[hour] = log.computeMean(day*binsPerDay+(hour+1)*binsPerHour-1, binsPerHour)
		}
		weight := math.Exp(-float64(age)/referenceMemoryDays) * math.Pow(max(slices.Max(dayKW[:]), 1e-3), peakExponent)
		for hour, hourKW := range dayKW {
			hours[hour].add(hourKW, weight)
		}
	}
	for _, hour := range hours {
		loadKW = append(loadKW, (1-mildFraction)*hour.getMean()-mildDeviationCount*hour.getDeviation())
	}
	return loadKW
}

// applyAnticipatedPeaks makes import up to the anticipated peaks free in the present problem.
func (p *Planner) applyAnticipatedPeaks(peaks peakSet, calendar Calendar) {
	p.freeKW = p.freeKW[:0]
	for _, charge := range p.problem.charges {
		p.freeKW = append(p.freeKW, max(charge.peakKW, peaks.getPeak(charge.key)))
	}
	remaining := (24+certainHours)*time.Hour - time.Duration(calendar.Intervals[0].minuteOfDay)*time.Minute
	if highKW := p.highLoadKW; len(highKW) > 0 {
		p.problem.lowerPresentLimits(p.freeKW, highKW[:min(int(remaining/calendar.Step), len(highKW))])
	}
	for index, freeKW := range p.freeKW {
		p.problem.charges[index].peakKW = freeKW
		p.lowerKW[index], p.upperKW[index] = max(p.lowerKW[index], freeKW), max(p.upperKW[index], freeKW)
	}
}

// lowerPresentLimits lowers the first slot's limitsKW toward the month's actual peaks, as far as the battery can
// hold them even under highLoadKW. That costs little, and pays if the anticipated peaks do not occur.
func (p *problem) lowerPresentLimits(limitsKW, highLoadKW []float64) {
	for _, charge := range p.slots[0].charges {
		if charge == noCharge || limitsKW[charge] <= p.charges[charge].peakKW || !p.canHold(limitsKW, highLoadKW) {
			continue
		}
		lowerKW, upperKW := p.charges[charge].peakKW, limitsKW[charge]
		for range bisectionCount {
			limitsKW[charge] = (lowerKW + upperKW) / 2
			if p.canHold(limitsKW, highLoadKW) {
				upperKW = limitsKW[charge]
			} else {
				lowerKW = limitsKW[charge]
			}
		}
		limitsKW[charge] = upperKW
	}
}

// canHold reports whether a battery that charges whenever it can keeps loadKW under limitsKW.
func (p *problem) canHold(limitsKW, loadKW []float64) bool {
	chargeKWh := p.battery.ChargeKWh
	for index, slotKW := range loadKW {
		limitKW, _ := p.slots[index].getDemandLimit(limitsKW)
		drawKW := min(limitKW-slotKW, p.slots[index].getHighestDraw())
		chargeKWh = min(chargeKWh+p.convertToStored(drawKW), p.battery.CapacityKWh)
		if slotKW-limitKW > p.battery.PowerKW || chargeKWh < p.slots[index].floorKWh {
			return false
		}
	}
	return true
}
