package series

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/importer/table"
)

// describeReading returns the titles that were ignored, the time zone, and the interval from start to end in words,
// so that a user can see a wrong reading before it is saved. first is a sample of the file.
func (l layout) describeReading(data table.Table, valueColumn int, first sample, start, end time.Time, value string,
	parseUnit func(string) unit,
) (lines []string) {
	const maxTitleCount = 5
	hasOwnUnit := parseUnit(l.getHeading(data, valueColumn)) != unit{}
	ignored := slices.DeleteFunc(slices.Clone(l.captions), func(row table.Row) bool {
		return slices.Contains(l.appliedLines, row.Line) ||
			!hasOwnUnit && joinCells(row) == l.findUnitCaption(parseUnit) ||
			joinCells(row) == data.Rows[0].GetCell(l.time)
	})
	for _, row := range ignored[:min(len(ignored), maxTitleCount)] {
		lines = append(
			lines,
			fmt.Sprintf("the title or footer in line %d, %.80q, was ignored", row.Line, joinCells(row)),
		)
	}
	if len(ignored) > maxTitleCount {
		lines = append(lines, fmt.Sprintf("%d more titles or footers were ignored", len(ignored)-maxTitleCount))
	}
	if l.market.name != "" {
		lines = append(lines, "the file has the layout of "+l.market.name)
	}
	switch {
	case l.period >= 0:
		lines = append(
			lines,
			"the settlement periods were read as half hours from midnight in "+l.market.location.String(),
		)
	case first.hasOffset:
		offset := first.wall.In(time.FixedZone("", int(first.offset.Seconds()))).Format("-07:00")
		lines = append(lines, "the times were read with the file's own time zone, starting with UTC"+offset)
	default:
		lines = append(lines, "the times were read in time zone "+l.location.String())
	}
	endFormat, startFormat := "15:04:05 MST", "Monday 2 January 2006, 15:04:05"
	if end.Sub(start) >= day {
		endFormat = startFormat + " MST"
	}
	return append(lines, fmt.Sprintf("the first interval is %s to %s, with %s",
		start.Format(startFormat), end.Format(endFormat), value))
}
