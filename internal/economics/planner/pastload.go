package planner

import (
	"fmt"
	"math"
	"time"

	"zephra.example/zephra/internal/importer/series"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MonthLayout is the time layout of the keys of PastLoad.MonthPeaks.
	MonthLayout = "2006-01"
	// WeekHours is the unit of the length of PastLoad.Hourly, and MaxPastHours its limit.
	WeekHours    = 7 * 24
	MaxPastHours = 2 * WeekHours
	// maxPastMonthCount covers the longest ratchet.
	maxPastMonthCount = 60

	week          = WeekHours * time.Hour
	meanYearHours = 365.25 * 24
)

// PastLoad is what plans use of a site's meter data from before its own telemetry.
type PastLoad struct {
	// Hourly holds the mean load of each hour of whole weeks up to End. It may be empty.
	End    time.Time
	Hourly []units.Watts
	// MonthPeaks holds the highest import of calendar months, for demand ratchets.
	MonthPeaks map[string]units.Watts
}

// SummarizeLoad reduces the part of loadKW before now to a PastLoad. loadKW has no gaps.
// Peaks are means over demandWindow, which divides an hour.
func SummarizeLoad(loadKW series.Series, now time.Time, demandWindow time.Duration) (PastLoad, error) {
	end := loadKW.End()
	if now.Before(end) {
		end = now
	}
	hourCount := min(int(end.Sub(loadKW.Start)/week)*WeekHours, MaxPastHours)
	if hourCount <= 0 {
		return PastLoad{}, fmt.Errorf("the history (%s to %s) has less than a week of load before %s",
			loadKW.Start.Format(time.DateOnly), loadKW.End().Format(time.DateOnly), now.Format(time.DateOnly))
	}
	length := time.Duration(hourCount) * time.Hour
	past := PastLoad{End: findNearestSeason(loadKW.Start.Add(length), end, now), MonthPeaks: map[string]units.Watts{}}
	for _, hourKW := range loadKW.Resample(past.End.Add(-length), time.Hour, hourCount).Values {
		past.Hourly = append(past.Hourly, units.ConvertKW(hourKW))
	}
	start := loadKW.Start.Add(-time.Duration(loadKW.Start.Minute()) * time.Minute % demandWindow)
	demandKW := loadKW.Resample(start, demandWindow, int(end.Sub(start)/demandWindow))
	for index, windowKW := range demandKW.Values {
		if localTime := demandKW.GetTime(index); getMonthNumber(now)-getMonthNumber(localTime) <= maxPastMonthCount {
			month := localTime.Format(MonthLayout)
			past.MonthPeaks[month] = max(past.MonthPeaks[month], units.ConvertKW(windowKW))
		}
	}
	return past, nil
}

// findNearestSeason returns the hour from first to last whose time of year is nearest to that of now.
// Each year of age counts as a week of distance.
func findNearestSeason(first, last, now time.Time) (nearest time.Time) {
	leastHours := math.Inf(1)
	for candidate := first; !candidate.After(last); candidate = candidate.Add(time.Hour) {
		ageHours := now.Sub(candidate).Hours()
		distanceHours := math.Abs(math.Remainder(ageHours, meanYearHours)) + ageHours/meanYearHours*WeekHours
		if distanceHours < leastHours {
			nearest, leastHours = candidate, distanceHours
		}
	}
	return nearest
}

// ListPeaksKW returns the peaks of the monthCount months before that of localTime, oldest first. An absent one is 0.
func (p PastLoad) ListPeaksKW(localTime time.Time, monthCount int) []float64 {
	peaksKW := make([]float64, monthCount)
	for index := range peaksKW {
		month := time.Date(localTime.Year(), localTime.Month()+time.Month(index-monthCount), 1, 0, 0, 0, 0, time.UTC)
		peaksKW[index] = p.MonthPeaks[month.Format(MonthLayout)].KW()
	}
	return peaksKW
}

// ImportPast adds past to a History whose first observed slot will start at localTime.
// The weeks of past repeat up to that time, so that each hour keeps its weekday.
func (h *History) ImportPast(past PastLoad, localTime time.Time) {
	if len(past.MonthPeaks) > 0 {
		nextMonth := time.Date(localTime.Year(), localTime.Month()+1, 1, 0, 0, 0, 0, time.UTC)
		h.AddEarlierPeaks(nextMonth, past.ListPeaksKW(nextMonth, maxPastMonthCount+1))
	}
	binCount := len(past.Hourly) * binsPerHour
	endBin, nextBin := getBin(past.End.In(localTime.Location())), getBin(localTime)
	for bin := nextBin - binCount; bin < nextBin; bin++ {
		index := ((bin-endBin)%binCount + binCount) % binCount / binsPerHour
		h.load.addLoad(bin, binMinutes*time.Minute, float32(past.Hourly[index].KW()))
	}
}
