package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"zephra.example/zephra/internal/replication/replica"
)

// feedCapacity is the number of updates that can wait for one Observer. On overflow its stream is
// closed, and it reconnects for a snapshot.
const feedCapacity = 4096

// observerUpdate is a value that a voter sends to an Observer. It doubles as the heartbeat.
type observerUpdate struct {
	// SnapshotIndex is nonzero if the chunks of a snapshot at that index follow.
	SnapshotIndex uint64
	// Status is the voter's. It takes effect after the snapshot and before Entries.
	Status  Status
	Entries []Entry
	// Membership is set in the first update and after each change.
	Membership *Membership
}

// observerFeed is the voter's side of one Observer's stream.
type observerFeed struct {
	*backgroundJob
	updates chan<- observerUpdate
}

// serveObserver streams the state after observerIndex for as long as this voter is caught up.
func (g *Group) serveObserver(s *stream, observerIndex uint64) error {
	var job *backgroundJob
	err := g.applier.runBetweenTasks(func() (err error) {
		if g.Status().CaughtUp {
			job, err = g.applier.startFeed(s, observerIndex)
		}
		return err
	})
	if job != nil {
		<-job.done
	}
	return err
}

func (a *applier) startFeed(s *stream, observerIndex uint64) (job *backgroundJob, err error) {
	first, updates := observerUpdate{Status: a.group.Status(), Membership: new(a.group.Membership())}, make(chan observerUpdate, feedCapacity)
	var snapshot Snapshot
	if observerIndex < a.index {
		first.Entries = a.recent.listEntries(observerIndex+1, a.index)
	}
	if observerIndex < a.index && first.Entries == nil {
		snapshot, err = a.machine.OpenSnapshot()
		if err != nil {
			return nil, err
		}
		first.SnapshotIndex = a.index
	}
	job = a.group.startJob(func(ctx context.Context) {
		defer context.AfterFunc(ctx, func() { s.connection.Close() })()
		err := s.sendValue(first)
		if snapshot != nil {
			err = errors.Join(err, sendChunks(s, snapshot), snapshot.Close())
		}
		if err == nil {
			err = sendUpdates(ctx, s, first.Status, updates)
		}
		a.group.config.Logger.Debug("observer stream ended", "error", err)
	})
	a.feeds = append(a.feeds, observerFeed{job, updates})
	return job, nil
}

func sendUpdates(ctx context.Context, s *stream, status Status, updates <-chan observerUpdate) error {
	for {
		update := observerUpdate{Status: status}
		select {
		case update = <-updates:
			status = update.Status
		case <-time.After(replica.HeartbeatInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := s.sendValue(update); err != nil {
			return err
		}
	}
}

// publishUpdate queues update with the current Status for every Observer, without blocking.
func (a *applier) publishUpdate(update observerUpdate) {
	update.Status = a.group.Status()
	a.feeds = slices.DeleteFunc(a.feeds, func(feed observerFeed) bool { return !feed.isRunning() })
	for i := range a.feeds {
		feed := &a.feeds[i]
		if update.Status.CaughtUp && len(feed.updates) < cap(feed.updates) {
			feed.updates <- update
		} else {
			feed.updates = nil // No later update may follow the omitted one.
			feed.cancel()
		}
	}
}

func (a *applier) closeFeeds() {
	for _, feed := range a.feeds {
		feed.cancelAndWait()
	}
	a.feeds = nil
}
