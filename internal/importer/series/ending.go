package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

const (
	intervalNames = `(?:hour|interval|period)s?`
	endOf         = `ends?[- ]of[- ](?:[\w-]+ ){0,3}`
	timeSubjects  = `(?:time|time ?stamp|hour|reading|value|price|data)s?`
	dateParts     = `\d|\b(jan|feb|mar(ch|\b)|apr|may|jun|jul|aug|sep|oct|nov|dec)`
)

var (
	// endMentionPattern has a group for the text after the mention.
	endMentionPattern = regexp.MustCompile(
		`\b(?:` + intervalNames + `[- ]end(?:s|ing)?|` + endOf + `(?:hour|interval)s?|` +
			timeSubjects + `\b.*\b` + endOf + `periods?)\b(.*)`,
	)
	// endingTermPattern excludes a term such as "hour ending 18", which names one interval.
	endingTermPattern = regexp.MustCompile(`\b(hour|interval)s?[- ]ending\b[ :]*([^ :\d]|$)`)
	// endingStatementPattern matches a clause that has no other subject than the times.
	endingStatementPattern = regexp.MustCompile(`(^|(^|[;:,.(-]) *((all|the|each) )?` + timeSubjects + ` )` +
		`((is|are|marks?|shows?|denotes?|indicates?|represents?|refers?|stamped|given|shown|at|as|to|the) )*` +
		`(` + intervalNames + `[- ]end|` + endOf + intervalNames + `)|[;,(-] *period[- ]ending`)
	// unknownEndingPattern matches a clause that may say in other words that the times are ends.
	unknownEndingPattern = regexp.MustCompile(
		`\b(times|time ?stamps?|time( is| marks| refers| denotes| ?=)|zeitstempel|uhrzeit|horodat\w+)([^\w;][^;]*)?` +
			`(\b(ends?|ending|ended|close|closes|finish|finishes|fin|he|eo[ip])|(\b|intervall|perioden)ende)\b|` +
			`\b(preceding|previous|prior) (((half|quarter)[- ])?hour\b|interval\b|(5|10|15|30|60)[- ]?min)|` +
			`\b(right|end)[- ](labell?ed|stamped)|\(he\)|\bhe ?0?1 ?(-|to) ?(he ?)?24\b`)
	// calendarEndPattern matches the end of a span that is longer than an interval.
	calendarEndPattern = regexp.MustCompile(`\b(day|week|month|year|(for|for the|billing) period)[- ]end\w*|` +
		`\bend of (the )?(day|week|month|year|contract|report|file)\b`)
	contradictionPattern = regexp.MustCompile(`\b(not|start\w*|begin\w*)\b`)
	// periodDatePattern tells a title such as "Period ending 31 March", which names one end and no convention.
	periodDatePattern = regexp.MustCompile(
		`\bperiod[- ]end(s|ing)?[^\w);]+((date|time|on|\w+day)\W+)*(` + dateParts + `)`,
	)
	datePartPattern     = regexp.MustCompile(dateParts)
	lengthPattern       = regexp.MustCompile(`\d+[- ]?(min|hour)|\b1[- ]+(to )?24\b`)
	meridiemCellPattern = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
)

// applyEndingCaption takes the timestamps for ends if a caption says so, and the rows state no other time. It refuses
// a caption that mentions an end with an unknown meaning.
func (l *layout) applyEndingCaption(data table.Table) error {
	_, end := cutRange(data.Rows[0].GetCell(l.time))
	_, endClock := cutRange(data.Rows[0].GetCell(l.clock))
	if l.isEnding || l.isStart || l.end >= 0 || l.endClock >= 0 || end+endClock != "" {
		return nil
	}
	var ambiguity error
	flag := "--" + l.fileKind + "-interval-ending"
	for column, cell := range data.Rows[0].Cells {
		if isTimeName(cell) && slices.Contains(listWords(cell), "ending") && !strings.ContainsAny(cell, "0123456789") {
			err := fmt.Errorf(`line %d: %.60q in column %d may mean that the times are ends of intervals; set %s if `+
				`they are, and otherwise name their column "Start"`, data.Rows[0].Line, cell, column+1, flag)
			ambiguity = choiceError{err, []flagSet{{{name: flag}}}}
		}
	}
	for _, row := range slices.Concat(l.captions, []table.Row{l.unitRow}) {
		text := joinCells(row)
		words := removeZone(splitWords(text))
		if match := endMentionPattern.FindStringSubmatch(words); match != nil {
			words = strings.TrimSuffix(words, match[1]) + lengthPattern.ReplaceAllString(match[1], "length")
		}
		mention := endMentionPattern.FindStringSubmatch(periodDatePattern.ReplaceAllString(words, ""))
		if mention == nil && !unknownEndingPattern.MatchString(calendarEndPattern.ReplaceAllString(words, "")) {
			continue
		}
		isStated := mention != nil && (endingTermPattern.MatchString(words) ||
			endingStatementPattern.MatchString(words) && !datePartPattern.MatchString(mention[1]))
		if isStated && !contradictionPattern.MatchString(words) && !levelPattern.MatchString(words) {
			l.isEnding, l.appliedLines = true, append(l.appliedLines, row.Line)
			l.notes = append(
				l.notes,
				fmt.Sprintf("the timestamps were read as interval ends, as line %d says", row.Line),
			)
			return nil
		}
		ambiguity = choiceError{
			fmt.Errorf(`line %d: %.60q may mean that the times are ends of intervals; set %s if they `+
				`are, and otherwise name their column "Start" or remove that line`, row.Line, text, flag),
			[]flagSet{{{name: flag}}},
		}
	}
	return ambiguity
}

// checkMeridiemColumn refuses a column that holds the AM or PM of a time.
func checkMeridiemColumn(data table.Table) error {
	for column, cell := range data.Rows[0].Cells {
		isOther := func(row table.Row) bool { return !meridiemCellPattern.MatchString(row.GetCell(column)) }
		hasOwnMeridiem := slices.ContainsFunc(data.Rows[0].Cells, meridiemPattern.MatchString)
		if !hasOwnMeridiem && !slices.ContainsFunc(data.Rows, isOther) {
			return fmt.Errorf("line %d: %q in column %d, %.60q, is part of the time; put it into the time's cell, or "+
				"use 24-hour times", data.Rows[0].Line, cell, column+1, data.Header.GetCell(column))
		}
	}
	return nil
}

// moveTrailingMidnights reads an end at 00:00 as 24:00 if it follows the last hour of the same date.
func moveTrailingMidnights(samples []sample) {
	for index := 1; index < len(samples); index++ {
		row, distance := &samples[index], samples[index-1].wall.Sub(samples[index].wall)
		if row.hourNumber < 0 && isMidnight(row.wall) && distance >= day-time.Hour && distance < day {
			row.wall = row.wall.Add(day)
		}
	}
}

func isMidnight(wall time.Time) bool { return wall.Equal(wall.Truncate(day)) }

// checkDeliveryDates refuses a time of day that may belong to the day after the date in its row.
func checkDeliveryDates(columns layout, samples []sample) error {
	if columns.clock < 0 || samples[0].hourNumber >= 0 {
		return nil
	}
	precedes := func(index int, wall time.Time) bool {
		return index >= 0 && index < len(samples) && samples[index].wall.Before(wall) &&
			wall.Sub(samples[index].wall) <= time.Hour
	}
	for index, row := range samples {
		isIsolatedEnd := columns.isEnding && isMidnight(row.wall) && !row.isDayEnd &&
			!precedes(index-1, row.wall) && !precedes(index+1, row.wall)
		isWrapped := index > 0 && samples[index-1].wall.Truncate(day).Equal(row.wall.Truncate(day)) &&
			samples[index-1].wall.Sub(row.wall) > day/2 && !precedes(index+1, row.wall) &&
			index > 1 && samples[index-2].wall.Before(samples[index-1].wall)
		if isIsolatedEnd || isWrapped {
			return fmt.Errorf(
				"line %d: %s may be on the day after its date; write 24:00 for the end of a day, or give "+
					`dates and times of day in one column`,
				row.line,
				row.wall.Format("15:04"),
			)
		}
	}
	return nil
}
