package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

func TestCutOfSyntheticSitesSpansTheMarksOfAllGateways(t *testing.T) {
	listMarks := func(fault *history.Fault) (marks []history.Record) {
		for _, times := range [][]units.Instant{{12, 13, 20, 21}, {10, 11, 22, 23}} {
			for index, phase := range history.Phases {
				mark := &history.Mark{Phase: phase, Fault: fault}
				marks = append(marks, history.Record{Time: times[index], Mark: mark})
			}
		}
		return marks
	}
	marks := listMarks(&history.Fault{Cohorts: []int{0}})
	faults, err := assembleFaults(marks)
	require.NoError(t, err)
	require.Equal(t, []*history.Fault{{Cohorts: []int{0}, Start: 10, AppliedAt: 13, UndoAt: 20, End: 23}}, faults)

	_, err = assembleFaults(marks[1:])
	require.ErrorContains(t, err, "expected a fault with the marks")
	_, err = assembleFaults(listMarks(&history.Fault{Nodes: []int{0}}))
	require.ErrorContains(t, err, "expected a fault with the marks", "any other fault is marked once")
}
