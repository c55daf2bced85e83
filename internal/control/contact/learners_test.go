package contact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/protocol/units"
)

// Voter 3 is dead, and learner 4 has yet to start.
func TestLearnerCountsTowardNoMajority(t *testing.T) {
	const elapsed = time.Minute
	first, second := newTestNode(1, 1), newTestNode(2, 2)
	first.SetVoters([]units.NodeID{1, 2, 3}, 4)
	first.HandleReset(3)
	first.HandleReset(4)
	require.False(t, first.HasCalendarTime(first.getTime(elapsed)))
	deliverBatches(t, first, second, nil, elapsed, elapsed)
	deliverBatches(t, second, first, nil, elapsed, elapsed)

	require.True(t, first.AdjustCalendar(first.getTime(elapsed), true))
	require.False(t, first.IsMajorityStopped())
	require.True(t, first.hasMajorityContact(first.getTime(elapsed).Now, isolationDelay))
	require.Equal(t, []Divergence{{1, 7}}, first.ListOutliers(&Agreement{Divergences: []Divergence{{2, 7}, {3, 7}}}))
	require.Len(t, first.ListOutliers(&Agreement{Divergences: []Divergence{{2, 7}, {4, 7}}}), 2)
	require.Contains(t, first.ListVotersBelow(&Agreement{}, 1), units.NodeID(4), "a learner applies entries too")
}
