package verify

import (
	"fmt"
	"maps"
	"slices"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// listFaultTimes returns the fields of fault in the order of history.Phases.
func listFaultTimes(fault *history.Fault) [4]*units.Instant {
	return [4]*units.Instant{&fault.Start, &fault.AppliedAt, &fault.UndoAt, &fault.End}
}

// assembleFaults combines the marks of each externally injected fault.
func assembleFaults(marks []history.Record) (faults []*history.Fault, err error) {
	marksByEvent := map[int][]history.Record{}
	for _, record := range marks {
		marksByEvent[record.Mark.EventIndex] = append(marksByEvent[record.Mark.EventIndex], record)
	}
	for _, eventIndex := range slices.Sorted(maps.Keys(marksByEvent)) {
		records := marksByEvent[eventIndex]
		slices.SortFunc(records, func(x, y history.Record) int {
			return slices.Index(history.Phases[:], x.Mark.Phase) - slices.Index(history.Phases[:], y.Mark.Phase)
		})
		var phases []history.Phase
		for _, record := range records {
			phases = append(phases, record.Mark.Phase)
		}
		if !slices.Equal(phases, history.Phases[:]) || records[0].Mark.Fault == nil {
			return nil, fmt.Errorf(
				"events[%d]: expected a fault with the marks %v, actual marks %v",
				eventIndex,
				history.Phases,
				phases,
			)
		}
		fault := *records[0].Mark.Fault
		for index, t := range listFaultTimes(&fault) {
			*t = records[index].Time
		}
		faults = append(faults, &fault)
	}
	return faults, nil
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
