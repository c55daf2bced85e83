package planner

import (
	"math"
	"time"
)

// journal/load-forecast.md has the effect of each constant.
const (
	binMinutes = 15
	binCount   = 24 * 60 / binMinutes
	// maxLeadHours is the longest time over which a residual corrects the forecast.
	maxLeadHours = 12

	// The memories of the moving averages, in days. A profile follows a rising load faster than a falling one.
	risingDayCount, fallingDayCount = 4, 5
	regressionDayCount              = 12
	// startupDayCount is the number of days for which a bin takes any higher load at once.
	startupDayCount = 3
	// startupErrorFraction, of the load, is the assumed error before any is measured.
	startupErrorFraction = 0.05

	// A residual beyond these multiples of the mean error is an outlier, such as a holiday.
	lowOutlierFactor, highOutlierFactor = -2, 4
	// priorWeight is the weight of the prior slope, relative to the measured one.
	priorWeight = 2
	// priorHalfLifeHours is the lead at which the prior slope is one half.
	priorHalfLifeHours = 6
)

// dayTypes maps each weekday to a profile: Sunday, working day or Saturday.
var dayTypes = [...]int{0, 1, 1, 1, 1, 1, 2}

// forecaster predicts load as a daily profile, corrected by a regression on the newest hour's residual.
type forecaster struct {
	profiles [3][binCount]profileBin
	// regressions is indexed by the predicted hour of the day and the lead in hours.
	regressions [24][maxLeadHours + 1]regression
	// residuals is indexed by hour, modulo its length.
	residuals  [maxLeadHours + 1]hourResidual
	lastHour   uint64
	lastLoadKW float32
}

// profileBin holds a quarter hour of a profile.
type profileBin struct {
	// dayCount is the amount of data seen. A slot shorter than the bin adds a fraction.
	dayCount, meanKW float32
	// excessKW is the part of the previous day's residual that was rejected as an outlier.
	excessKW float32
}

// hourResidual is the mean difference between load and profile in the observed slots of an hour.
type hourResidual struct {
	hour              uint64
	slotCount, meanKW float32
}

// regression predicts a residual from an earlier one. It holds moving averages.
type regression struct {
	dayCount, covariance, variance, absoluteErrorKW float32
}

// getSlope returns the least-squares slope, shrunk toward a prior that decays with the lead.
func (r *regression) getSlope(leadHours uint64, loadKW float32) float32 {
	prior := 1 / (1 + float32(leadHours*leadHours)/(priorHalfLifeHours*priorHalfLifeHours))
	noiseKW := max(loadKW, -loadKW, 1) / 200
	weight := priorWeight*r.variance + noiseKW*noiseKW
	return (r.covariance + weight*prior) / (r.variance + weight)
}

func (f *forecaster) addLoad(interval *Interval, step time.Duration, loadKW float32) {
	f.lastHour, f.lastLoadKW = interval.hour, loadKW
	profile, meanKW := &f.profiles[dayTypes[interval.weekday]], f.getProfileLoad(interval)
	residualKW, dayCount := loadKW-meanKW, profile[interval.minuteOfDay/binMinutes].dayCount
	if dayCount > startupDayCount {
		errorKW := f.regressions[interval.minuteOfDay/60][maxLeadHours].absoluteErrorKW + max(meanKW, -meanKW, 1)/100
		residualKW = min(max(residualKW, lowOutlierFactor*errorKW), highOutlierFactor*errorKW)
	}
	if dayCount >= 2 {
		f.updateRegressions(interval, float32(step.Hours()), residualKW)
	}
	newest := &f.residuals[interval.hour%uint64(len(f.residuals))]
	if newest.hour != interval.hour {
		*newest = hourResidual{hour: interval.hour}
	}
	newest.slotCount++
	newest.meanKW += (residualKW - newest.meanKW) / newest.slotCount

	minutes := int(step / time.Minute)
	for offset := 0; offset < minutes; offset += binMinutes {
		bin := &profile[(interval.minuteOfDay+offset)/binMinutes%binCount]
		if bin.dayCount == 0 {
			bin.meanKW = meanKW
		}
		bin.addResidual(residualKW, min(float32(minutes)/binMinutes, 1))
		if interval.minuteOfDay%binMinutes+minutes >= binMinutes {
			bin.addExcess(loadKW - meanKW - residualKW)
		}
	}
}

func (b *profileBin) addResidual(residualKW, dayFraction float32) {
	b.dayCount += dayFraction
	switch {
	case residualKW < 0:
		b.meanKW += residualKW * dayFraction / min(b.dayCount, fallingDayCount)
	case b.dayCount > startupDayCount:
		b.meanKW += residualKW * dayFraction / risingDayCount
	default:
		b.meanKW += residualKW
	}
}

// addExcess takes high outliers on two consecutive days as a new level.
func (b *profileBin) addExcess(excessKW float32) {
	b.meanKW, b.excessKW = b.meanKW+max(min(excessKW, b.excessKW), 0), excessKW
}

func (f *forecaster) updateRegressions(interval *Interval, hours, residualKW float32) {
	for _, earlier := range f.residuals {
		lead := interval.hour - earlier.hour
		if earlier.slotCount == 0 || lead > maxLeadHours {
			continue
		}
		r := &f.regressions[interval.minuteOfDay/60][lead]
		r.dayCount = min(r.dayCount+hours, regressionDayCount)
		weight, errorKW := hours/r.dayCount, residualKW-r.getSlope(lead, f.lastLoadKW)*earlier.meanKW
		r.absoluteErrorKW += weight * (max(errorKW, -errorKW) - r.absoluteErrorKW)
		r.covariance += weight * (earlier.meanKW*residualKW - r.covariance)
		r.variance += weight * (earlier.meanKW*earlier.meanKW - r.variance)
	}
}

// getProfileLoad returns the mean of the interval's bin. Without data it uses another day type, or else the newest load.
func (f *forecaster) getProfileLoad(interval *Interval) float32 {
	for offset := range f.profiles {
		if bin := f.profiles[(dayTypes[interval.weekday]+offset)%len(f.profiles)][interval.minuteOfDay/binMinutes]; bin.dayCount > 0 {
			return bin.meanKW
		}
	}
	return f.lastLoadKW
}

// predictLoad returns the interval's expected load and its mean absolute error.
func (f *forecaster) predictLoad(interval *Interval) (loadKW, errorKW float64) {
	lead := interval.hour - min(f.lastHour, interval.hour)
	r := &f.regressions[interval.minuteOfDay/60][min(lead, maxLeadHours)]
	loadKW = float64(f.getProfileLoad(interval))
	if lead <= maxLeadHours {
		loadKW += float64(r.getSlope(lead, f.lastLoadKW) * f.residuals[f.lastHour%uint64(len(f.residuals))].meanKW)
	}
	return loadKW, float64(r.absoluteErrorKW) + startupErrorFraction*math.Abs(loadKW)/float64(1+r.dayCount*r.dayCount)
}
