package series

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// statedZone is what a text says about the time zone. At most one of hasOffset and label is set.
type statedZone struct {
	offset    time.Duration
	hasOffset bool
	// label names a zone whose clocks may change, such as ET, GMT/BST, Eastern or Europe/London.
	label string
}

var (
	// offsetPattern has a group for the sign, the hours and the minutes, in each of its two forms.
	offsetPattern = regexp.MustCompile(`(?i)(?:utc|gmt) ?(?:([-+−–]) ?(\d\d?)(?:[:.]?(\d\d))?)?|` +
		`(?:^|[(\[] ?|[a-z] )([-+−–])(\d\d?)(?::?(\d\d))?(?:$| ?[)\]])`)
	// zoneLabelPattern takes an unknown abbreviation only in brackets, and one of two letters only as the last word.
	zoneLabelPattern = regexp.MustCompile(
		`\b(?:Africa|America|Asia|Atlantic|Australia|Etc|Europe|Pacific|US)/[\w/+-]+|` +
			`(?i:\b(?:[ECMP][SDP]T|[CEW]ES?T|MES?Z|BST|AE[SD]T|eastern|central|mountain|pacific)\b)|` +
			`\b[ECMP]T[)\]]?$|[(\[][A-Z]{1,3}[SD]T[)\]]|[(\[](?:SGT|HKT|ART|BRT|CAT|EAT|WAT)[)\]]`,
	)
	// windowsZonePattern matches a zone such as (UTC+01:00) Amsterdam, which states only its standard offset.
	windowsZonePattern = regexp.MustCompile(`(?i)\((?:utc|gmt)[^)]*\) \pL{3}`)
	zoneCaptionPattern = regexp.MustCompile(`(?i)\b(time ?zone|tz|times?|timestamps?|hours?)\b`)
	// isolatedZonePattern matches a caption that ends in a zone, such as "Schedule (UTC)".
	isolatedZonePattern   = regexp.MustCompile(`(?i)(^|[(\[]|\bin )(utc|gmt|[a-z]{1,3}t)[-+\d: ]*[)\]]?$`)
	offsetCaptionPattern  = regexp.MustCompile(`(?i)utc|gmt|zone|\btz\b|offset|\d\d:?\d\d[)\]]?$`)
	negatedOffsetPattern  = regexp.MustCompile(`(?i)\b(not|than|from|nicht)( in)? (utc|gmt)`)
	clockInTextPattern    = regexp.MustCompile(`(^|[^-+−–\d])\d\d?:\d\d`)
	bracketedClockPattern = regexp.MustCompile(`\(([^)]* )?\d\d?:\d\d[^)]*\)`)
	rowTimesPattern       = regexp.MustCompile(`(?i)^ *(all )?(times|time ?stamps|time ?zone)\b`)
	zoneLabelAliases      = map[string]string{"MEZ": "CET", "MESZ": "CEST"}
)

func parseStatedZone(text string) statedZone {
	if !strings.Contains(text, "/") {
		text = strings.ReplaceAll(text, "_", " ")
	}
	label := strings.Trim(zoneLabelPattern.FindString(text), "()[]")
	match := offsetPattern.FindStringSubmatch(text)
	if match == nil {
		return statedZone{label: label}
	}
	sign := match[1] + match[4]
	offset := time.Duration(parseInteger(match[2]+match[5]))*time.Hour +
		time.Duration(parseInteger(match[3]+match[6]))*time.Minute
	if sign != "+" {
		offset = -offset
	}
	switch {
	case windowsZonePattern.MatchString(text):
		return statedZone{label: windowsZonePattern.FindString(text)}
	case label != "" && (sign == "" || strings.Contains(text, "/")):
		return statedZone{label: label}
	default:
		return statedZone{offset: offset, hasOffset: true}
	}
}

// removeZone returns the name of a column without the time zone that it states.
func removeZone(name string) string {
	return offsetPattern.ReplaceAllString(zoneLabelPattern.ReplaceAllString(strings.ReplaceAll(name, "_", " "), ""), "")
}

// getColumnOffset returns the fixed UTC offset that the heading of column states, if any.
func (l layout) getColumnOffset(data table.Table, column int) statedZone {
	zone := parseStatedZone(l.getHeading(data, column))
	zone.label = ""
	return zone
}

// findZones sets the zone of the timestamps from the headings of the time columns, or else from a caption.
func (l *layout) findZones(data table.Table) {
	for _, column := range []int{l.time, l.clock, l.end, l.endClock} {
		if label := parseStatedZone(l.getHeading(data, column)).label; label != "" {
			l.zoneLabels = append(l.zoneLabels, label)
		}
	}
	isLocal := strings.Contains(splitWords(l.getHeading(data, l.time)+" "+l.getHeading(data, l.clock)), "local")
	if l.zone.hasOffset || len(l.zoneLabels) > 0 || l.marker >= 0 || isLocal {
		return
	}
	for _, row := range l.captions {
		text := selectZoneClause(strings.TrimSpace(strings.Join(row.Cells, " ")))
		if !zoneCaptionPattern.MatchString(text) && !isolatedZonePattern.MatchString(text) {
			continue
		}
		if zone := parseStatedZone(text); zone.hasOffset && statesOffset(text) {
			l.zone, l.zoneCaption = zone, text
			l.notes = append(l.notes, fmt.Sprintf("the time zone of line %d, %.60q, was applied", row.Line, text))
		} else if zone.label != "" {
			l.zoneLabels = append(l.zoneLabels, zone.label)
		}
	}
}

// selectZoneClause returns the part of caption that may state the zone of the rows. The zone of a time of day, such as
// that of the download, says nothing about them.
func selectZoneClause(caption string) string {
	if !clockInTextPattern.MatchString(caption) {
		return caption
	}
	for _, clause := range clauseSeparatorPattern.Split(bracketedClockPattern.ReplaceAllString(caption, ""), -1) {
		if rowTimesPattern.MatchString(clause) && !clockInTextPattern.MatchString(clause) {
			return strings.TrimSpace(clause)
		}
	}
	return ""
}

// checkOffsetColumn refuses a column named "Offset" whose first cell may be another UTC offset than that of location.
func checkOffsetColumn(data table.Table, location *time.Location, first sample) error {
	column := findColumn(data.Header, `^offset(h|hours)?$`)
	cell := data.Rows[0].GetCell(column)
	stated := parseStatedZone(cell)
	if first.hasOffset || !stated.hasOffset || getOffset(first.wall.Add(-stated.offset).In(location)) == stated.offset {
		return nil
	}
	return fmt.Errorf(`line %d: %.60q in column %d, %q, may be a UTC offset; name it "UTC offset", or remove it`,
		first.line, cell, column+1, data.Header.GetCell(column))
}

// statesOffset tells a caption with an offset from "Times are local, not UTC" and "Schedule for day +2".
func statesOffset(caption string) bool {
	return offsetCaptionPattern.MatchString(caption) && !negatedOffsetPattern.MatchString(caption)
}

// checkZoneLabels refuses local timestamps for which the file names another zone than the location in use.
func (f *File) checkZoneLabels(data table.Table, columns layout, samples []sample) error {
	if columns.location == nil {
		return nil
	}
	err := cmp.Or(columns.checkCaptionOffset(samples), checkOffsetColumn(data, columns.location, samples[0]))
	if err != nil {
		return err
	}
	zoneColumn, isChecked := findColumn(data.Header, zoneColumnPattern), map[string]bool{"": true}
	for index, row := range samples {
		if row.hasOffset {
			continue
		}
		cell := data.Rows[index].GetCell(zoneColumn)
		for _, label := range slices.Concat([]string{cell}, columns.zoneLabels) {
			if !isChecked[label] && !isZoneLabel(label, columns.location, row.wall) {
				return fmt.Errorf("line %d: time zone %.60q is not %s; correct %s, or give a UTC offset",
					row.line, label, columns.location, columns.getZoneFlag())
			}
			isChecked[label] = true
		}
	}
	for _, label := range columns.zoneLabels {
		if f.noteSeasonalLabel(label, columns.location, samples) {
			break
		}
	}
	return nil
}

// checkCaptionOffset refuses a caption whose offset the location has only in another season, because titles such as
// "Eastern Time (GMT-05:00)" name a zone with daylight saving.
func (l layout) checkCaptionOffset(samples []sample) error {
	if l.zoneCaption == "" || l.zone.offset == 0 && strings.Contains(strings.ToUpper(l.zoneCaption), "UTC") &&
		!strings.Contains(strings.ToLower(l.zoneCaption), "local") {
		return nil
	}
	for _, row := range samples {
		instant := row.wall.Add(-row.offset).In(l.location)
		hasOffsetAfter := func(monthCount int) bool { return getOffset(instant.AddDate(0, monthCount, 0)) == l.zone.offset }
		if row.offset == l.zone.offset && !hasOffsetAfter(0) && (hasOffsetAfter(4) || hasOffsetAfter(8)) {
			return fmt.Errorf(
				"line %d: %.60q may mean a fixed UTC offset or the local time of %s; remove it, and put a "+
					"fixed offset into the heading of the times",
				row.line,
				l.zoneCaption,
				l.location,
			)
		}
	}
	return nil
}

func (l layout) getZoneFlag() string {
	if l.fileKind == "load" {
		return "--time-zone"
	}
	return "--" + l.fileKind + "-time-zone"
}

// noteSeasonalLabel adds a note if label is the abbreviation of standard time, and a sample is in daylight saving time.
func (f *File) noteSeasonalLabel(label string, location *time.Location, samples []sample) bool {
	label = strings.ToUpper(label)
	isStandard := slices.Contains([]string{"EST", "CST", "MST", "PST", "AEST"}, label)
	if isStandard && slices.ContainsFunc(samples, func(row sample) bool {
		return !row.hasOffset && row.wall.In(location).IsDST()
	}) {
		f.addNote("%s was read as the local time of %s, with daylight saving", label, location)
		return true
	}
	return false
}

// isZoneLabel reports whether text names location, or a zone with the same clock in some season.
func isZoneLabel(text string, location *time.Location, date time.Time) bool {
	label := cmp.Or(parseStatedZone(text).label, text)
	upper := strings.ToUpper(label)
	upper = cmp.Or(zoneLabelAliases[upper], upper)
	other, otherErr := time.LoadLocation(label)
	isSameClock := otherErr == nil && strings.Contains(label, "/")
	for _, monthCount := range []int{0, 4, 8} {
		instant := date.AddDate(0, monthCount, 0)
		name, seconds := instant.In(location).Zone()
		isSameClock = isSameClock && getOffset(instant.In(other)) == getOffset(instant.In(location))
		if windowsZonePattern.MatchString(label) {
			stated := parseStatedZone(label[:strings.Index(label, ")")])
			if stated.offset == time.Duration(seconds)*time.Second {
				return true
			}
		}
		hours, isKnown := offsetHours[upper]
		if isNumeric := strings.ContainsAny(
			name,
			"+-",
		); isNumeric && isKnown &&
			hours*time.Hour == getOffset(instant.In(location)) {
			return true // A zone such as Etc/GMT+5 has no abbreviation.
		}
		region := strings.TrimPrefix(name, "A")[:1] // Australia's names start with its initial.
		isRegion := slices.Contains([]string{"EASTERN", "CENTRAL", "MOUNTAIN", "PACIFIC"}, upper) && upper[:1] == region
		if isRegion || slices.Contains([]string{name, name[:1] + "T", name[:1] + "PT", "LOCAL"}, upper) {
			return true
		}
	}
	return isSameClock || label == location.String()
}
