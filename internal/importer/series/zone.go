package series

import (
	"cmp"
	"fmt"
	"path"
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

const ambiguousLabels = `eastern|central|mountain|pacific|wes?t`

var (
	// offsetPattern has a group for the sign, the hours and the minutes, in each of its two forms.
	offsetPattern = regexp.MustCompile(`(?i)(?:utc|gmt) ?(?:([-+−–]) ?(\d\d?)(?:[:.]?(\d\d))?)?|` +
		`(?:^|[(\[] ?|[a-z] )([-+−–])(\d\d?)(?::?(\d\d))?(?:$| ?[)\]])`)
	// zoneLabelPattern takes an unknown abbreviation only in brackets or after "in" or "zone:", and one of two letters
	// only after words such as "times in" or as the last word.
	zoneLabelPattern = regexp.MustCompile(
		`\b(?:Africa|America|Asia|Atlantic|Australia|Etc|Europe|Pacific|US)/[\w/+-]+|` +
			`(?i:\b(?:[ECMP][SDP]T|[CEW]ES?T|MES?Z|BST|AE[SD]T|eastern|central|mountain|pacific)\b)|` +
			`\b[ECMP]T[)\]]?$|[(\[][A-Z]{1,3}[SD]T[)\]]|[(\[](?:SGT|HKT|ART|BRT|CAT|EAT|WAT)[)\]]|` +
			`(?i:\bin|zone:) (?:[A-Z]{1,3}[SD]T|SGT|HKT|ART|BRT|CAT|EAT|WAT)\b|(?i:\btimes (?:are )?in|zone:) [ECMP]T\b`,
	)
	// windowsZonePattern matches a zone such as (UTC+01:00) Amsterdam, which states only its standard offset.
	windowsZonePattern = regexp.MustCompile(`(?i)\((?:utc|gmt)[^)]*\) \pL{3}`)
	zoneCaptionPattern = regexp.MustCompile(`(?i)\b(time ?zone|tz|times?|timestamps?|hours?)\b`)
	// isolatedZonePattern matches a caption that ends in a zone, such as "Schedule (UTC)".
	isolatedZonePattern  = regexp.MustCompile(`(?i)(^|[(\[]|\bin )(utc|gmt|[a-z]{1,3}t)[-+\d: ]*[)\]]?$`)
	offsetCaptionPattern = regexp.MustCompile(`(?i)utc|gmt|zone|\btz\b|offset|\d\d:?\d\d[)\]]?$`)
	negatedOffsetPattern = regexp.MustCompile(
		`(?i)\b(not|than|from|nicht)( in)? (utc|gmt)|\b(utc|gmt) offset (varies|changes)`,
	)
	bracketedClockPattern = regexp.MustCompile(`\(([^)]* )?\d\d?:\d\d[^)]*\)`)
	// otherWordPattern matches words that only look like the abbreviation of a zone.
	otherWordPattern = regexp.MustCompile(`\b(EAST|DST|TEST|LAST|FIRST|COST|POST|HOST|LIST|FCST|PAST|BEST)\b`)
	// knownNamePattern matches one of ambiguousLabels within the name of a company, a site or a tariff.
	knownNamePattern = regexp.MustCompile(`(?i)\b(` + ambiguousLabels + `) (power|gas|electric|energy|maine|hudson|` +
		`plant|campus|building|wing|street|hub|substation|bulb|time[- ]of[- ]use)\b|` +
		`\b(grand central|ercot west)\b|^(building|meter) \w+ \(west\)$`)
	// zoneStatementPattern matches the rest of a caption from the word before its first mention of the times.
	zoneStatementPattern = regexp.MustCompile(
		`(?i)(\w+ )?\b((times|time ?stamps?|(time ?)?zone|tz|time i[ns])\b|time *($|[^- \w])).*`)
	// properNamePattern matches one of ambiguousLabels in a capitalized name at the start of a caption.
	properNamePattern = regexp.MustCompile(`^((?:\p{Lu}\pL+ )*)(?i:` + ambiguousLabels + `) \p{Lu}\p{Ll}+`)
	// zoneContextPattern matches a word that may belong to a statement of a zone, once resolutionPattern is removed.
	zoneContextPattern = regexp.MustCompile(`(?i)time|zone|hour|clock|\b(tz|standard|std|daylight|prevailing|summer|` +
		`winter|local|coast|usa?|canada|(europe|america|australia|africa)\w*)\b`)
	resolutionPattern = regexp.MustCompile(
		`(?i)\b(time[- ](of[- ]use|series)|real[- ]time|hourly|(by|per|half|kilowatt|\d+)[- ]hours?)\b`)
	// seasonalOffsetsPattern has a group for each offset of a zone such as UTC+1/+2.
	seasonalOffsetsPattern = regexp.MustCompile(
		`(?i)(?:utc|gmt) ?([-+−–] ?\d[\d:]*)? ?(?:/|or) ?(?:utc|gmt)? ?([-+−–] ?\d[\d:]*)`)
	utcAliasReplacer    = strings.NewReplacer("UTC/GMT", "UTC", "GMT/UTC", "UTC")
	hourFractionPattern = regexp.MustCompile(`[.,](0|50?|75)\b`)
	minutesByFraction   = map[string]string{"0": ":00", "5": ":30", "50": ":30", "75": ":45"}
	// namedClockPattern matches the result of splitWords for a zone's name, once timeQualifierPattern is removed.
	namedClockPattern = regexp.MustCompile(
		`\pL time\b|\b(local|eastern|central|mountain|pacific|america|europe|australia)\b`,
	)
	timeQualifierPattern = regexp.MustCompile(`.*\b(standard|fixed|winter|universal|mean)\b.*|` +
		`^(starting|ending|trading|dispatch|aemo) time|` +
		`\b(start|end|begin|stop|from|to|date|and|interval|period|delivery|settlement|market|nem|meter|read|reading) time`)
	// minuteOffsetPattern matches a UTC offset that may be in minutes, such as -240, or -300 for -3:00.
	minuteOffsetPattern = regexp.MustCompile(`^[-+]?(60|[1-9]\d\d)$`)
	// hoursByAbbreviation has the zones for which the time zone database has only a number.
	hoursByAbbreviation = map[string]time.Duration{
		"SGT": 8, "MYT": 8, "ICT": 7, "GST": 4, "AST": 3, "TRT": 3, "BRST": -2, "BRT": -3, "ART": -3, "UYT": -3,
		"CLST": -3, "CLT": -4, "COT": -5, "PET": -5,
	}
	zoneLabelAliases = map[string]string{"MEZ": "CET", "MESZ": "CEST"}
)

func parseStatedZone(text string) statedZone {
	if !strings.Contains(text, "/") {
		text = strings.ReplaceAll(text, "_", " ")
	}
	text = hourFractionPattern.ReplaceAllStringFunc(
		text,
		func(match string) string { return minutesByFraction[match[1:]] },
	)
	text = utcAliasReplacer.Replace(text)
	if offsets := seasonalOffsetsPattern.FindString(text); offsets != "" {
		return statedZone{label: offsets}
	}
	label := strings.Trim(zoneLabelPattern.FindString(otherWordPattern.ReplaceAllString(text, "")), "()[]")
	label = label[strings.LastIndex(label, " ")+1:]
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
	heading := l.getHeading(data, l.time) + " " + l.getHeading(data, l.clock)
	if zone := parseStandardTime(heading, l.location); zone.hasOffset && !l.zone.hasOffset {
		l.zone = zone
		return
	}
	for _, column := range []int{l.time, l.clock, l.end, l.endClock} {
		if label := parseStatedZone(l.getHeading(data, column)).label; label != "" {
			l.zoneLabels = append(l.zoneLabels, label)
		}
	}
	for _, text := range []string{l.getHeading(data, l.time), l.getHeading(data, l.clock), data.Rows[0].GetCell(l.marker)} {
		isNamed := namedClockPattern.MatchString(timeQualifierPattern.ReplaceAllString(splitWords(text), ""))
		if isNamed && parseStatedZone(text).hasOffset {
			l.zoneCaption = text
		}
	}
	l.isLocal = strings.Contains(splitWords(heading), "local")
	hasMarker := hasCell(data, []int{l.marker}, func(cell string) bool { return cell != "" })
	if l.zone.hasOffset || len(l.zoneLabels) > 0 || hasMarker {
		return
	}
	if l.isLocal {
		l.readStandardTimeCaptions()
		return
	}
	if len(l.unitRow.Cells) > 0 { // The header may be a title, and the row of units the header.
		l.requireHeaderZones(data)
	}
	l.readStandardTimeCaptions()
	for _, row := range l.captions {
		if !slices.Contains(l.appliedLines, row.Line) {
			l.readCaptionZone(row)
		}
	}
}

// findZoneColumn returns the column that is named for time zones, or else one whose every cell is one, or -1.
func findZoneColumn(data table.Table) int {
	if column := findColumn(data.Header, zoneColumnPattern); column >= 0 {
		return column
	}
	isZone := memoizeLabels(func(cell string) bool {
		return (certainZonePattern.MatchString(cell) || utcWordPattern.MatchString(cell)) &&
			strings.Trim(removeZone(strings.ReplaceAll(cell, "_", "")), "/ ") == ""
	})
	for column, first := range data.Rows[0].Cells {
		if isZone(first) && !hasCell(data, []int{column}, func(cell string) bool { return !isZone(cell) }) {
			return column
		}
	}
	return -1
}

// requireHeaderZones makes checkZoneLabels verify each zone that the header names above a column without times.
func (l *layout) requireHeaderZones(data table.Table) {
	for column, name := range data.Header.Cells {
		switch cell, zone := data.Rows[0].GetCell(column), parseStatedZone(name); {
		case canParseTimestamp(cell) || clockPattern.MatchString(cell):
		case zone.hasOffset && utcWordPattern.MatchString(name):
			l.ambiguousOffsets = append(l.ambiguousOffsets, captionOffset{data.Header.Line, name, zone})
		case zone.label != "" && certainZonePattern.MatchString(name):
			l.zoneLabels = append(l.zoneLabels, zone.label)
		}
	}
}

// removeNames removes each name such as "Central Maine Power" that precedes the zone statement of caption, if any.
func removeNames(caption string) string {
	if !zoneContextPattern.MatchString(resolutionPattern.ReplaceAllString(caption, "")) {
		caption = properNamePattern.ReplaceAllString(caption, "$1")
	}
	statement := zoneStatementPattern.FindString(caption)
	return knownNamePattern.ReplaceAllString(strings.TrimSuffix(caption, statement), "") + statement
}

// mayBeMinutes reports whether the cell of a zone column may be a UTC offset in minutes.
func mayBeMinutes(cell string) bool {
	return minuteOffsetPattern.MatchString(cell) && parseInteger(cell)%15 == 0
}

// hasOffsetInAnySeason reports whether location has offset at some time in the year from date.
func hasOffsetInAnySeason(location *time.Location, date time.Time, offset time.Duration) bool {
	return slices.ContainsFunc([]int{0, 4, 8}, func(monthCount int) bool {
		return getOffset(date.AddDate(0, monthCount, 0).In(location)) == offset
	})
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

// checkZoneLabels refuses local timestamps for which the file names another zone than the location in use.
func (l layout) checkZoneLabels(data table.Table, samples []sample) error {
	if l.location == nil {
		return nil
	}
	err := cmp.Or(l.checkCaptionOffset(samples), l.checkAmbiguousOffsets(samples),
		checkOffsetColumn(data, l.location, samples[0]))
	if err != nil {
		return err
	}
	zoneColumn, isChecked := findZoneColumn(data), map[string]bool{"": true}
	for index, row := range samples {
		if row.hasOffset {
			continue
		}
		cell := data.Rows[index].GetCell(zoneColumn)
		for _, label := range slices.Concat([]string{cell}, l.zoneLabels) {
			if !isChecked[label] && !isZoneLabel(label, l.location, row.wall) {
				return fmt.Errorf("line %d: time zone %.60q is not %s; correct %s, or give a UTC offset",
					row.line, label, l.location, l.getZoneFlag())
			}
			isChecked[label] = true
		}
	}
	return nil
}

// checkCaptionOffset refuses a caption whose offset the location has only in another season, because titles such as
// "Eastern Time (GMT-05:00)" name a zone with daylight saving.
func (l layout) checkCaptionOffset(samples []sample) error {
	offset := parseStatedZone(l.zoneCaption).offset
	if l.zoneCaption == "" || offset == 0 && strings.Contains(strings.ToUpper(l.zoneCaption), "UTC") &&
		!strings.Contains(strings.ToLower(l.zoneCaption), "local") {
		return nil
	}
	for _, row := range samples {
		instant := row.wall.Add(-row.offset).In(l.location)
		if row.offset == offset && getOffset(instant) != offset && hasOffsetInAnySeason(l.location, instant, offset) {
			return fmt.Errorf(
				"line %d: %.60q may mean a fixed UTC offset or the local time of %s; remove it, and put only a "+
					"fixed offset into the heading of the times",
				row.line,
				l.zoneCaption,
				l.location,
			)
		}
	}
	return nil
}

// listZoneChoices returns the common time zones that fit the first of labels at date, or else the placeholder.
func (l layout) listZoneChoices(labels []string, date time.Time) []flagSet {
	if len(labels) == 0 {
		return listChoices(l.getZoneFlag(), zonePlaceholder)
	}
	var names []string
	label := labels[0]
	if standardAbbreviations[strings.ToLower(label)] {
		names = append(names, fmt.Sprintf("Etc/GMT%+d", -int(offsetHours[strings.ToUpper(label)])))
	}
	for _, location := range loadDaylightSavingZones() {
		if isZoneLabel(label, location, date) {
			names = append(names, location.String())
		}
	}
	return listChoices(l.getZoneFlag(), names...)
}

func (l layout) getZoneFlag() string {
	if l.fileKind == "load" {
		return "--time-zone"
	}
	return "--" + l.fileKind + "-time-zone"
}

// isZoneLabel reports whether text names location, or a zone with the same clock in some season.
func isZoneLabel(text string, location *time.Location, date time.Time) bool {
	label := cmp.Or(parseStatedZone(text).label, text)
	hasOffset := func(stated string) bool { return hasOffsetInAnySeason(location, date, parseStatedZone(stated).offset) }
	switch offsets := seasonalOffsetsPattern.FindStringSubmatch(label); {
	case offsets != nil:
		return hasOffset("UTC"+offsets[1]) && hasOffset("UTC"+offsets[2])
	case windowsZonePattern.MatchString(label):
		return hasOffset(label[:strings.Index(label, ")")])
	case mayBeMinutes(label):
		number := parseInteger(label)
		return hasOffset(fmt.Sprintf("%+05d", number)) ||
			hasOffsetInAnySeason(location, date, time.Duration(number)*time.Minute)
	}
	upper := strings.ToUpper(label)
	upper = cmp.Or(zoneLabelAliases[upper], upper)
	other, otherErr := time.LoadLocation(label)
	isSameClock := otherErr == nil && strings.Contains(label, "/")
	for _, monthCount := range []int{0, 4, 8} {
		instant := date.AddDate(0, monthCount, 0)
		name, _ := instant.In(location).Zone()
		isSameClock = isSameClock && getOffset(instant.In(other)) == getOffset(instant.In(location))
		hours, isKnown := offsetHours[upper]
		if !isKnown {
			hours, isKnown = hoursByAbbreviation[upper]
		}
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
	city := strings.ReplaceAll(path.Base(location.String()), "_", " ")
	return isSameClock || label == location.String() || strings.EqualFold(strings.TrimSuffix(label, " time"), city)
}
