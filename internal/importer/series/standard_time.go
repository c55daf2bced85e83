package series

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	// standardTimePattern has a group for the two words before the term.
	standardTimePattern = regexp.MustCompile(`((?:\pL+ ){0,2})(?:standard|std\.?) time\b`)
	// standardHours has the UTC offset of each region's standard time.
	standardHours = map[string]float64{
		"eastern": -5, "central": -6, "mountain": -7, "pacific": -8, "atlantic": -4, "alaska": -9, "hawaii": -10,
		"australian eastern": 10, "australian central": 9.5, "australian western": 8,
		"western european": 0, "central european": 1, "eastern european": 2,
	}
	localStandardWords    = newWordSet(`local site meter in is are use uses all zone time times start end ending`)
	daylightWords         = newWordSet(`daylight dst summer prevailing edt cdt mdt pdt aedt`)
	negationWords         = newWordSet(`no not never without ignores ignored ignoring`)
	standardAbbreviations = newWordSet(`est cst mst pst aest`)
)

// parseStandardTime returns the fixed offset that a term such as "Eastern Standard Time" in text states. Without a
// region, the term is about location, which may be nil.
func parseStandardTime(text string, location *time.Location) statedZone {
	match, words := standardTimePattern.FindStringSubmatch(splitWords(text)), listWords(text)
	if match == nil || daylightWords.containsAny(words) != negationWords.containsAny(words) {
		return statedZone{}
	}
	prefix := append([]string{"in"}, strings.Fields(match[1])...)
	region := prefix[len(prefix)-1]
	names := []string{strings.TrimSpace(match[1]), region}
	if strings.HasPrefix(location.String(), "Australia/") {
		names = []string{"australian " + region}
	}
	for _, name := range names {
		if hours, isKnown := standardHours[name]; isKnown {
			return statedZone{offset: time.Duration(hours * float64(time.Hour)), hasOffset: true}
		}
	}
	if location == nil || !localStandardWords[region] || parseStatedZone(text) != (statedZone{}) {
		return statedZone{}
	}
	return statedZone{offset: getStandardOffset(location, time.Now().Year()), hasOffset: true}
}

// readStandardTimeCaptions applies the standard time that a caption states for the rows, and not for an event.
func (l *layout) readStandardTimeCaptions() {
	for _, row := range l.captions {
		text := removeEventTimes(joinCells(row), row.Cells)
		if zone := parseStandardTime(text, l.location); zone.hasOffset && !eventClausePattern.MatchString(text) {
			l.applyCaptionZone(row, zone)
		}
	}
}

func getStandardOffset(location *time.Location, year int) time.Duration {
	january := time.Date(year, time.January, 1, 0, 0, 0, 0, location)
	return min(getOffset(january), getOffset(january.AddDate(0, 6, 0)))
}

// checkStandardLabels refuses a label such as EST above a time with daylight saving, because people write it both for
// standard time and for local time.
func (l layout) checkStandardLabels(samples []sample) error {
	index := slices.IndexFunc(
		samples,
		func(row sample) bool { return !row.hasOffset && row.wall.In(l.location).IsDST() },
	)
	for _, label := range l.zoneLabels {
		if index < 0 || !standardAbbreviations[strings.ToLower(label)] {
			continue
		}
		cause := fmt.Sprintf("line %d: %s may mean standard time, or the local time of %s with daylight saving",
			samples[index].line, label, l.location)
		if l.fileKind == "load" {
			return fmt.Errorf("%s; set --load-clock to %s or %s", cause, StandardClock, LocalClock)
		}
		err := fmt.Errorf("%s; set %s to a fixed zone, or for local time remove the label", cause, l.getZoneFlag())
		return choiceError{err, l.listZoneChoices([]string{label}, samples[index].wall)[:1]}
	}
	return nil
}
