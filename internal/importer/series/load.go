package series

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// LoadOptions override what ReadLoad infers from a file.
type LoadOptions struct {
	Options
	// Year dates a file that states no year, and selects that year from a file that does.
	Year int
	// AnnualKWh, unless zero, scales the load to this total.
	AnnualKWh float64
	// ExportColumn is subtracted from ValueColumn.
	ExportColumn   string
	ValueKind      ValueKind
	MissingImports MissingImports
	// Multiplier, unless zero, is a factor of every value of a table.
	Multiplier float64
	// MissingValue is the number that marks a missing value, or "none".
	MissingValue string
	// Meter selects the rows of one meter from a file that has several.
	Meter string
	// Clock says how to read local timestamps that ignore the clock changes of Location.
	Clock Clock
}

// ReadLoadFile calls ReadLoad on the file at path.
func ReadLoadFile(path string, options LoadOptions) (File, error) {
	return readFile(path, options, ReadLoad)
}

// ReadLoad reads a building's load in kW, without gaps. The input is a table with timestamps, one column
// for a whole year, a NEM12 file, or a REopt scenario in JSON.
func ReadLoad(input io.Reader, options LoadOptions) (File, error) {
	return readOrListFlags(input, options, readLoad)
}

func readLoad(input io.Reader, options LoadOptions) (File, error) {
	if options.Year != 0 && (options.Year < minYear || options.Year > maxYear) {
		return File{}, fmt.Errorf("year %d is not from %d to %d", options.Year, minYear, maxYear)
	}
	if !slices.Contains([]Clock{"", StandardClock, LocalClock}, options.Clock) {
		return File{}, fmt.Errorf("--load-clock is %q, expected %s or %s", options.Clock, StandardClock, LocalClock)
	}
	buffered, read := bufio.NewReader(input), readLoadTable
	if prefix, _ := buffered.Peek(64); bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("{")) {
		read = readLoadJSON
	}
	file, err := read(buffered, options)
	if err != nil {
		return File{}, err
	}
	if err := file.interpolateGaps(); err != nil {
		return File{}, err
	}
	sum := 0.0
	for _, value := range file.Values {
		sum += value
	}
	if options.AnnualKWh != 0 {
		factor := options.AnnualKWh / (sum * file.Step.Hours())
		if !(factor > 0) || math.IsInf(factor, 0) {
			return File{}, fmt.Errorf(
				"a load of %g kWh cannot be scaled to %g kWh",
				sum*file.Step.Hours(),
				options.AnnualKWh,
			)
		}
		file.scaleValues(factor)
	} else if math.Abs(sum-1) < 1e-3 && options.Unit == "" && file.End().Sub(file.Start) >= 365*day {
		return File{}, errors.New("the values sum to 1, like fractions of a year's energy; " +
			"set --annual-kwh, or --load-unit if they are not")
	}
	return file, nil
}

func readLoadJSON(input io.Reader, options LoadOptions) (File, error) {
	var scenario struct {
		ElectricLoad struct {
			LoadsKW []float64 `json:"loads_kw"`
			Year    int
		}
	}
	if err := json.NewDecoder(io.LimitReader(input, table.MaxSize)).Decode(&scenario); err != nil {
		return File{}, fmt.Errorf("reading ElectricLoad.loads_kw: %w", err)
	}
	options.Year = cmp.Or(options.Year, scenario.ElectricLoad.Year)
	if err := removeSentinels(scenario.ElectricLoad.LoadsKW, options.MissingValue); err != nil {
		return File{}, err
	}
	return spreadOverYear(scenario.ElectricLoad.LoadsKW, options)
}

func readLoadTable(input io.Reader, options LoadOptions) (File, error) {
	data, err := table.Read(input, nil)
	if err != nil {
		return File{}, err
	}
	read := readLoadRows
	if isNEM12(data) {
		read = readNEM12
	}
	file, err := read(data, options)
	if err == nil && options.Year != 0 {
		err = file.selectYear(options.Year)
	}
	return file, err
}

func readLoadRows(data table.Table, options LoadOptions) (File, error) {
	columns, err := findLayout(&data, options.Options, "load")
	if err != nil {
		return File{}, err
	}
	if columns.time < 0 {
		return readLoadColumn(data, columns, options)
	}
	return readTimestampedLoad(data, columns, options)
}

func readLoadColumn(data table.Table, columns layout, options LoadOptions) (File, error) {
	var notes File
	parsed, err := notes.parseReadings(data, columns, options)
	if err != nil {
		return File{}, err
	}
	isCumulative := options.ValueKind == CumulativeValues ||
		options.ValueKind == "" && registerPattern.MatchString(splitWords(parsed.channels[0].name))
	if isCumulative {
		return File{}, errors.New(
			"cumulative meter readings need timestamps; for other values set --load-values interval")
	}
	if len(parsed.channels) > 1 {
		return File{}, errors.New("the file has import and export columns and no timestamps; set --load-column")
	}
	file, err := spreadOverYear(parsed.channels[0].values, options)
	if err == nil {
		_, err = parsed.detectRegisters(make([]sample, len(data.Rows)), options.ValueKind)
	}
	if parsed.quantity == energy {
		file.scaleValues(1 / file.Step.Hours())
	}
	file.Notes = append(notes.Notes, file.Notes...)
	return file, err
}

// spreadOverYear dates values that cover a year of 24-hour days.
func spreadOverYear(values []float64, options LoadOptions) (File, error) {
	if options.Year == 0 {
		return File{}, fmt.Errorf("the file has %d values and no timestamps; set --year", len(values))
	}
	start := time.Date(options.Year, time.January, 1, 0, 0, 0, 0, time.UTC)
	yearDayCount := start.AddDate(1, 0, -1).YearDay()
	for _, dayCount := range []int{yearDayCount, 365} {
		perHour := len(values) / (dayCount * 24)
		if perHour > 0 && perHour*dayCount*24 == len(values) && 60%perHour == 0 {
			plain := Series{Start: start, Step: time.Hour / time.Duration(perHour), Values: values}
			file := File{Series: plain.moveToZone(options.Location), IsZoneUnknown: options.Location == nil}
			if options.Clock == StandardClock && options.Location != nil {
				file.Series = plain.moveToStandardTime(options.Location)
			}
			if dayCount < yearDayCount {
				file.addNote(
					"the file has 365 days and %d is a leap year, so the load ends on 30 December",
					options.Year,
				)
			}
			return file, nil
		}
	}
	return File{}, fmt.Errorf(
		"the file has %d values and no timestamps; year %d needs %d hourly values, or a multiple such as %d",
		len(values),
		options.Year,
		yearDayCount*24,
		yearDayCount*96,
	)
}

func readTimestampedLoad(data table.Table, columns layout, options LoadOptions) (File, error) {
	rowSamples, err := parseCheckedSamples(data, columns, options.DateOrder, options.Year)
	if err == nil && columns.location != nil && options.Clock == "" {
		err = columns.checkStandardLabels(rowSamples)
	}
	if err != nil {
		return File{}, err
	}
	step, err := findStep(rowSamples)
	if err != nil {
		return File{}, err
	}
	if shortest := slices.MinFunc(rowSamples, compareLengths); shortest.length > step {
		return File{}, fmt.Errorf("line %d: the shortest interval is %s; a load's intervals must be multiples of it, "+
			"and it must divide an hour", shortest.line, shortest.length)
	}
	columns.step = step
	file := File{Notes: slices.Clone(columns.notes)}
	parsed, err := file.parseReadings(data, columns, options)
	if err != nil {
		return File{}, err
	}
	if column := parsed.findMeterColumn(data, rowSamples, options.Meter); column >= 0 {
		data.Rows, err = selectMeterRows(data, column, options.Meter)
		if err != nil {
			return File{}, err
		}
		options.Meter = ""
		return readTimestampedLoad(data, columns, options)
	}
	if options.Meter != "" {
		return File{}, fmt.Errorf("--load-meter is %q, but no column identifies a meter", options.Meter)
	}
	isCumulative, err := parsed.detectRegisters(rowSamples, options.ValueKind)
	if err != nil {
		return File{}, err
	}
	samples, err := parsed.netChannels(rowSamples, isCumulative, options.MissingImports)
	if err != nil {
		return File{}, err
	}
	isIntervalEnergy, statesLengths := parsed.quantity == energy && !isCumulative, samples[0].length != 0
	for index, row := range samples {
		if isIntervalEnergy && row.length > step {
			samples[index].value *= float64(step) / float64(row.length) // The row fills several intervals.
		}
	}
	isEnding := file.detectEnding(data, columns, samples)
	file.Series, err = file.assembleLoad(samples, options, isEnding)
	if err == nil && isCumulative {
		err = file.subtractRegisters(isEnding || statesLengths)
	}
	if err == nil && isIntervalEnergy && !statesLengths {
		err = file.checkConstantStep()
	}
	if err != nil {
		return File{}, err
	}
	if parsed.quantity == energy {
		file.scaleValues(1 / file.Step.Hours())
	}
	if options.Location == nil && samples[0].hasOffset && file.Start.Location() == time.UTC {
		file.addNote("the timestamps are in UTC, which was taken as the site's time zone; set --time-zone if it is not")
	}
	return file, nil
}

func (f *File) selectYear(year int) error {
	findIndex := func(year int) int {
		elapsed := time.Date(year, time.January, 1, 0, 0, 0, 0, f.Start.Location()).Sub(f.Start)
		return min(max(int(elapsed/f.Step), 0), len(f.Values))
	}
	from, to := findIndex(year), findIndex(year+1)
	if from == to {
		return fmt.Errorf("the file covers %s to %s, and no part of year %d",
			f.Start.Format(time.DateOnly), f.End().Format(time.DateOnly), year)
	}
	if to-from < len(f.Values) {
		f.addNote("%d intervals outside year %d were omitted", len(f.Values)-(to-from), year)
	}
	f.Start, f.Values = f.GetTime(from), f.Values[from:to]
	return nil
}

// interpolateGaps fills gaps of at most a day linearly.
func (f *File) interpolateGaps() error {
	if gapCount := f.CountGaps(); gapCount > 0 {
		f.addNote("%d of %d intervals have no load and were interpolated", gapCount, len(f.Values))
	}
	for from := 0; from < len(f.Values); from++ {
		to := from
		for to < len(f.Values) && math.IsNaN(f.Values[to]) {
			to++
		}
		if to == from {
			continue
		}
		if time.Duration(to-from)*f.Step > day {
			return fmt.Errorf(
				"the load has no values from %s to %s; the limit for a gap is 24 hours",
				f.GetTime(from).Format(time.DateTime),
				f.GetTime(to).Format(time.DateTime),
			)
		}
		before, after := from-1, to
		if before < 0 {
			before = after
		} else if after == len(f.Values) {
			after = before
		}
		for index := from; index < to; index++ {
			change := f.Values[after] - f.Values[before]
			f.Values[index] = f.Values[before] + change*float64(index-from+1)/float64(to-from+1)
		}
	}
	return nil
}

func (s Series) scaleValues(factor float64) {
	for index := range s.Values {
		s.Values[index] *= factor
	}
}
