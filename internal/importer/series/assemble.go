package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// maxIntervalCount bounds a series from a file: about 19 years at 5 minutes.
const maxIntervalCount = 2_000_000

// File is the content of a load or price file.
type File struct {
	Series
	// Notes state what the reader assumed or repaired. Show them to the user.
	Notes []string
	// Summary states how prices were read. Show it to the user before saving them.
	Summary []string
	// IsZoneUnknown marks a load in local times, for which neither the file nor the options state a time zone.
	IsZoneUnknown bool
}

func (f *File) addNote(format string, values ...any) {
	f.Notes = append(f.Notes, fmt.Sprintf(format, values...))
}

func readFile[Options any](path string, options Options, read func(io.Reader, Options) (File, error)) (File, error) {
	input, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	defer input.Close()
	file, err := read(input, options)
	if err != nil {
		return File{}, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func compareLengths(a, b sample) int { return cmp.Compare(a.length, b.length) }

// findStep returns the longest divisor of an hour that fits all stated starts and lengths. If a row states no
// length, it returns the most frequent distance between timestamps.
func findStep(samples []sample) (step time.Duration, _ error) {
	if slices.MinFunc(samples, compareLengths).length > 0 {
		step = time.Hour
		for _, row := range samples {
			step = findCommonDivisor(findCommonDivisor(step, row.length), row.wall.Sub(samples[0].wall).Abs())
		}
	} else {
		sorted := slices.SortedFunc(slices.Values(samples), compareWallTimes)
		counts := map[time.Duration]int{}
		for index, row := range sorted[1:] {
			if distance := row.wall.Sub(sorted[index].wall); distance > 0 {
				counts[distance]++
				if counts[distance] > counts[step] || counts[distance] == counts[step] && distance < step {
					step = distance
				}
			}
		}
	}
	if step <= 0 || time.Hour%step != 0 {
		return 0, fmt.Errorf("line %d: the interval between timestamps is %s, which does not divide an hour; "+
			`state the end of each row in a column named "end"`, samples[0].line, step)
	}
	return step, nil
}

func findCommonDivisor(a, b time.Duration) time.Duration {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// detectEnding reports whether timestamps mark the ends of intervals: the header says so, a day ends
// at 24:00, or whole days run from one interval after midnight to midnight.
func (f *File) detectEnding(data table.Table, columns layout, samples []sample) bool {
	if columns.isEnding || samples[0].length == 0 && slices.ContainsFunc(data.Rows, func(row table.Row) bool {
		return strings.Contains(row.GetCell(columns.time)+" "+row.GetCell(columns.clock), " 24:00")
	}) {
		return true
	}
	first, last := slices.MinFunc(samples, compareWallTimes).wall, slices.MaxFunc(samples, compareWallTimes).wall
	isStart := samples[0].length != 0 || columns.isStart
	step, _ := findStep(samples)
	if isStart || first.Sub(first.Truncate(day)) != step || !last.Equal(last.Truncate(day)) {
		return false
	}
	f.addNote("the timestamps run from %s to midnight, and were read as interval ends", first.Format("15:04"))
	return true
}

// findStarts returns the instants at which the interval of row may start, oldest first.
func findStarts(row sample, location *time.Location, shift time.Duration) []time.Time {
	if row.hasOffset {
		return []time.Time{row.wall.Add(-row.offset - shift)}
	}
	// An interval that ends at a clock change may be labelled with the time before or after the change.
	starts := findInstants(row.wall.Add(-shift), location)
	for _, end := range findInstants(row.wall, location) {
		starts = append(starts, end.Add(-shift))
	}
	slices.SortFunc(starts, time.Time.Compare)
	starts = slices.CompactFunc(starts, time.Time.Equal)
	if row.isRepeat && len(starts) > 0 {
		return starts[len(starts)-1:]
	}
	return starts
}

// measureIntervals applies any hour numbers to samples. It returns their step, and the time by which each
// timestamp follows the start of its interval.
func measureIntervals(samples []sample, location *time.Location, isEnding bool) (step, shift time.Duration, err error) {
	if slices.ContainsFunc(samples, func(row sample) bool { return row.hourNumber >= 0 }) {
		if err := applyHourNumbers(samples, location); err != nil {
			return 0, 0, err
		}
		isEnding = false
	}
	step, err = findStep(samples)
	if isEnding {
		shift = step
	}
	return step, shift, err
}

// assembleSeries orders samples in time.
func assembleSeries(samples []sample, location *time.Location, isEnding bool) (Series, error) {
	step, shift, err := measureIntervals(samples, location, isEnding)
	if err != nil {
		return Series{}, err
	}
	byStart, err := assignStarts(samples, location, shift)
	if err != nil {
		return Series{}, err
	}
	return fillSeries(byStart, step, location)
}

// assignStarts returns samples by the Unix time of their start. Of two rows with the same local time, the first in the
// file's own direction is the earlier one.
func assignStarts(samples []sample, location *time.Location, shift time.Duration) (map[int64]*sample, error) {
	if samples[0].wall.After(samples[len(samples)-1].wall) {
		slices.Reverse(samples)
	}
	byStart := make(map[int64]*sample, len(samples))
	for index, row := range samples {
		starts := findStarts(row, location, shift)
		if len(starts) == 0 && !math.IsNaN(row.value) {
			return nil, newSkippedTimeError(row.line, row.wall, location)
		}
		isUnassigned := func(start time.Time) bool { return byStart[start.Unix()] == nil }
		hasSameValue := func(start time.Time) bool { return byStart[start.Unix()].value == row.value }
		if free := slices.IndexFunc(starts, isUnassigned); free >= 0 {
			byStart[starts[free].Unix()] = &samples[index]
		} else if !math.IsNaN(row.value) && !slices.ContainsFunc(starts, hasSameValue) {
			return nil, fmt.Errorf("lines %d and %d have different values for %s in time zone %s",
				byStart[starts[0].Unix()].line, row.line, row.wall.Format(time.DateTime), location)
		}
	}
	return byStart, nil
}

func newSkippedTimeError(line int, wall time.Time, location *time.Location) error {
	return fmt.Errorf("line %d: %s does not exist in time zone %s; for timestamps without daylight saving, "+
		"set a fixed zone such as Etc/GMT+5", line, wall.Format(time.DateTime), location)
}

// fillSeries takes samples by the Unix time of their start.
func fillSeries(byStart map[int64]*sample, step time.Duration, location *time.Location) (Series, error) {
	result := Series{Step: step}
	for _, seconds := range slices.Sorted(maps.Keys(byStart)) {
		row, start := byStart[seconds], time.Unix(seconds, 0).In(location)
		if result.Start.IsZero() {
			result.Start = start
		}
		gap := start.Sub(result.End())
		if gap < 0 || gap%step != 0 || row.length%step != 0 {
			return Series{}, fmt.Errorf(
				"line %d: the interval from %s is not aligned with the file's %s intervals",
				row.line,
				start.Format(time.RFC3339),
				step,
			)
		}
		if start.Add(row.length).Sub(result.Start)/step >= maxIntervalCount {
			return Series{}, fmt.Errorf(
				"line %d: the file spans more than %d intervals of %s",
				row.line,
				maxIntervalCount,
				step,
			)
		}
		result.Values = append(result.Values, slices.Repeat([]float64{math.NaN()}, int(gap/step))...)
		result.Values = append(result.Values, slices.Repeat([]float64{row.value}, int(max(row.length/step, 1)))...)
	}
	if result.CountGaps() == len(result.Values) {
		return Series{}, errors.New("no row has a value")
	}
	return result, nil
}

// mustLoadLocation takes a constant name, which the embedded time zone database has.
func mustLoadLocation(name string) *time.Location {
	location, err := time.LoadLocation(name)
	if err != nil {
		panic(err)
	}
	return location
}
