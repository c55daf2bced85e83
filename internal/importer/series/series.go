// Package series holds values at regular intervals, and reads them from load and price files.
package series

import (
	"math"
	"time"
	_ "time/tzdata" // Hosts without a time zone database must read the same local times.
)

// Series is one value for each interval of length Step from Start. NaN marks an interval without a value.
// The location of Start is the time zone of the series.
type Series struct {
	Start  time.Time
	Step   time.Duration
	Values []float64
}

// GetTime returns the start of the interval at index.
func (s Series) GetTime(index int) time.Time { return s.Start.Add(time.Duration(index) * s.Step) }

// End returns the end of the last interval.
func (s Series) End() time.Time { return s.GetTime(len(s.Values)) }

// GetValue returns the value of the interval that contains instant, and whether there is one.
func (s Series) GetValue(instant time.Time) (float64, bool) {
	if instant.Before(s.Start) || !instant.Before(s.End()) {
		return math.NaN(), false
	}
	value := s.Values[instant.Sub(s.Start)/s.Step]
	return value, !math.IsNaN(value)
}

// Resample returns count intervals of length step from start. Each is the time-weighted mean of the
// values that overlap it, or NaN if none does.
func (s Series) Resample(start time.Time, step time.Duration, count int) Series {
	result := Series{Start: start, Step: step, Values: make([]float64, count)}
	offset, length := start.Sub(s.Start), time.Duration(len(s.Values))*s.Step
	for index := range result.Values {
		mean, covered := math.NaN(), time.Duration(0)
		from := min(offset, length) + time.Duration(index)*step
		for position, end := max(from, 0), min(from+step, length); position < end; {
			overlap := min(end-position, s.Step-position%s.Step)
			if value := s.Values[position/s.Step]; !math.IsNaN(value) {
				if covered == 0 {
					mean = value
				}
				covered += overlap
				mean += (value - mean) * float64(overlap) / float64(covered)
			}
			position += overlap
		}
		result.Values[index] = mean
	}
	return result
}

// CountGaps returns the number of intervals without a value.
func (s Series) CountGaps() int {
	gapCount := 0
	for _, value := range s.Values {
		if math.IsNaN(value) {
			gapCount++
		}
	}
	return gapCount
}
