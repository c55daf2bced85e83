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
	risingDayCount, fallingDayCount = 3, 4
	regressionDayCount              = 20
	// trendHours is the memory of the mean residual from which a trend is measured.
	trendHours = 3
	// transferFraction is the part of a profile's change that applies to another day type with the same load.
	transferFraction = 0.7
	// startupDayCount is the number of days for which a bin takes any higher load at once.
	startupDayCount = 3
	// startupErrorFraction, of the load, is the assumed error before any is measured.
	startupErrorFraction = 0.05

	// A residual beyond these multiples of the mean error is an outlier, such as a holiday.
	lowOutlierFactor, highOutlierFactor = -2, 4
	// The weights of the prior slopes, relative to the measured ones.
	levelPriorWeight, trendPriorWeight = 1, 2
	// minLoadRatio bounds the ratio to a working day's load, from which a slot's weight in the regressions follows.
	minLoadRatio = 0.3
	// priorHalfLifeHours is the lead at which the prior slope is one half.
	priorHalfLifeHours = 6
)

// dayTypes maps each weekday to a profile: Sunday, working day or Saturday.
var dayTypes = [...]int{0, 1, 1, 1, 1, 1, 2}

// forecaster predicts load as a daily profile, corrected by a regression on the newest hour's residual and its trend.
type forecaster struct {
	profiles [3][binCount]profileBin
	// regressions is indexed by the predicted hour of the day and the lead in hours.
	regressions [24][maxLeadHours + 1]regression
	// residuals is indexed by hour, modulo its length.
	residuals  [maxLeadHours + 1]hourResidual
	lastHour   uint64
	lastLoadKW float32
	// smoothedKW is the mean residual over trendHours.
	smoothedKW float32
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
	// trendKW is meanKW less the mean residual over trendHours.
	trendKW float32
}

// regression predicts a residual from an earlier one. It holds moving averages.
type regression struct {
	dayCount, absoluteErrorKW float32
	// trend is fitted to the error that level leaves.
	level, trend linearFit
}

// linearFit is a least-squares line through the origin.
type linearFit struct{ covariance, variance float32 }

func (l *linearFit) addPoint(x, y, weight float32) {
	l.covariance += weight * (x*y - l.covariance)
	l.variance += weight * (x*x - l.variance)
}

// getSlope returns the slope, shrunk toward prior. It approaches prior while x stays below noise.
func (l *linearFit) getSlope(prior, priorWeight, noise float32) float32 {
	weight := priorWeight*l.variance + noise*noise
	return (l.covariance + weight*prior) / (l.variance + weight)
}

// predictResidual returns the two terms of the residual leadHours after earlier.
func (r *regression) predictResidual(earlier *hourResidual, leadHours uint64, loadKW float32) (levelKW, trendKW float32) {
	prior := 1 / (1 + float32(leadHours*leadHours)/(priorHalfLifeHours*priorHalfLifeHours))
	noiseKW := max(loadKW, -loadKW, 1) / 200
	return r.level.getSlope(prior, levelPriorWeight, noiseKW) * earlier.meanKW, r.trend.getSlope(0, trendPriorWeight, 2*noiseKW) * earlier.trendKW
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
		f.updateRegressions(interval, float32(step.Hours())*f.computeWeight(interval, meanKW), residualKW)
	}
	newest := &f.residuals[interval.hour%uint64(len(f.residuals))]
	if newest.hour != interval.hour {
		*newest = hourResidual{hour: interval.hour}
	}
	newest.slotCount++
	newest.meanKW += (residualKW - newest.meanKW) / newest.slotCount
	f.smoothedKW += (residualKW - f.smoothedKW) * float32(step.Hours()) / trendHours
	newest.trendKW = newest.meanKW - f.smoothedKW

	minutes := int(step / time.Minute)
	for offset := 0; offset < minutes; offset += binMinutes {
		binIndex := (interval.minuteOfDay + offset) / binMinutes % binCount
		bin := &profile[binIndex]
		if bin.dayCount == 0 {
			bin.meanKW = meanKW
		}
		previousKW := bin.meanKW
		bin.addResidual(residualKW, min(float32(minutes)/binMinutes, 1))
		for dayType := range f.profiles {
			if other := &f.profiles[dayType][binIndex]; other != bin && bin.dayCount > startupDayCount {
				other.transferChange(previousKW, bin.meanKW)
			}
		}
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

// transferChange applies part of another day type's change, so that a weekend's profile follows the season.
func (b *profileBin) transferChange(fromKW, toKW float32) {
	if min(b.meanKW, fromKW) > 0 {
		ratio := min(b.meanKW/fromKW, fromKW/b.meanKW)
		b.meanKW += transferFraction * ratio * ratio * (toKW - fromKW)
	}
}

// addExcess takes high outliers on two consecutive days as a new level.
func (b *profileBin) addExcess(excessKW float32) {
	b.meanKW, b.excessKW = b.meanKW+max(min(excessKW, b.excessKW), 0), excessKW
}

// computeWeight returns the weight in the regressions of a slot whose profile has meanKW. It is low if the
// building is closed, because those errors do not predict a working day's.
func (f *forecaster) computeWeight(interval *Interval, meanKW float32) float32 {
	workingKW := f.profiles[dayTypes[time.Monday]][interval.minuteOfDay/binMinutes].meanKW
	if workingKW <= 0 {
		return 1
	}
	ratio := min(max(meanKW/workingKW, minLoadRatio), 1)
	return ratio * ratio * ratio * ratio
}

func (f *forecaster) updateRegressions(interval *Interval, hours, residualKW float32) {
	for _, earlier := range f.residuals {
		lead := interval.hour - earlier.hour
		if earlier.slotCount == 0 || lead > maxLeadHours {
			continue
		}
		r := &f.regressions[interval.minuteOfDay/60][lead]
		r.dayCount = min(r.dayCount+hours, regressionDayCount)
		levelKW, trendKW := r.predictResidual(&earlier, lead, f.lastLoadKW)
		weight, errorKW := hours/r.dayCount, residualKW-levelKW-trendKW
		r.absoluteErrorKW += weight * (max(errorKW, -errorKW) - r.absoluteErrorKW)
		r.level.addPoint(earlier.meanKW, residualKW, weight)
		r.trend.addPoint(earlier.trendKW, residualKW-levelKW, weight)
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
		levelKW, trendKW := r.predictResidual(&f.residuals[f.lastHour%uint64(len(f.residuals))], lead, f.lastLoadKW)
		loadKW += float64(levelKW + trendKW)
	}
	return loadKW, float64(r.absoluteErrorKW) + startupErrorFraction*math.Abs(loadKW)/float64(1+r.dayCount*r.dayCount)
}
