package planner

import (
	"math"
	"time"
)

const (
	binMinutes = 15
	binCount   = 24 * 60 / binMinutes
)

var (
	// profileDayCount is the memory of a profile, in days of its type.
	profileDayCount = 5.0
	// deviationDayCount is the memory of the forecast error.
	deviationDayCount = 20.0
	// residualHours is the time constant with which the load returns to its profile.
	residualHours = 6.0
)

// dayTypes maps each weekday to a profile: Sunday, working day or Saturday.
var dayTypes = [...]int{0, 1, 1, 1, 1, 1, 2}

// forecaster predicts load as a daily profile plus the newest residual from it, which decays.
type forecaster struct {
	profiles [3][binCount]profileBin
	// lastLoadKW and residualKW describe the slot that started at observedAt.
	observedAt             time.Time
	lastLoadKW, residualKW float64
}

// profileBin holds moving averages for a quarter hour of the day.
type profileBin struct {
	// dayCount is the amount of data seen. A slot shorter than the bin adds a fraction.
	dayCount            float32
	meanKW, deviationKW float32
}

func (f *forecaster) addLoad(interval *Interval, step time.Duration, loadKW float64) {
	f.observedAt, f.lastLoadKW = interval.Start, loadKW
	f.residualKW = loadKW - float64(f.getBin(interval).meanKW)
	weight := min(step.Minutes()/binMinutes, 1)
	for offset := 0; offset < int(step.Minutes()); offset += binMinutes {
		bin := &f.profiles[dayTypes[interval.weekday]][(interval.minuteOfDay+offset)/binMinutes%binCount]
		bin.dayCount += float32(weight)
		bin.meanKW += float32(weight/min(float64(bin.dayCount), profileDayCount)) * (float32(loadKW) - bin.meanKW)
		bin.deviationKW += float32(weight/min(float64(bin.dayCount), deviationDayCount)) * (float32(math.Abs(f.residualKW)) - bin.deviationKW)
	}
}

// getBin returns the interval's bin. Without data it uses another day type, or else the newest load.
func (f *forecaster) getBin(interval *Interval) profileBin {
	for offset := range f.profiles {
		if bin := f.profiles[(dayTypes[interval.weekday]+offset)%len(f.profiles)][interval.minuteOfDay/binMinutes]; bin.dayCount > 0 {
			return bin
		}
	}
	return profileBin{meanKW: float32(f.lastLoadKW)}
}

// predictLoad writes each slot's expected load and its mean absolute error.
func (f *forecaster) predictLoad(calendar Calendar, loadKW, errorKW []float64) {
	persistence := math.Exp(-max(calendar.Intervals[0].Start.Sub(f.observedAt).Hours(), 0) / residualHours)
	decay := math.Exp(-calendar.Step.Hours() / residualHours)
	for index := range calendar.Intervals {
		bin := f.getBin(&calendar.Intervals[index])
		loadKW[index] = float64(bin.meanKW) + persistence*f.residualKW
		errorKW[index] = float64(bin.deviationKW) * math.Sqrt(1-persistence*persistence)
		persistence *= decay
	}
}
