// Package siteimport reads a list of sites from a CSV file as a spreadsheet saves it. Errors name row and column.
package siteimport

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/client"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/importer/table"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// MaxFileSize is the largest file, in bytes.
	MaxFileSize  = 16 << 20
	maxSiteCount = 100_000
	// maxLineCount is the height of a spreadsheet, which may save its empty rows.
	maxLineCount     = 1 << 20
	maxReportedCount = 20
)

// namePattern is the rule of client.SiteSpec for site IDs and regions.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// File is a parsed list of sites.
type File struct {
	// Sites has one element for each row below the header.
	Sites []client.SiteSpec
	// Terms has one element for each site whose row states a term.
	Terms []client.TermsUpdate
	// Warnings name the columns that the import ignores.
	Warnings []string

	table           table.Table
	columns         [fieldCount]column
	numberFormat    table.NumberFormat
	isValidTimeZone map[string]bool
	// failures holds the first maxReportedCount of failureCount errors.
	failures     []error
	failureCount int
}

// ParseFile parses and validates data. The error lists up to 20 invalid cells.
func ParseFile(data []byte) (*File, error) {
	f, err := readFile(data, isHeader)
	if err != nil {
		return nil, err
	}
	if err := f.locateColumns(func(int) bool { return true }, fieldTariff); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(f.table.Titles, f.isSiteRow); index >= 0 {
		return nil, f.newTitleError(f.table.Titles[index])
	}
	f.numberFormat = f.detectNumberFormat()
	return f, f.parseRows(f.parseRow)
}

func readFile(data []byte, isHeader func(table.Row) bool) (*File, error) {
	if len(data) > MaxFileSize || max(bytes.Count(data, []byte("\n")), bytes.Count(data, []byte("\r"))) > maxLineCount {
		return nil, fmt.Errorf("the file exceeds the limit of %d MiB or of %d lines", MaxFileSize>>20, maxLineCount)
	}
	content, err := table.Read(bytes.NewReader(data), isHeader)
	return &File{table: content, isValidTimeZone: map[string]bool{}}, err
}

func (f *File) newTitleError(title table.Row) error {
	return fmt.Errorf("row %d holds a site, but is above the header in row %d; move the header to the top",
		title.Line, f.table.Header.Line)
}

// parseRows sets Sites and Warnings.
func (f *File) parseRows(parseRow func(table.Row) client.SiteSpec) error {
	rows := f.table.Rows
	if len(rows) == 0 || len(rows) > maxSiteCount {
		return fmt.Errorf("the file has %d rows below its header, expected 1 to %d", len(rows), maxSiteCount)
	}
	f.Warnings = f.listIgnoredColumns()
	linesByID := make(map[string]int, len(rows))
	for _, row := range rows {
		site := parseRow(row)
		f.checkRowLength(row)
		f.parseTerms(row, site.ID)
		if line, exists := linesByID[site.ID]; exists && site.ID != "" {
			f.addFailure(row, f.columns[fieldID], "site %.80q is also in row %d", site.ID, line)
		}
		f.Sites, linesByID[site.ID] = append(f.Sites, site), row.Line
	}
	return f.joinFailures()
}

// isSiteRow tells a site, even one with an invalid or a missing cell, from a title or a total.
func (f *File) isSiteRow(row table.Row) bool {
	getCell := func(fieldIndex int) string { return row.GetCell(f.columns[fieldIndex].index) }
	hasQuantity := strings.ContainsAny(getCell(fieldCapacity)+getCell(fieldPower), "0123456789")
	return getCell(fieldID) != "" && getCell(fieldRegion) != "" && hasQuantity
}

// CheckConflicts fails if state has one of the sites or lacks one of the tariffs, if a limit of the fleet is
// exceeded, if a group is invalid, or if a region or a group has two spellings.
func (f *File) CheckConflicts(state *fleet.State) error {
	if count := len(state.Sites) + len(f.Sites); count > fleet.MaxSiteCount {
		return fmt.Errorf("the fleet would have %d sites, and the limit is %d", count, fleet.MaxSiteCount)
	}
	regions := map[string]string{}
	for _, region := range state.Regions {
		regions[NormalizeRegion(region)] = region
	}
	regionCount, spellings := len(state.Regions), NewGroupSpellings(state)
	for index, site := range f.Sites {
		row, key := f.table.Rows[index], NormalizeRegion(site.Region)
		if _, exists := state.FindSite(site.ID); exists {
			f.addFailure(row, f.columns[fieldID], "site %q already exists or was retired", site.ID)
		}
		if name := row.GetCell(f.columns[fieldTariff].index); name != "" && state.Economics.FindTariff(name) < 0 {
			f.addFailure(row, f.columns[fieldTariff], "tariff %.80q does not exist; save it first", name)
		}
		switch similar, exists := regions[key]; {
		case !exists && regionCount < fleet.MaxRegionCount:
			regions[key], regionCount = site.Region, regionCount+1
		case !exists:
			f.addFailure(
				row,
				f.columns[fieldRegion],
				"region %q exceeds the limit of %d regions",
				site.Region,
				fleet.MaxRegionCount,
			)
		case similar != site.Region && !slices.Contains(state.Regions, site.Region):
			f.addFailure(
				row,
				f.columns[fieldRegion],
				"region %q differs from region %q only in case or trailing punctuation",
				site.Region,
				similar,
			)
		}
	}
	regionNames := append(slices.Collect(maps.Values(regions)), state.Regions...)
	for index, site := range f.Sites {
		if err := spellings.AddGroup(site.Group, site.Region, regionNames); err != nil {
			f.addFailure(f.table.Rows[index], f.columns[fieldGroup], "%v", err)
		}
	}
	return f.joinFailures()
}

// NormalizeRegion maps spellings of one region to one key. A region split by a typing error would understate the
// contingency.
func NormalizeRegion(region string) string { return strings.ToLower(strings.TrimRight(region, "._-")) }

func (f *File) parseRow(row table.Row) client.SiteSpec {
	earlierFailureCount := f.failureCount
	site := client.SiteSpec{ID: f.readName(row, fieldID), Region: f.readName(row, fieldRegion)}
	readQuantity := func(fieldIndex int, minimum float64) int64 {
		value, err := f.parseQuantity(row.GetCell(f.columns[fieldIndex].index), fieldIndex, minimum, site.Capacity)
		if err != nil {
			f.addFailure(row, f.columns[fieldIndex], "%v", err)
		}
		return value
	}
	readFloor := func(fieldIndex int) units.WattHours {
		floor := units.WattHours(readQuantity(fieldIndex, 0))
		if err := escrow.ValidateBase(site.Capacity, floor); err != nil && f.failureCount == earlierFailureCount {
			f.addFailure(row, f.columns[fieldIndex], "%v", err)
		}
		return floor
	}
	site.Capacity = units.WattHours(readQuantity(fieldCapacity, 1000))
	site.RatedPower = units.Watts(readQuantity(fieldPower, 1))
	site.MakerMinimum, site.ClientReserve = readFloor(fieldMakerMinimum), readFloor(fieldClientReserve)
	site.Group = row.GetCell(f.columns[fieldGroup].index)
	return site
}

func (f *File) checkRowLength(row table.Row) {
	for index := len(f.table.Header.Cells); index < len(row.Cells); index++ {
		if row.Cells[index] != "" {
			f.addFailure(
				row,
				column{index: index},
				"%.40q is beyond the header; put a cell that contains the delimiter in quotes",
				row.Cells[index],
			)
		}
	}
}

func (f *File) readName(row table.Row, fieldIndex int) string {
	name := row.GetCell(f.columns[fieldIndex].index)
	if !namePattern.MatchString(name) {
		f.addFailure(
			row,
			f.columns[fieldIndex],
			"%.80q is not 1 to 64 ASCII letters, digits, '.', '_' or '-' that start with a letter or digit",
			name,
		)
	}
	return name
}

func (f *File) addFailure(row table.Row, column column, format string, arguments ...any) {
	f.failureCount++
	if f.failureCount <= maxReportedCount {
		f.failures = append(
			f.failures,
			fmt.Errorf("row %d, %s: %s", row.Line, f.describeColumn(column.index), fmt.Sprintf(format, arguments...)),
		)
	}
}

func (f *File) joinFailures() error {
	err := errors.Join(f.failures...)
	if f.failureCount > maxReportedCount {
		return fmt.Errorf("%w\nand %d more errors", err, f.failureCount-maxReportedCount)
	}
	return err
}
