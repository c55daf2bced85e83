package series

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

// ValueKind says what the energy values of a load file mean. The zero value takes it from the file.
type ValueKind string

// The kinds of values.
const (
	IntervalValues   ValueKind = "interval"   // The energy of one interval.
	CumulativeValues ValueKind = "cumulative" // The readings of a meter's register.
)

const (
	// A load falls about as often as it rises. A register falls only when it is reset, at most once a day.
	minRisesPerFall = 20
	minRiseCount    = 7
	// minRegisterRatio is the ratio of a first value to the largest rise that marks even a few rows as a register.
	minRegisterRatio = 20
	// maxIntervalRiseCount is the longest rise for which the word "interval" in a header rules out a register.
	maxIntervalRiseCount = 24
)

var registerPattern = regexp.MustCompile(
	`cumul|register|meter read|running total|lifetime|counter|totalizer|\bindex\b|hlerstand|meterstand|\b[12]\.8\.\d`)

// trend summarizes the changes of a channel's values over time.
type trend struct {
	riseCount, fallCount    int
	valueCount              int
	firstFallLine           int
	firstValue, largestRise float64
}

func (c channel) measureTrend(rowSamples []sample) (result trend) {
	indexes := slices.All(c.rows)
	if rowSamples[c.rows[0]].wall.After(rowSamples[c.rows[len(c.rows)-1]].wall) {
		indexes = slices.Backward(c.rows)
	}
	previous := math.NaN()
	for index, row := range indexes {
		value := math.Abs(c.values[index])
		switch {
		case math.IsNaN(value):
			continue
		case math.IsNaN(previous):
			result.firstValue = value
		case value > previous:
			result.riseCount++
			result.largestRise = max(result.largestRise, value-previous)
		case value < previous:
			if result.fallCount == 0 {
				result.firstFallLine = rowSamples[row].line
			}
			result.fallCount++
		}
		result.valueCount++
		previous = value
	}
	return result
}

// resembleRegisters reports whether one channel rises for long, or no channel falls and the rises are small.
func resembleRegisters(trends []trend) bool {
	var total trend
	for _, next := range trends {
		if next.riseCount >= max(minRiseCount, minRisesPerFall*next.fallCount) {
			return true
		}
		total.fallCount += next.fallCount
		total.firstValue = max(total.firstValue, next.firstValue)
		total.largestRise = max(total.largestRise, next.largestRise)
	}
	hasSmallRises := total.largestRise > 0 && total.firstValue >= minRegisterRatio*total.largestRise
	return trends[0].valueCount > 2 && total.fallCount == 0 && hasSmallRises
}

// detectRegisters reports whether the values are cumulative. It fails if they resemble a register, and neither
// kind nor the header says what they are.
func (r readings) detectRegisters(rowSamples []sample, kind ValueKind) (bool, error) {
	switch {
	case kind != "" && kind != IntervalValues && kind != CumulativeValues:
		return false, fmt.Errorf("--load-values %q is not %s or %s", kind, IntervalValues, CumulativeValues)
	case kind == CumulativeValues && r.quantity != energy:
		return false, fmt.Errorf("%s values must be energy; set --load-unit to kWh, Wh or MWh", kind)
	case kind == IntervalValues:
		return false, nil
	case r.quantity == power:
		return false, r.checkPowerTrend(rowSamples)
	}
	name := splitWords(r.channels[0].name)
	isCumulative := kind == CumulativeValues || r.quantity == energy && registerPattern.MatchString(name)
	trends := make([]trend, len(r.channels))
	for index, source := range r.channels {
		trends[index] = source.measureTrend(rowSamples)
		if isCumulative && trends[index].fallCount > 0 {
			return false, fmt.Errorf("line %d: the cumulative register %.60q decreases; split the file at a meter "+
				"reset, or set --load-values %s", trends[index].firstFallLine, source.name, IntervalValues)
		}
	}
	isStatedInterval := strings.Contains(name, "interval") && trends[0].riseCount <= maxIntervalRiseCount
	if !isCumulative && !isStatedInterval && resembleRegisters(trends) {
		return false, fmt.Errorf("the values rise like the readings of a cumulative meter register; "+
			"set --load-values to %s or %s", CumulativeValues, IntervalValues)
	}
	return isCumulative, nil
}

// checkPowerTrend fails if a column of power resembles a register. Its unit is evidence against one, so a short
// rise, such as a morning's, is accepted.
func (r readings) checkPowerTrend(rowSamples []sample) error {
	for _, source := range r.channels {
		actual := source.measureTrend(rowSamples)
		hasLongRise := actual.riseCount > max(maxIntervalRiseCount, minRisesPerFall*actual.fallCount)
		hasSmallRises := actual.riseCount >= minRiseCount && actual.firstValue >= minRegisterRatio*actual.largestRise
		hasRegisterName := actual.riseCount > 0 && registerPattern.MatchString(splitWords(source.name))
		if hasLongRise || actual.fallCount == 0 && (hasSmallRises || hasRegisterName) {
			return fmt.Errorf("the values are read as power, but rise like a cumulative meter register; "+
				"set --load-values %s with --load-unit kWh, Wh or MWh, or --load-values %s",
				CumulativeValues, IntervalValues)
		}
	}
	return nil
}

// subtractRegisters replaces register readings by the energy between each reading and the next.
// The energy of a gap is spread evenly over it.
func (f *File) subtractRegisters(isReadAtEnd bool) error {
	if err := f.interpolateGaps(); err != nil {
		return err
	}
	if len(f.Values) < 2 {
		return fmt.Errorf("the cumulative register has %d reading, expected at least 2", len(f.Values))
	}
	for index, next := range f.Values[1:] {
		f.Values[index] = next - f.Values[index]
	}
	f.Values = f.Values[:len(f.Values)-1]
	if isReadAtEnd {
		f.Start = f.GetTime(1)
	}
	f.addNote("the values are cumulative meter readings, and the load is their difference")
	return nil
}

// checkConstantStep fails if several values in a row are equally far apart, and farther than Step. Their energy
// probably belongs to longer intervals.
func (s Series) checkConstantStep() error {
	const minRepeatCount = 3
	previousIndex, previousDistance, repeatCount := 0, 0, 0
	for index, value := range s.Values {
		if math.IsNaN(value) {
			continue
		}
		distance := index - previousIndex
		if distance != previousDistance {
			repeatCount = 0
		}
		repeatCount++
		if distance > 1 && repeatCount == minRepeatCount {
			return fmt.Errorf("the interval of the energy values changes from %s to %s at %s; split the file there",
				s.Step, time.Duration(distance)*s.Step, s.GetTime(index-minRepeatCount*distance).Format(time.DateTime))
		}
		previousIndex, previousDistance = index, distance
	}
	return nil
}
