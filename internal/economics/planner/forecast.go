package planner

import "math"

// journal/unseen-buildings.md has the search for these constants and the effect of each rule.
const (
	// analogMemoryDays is the age at which the weight of an analog has fallen by a factor of e.
	analogMemoryDays = 8
	// The weight of an analog is proportional to (distance + minDistance) to the power of -distanceExponent.
	// Distances are fractions of the mean load.
	distanceExponent = 2
	minDistance      = 0.04
	// otherDayTypeWeight applies between a working day and a weekend day, and otherWeekendDayWeight
	// between a Saturday and a Sunday.
	otherDayTypeWeight    = 0.03
	otherWeekendDayWeight = 0.3
	sameWeekdayWeight     = 2

	// The regression shrinks toward zero while the analogs differ by less than regressionNoise of the
	// mean load, or by less than extrapolationLimit of their distance from today.
	regressionNoise    = 0.02
	extrapolationLimit = 0.55

	// lastingFraction of the newest residual decays over lastingHours, and the rest over transientHours.
	lastingFraction = 0.8
	lastingHours    = 9
	transientHours  = 2.3
	// baseChangeFraction of a change that a whole day shares does not decay.
	baseChangeFraction = 0.7
	// spreadHours is the time constant with which analogs diverge from a common present load.
	spreadHours = 8
	// noiseFactor, times the load's noise, is the part of a sudden residual that does not last.
	noiseFactor = 2

	// Before spikeEndHour, a residual that rises by more than spikeThreshold of the mean load is usually the start of
	// heating. The excess decays over spikeHours.
	spikeEndHour   = 8
	spikeThreshold = 0.5
	spikeHours     = 0.7

	// Until a working day has been seen, the newest load is expected to fall by at most the fraction startupDecline
	// before closingHour, and for at least minStartupHours.
	startupDecline  = 0.035
	closingHour     = 21
	minStartupHours = 4
	// Until a night has been seen, the load from closingHour to openingHour is taken to be nightFraction of the day's.
	openingHour   = 6
	nightFraction = 2.0 / 3
)

// windows are the consecutive periods, newest first, whose mean loads describe a day so far.
var windows = [...]struct {
	binCount       int
	distanceWeight float64
}{{1, 0.8}, {4, 0.4}, {8, 0.1}, {16, 0.03}}

// analog is an earlier day as a prediction of today.
type analog struct {
	// deviationsKW holds today's load less the analog's, in each of windows.
	deviationsKW [len(windows)]float64
	// baseChangeKW is the deviation that all of the newest 24 hours share.
	baseChangeKW float64
	// similarity is high for a small distance between the two days so far.
	similarity float64
	// weight is the analog's probability. coefficient is weight after the regression, and may be negative.
	weight, coefficient float64
}

// forecaster predicts load as a weighted mean of the recent days that resemble today, corrected by the
// remaining difference from the newest load. It only holds memory for reuse.
type forecaster struct {
	// analogs starts with the day before the newest load.
	analogs []analog
	// spikeKW is the part of the newest load that decays over spikeHours.
	spikeKW float64
	// loadKW is the expected load of each slot, and spreadKW its standard deviation among the analogs.
	loadKW, spreadKW []float64
}

// moments accumulates a mean and a standard deviation.
type moments struct{ weight, sum, squareSum float64 }

func (m *moments) add(value, weight float64) {
	*m = moments{m.weight + weight, m.sum + weight*value, m.squareSum + weight*value*value}
}

func (m *moments) getMean() float64 { return m.sum / m.weight }

func (m *moments) getDeviation() float64 {
	return math.Sqrt(max(m.squareSum/m.weight-m.getMean()*m.getMean(), 0))
}

// predictLoad sets loadKW and spreadKW for the slots of calendar.
func (f *forecaster) predictLoad(log *loadLog, calendar Calendar) {
	f.loadKW, f.spreadKW = resize(f.loadKW, len(calendar.Intervals)), resize(f.spreadKW, len(calendar.Intervals))
	for index := range f.loadKW {
		f.loadKW[index], f.spreadKW[index] = min(log.getLoad(log.first), log.getLoad(log.last)), 0
	}
	f.spikeKW = 0
	if log.countDays() > 0 {
		f.predictFromAnalogs(log, calendar)
	}
	if log.first/binsPerDay == log.last/binsPerDay && !isNight(log.first) && !isNight(log.last) {
		f.assumeLowerNights(calendar)
	}
	if !log.hasWorkingDay() {
		f.assumeWorkingHours(log, calendar)
	}
}

func isNight(bin int) bool {
	hour := bin % binsPerDay / binsPerHour
	return hour >= closingHour || hour < openingHour
}

// assumeLowerNights lets a plan wait for the night to charge. Under a flat forecast it would start at once, and set a
// peak above the present load. A wrong assumption sets no peak, because the site holds its limit under the true load.
func (f *forecaster) assumeLowerNights(calendar Calendar) {
	for index, interval := range calendar.Intervals {
		if isNight(interval.bin) {
			f.loadKW[index] = min(f.loadKW[index], nightFraction*f.loadKW[index])
		}
	}
}

// assumeWorkingHours keeps the forecast near the newest load until the evening, for lack of a working day to compare.
func (f *forecaster) assumeWorkingHours(log *loadLog, calendar Calendar) {
	newestKW := log.getLoad(log.last)
	lastLead := max(closingHour*binsPerHour-log.last%binsPerDay, minStartupHours*binsPerHour)
	for index, interval := range calendar.Intervals {
		if lead := interval.bin - log.last; lead <= lastLead {
			leadHours := float64(max(lead-1, 0)) / binsPerHour
			declineKW := startupDecline*(1-math.Exp(-leadHours))*math.Abs(newestKW) + f.computeSpikeDecline(leadHours)
			f.loadKW[index] = max(f.loadKW[index], newestKW-declineKW)
		}
	}
}

// computeSpikeDecline returns the part of spikeKW that has decayed after leadHours.
func (f *forecaster) computeSpikeDecline(leadHours float64) float64 {
	return f.spikeKW * (1 - math.Exp(-leadHours/spikeHours))
}

func (f *forecaster) predictFromAnalogs(log *loadLog, calendar Calendar) {
	today := log.last / binsPerDay
	scaleKW := f.compareDays(log)
	f.weighAnalogs(today, today-1, true)
	f.regressAnalogs(scaleKW)
	residualKW := f.computeResidual(0)
	noiseKW := noiseFactor * log.estimateNoise()
	lastingKW := lastingFraction * min(max(f.computeResidual(1), residualKW-noiseKW), residualKW+noiseKW)
	if log.last%binsPerDay < spikeEndHour*binsPerHour {
		riseKW := residualKW - max(f.computeResidual(2), 0)
		f.spikeKW = max(riseKW-spikeThreshold*scaleKW, 0)
	}
	baseKW := f.computeBaseResidual()

	weighedDays := [2]int{today, today - 1}
	for index := range calendar.Intervals {
		lead := max(calendar.Intervals[index].bin-log.last-1, 0)
		newestSource := log.last + 1 + lead%binsPerDay - binsPerDay
		if days := [2]int{(log.last + 1 + lead) / binsPerDay, newestSource / binsPerDay}; days != weighedDays {
			f.weighAnalogs(days[0], days[1], false)
			weighedDays, baseKW = days, f.computeBaseResidual()
		}
		leadHours := float64(lead) / binsPerHour
		loadKW, spreadKW := f.combineAnalogs(log, newestSource, math.Exp(-leadHours/spreadHours))
		transient := math.Exp(-leadHours / transientHours)
		lasting := (1 - transient) * math.Exp(-leadHours/lastingHours)
		persistence := transient + lastingFraction*lasting
		loadKW += transient*residualKW + lasting*lastingKW
		loadKW += (1-persistence)*baseKW - persistence*f.computeSpikeDecline(leadHours)
		f.loadKW[index], f.spreadKW[index] = loadKW, spreadKW
	}
}

// compareDays sets the deviations and the similarity of each analog. It returns the mean magnitude of the load.
func (f *forecaster) compareDays(log *loadLog) (scaleKW float64) {
	for offset := range binsPerDay {
		scaleKW += math.Abs(log.getLoad(log.last-offset)) / binsPerDay
	}
	scaleKW = max(scaleKW, 1e-3)
	f.analogs = resize(f.analogs, log.countDays())
	for index := range f.analogs {
		var squareSum float64
		day := &f.analogs[index]
		day.deviationsKW = computeDeviations(log, (index+1)*binsPerDay)
		day.baseChangeKW = log.computeBaseChange((index + 1) * binsPerDay)
		for window, deviationKW := range day.deviationsKW {
			squareSum += windows[window].distanceWeight * deviationKW * deviationKW
		}
		day.similarity = math.Pow(math.Sqrt(squareSum)/scaleKW+minDistance, -distanceExponent)
	}
	return scaleKW
}

// computeDeviations returns the mean load of each window, less that of lag bins earlier.
func computeDeviations(log *loadLog, lag int) (deviationsKW [len(windows)]float64) {
	lastBin := log.last
	for index, window := range windows {
		deviationsKW[index] = log.computeMean(lastBin, window.binCount) - log.computeMean(lastBin-lag, window.binCount)
		lastBin -= window.binCount
	}
	return deviationsKW
}

// weighAnalogs sets the weights with which newestDay and the days before it predict targetDay.
// For a day that has not started, only the calendar shows similarity.
func (f *forecaster) weighAnalogs(targetDay, newestDay int, hasStarted bool) {
	sum, recency, decay := 0.0, 1.0, math.Exp(-1.0/analogMemoryDays)
	for index := range f.analogs {
		day := &f.analogs[index]
		calendarWeight, similarity := getCalendarWeight(targetDay, newestDay-index), day.similarity
		if !hasStarted {
			similarity = calendarWeight
		}
		day.weight = recency * calendarWeight * similarity
		sum += day.weight
		recency *= decay
	}
	for index := range f.analogs {
		f.analogs[index].weight /= sum
		f.analogs[index].coefficient = f.analogs[index].weight
	}
}

func getCalendarWeight(targetDay, day int) float64 {
	switch {
	case getWeekday(targetDay) == getWeekday(day):
		return sameWeekdayWeight
	case isWorkingDay(targetDay) != isWorkingDay(day):
		return otherDayTypeWeight
	case !isWorkingDay(day):
		return otherWeekendDayWeight
	}
	return 1
}

// regressAnalogs shifts the coefficients toward the analogs on today's side of the mean. That equals a ridge
// regression of every later slot on the newest load, and extrapolates to a day that is higher than all analogs.
func (f *forecaster) regressAnalogs(scaleKW float64) {
	var deviation moments
	for _, day := range f.analogs {
		deviation.add(day.deviationsKW[0], day.weight)
	}
	meanKW := deviation.getMean()
	spreadKW := math.Hypot(deviation.getDeviation(), math.Hypot(regressionNoise*scaleKW, extrapolationLimit*meanKW))
	for index, day := range f.analogs {
		f.analogs[index].coefficient -= day.weight * meanKW * (day.deviationsKW[0] - meanKW) / (spreadKW * spreadKW)
	}
}

// computeResidual returns today's load in a window, less that of the combined analogs.
func (f *forecaster) computeResidual(window int) (residualKW float64) {
	for _, day := range f.analogs {
		residualKW += day.coefficient * day.deviationsKW[window]
	}
	return residualKW
}

// computeBaseResidual returns the value toward which the residual decays.
func (f *forecaster) computeBaseResidual() (residualKW float64) {
	for _, day := range f.analogs {
		residualKW += baseChangeFraction * day.coefficient * day.baseChangeKW
	}
	return residualKW
}

// combineAnalogs returns the load at the time of day of newestBin. For the spread, it shifts each analog by the
// fraction alignment of its deviation from the newest load.
func (f *forecaster) combineAnalogs(log *loadLog, newestBin int, alignment float64) (loadKW, spreadKW float64) {
	var aligned moments
	for index := range f.analogs {
		day, pastKW := &f.analogs[index], log.getLoad(newestBin-index*binsPerDay)
		loadKW += day.coefficient * pastKW
		aligned.add(pastKW+alignment*day.deviationsKW[0], day.weight)
	}
	return loadKW, aligned.getDeviation()
}
