package consensus

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/peer"
	"zephra.example/zephra/internal/replication/replica"
)

// observerRetryInterval separates attempts after the first one that follows a lost stream.
const observerRetryInterval = 50 * time.Millisecond

// ObserverConfig holds the parameters of an Observer. Fields of the same name are as in Config.
type ObserverConfig struct {
	// Members must not be empty. The voters must use NewFileStateMachine.
	Members   []Member
	Transport *peer.Transport
	Channel   peer.Channel
	// State is restored at the start, and again whenever the Observer has missed more entries than a voter keeps in memory.
	State    MemoryState
	OnStatus func(Status)
	Logger   *slog.Logger
}

// Observer follows the committed entries of one caught-up voter at a time. It is not a Raft member
// and has no disk, so it can restart without R2. Its Status is that of the voter, except IsLeader.
type Observer struct {
	*lifecycle
	config     ObserverConfig
	membership atomic.Pointer[Membership]
	// Only the Observer's goroutine uses index and lastMessageAt.
	index         uint64
	lastMessageAt time.Time
}

// StartObserver starts an Observer.
func StartObserver(config ObserverConfig) *Observer {
	o := &Observer{lifecycle: newLifecycle(config.OnStatus), config: config}
	o.membership.Store(&Membership{Members: config.Members})
	o.workers.Go(o.run)
	return o
}

// Membership returns the newest membership that a voter has reported.
func (o *Observer) Membership() Membership { return *o.membership.Load() }

// Close stops the Observer and waits until it no longer uses the state. The error is always nil.
func (o *Observer) Close() error {
	o.stop(ErrStopped)
	o.workers.Wait()
	return nil
}

func (o *Observer) run() {
	defer o.status.setValue(Status{})
	for i := rand.IntN(len(o.config.Members)); o.ctx.Err() == nil; i++ {
		members := o.Membership().Members
		voter, startedAt := members[i%len(members)].ID, time.Now()
		err := o.followVoter(voter)
		o.config.Logger.Debug("observer stream ended", "peer", voter, "error", err)
		if time.Since(o.lastMessageAt) >= replica.QuorumTimeout {
			o.publishStatus(Status{Term: o.Status().Term})
		}
		if o.lastMessageAt.Before(startedAt) {
			time.Sleep(observerRetryInterval)
		}
	}
}

func (o *Observer) followVoter(voter units.NodeID) error {
	dialContext, cancel := context.WithTimeout(o.ctx, replica.LeaderTimeout)
	defer cancel()
	connection, err := o.config.Transport.OpenStream(dialContext, voter, o.config.Channel)
	if err != nil {
		return err
	}
	return useStream(o.ctx, connection, func(s *stream) error {
		// An Observer that is not caught up waits for its snapshot. Each abandoned request would cost the
		// voter one encoding, and so make the requests of other Observers time out too.
		if o.Status().CaughtUp {
			s.timeout = replica.LeaderTimeout
		}
		err := s.sendValue(streamRequest{Version: protocolVersion, ObserverIndex: o.index})
		for err == nil {
			err = o.receiveUpdate(s)
			s.timeout = replica.LeaderTimeout
		}
		return err
	})
}

// receiveUpdate applies one update. An error of the state, unlike one of the stream, stops the Observer.
func (o *Observer) receiveUpdate(s *stream) error {
	var update observerUpdate
	if err := s.receiveValue(&update); err != nil {
		return err
	}
	if update.Membership != nil && update.Membership.Index > o.Membership().Index {
		o.membership.Store(update.Membership)
	}
	if update.SnapshotIndex != 0 {
		data, err := io.ReadAll(&chunkReader{stream: s})
		if err != nil {
			return err
		}
		if err := o.config.State.RestoreState(update.SnapshotIndex, data); err != nil {
			o.stop(fmt.Errorf("restore the snapshot at index %d: %w", update.SnapshotIndex, err))
			return err
		}
		o.index = update.SnapshotIndex
	}
	o.lastMessageAt, update.Status.IsLeader = time.Now(), false
	o.publishStatus(update.Status)
	err := applyEntries(update.Entries, &o.index, o.config.State.Apply)
	if err != nil {
		o.stop(err)
	}
	return err
}
