package telemetry

import (
	"context"
	"sync"
	"time"

	"zephra.example/zephra/internal/platform/clock"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/consensus"
)

// forwarder drives a node's outbox with the clock and the transport.
type forwarder struct {
	sendMessage func(to units.NodeID, m message)

	mutex     sync.Mutex
	voters    []consensus.Member
	outbox    outbox
	isStopped bool
}

func (f *forwarder) addSubmission(site units.SiteIndex, priority Priority, readings []Reading, done Completion) error {
	now := clock.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStopped {
		return ErrStopped
	}
	return f.outbox.addSubmission(now, site, priority, readings, done)
}

// run sends batches until ctx is done, and then fails the remaining submissions.
func (f *forwarder) run(ctx context.Context) {
	ticker := time.NewTicker(batchInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f.sendDueBatches(clock.Now())
		case <-ctx.Done():
			f.completeBatches(ErrStopped, func() []submission {
				f.isStopped = true
				return f.outbox.removeBatches(func(*pendingBatch) bool { return true })
			})
			return
		}
	}
}

func (f *forwarder) sendDueBatches(now units.Instant) {
	f.completeBatches(ErrTimeout, func() []submission { return f.outbox.expireBatches(now) })

	f.mutex.Lock()
	leader, entries, needsQuery := f.outbox.leader.node, f.outbox.collectDue(now), f.outbox.needsLeaderQuery(now)
	voters := f.voters
	f.mutex.Unlock()
	if needsQuery {
		for _, voter := range voters {
			f.sendMessage(voter.ID, message{kind: messageLeaderQuery})
		}
	}
	for _, entry := range entries {
		f.sendMessage(leader, message{kind: messageProposal, entry: entry})
	}
}

func (f *forwarder) setLeader(leader leadership) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.outbox.leader = leader
}

func (f *forwarder) confirmBatch(confirmation message) {
	f.completeBatches(nil, func() []submission { return f.outbox.confirmBatch(confirmation) })
}

// completeBatches calls removeBatches under the mutex, and the callbacks that it returns outside it.
func (f *forwarder) completeBatches(result error, removeBatches func() []submission) {
	f.mutex.Lock()
	submissions := removeBatches()
	f.mutex.Unlock()
	for _, completed := range submissions {
		if completed.isUnmatched {
			completed.done(0, ErrUnmatchedBase)
		} else {
			completed.done(completed.savedUntil, result)
		}
	}
}
