package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

// idleHost implements only what queueChange calls.
type idleHost struct{ controlplane.Host }

func (idleHost) RequestPlan() {}

func TestRepetitionOfAnAbandonedChangeIsSubmittedAgain(t *testing.T) {
	queue := newLeadingQueue()
	change := fleet.Change{Key: "key", RetireSite: "north-0"}
	first, err := queue.queueChange(change)
	require.NoError(t, err)

	queue.abandonChange(&round.AbandonedChange{Change: change})
	require.ErrorIs(t, first.err, controllog.ErrCheckIncomplete)
	<-first.done
	second, err := queue.queueChange(change)
	require.NoError(t, err)
	require.NotSame(t, first, second)
}

func TestChangeThatIsAbandonedInASplitEndsWithItsReason(t *testing.T) {
	queue, change := newLeadingQueue(), fleet.Change{Key: "key", EndRaise: 1}
	pending, err := queue.queueChange(change)
	require.NoError(t, err)
	queue.abandonChange(&round.AbandonedChange{Change: change, Split: "3 of 6 sites are silent"})
	require.ErrorIs(t, pending.err, controllog.ErrSplit)
	require.ErrorContains(t, pending.err, "3 of 6 sites are silent")
}
