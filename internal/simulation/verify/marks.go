package verify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// assembleFaults combines the marks of each fault that the load did not apply.
func assembleFaults(marks []history.Record) (faults []*history.Fault, err error) {
	marksByEvent := map[int][]history.Record{}
	for _, record := range marks {
		marksByEvent[record.Mark.EventIndex] = append(marksByEvent[record.Mark.EventIndex], record)
	}
	for _, eventIndex := range slices.Sorted(maps.Keys(marksByEvent)) {
		fault, err := assembleFault(marksByEvent[eventIndex])
		if err != nil {
			return nil, fmt.Errorf("events[%d]: %w", eventIndex, err)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}

// assembleFault requires one mark of each phase. Every gateway marks a cut of synthetic sites, so its injection and its
// removal each last from the first gateway to the last.
func assembleFault(records []history.Record) (*history.Fault, error) {
	slices.SortFunc(records, func(x, y history.Record) int {
		return cmp.Or(
			slices.Index(history.Phases[:], x.Mark.Phase)-slices.Index(history.Phases[:], y.Mark.Phase),
			cmp.Compare(x.Time, y.Time),
		)
	})
	described, count := records[0].Mark.Fault, 1
	if described != nil && len(described.Cohorts) > 0 {
		count = max(len(records)/len(history.Phases), 1)
	}
	var expected, actual []history.Phase
	for _, phase := range history.Phases {
		expected = append(expected, slices.Repeat([]history.Phase{phase}, count)...)
	}
	for _, record := range records {
		actual = append(actual, record.Mark.Phase)
	}
	if !slices.Equal(actual, expected) || described == nil {
		return nil, fmt.Errorf("expected a fault with the marks %v, actual marks %v", expected, actual)
	}
	fault := *described
	fault.Start, fault.AppliedAt = records[0].Time, records[2*count-1].Time
	fault.UndoAt, fault.End = records[2*count].Time, records[4*count-1].Time
	return &fault, nil
}

// getFaultMargin bounds the error of a comparison between a fault's time and that of any other record.
func (a *analysis) getFaultMargin() units.Instant { return 2 * units.Instant(a.maxClockError) }

// widenFault returns a copy of fault that excuses for longer, and obliges for less long, by the clock error.
func (a *analysis) widenFault(fault history.Fault) *history.Fault {
	margin := a.getFaultMargin()
	innerMargin := min(margin, (fault.UndoAt-fault.AppliedAt)/2)
	fault.Start, fault.End = fault.Start-margin, fault.End+margin
	fault.AppliedAt, fault.UndoAt = fault.AppliedAt+innerMargin, fault.UndoAt-innerMargin
	return &fault
}
