package siteimport

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/importer/table"
)

// The limits of client.TermsUpdate.
const (
	minEfficiency = 0.5
	maxWearPerKWh = 1000
)

// parseTerms appends the terms of row to Terms, unless all of its cells for terms are empty.
func (f *File) parseTerms(row table.Row, siteID string) {
	terms := client.TermsUpdate{
		SiteIDs:     []string{siteID},
		Tariff:      readOptional(f, row, fieldTariff, func(cell string, _ int) (string, error) { return cell, nil }),
		TimeZone:    readOptional(f, row, fieldTimeZone, f.parseTimeZone),
		ImportLimit: readOptional(f, row, fieldImportLimit, f.parseLimit),
		ExportLimit: readOptional(f, row, fieldExportLimit, f.parseLimit),
		Efficiency:  readOptional(f, row, fieldEfficiency, f.newRangeParser(minEfficiency, 1)),
		WearPerKWh:  readOptional(f, row, fieldWear, f.newRangeParser(0, maxWearPerKWh)),
	}
	if terms.Tariff != nil && terms.TimeZone == nil {
		f.addFailure(row, f.columns[fieldTariff], "a site with a tariff needs a value in a column time_zone")
	}
	if slices.ContainsFunc(f.columns[fieldTariff:], func(c column) bool { return row.GetCell(c.index) != "" }) {
		f.Terms = append(f.Terms, terms)
	}
}

// readOptional returns nil for an empty or absent cell.
func readOptional[Value any](f *File, row table.Row, fieldIndex int, parse func(string, int) (Value, error)) *Value {
	cell := row.GetCell(f.columns[fieldIndex].index)
	if cell == "" {
		return nil
	}
	value, err := parse(cell, fieldIndex)
	if err != nil {
		f.addFailure(row, f.columns[fieldIndex], "%v", err)
	}
	return &value
}

func (f *File) parseTimeZone(cell string, _ int) (string, error) {
	if !f.isValidTimeZone[cell] {
		// "Local" would differ between nodes.
		if _, err := time.LoadLocation(cell); err != nil || cell == "Local" {
			return "", fmt.Errorf("%.80q is not an IANA time zone such as America/Chicago", cell)
		}
		f.isValidTimeZone[cell] = true
	}
	return cell, nil
}

func (f *File) parseLimit(cell string, fieldIndex int) (client.Watts, error) {
	if strings.EqualFold(cell, "none") {
		return client.NoLimit, nil
	}
	power, err := f.parseQuantity(cell, fieldIndex, 0, 0)
	return client.Watts(power), err
}

func (f *File) newRangeParser(minimum, maximum float64) func(string, int) (float64, error) {
	return func(cell string, fieldIndex int) (float64, error) {
		value, cellUnit, err := f.parseNumber(cell)
		if err != nil {
			return 0, err
		}
		factor := fields[fieldIndex].factors[cmp.Or(cellUnit, f.columns[fieldIndex].unit)]
		value /= 1 / factor // 95 / 100 is 0.95, and 95 * 0.01 is not.
		if factor == 0 || value < minimum || value > maximum {
			return 0, fmt.Errorf("%.40q is not a number from %g to %g", cell, minimum, maximum)
		}
		return value, nil
	}
}
