package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"zephra.example/zephra/internal/importer/table"
)

const (
	monthWords = `(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`
	// eventNames are events in the life of a file, whose zone is not that of its rows. "Export" alone may be energy.
	eventNames = `\b(?:(?:export|download|creat|generat|updat|print|extract|issu|publish|modifi|sav|submitt)ed|sent|` +
		`(?:export|download|creation|update|print|run|extract(?:ion)?) (?:date|time(?:stamp)?))\b`
	// zoneSuffix matches a zone and its UTC offset after a date or a time of day.
	zoneSuffix = `[ ,;(\[]*(?:(?:utc|gmt|(?:` + ambiguousLabels + `)(?: \w+)? time|` +
		`(?-i:[A-Z]{1,3}T|MES?Z|[A-Z]\w+/[\w/]+))\b` +
		`(?: ?\(?(?:utc|gmt)? ?[-+−–] ?\d\d?(?:[:.]?\d\d)?\b)?|[-+−–]\d\d:\d\d)[)\]]*`
	eventFiller = `(?:\W|on|at|date|time|stamp)*`
	dateAndTime = `(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?(?:` + monthWords + `\.? )?` +
		`\d(?:[-\d/.:, ]|t\d|st|nd|rd|th|at|[ap]m|` + monthWords + `)*?`
)

var (
	// eventTimePattern matches the date of an event such as the export, with the zone before or after it.
	eventTimePattern = regexp.MustCompile(`(?i)` + eventNames + eventFiller +
		`(?:` + dateAndTime + zoneSuffix + `|` + zoneSuffix + `[ :]*\d+[-/.:]\d[-\d/.: ]*)`)
	// zonedClockPattern matches a time of day with its zone.
	zonedClockPattern = regexp.MustCompile(`(?i)(^|[^-+−–\d])\d\d?:\d\d(?::[\d.]+)?(?: ?[ap]m| uhr)?` + zoneSuffix)
	// attachedZonePattern matches the end of a text in which a zone directly follows a time of day.
	attachedZonePattern = regexp.MustCompile(`(?i)\d:\d\d(?:\.\d+)?(?: ?[ap]m| uhr)? ?[(\[]?[-+a-z][^,;]*$`)
	// eventClausePattern matches a text whose last clause names an event that is not a row.
	eventClausePattern = regexp.MustCompile(
		`(?i)(` + eventNames + `|\b(as (of|at)|closure|deadline|erstellt|stand)\b)[^;]*(; *\S+)?$`)
	// captionEndPattern matches the text after a zone if that is at most an author.
	captionEndPattern = regexp.MustCompile(`(?i)^\W*(by( [^ ,;]+){1,3})?$`)
	// deliveryClockPattern matches a time of day or a range that may be that of the rows.
	deliveryClockPattern = regexp.MustCompile(`(?i)\b(deliver|start|begin|period|interval|first)[^;]*\d:\d\d|` +
		`\d:\d\d(:\d\d)? ?([ap]m)? ?( -|–|to|until) .*\d:\d\d|[ (]\d\d?:\d\d[-–]\d\d?:\d\d ?[(a-z]|` +
		`\d[-/.]\d+[-/.]\d+ ?[-–] ?\d+[-/.]\d+[-/.]\d`)
	// trailingSubjectPattern matches the text after a zone that may qualify the rows, as in "UTC timestamps".
	trailingSubjectPattern = regexp.MustCompile(`(?i)^ *(for )?(all )?(times|time ?stamps|hours)\b( *$| *[^ \pL])`)
	// otherSubjectPattern matches a clause whose zone may be that of a date, an event or a computer.
	otherSubjectPattern = regexp.MustCompile(
		`(?i)\d[-/.]\d+[-/.]\d|\d{8}|\d[-. ]*` + monthWords + `\b|\b` + monthWords +
			`\.? \d|(^|[^-+−–\d])\d\d?:\d\d|` + eventNames + `[ (\[]*(zone|time\b|in\b|utc|gmt)|` +
			`\b(server|system|browser|user|ahead|behind|plus|minus)\b|` +
			`(^|\b(are|is|in) |: )local\b.*\b(utc|gmt)\b[^-+−–]*$`,
	)
	// rowSubjectPattern matches a date that is that of the rows.
	rowSubjectPattern = regexp.MustCompile(
		`(?i)(\bfor|\b(delivery|trading|operating) (date|day):?) ([-\d/. ]|` + monthWords + `)+`,
	)
	// trailingEventPattern matches an event after a statement about the rows.
	trailingEventPattern = regexp.MustCompile(`(?i)[ (]+` + eventNames + `.*`)
	// rowStatementPattern has a group for a statement about the rows' times that follows other text.
	rowStatementPattern = regexp.MustCompile(
		`(?i)(?:^|[;,|(]|\. | - |\d ) *((?:all )?(?:times|time ?stamps|time ?zone)\b[^;]*)`)
	// offsetFieldPattern has a group for the value of a caption such as "UTC offset (hours): +1".
	offsetFieldPattern = regexp.MustCompile(
		`(?i)\b(?:utc|gmt|(?:time ?)?zone|tz) offset(?: \((?:h|hours)\))?[ :=]*([-+−–](?:\d\d?(?::\d\d)?|\d{4}))$`)
	// zoneNamePattern has a group for a text that the caption calls a time zone, in each of its forms.
	zoneNamePattern = regexp.MustCompile(`(?i:\btime ?zone(?: is|:| =) |^time ?zone )([^;,]+)|` +
		`(?i:\b(?:times|time ?stamps|hours) (?:\w+ )?(?:are|in) )((?:\p{Lu}\pL+ )+)[Tt]ime\b|` +
		`((?i:(?:utc|gmt) offset)\D*\d.*)`)
	localZonePattern = regexp.MustCompile(`(?i)\b(local|site|meter|standard|daylight|prevailing|market|nem)\b|^\W*$`)
	// certainZonePattern matches a zone that cannot be a word or a name.
	certainZonePattern = regexp.MustCompile(
		`\b([ECMP][SD]T|[CE]ES?T|MES?Z|BST|AE[SD]T)\b|\b(?i:in|zone:) [A-Z]{2,3}T\b|` +
			`\b(Africa|America|Asia|Australia|Europe)/`,
	)
	utcWordPattern  = regexp.MustCompile(`(?i)\b(utc|gmt)(\b|\d)`)
	zoneNameAliases = strings.NewReplacer("Coordinated Universal Time", "UTC", "Greenwich Mean Time", "GMT")
)

// readCaptionZone applies the UTC offset of a caption that is certainly about the rows, and ignores the zone of an event
// such as the export. Any other zone must agree with the location, which checkZoneLabels verifies.
func (l *layout) readCaptionZone(row table.Row) {
	caption := joinCells(row)
	text := offsetFieldPattern.ReplaceAllString(zoneNameAliases.Replace(caption), "time zone UTC$1")
	text = removeNames(removeEventTimes(text, row.Cells))
	if match := rowStatementPattern.FindStringSubmatch(text); match != nil && otherSubjectPattern.MatchString(text) {
		statement := trailingEventPattern.ReplaceAllString(bracketedClockPattern.ReplaceAllString(match[1], ""), "")
		if parseStatedZone(statement) != (statedZone{}) {
			text = statement
		}
	}
	isNegated := negatedOffsetPattern.MatchString(text)
	text = strings.TrimSpace(negatedOffsetPattern.ReplaceAllString(text, ""))
	zone, name := parseStatedZone(text), findZoneName(text)
	namesTimes := zoneCaptionPattern.MatchString(text) || isolatedZonePattern.MatchString(text)
	hasOffset := zone.hasOffset &&
		(utcWordPattern.MatchString(text) || namesTimes && offsetCaptionPattern.MatchString(text))
	isAboutRows := namesTimes && !isNegated &&
		!otherSubjectPattern.MatchString(rowSubjectPattern.ReplaceAllString(text, "rows "))
	switch {
	case name != "":
		l.zoneLabels = append(l.zoneLabels, name)
	case hasOffset && isAboutRows:
		l.zoneCaption = text
		l.applyCaptionZone(row, zone)
	case hasOffset:
		l.ambiguousOffsets = append(l.ambiguousOffsets, captionOffset{row.Line, caption, zone})
	case zone.label != "" && (certainZonePattern.MatchString(text) || utcWordPattern.MatchString(text) ||
		zonedClockPattern.MatchString(text) || eventTimePattern.MatchString(text) ||
		namesTimes):
		l.zoneLabels = append(l.zoneLabels, zone.label)
	}
}

func (l *layout) applyCaptionZone(row table.Row, zone statedZone) {
	l.zone, l.appliedLines = zone, append(l.appliedLines, row.Line)
	l.notes = append(l.notes, fmt.Sprintf("the time zone of line %d, %.60q, was applied", row.Line, joinCells(row)))
}

// removeEventTimes removes from caption each date or time of day whose zone says nothing about the rows: it is
// certainly that of an event, or the rest of caption states a zone. cells are the parts of caption.
func removeEventTimes(caption string, cells []string) string {
	const maxEventCount = 8 // Each event rescans the caption.
	for _, pattern := range []*regexp.Regexp{eventTimePattern, zonedClockPattern} {
		for _, span := range slices.Backward(pattern.FindAllStringIndex(caption, maxEventCount)) {
			prefix, suffix := caption[:span[1]], caption[span[1]:]
			remainder := caption[:span[0]] + ";" + suffix
			if !trailingSubjectPattern.MatchString(suffix) && !deliveryClockPattern.MatchString(prefix) &&
				(isEventZone(prefix, suffix, cells) || parseStatedZone(removeNames(remainder)) != statedZone{}) {
				caption = remainder
			}
		}
	}
	return strings.Trim(caption, "; ")
}

// isEventZone reports whether the zone at the end of prefix is certainly that of an event. It must end the caption,
// whose rest is suffix, or else directly follow a time of day and end its clause or one of cells.
func isEventZone(prefix, suffix string, cells []string) bool {
	clock := attachedZonePattern.FindString(prefix)
	endsClause := strings.IndexAny(suffix, ",;|") == 0 || strings.HasPrefix(suffix, ". ") ||
		strings.HasPrefix(suffix, " - ") ||
		slices.ContainsFunc(cells, func(cell string) bool { return strings.HasSuffix(cell, clock) })
	return eventClausePattern.MatchString(prefix) &&
		(captionEndPattern.MatchString(suffix) || clock != "" && endsClause)
}

// findZoneName returns the text that caption calls a time zone, if parseStatedZone cannot read it.
func findZoneName(caption string) string {
	match := zoneNamePattern.FindStringSubmatch(caption)
	switch {
	case match == nil:
		return ""
	case match[3] != "":
		return match[3]
	case parseStatedZone(caption) != statedZone{} || localZonePattern.MatchString(match[1]+match[2]):
		return ""
	default:
		return strings.TrimSpace(match[1] + match[2])
	}
}

// captionOffset is a caption with a UTC offset that may or may not be that of the rows.
type captionOffset struct {
	line int
	text string
	zone statedZone
}

// checkAmbiguousOffsets refuses a local timestamp whose instant depends on whether a caption's offset applies to it.
func (l layout) checkAmbiguousOffsets(samples []sample) error {
	for _, caption := range l.ambiguousOffsets {
		if slices.ContainsFunc(samples, func(row sample) bool {
			return !row.hasOffset && getOffset(row.wall.Add(-caption.zone.offset).In(l.location)) != caption.zone.offset
		}) {
			return fmt.Errorf("line %d: the time zone in %.60q is not %s; remove that line, correct %s, or put the "+
				"UTC offset into the heading of the times", caption.line, caption.text, l.location, l.getZoneFlag())
		}
	}
	return nil
}
