package series

import (
	"fmt"
	"math"
)

// MissingImports says what an interval with an export and no import means. The zero value refuses such a file.
type MissingImports string

// The meanings of a missing import.
const (
	MissingAsZero MissingImports = "zero" // The meter omits an import of zero.
	MissingAsGap  MissingImports = "gap"  // The reading was lost.
)

// meterInterval holds the sums of one interval's channels.
type meterInterval struct {
	sample
	imported, exported float64
	valueCount         int
	hasImport          bool
}

// addValue skips an empty cell, such as that of a time-of-use register that is not in use.
func (m *meterInterval) addValue(value float64, isExport bool) {
	switch {
	case math.IsNaN(value):
		return
	case isExport:
		m.exported += math.Abs(value)
	default:
		m.imported += value
		m.hasImport = true
	}
	m.valueCount++
}

// netChannels returns imports less exports for each interval. rowSamples has the time of each row of the table.
func (r readings) netChannels(rowSamples []sample, isCumulative bool, missing MissingImports) ([]sample, error) {
	if missing != "" && missing != MissingAsZero && missing != MissingAsGap {
		return nil, fmt.Errorf("--missing-imports %q is not %s or %s", missing, MissingAsZero, MissingAsGap)
	}
	intervals := r.sumChannels(rowSamples)
	samples := make([]sample, len(intervals))
	for index, interval := range intervals {
		hasOnlyExport := !interval.hasImport && interval.exported > 0
		switch {
		case isCumulative && interval.valueCount < len(r.channels):
			interval.value = math.NaN()
		case interval.hasImport || hasOnlyExport && missing == MissingAsZero:
			interval.value = interval.imported - interval.exported
		case hasOnlyExport && missing == "":
			return nil, fmt.Errorf("the interval of line %d has an export and no import; "+
				"set --missing-imports to %s or %s", interval.line, MissingAsZero, MissingAsGap)
		default:
			interval.value = math.NaN()
		}
		samples[index] = interval.sample
	}
	return samples, nil
}

type intervalKey struct {
	start      int64
	hourNumber int
	isRepeat   bool
}

func (s sample) getIntervalKey() intervalKey {
	return intervalKey{s.wall.Add(-s.offset).Unix(), s.hourNumber, s.isRepeat}
}

func (r readings) sumChannels(rowSamples []sample) []meterInterval {
	intervals, indexesByKey := make([]meterInterval, 0, len(rowSamples)), map[intervalKey][]int{}
	for _, source := range r.channels {
		// A local time occurs twice when the clock changes, so the channels are matched by occurrence.
		occurrenceCounts := map[intervalKey]int{}
		for index, value := range source.values {
			row := rowSamples[source.rows[index]]
			key := row.getIntervalKey()
			occurrence := occurrenceCounts[key]
			occurrenceCounts[key]++
			if occurrence == len(indexesByKey[key]) {
				indexesByKey[key] = append(indexesByKey[key], len(intervals))
				intervals = append(intervals, meterInterval{sample: row})
			}
			intervals[indexesByKey[key][occurrence]].addValue(value, source.isExport)
		}
	}
	return intervals
}
