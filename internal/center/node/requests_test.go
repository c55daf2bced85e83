package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/fleet"
)

// idleHost implements only what queueChange calls.
type idleHost struct{ controlplane.Host }

func (idleHost) RequestPlan() {}

func TestRepetitionOfAnAbandonedChangeIsSubmittedAgain(t *testing.T) {
	queue := newLeadingQueue()
	change := fleet.Change{Key: "key", RetireSite: "north-0"}
	first, err := queue.queueChange(change)
	require.NoError(t, err)

	queue.abandonChange(&change)
	require.ErrorIs(t, first.err, controllog.ErrCheckIncomplete)
	<-first.done
	second, err := queue.queueChange(change)
	require.NoError(t, err)
	require.NotSame(t, first, second)
}
