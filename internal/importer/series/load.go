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
	"regexp"
	"slices"
	"strings"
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
}

const importPattern = `^import(kwh?)?$`

var (
	loadColumnPatterns = []string{`^electricityfacility`, `^net(kwh?)?$`, importPattern, `kw($|[^h]|hourly)`, `kwh`, `^(real|active)power`, `load|demand|power|usage|consumption|value`}
	// loadUnits convert to kW. A pattern's first group is "h" for energy.
	loadUnits = []struct {
		pattern *regexp.Regexp
		factor  float64
	}{{regexp.MustCompile(`k ?w(h?)\b`), 1}, {regexp.MustCompile(`m ?w(h?)\b`), 1e3}, {regexp.MustCompile(`\bw(h?)([\])]|$)`), 1e-3}}
	// daylightSavingZones has one zone for each common combination of UTC offset and clock change dates.
	daylightSavingZones = strings.Fields(`America/New_York America/Chicago America/Denver America/Los_Angeles America/Anchorage
		America/Halifax Europe/Brussels Europe/London Europe/Helsinki Australia/Sydney Australia/Adelaide Pacific/Auckland`)
)

// ReadLoadFile calls ReadLoad on the file at path.
func ReadLoadFile(path string, options LoadOptions) (File, error) {
	return readFile(path, options, ReadLoad)
}

// ReadLoad reads a building's load in kW, without gaps. The input is a table with timestamps, one column
// for a whole year, or a REopt scenario in JSON.
func ReadLoad(input io.Reader, options LoadOptions) (File, error) {
	if options.Year != 0 && (options.Year < minYear || options.Year > maxYear) {
		return File{}, fmt.Errorf("year %d is not from %d to %d", options.Year, minYear, maxYear)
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
			return File{}, fmt.Errorf("a load of %g kWh cannot be scaled to %g kWh", sum*file.Step.Hours(), options.AnnualKWh)
		}
		file.scaleValues(factor)
	} else if math.Abs(sum-1) < 1e-3 {
		file.addNote("the values sum to 1 and were read as kW; if they are fractions of a year's energy, set --annual-kwh")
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
	return spreadOverYear(scenario.ElectricLoad.LoadsKW, options)
}

func readLoadTable(input io.Reader, options LoadOptions) (File, error) {
	data, columns, err := readTable(input, options.Options)
	if err != nil {
		return File{}, err
	}
	if columns.value, err = findValueColumn(data, columns, options.ValueColumn, "--load-column", loadColumnPatterns); err != nil {
		return File{}, err
	}
	read := readTimestampedLoad
	if columns.time < 0 {
		read = readLoadColumn
	}
	if options.ValueColumn == "" && columns.value == findColumn(data.Header, importPattern) {
		if columns.export = findColumn(data.Header, `^export(kwh?)?$`); columns.export >= 0 && columns.time < 0 {
			return File{}, errors.New("the file has import and export columns and no timestamps; set --load-column")
		}
	}
	file, err := read(data, columns, options)
	if err != nil {
		return File{}, err
	}
	for _, unit := range loadUnits {
		if match := unit.pattern.FindStringSubmatch(columns.describeUnit(data)); match != nil {
			if match[1] == "h" {
				unit.factor /= file.Step.Hours()
			}
			if file.scaleValues(unit.factor); unit.factor != 1 {
				file.addNote("values of %q were multiplied by %g to give kW", columns.describeUnit(data), unit.factor)
			}
			return file, nil
		}
	}
	if columns.time >= 0 && file.Step != time.Hour {
		file.addNote("the file states no unit and was read as kW; if it holds energy, add kWh to the name of column %d", columns.value+1)
	}
	return file, nil
}

func readLoadColumn(data table.Table, columns layout, options LoadOptions) (_ File, err error) {
	format, values := data.DetectNumberFormat(columns.value), make([]float64, len(data.Rows))
	for index, row := range data.Rows {
		if values[index], err = parseValue(data, row, columns.value, format); err != nil {
			return File{}, err
		}
	}
	return spreadOverYear(values, options)
}

// spreadOverYear dates values that cover a year of 24-hour days.
func spreadOverYear(values []float64, options LoadOptions) (File, error) {
	if options.Year == 0 {
		return File{}, fmt.Errorf("the file has %d values and no timestamps; set --year", len(values))
	}
	start := time.Date(options.Year, time.January, 1, 0, 0, 0, 0, time.UTC)
	yearDayCount := start.AddDate(1, 0, -1).YearDay()
	for _, dayCount := range []int{yearDayCount, 365} {
		if perHour := len(values) / (dayCount * 24); perHour > 0 && perHour*dayCount*24 == len(values) && 60%perHour == 0 {
			file := File{Series: Series{Start: start, Step: time.Hour / time.Duration(perHour), Values: values}.moveToZone(options.Location)}
			if dayCount < yearDayCount {
				file.addNote("the file has 365 days and %d is a leap year, so the load ends on 30 December", options.Year)
			}
			return file, nil
		}
	}
	return File{}, fmt.Errorf("the file has %d values and no timestamps; year %d needs %d hourly values, or a multiple such as %d",
		len(values), options.Year, yearDayCount*24, yearDayCount*96)
}

// moveToZone takes a series of wall clock times. The result omits the hour that location skips, and repeats the one it repeats.
func (s Series) moveToZone(location *time.Location) Series {
	if location == nil {
		return s
	}
	result := Series{Start: time.Date(s.Start.Year(), s.Start.Month(), s.Start.Day(), s.Start.Hour(), s.Start.Minute(), 0, 0, location), Step: s.Step}
	for getWallTime(result.End()).Before(s.End()) {
		value, _ := s.GetValue(getWallTime(result.End()))
		result.Values = append(result.Values, value)
	}
	return result
}

func readTimestampedLoad(data table.Table, columns layout, options LoadOptions) (File, error) {
	samples, err := parseSamples(data, columns, options.DateOrder, options.Year)
	if err != nil {
		return File{}, err
	}
	var file File
	isEnding := file.detectEnding(data, columns, samples)
	if file.Series, err = assembleLoad(samples, options.Location, isEnding); err != nil {
		return File{}, err
	}
	if options.Location == nil && samples[0].hasOffset && file.Start.Location() == time.UTC {
		file.addNote("the timestamps are in UTC, which was taken as the site's time zone; set --time-zone if it is not")
	}
	if options.Year != 0 {
		findIndex := func(year int) int {
			elapsed := time.Date(year, time.January, 1, 0, 0, 0, 0, file.Start.Location()).Sub(file.Start)
			return min(max(int(elapsed/file.Step), 0), len(file.Values))
		}
		from, to := findIndex(options.Year), findIndex(options.Year+1)
		if from == to {
			return File{}, fmt.Errorf("the file covers %s to %s, and no part of year %d", file.Start.Format(time.DateOnly), file.End().Format(time.DateOnly), options.Year)
		}
		if to-from < len(file.Values) {
			file.addNote("%d intervals outside year %d were omitted", len(file.Values)-(to-from), options.Year)
		}
		file.Start, file.Values = file.GetTime(from), file.Values[from:to]
	}
	return file, nil
}

// assembleLoad reads local timestamps with the clock changes of location or, if they do not fit, with none.
// Without a location it takes a zone whose clock changes fit, since a bill depends on local times only.
func assembleLoad(samples []sample, location *time.Location, isEnding bool) (Series, error) {
	if location != nil {
		result, err := assembleSeries(slices.Clone(samples), location, isEnding)
		if err != nil && !samples[0].hasOffset {
			if plain, plainErr := assembleSeries(samples, time.UTC, isEnding); plainErr == nil {
				return plain.moveToZone(location), nil
			}
		}
		return result, err
	}
	candidates := []*time.Location{time.UTC, time.FixedZone("", int(samples[0].offset.Seconds()))}
	for _, name := range daylightSavingZones {
		candidates = append(candidates, mustLoadLocation(name))
	}
	var best Series
	var firstErr error
	for _, candidate := range candidates {
		if slices.ContainsFunc(samples, func(row sample) bool {
			return row.hasOffset && getOffset(row.wall.Add(-row.offset).In(candidate)) != row.offset
		}) {
			continue
		}
		result, err := assembleSeries(slices.Clone(samples), candidate, isEnding)
		if err == nil && (best.Values == nil || result.CountGaps() < best.CountGaps()) {
			if best = result; best.CountGaps() == 0 {
				break
			}
		}
		firstErr = cmp.Or(firstErr, err)
	}
	if best.Values != nil {
		return best, nil
	}
	return Series{}, cmp.Or(firstErr, fmt.Errorf("the UTC offsets from line %d on fit no common time zone; set --time-zone", samples[0].line))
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
			return fmt.Errorf("the load has no values from %s to %s; the limit for a gap is 24 hours", f.GetTime(from).Format(time.DateTime), f.GetTime(to).Format(time.DateTime))
		}
		before, after := from-1, to
		if before < 0 {
			before = after
		} else if after == len(f.Values) {
			after = before
		}
		for index := from; index < to; index++ {
			f.Values[index] = f.Values[before] + (f.Values[after]-f.Values[before])*float64(index-from+1)/float64(to-from+1)
		}
	}
	return nil
}

func (s Series) scaleValues(factor float64) {
	for index := range s.Values {
		s.Values[index] *= factor
	}
}
