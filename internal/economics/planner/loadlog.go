package planner

import (
	"math"
	"time"
)

const (
	binMinutes  = 15
	binsPerHour = 60 / binMinutes
	binsPerDay  = 24 * binsPerHour
	binsPerWeek = 7 * binsPerDay
	// maxDayCount is the number of past days that forecasts use.
	maxDayCount = 28
	// logLength includes the hours before the oldest day, which computeDeviations reads.
	logLength = (maxDayCount + 1) * binsPerDay
	// unixEpochDay is the number of days from a Sunday before the year 1 to 1 January 1970.
	unixEpochDay = 7*102_738 + int(time.Thursday)
)

// getBin returns the number of the quarter hour of localTime. It follows the wall clock, as a building's load does.
func getBin(localTime time.Time) int {
	_, zoneOffsetSeconds := localTime.Zone()
	return (unixEpochDay*24*60 + (int(localTime.Unix())+zoneOffsetSeconds)/60) / binMinutes
}

// getWeekday takes a bin divided by binsPerDay.
func getWeekday(day int) time.Weekday { return time.Weekday(day % 7) }

func isWorkingDay(day int) bool {
	return getWeekday(day) != time.Saturday && getWeekday(day) != time.Sunday
}

// loadLog is a ring buffer of the mean load in consecutive bins. The zero value is empty.
type loadLog struct {
	// loads is most of the center's memory for a site with a tariff.
	loads       [logLength]compactLoad
	first, last int
	// sampleCount and lastKW are the number and the exact mean of the samples in the last bin.
	sampleCount, lastKW float32
	// highestKW is the highest sample, including those that have left the buffer.
	highestKW float32
}

// addLoad adds a sample that lasts for step. An hour that a clock change repeats replaces the earlier one.
func (l *loadLog) addLoad(bin int, step time.Duration, loadKW float32) {
	if l.sampleCount == 0 || bin < l.first || bin-l.last >= logLength {
		l.first, l.last = bin, bin-1
	}
	for missing := l.last + 1; missing < bin; missing++ {
		l.loads[missing%logLength] = l.estimateMissingLoad(missing, bin-missing, loadKW)
	}
	if bin != l.last {
		l.lastKW, l.sampleCount = 0, 0
	}
	l.sampleCount++
	l.highestKW = max(l.highestKW, loadKW)
	l.lastKW += (loadKW - l.lastKW) / l.sampleCount
	l.last, l.loads[bin%logLength] = bin, newCompactLoad(l.lastKW)
	for range int(step.Minutes())/binMinutes - 1 {
		l.last++
		l.lastKW, l.loads[l.last%logLength] = loadKW, newCompactLoad(loadKW)
	}
}

// estimateMissingLoad fills a bin that is distance bins before a sample of nextKW. Except in the hour before that
// sample, it repeats the previous week or day.
func (l *loadLog) estimateMissingLoad(bin, distance int, nextKW float32) compactLoad {
	for _, period := range [...]int{binsPerWeek, binsPerDay} {
		if distance > binsPerHour && bin-period >= l.first {
			return l.loads[(bin-period)%logLength]
		}
	}
	return newCompactLoad(nextKW)
}

// countDays returns the number of whole 24-hour periods that forecasts can use.
func (l *loadLog) countDays() int { return min((l.last-l.first+1)/binsPerDay, maxDayCount) }

// getLoad returns the first load for a bin before the first. The newest is exact, because it can become a demand limit.
func (l *loadLog) getLoad(bin int) float64 {
	if bin = max(bin, l.first); bin == l.last {
		return float64(l.lastKW)
	}
	return float64(l.loads[uint(bin)%logLength].getKW())
}

// computeMean returns the mean load of the binCount bins that end with lastBin.
func (l *loadLog) computeMean(lastBin, binCount int) float64 {
	var sumKW float64
	for offset := range binCount {
		sumKW += l.getLoad(lastBin - offset)
	}
	return sumKW / float64(binCount)
}

// computeBaseChange returns the change from lag bins earlier that all of the newest 24 hours share.
// It is 0 if some hours rose and others fell.
func (l *loadLog) computeBaseChange(lag int) float64 {
	lowestKW, highestKW := math.Inf(1), math.Inf(-1)
	for bin := l.last; bin > l.last-binsPerDay && (lowestKW > 0 || highestKW < 0); bin -= binsPerHour {
		changeKW := l.getLoad(bin) - l.getLoad(bin-lag)
		lowestKW, highestKW = min(lowestKW, changeKW), max(highestKW, changeKW)
	}
	return max(lowestKW, 0) + min(highestKW, 0)
}

// estimateNoise returns the typical change between the newest bins. An isolated step adds nothing to it.
func (l *loadLog) estimateNoise() (noiseKW float64) {
	const sampleCount = 4 * binsPerHour
	for bin := l.last - sampleCount; bin < l.last; bin++ {
		noiseKW += min(math.Abs(l.getLoad(bin)-l.getLoad(bin-1)), math.Abs(l.getLoad(bin+1)-l.getLoad(bin)))
	}
	return noiseKW / sampleCount
}

// hasWorkingDay reports whether the log holds a whole working day before today.
func (l *loadLog) hasWorkingDay() bool {
	for day := l.last/binsPerDay - 1; day*binsPerDay >= l.first; day-- {
		if isWorkingDay(day) {
			return true
		}
	}
	return false
}
