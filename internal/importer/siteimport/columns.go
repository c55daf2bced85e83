package siteimport

import (
	"fmt"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

// Indexes of fields.
const (
	fieldID = iota
	fieldRegion
	fieldCapacity
	fieldPower
	fieldMakerMinimum
	fieldClientReserve
	fieldTariff // This field and those after it are optional.
	fieldTimeZone
	fieldImportLimit
	fieldExportLimit
	fieldEfficiency
	fieldWear
	fieldGroup
	fieldCount
)

const unitPercent = "percent"

var (
	energyFactors = map[string]float64{"wh": 1, "kwh": 1e3, "mwh": 1e6}
	powerFactors  = map[string]float64{"w": 1, "kw": 1e3, "mw": 1e6}
	// floorFactors has a fraction of the site's capacity for unitPercent.
	floorFactors    = map[string]float64{"wh": 1, "kwh": 1e3, "mwh": 1e6, unitPercent: 0.01}
	percentReplacer = strings.NewReplacer("%", unitPercent, "pct", unitPercent)
)

// field is a property of a site. Its column's header is one of names, and then optionally a unit.
type field struct {
	example string
	names   []string
	// factors converts each unit to watts or watt-hours. It is nil for text.
	factors map[string]float64
}

var fields = [fieldCount]field{
	fieldID:            {"site_id", []string{"siteid", "site", "id"}, nil},
	fieldRegion:        {"region", []string{"region"}, nil},
	fieldCapacity:      {"capacity_kwh", []string{"capacity"}, energyFactors},
	fieldPower:         {"rated_power_kw", []string{"ratedpower", "power"}, powerFactors},
	fieldMakerMinimum:  {"maker_minimum_kwh", []string{"makerminimum", "makersminimum"}, floorFactors},
	fieldClientReserve: {"client_reserve_percent", []string{"clientreserve", "backupreserve"}, floorFactors},
	fieldTariff:        {"tariff", []string{"tariff", "tariffname"}, nil},
	fieldTimeZone:      {"time_zone", []string{"timezone", "tz"}, nil},
	fieldImportLimit:   {"import_limit_kw", []string{"importlimit"}, powerFactors},
	fieldExportLimit:   {"export_limit_kw", []string{"exportlimit"}, powerFactors},
	fieldEfficiency:    {"efficiency", []string{"efficiency"}, map[string]float64{"": 1, unitPercent: 0.01}},
	fieldWear:          {"wear_per_kwh", []string{"wearperkwh", "wearcostperkwh"}, map[string]float64{"": 1}},
	fieldGroup:         {"group", []string{"group", "grouppath"}, nil},
}

// column is the position of a field in one file, and the unit of its cells that have none.
type column struct {
	index int
	unit  string
}

func normalizeLabel(text string) string {
	return table.NormalizeName(percentReplacer.Replace(strings.ToLower(text)))
}

func (f field) findColumns(header table.Row) (columns []column) {
	for index, cell := range header.Cells {
		label := normalizeLabel(cell)
		for _, name := range f.names {
			if unit, hasName := strings.CutPrefix(label, name); hasName && (unit == "" || f.factors[unit] != 0) {
				columns = append(columns, column{index: index, unit: unit})
			}
		}
	}
	return columns
}

// isHeader requires several fields, because a title row may name one.
func isHeader(row table.Row) bool {
	isAbsent := func(f field) bool { return len(f.findColumns(row)) == 0 }
	return len(slices.DeleteFunc(slices.Clone(fields[:fieldTariff]), isAbsent)) >= fieldTariff/2
}

// locateColumns finds the fields for which isUsed is true. The first requiredCount fields must exist.
func (f *File) locateColumns(isUsed func(index int) bool, requiredCount int) error {
	header := f.table.Header
	if header.Cells == nil {
		var examples []string
		for _, field := range fields[:fieldTariff] {
			examples = append(examples, field.example)
		}
		return fmt.Errorf("the file has no header row such as %s", strings.Join(examples, ","))
	}
	for index, field := range fields {
		columns := field.findColumns(header)
		if !isUsed(index) || len(columns) == 0 && index >= requiredCount {
			columns = []column{{index: -1}}
		}
		if len(columns) == 0 {
			return fmt.Errorf("row %d: the header has no column such as %s", header.Line, field.example)
		}
		if len(columns) > 1 {
			return fmt.Errorf("row %d: %s and %s hold the same field; remove or rename one",
				header.Line, f.describeColumn(columns[0].index), f.describeColumn(columns[1].index))
		}
		f.columns[index] = columns[0]
	}
	return nil
}

// listIgnoredColumns returns a warning for each column that holds no field and is not empty.
func (f *File) listIgnoredColumns() (warnings []string) {
	isIgnored := make([]bool, len(f.table.Header.Cells))
	for _, row := range append([]table.Row{f.table.Header}, f.table.Rows...) {
		for index, cell := range row.Cells[:min(len(row.Cells), len(isIgnored))] {
			isIgnored[index] = isIgnored[index] || cell != ""
		}
	}
	for index := range isIgnored {
		if isIgnored[index] && !slices.ContainsFunc(f.columns[:], func(c column) bool { return c.index == index }) {
			warnings = append(warnings, f.describeColumn(index)+" is ignored")
		}
	}
	return warnings
}

// describeColumn returns a column's letters, as in a spreadsheet, and its header.
func (f *File) describeColumn(index int) string {
	letters := ""
	for number := index; number >= 0; number = number/26 - 1 {
		letters = string(rune('A'+number%26)) + letters
	}
	if label := f.table.Header.GetCell(index); label != "" {
		return fmt.Sprintf("column %s (%.40q)", letters, label)
	}
	return "column " + letters
}
