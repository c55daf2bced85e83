package node

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"zephra.example/zephra/internal/center/controllog"
	"zephra.example/zephra/internal/center/controlplane"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
	"zephra.example/zephra/internal/replication/consensus"
)

// idleHost never plans by itself.
type idleHost struct{ controlplane.Host }

func (idleHost) RequestPlan()             {}
func (idleHost) ReadClocks() contact.Time { return contact.Time{Now: 1} }

func (q *changeQueue) queueChange(change fleet.Change) (*waiter, error) {
	submitted, err := newSubmission(change)
	if err != nil {
		return nil, err
	}
	return q.admitChange(submitted)
}

// A goroutine that waits for a mutex is not durably blocked, so synctest.Wait would not return.
func TestOneHoldOfTheLockAdmitsAllWaitingChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, errs := newLeadingQueue(), make(chan error, 100)
		queue.plane.StopLeading()
		queue.plane.Lock()
		for index := range cap(errs) {
			go func() {
				_, err := queue.Submit(t.Context(), fleet.Change{Key: fmt.Sprint(index), RetireSite: "north-0"})
				errs <- err
			}()
		}
		synctest.Wait()
		queue.plane.Unlock()
		require.Empty(t, errs)
		_, err := queue.plane.PlanRounds()
		require.NoError(t, err)
		for range cap(errs) {
			require.ErrorIs(t, <-errs, consensus.ErrNotLeader)
		}
	})
}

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
