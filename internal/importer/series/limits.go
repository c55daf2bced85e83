package series

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// maxLimitKW keeps a limit within the range of integer watts.
const maxLimitKW = 1e9

// limitDirections describes the columns of a limit file: that of the discharge, and then that of the charge.
var limitDirections = [2]struct {
	name    string
	pattern *regexp.Regexp
}{{"discharge", salePattern}, {"charge", purchasePattern}}

// limitHeadingWords are those that the heading of a limit may have beside its direction.
var limitHeadingWords = newWordSet(connectiveWords, wattWords, `limit limits
	limitation max maximum cap capacity allowed allowance permitted permissible power active ac envelope doe
	dynamic operating flexible firm to from grid battery batteries bess storage site fleet feeder total net value
	p pmax rate rating rated real constraint constraints constrained threshold ceiling bound upper restriction lim level
	contracted contract contractual agreed approved authorized authorised assigned allocated allocation allowable
	available connection network transformer substation group region plant system inverter ess poi pcc dno dso utility
	fixed static scheduled interval hourly aggregate combined sum output input flow headroom
	grenze leistung maximale limite limiet puissance potencia vermogen`)

// LimitOptions say how to read a limit file.
type LimitOptions struct {
	Options
	// Columns holds the names or numbers of the columns for the discharge and the charge. If both are empty, the
	// headings select them.
	Columns [2]string
	// MinDuration is the least length of a row.
	MinDuration time.Duration
}

// Limits is the content of a limit file.
type Limits struct {
	// Rows holds the discharge limits and then the charge limits, or nil for a direction without a column. Both have the
	// same times, which ascend and do not overlap.
	Rows [2][]Sale
	// Scopes is that of a Schedule.
	Scopes []string
	// Group is the one of Scopes that a column "group" holds, or "".
	Group string
	// Notes state what the reader assumed. Show them to the user.
	Notes []string
}

// ReadLimits reads the steps of a power limit from a CSV. As in a schedule, a file with two possible meanings is an
// error, and the messages name the flags of a schedule.
func ReadLimits(input io.Reader, options LimitOptions) (limits Limits, _ error) {
	data, columns, err := readTimedTable(input, options.Options, "schedule")
	if err != nil {
		return limits, err
	}
	columns.isExact, columns.duration = true, findColumn(data.Header, durationPattern)
	samples, err := parseZonedSamples(data, columns, options.Options)
	if err != nil {
		return limits, err
	}
	valueColumns, err := findLimitColumns(data, columns, options.Columns)
	if err := cmp.Or(
		err,
		checkScheduleColumns(data, columns, samples, limitScopeColumnPattern),
		parseDurations(data, columns, samples),
	); err != nil {
		return limits, err
	}
	limits.Scopes, limits.Notes = listScopes(data, limitScopeColumnPattern), columns.notes
	limits.Group = cmp.Or(listScopes(data, `^group$`)...)
	for direction, column := range valueColumns {
		if column < 0 {
			limits.Notes = append(limits.Notes, "the file has no "+limitDirections[direction].name+" limit")
			continue
		}
		var file File
		if limits.Rows[direction], err = file.readLimitColumn(data, columns, column, samples, options); err != nil {
			return Limits{}, err
		}
		file.addNote("the %s limit is column %.60q, and starts with %.10g kW", limitDirections[direction].name,
			data.Header.GetCell(column), limits.Rows[direction][0].PowerKW)
		for _, note := range file.Notes {
			if !slices.Contains(limits.Notes, note) {
				limits.Notes = append(limits.Notes, note)
			}
		}
	}
	return limits, nil
}

// findLimitColumns returns the column of each direction, or -1.
func findLimitColumns(data table.Table, columns layout, names [2]string) (found [2]int, err error) {
	const advice = "set --schedule-discharge-column or --schedule-charge-column"
	found = [2]int{-1, -1}
	if names != [2]string{} {
		for direction, name := range names {
			if name != "" && err == nil {
				found[direction], err = requireColumn(data, name)
			}
		}
		return found, err
	}
	numericColumns := columns.findNumericColumns(data)
	for column := range countColumns(data) {
		heading := columns.getHeading(data, column)
		words := otherMeaningPattern.ReplaceAllString(splitWords(heading), "")
		isDischarge, isCharge := salePattern.MatchString(words), purchasePattern.MatchString(words)
		direction := 0
		if isCharge {
			direction = 1
		}
		switch {
		case column == columns.duration || columns.isTimeColumn(column) || moneyPattern.MatchString(words):
		// A column with a unit is a limit even without numbers. It would otherwise leave its direction unlimited.
		case parseLoadUnit(heading) == unit{} && (!isDischarge && !isCharge || !slices.Contains(numericColumns, column)):
		case isDischarge == isCharge:
			return found, fmt.Errorf("column %.60q does not name one direction; %s", heading, advice)
		case !limitHeadingWords.containsAll(listWords(limitDirections[direction].pattern.ReplaceAllString(words, ""))):
			return found, fmt.Errorf("column %.60q has an unknown word; if it is a limit, %s", heading, advice)
		case found[direction] >= 0:
			return found, fmt.Errorf("columns %.60q and %.60q may both be the %s limit; %s",
				data.Header.GetCell(found[direction]), heading, limitDirections[direction].name, advice)
		default:
			found[direction] = column
		}
	}
	if found == [2]int{-1, -1} {
		err = errors.New(`no column of numbers has a name such as "discharge kW" or "import kW"; ` + advice)
	}
	return found, err
}

func (f *File) readLimitColumn(
	data table.Table, columns layout, column int, samples []sample, options LimitOptions,
) ([]Sale, error) {
	heading := data.Header.GetCell(column)
	multiplier := findMultiplier(data, columns, []int{column})
	if multiplier != "" && options.Unit == "" {
		return nil, fmt.Errorf("%.60q may state a multiplier; apply it to the values and remove it", multiplier)
	}
	values, stated, err := parseAmounts(data, columns, column, options.Options)
	if err != nil {
		return nil, err
	}
	if stated.quantity == energy {
		return nil, fmt.Errorf("column %.60q holds energy, expected a power in kW or MW", heading)
	}
	withoutUnit := options.Options
	withoutUnit.Unit = ""
	statedValues, _, unitErr := parseAmounts(data, columns, column, withoutUnit)
	isSame := func(a, b float64) bool { return cmp.Compare(a, b) == 0 } // It also holds for two empty cells.
	if unitErr == nil && multiplier == "" && !slices.EqualFunc(values, statedValues, isSame) {
		return nil, fmt.Errorf("column %.60q states another unit than %.16q; state each column's unit in its heading, "+
			"and omit --schedule-unit", heading, options.Unit)
	}
	// Unlike a sale of zero, a limit of zero has an effect.
	if err := checkStatuses(data, column, slices.Repeat([]sample{{value: 1}}, len(samples)), "in force"); err != nil {
		return nil, err
	}
	samples = slices.Clone(samples)
	for index, value := range values {
		if math.IsNaN(value) || value < 0 || value > maxLimitKW {
			return nil, fmt.Errorf("line %d: column %.60q has %.60q, expected a power without a sign",
				samples[index].line, heading, data.Rows[index].GetCell(column))
		}
		samples[index].value = value
	}
	rows, err := f.resolveSales(samples, cmp.Or(columns.location, time.UTC), columns.isEnding)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if length := row.End.Sub(row.Start); length < options.MinDuration {
			return nil, fmt.Errorf("line %d lasts %s, expected at least %s", row.line, length, options.MinDuration)
		}
	}
	gapLength, err := sortIntervals(rows)
	if gapLength > 0 {
		f.addNote("the default applies in gaps of %s in total", gapLength)
	}
	return rows, err
}
