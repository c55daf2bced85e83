// Package readreplica keeps a second copy of a voter's control state, which applies the same entries. Passes over the
// fleet and snapshots read that copy, so no order waits for them. See journal/read-replica.md.
package readreplica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/round"
)

const (
	// ApplyInterval is the period of ApplyQueued.
	ApplyInterval = 250 * time.Millisecond
	// pauseFactor is the ratio of the pause between batches of reads to the time that they took. Reads owe no pause
	// until it exceeds pauseCredit, and none beyond maxPause, which only a stalled process reaches.
	pauseFactor = 7
	pauseCredit = 200 * time.Millisecond
	maxPause    = time.Second
	// maxReaderCount bounds the reads that wait.
	maxReaderCount = 2048
)

// ErrOverloaded is the error of a read that found maxReaderCount others waiting.
var ErrOverloaded = errors.New("too many reads of the whole fleet are waiting")

// Replica is safe for concurrent use, but one goroutine must call QueueEntry, RestoreState and PrepareSnapshot.
type Replica struct {
	// readLive calls its argument under the lock of the node's own replica.
	readLive func(func(*round.View))

	// queueMutex protects queue, the steps that have yet to run on state.
	queueMutex sync.Mutex
	queue      []func()

	// mutex protects the fields up to viewStartedAt. view is nil if state has changed since it was built.
	mutex         sync.Mutex
	state         *fleet.State
	copier        round.ViewCopier
	view          *round.View
	viewStartedAt time.Time

	// readTurn serializes the calls of Read, so that ReadNow waits for at most one. It protects nextBatchAt.
	readTurn    *semaphore.Weighted
	nextBatchAt time.Time
	readerCount atomic.Int32
}

// New returns a replica with the state of a new cluster. readLive is the argument of round.VisitSites, and readRecords
// is round.ViewCopier.ReadRecords.
func New(readLive func(func(*round.View)), readRecords func(func(*contact.Table))) *Replica {
	return &Replica{
		readLive: readLive, copier: round.ViewCopier{ReadRecords: readRecords},
		state: fleet.NewState(), readTurn: semaphore.NewWeighted(1),
	}
}

func (r *Replica) queueStep(step func()) {
	r.queueMutex.Lock()
	defer r.queueMutex.Unlock()
	r.queue = append(r.queue, step)
}

// QueueEntry retains data. Call it before the node applies the entry, so that every later read includes it.
func (r *Replica) QueueEntry(index, term uint64, data []byte) {
	r.queueStep(func() {
		command, err := fleet.DecodeCommand(data)
		if err == nil { // Otherwise the node stops.
			r.state.Apply(index, term, command)
		}
	})
}

// RestoreState replaces the state with a copy of state.
func (r *Replica) RestoreState(state *fleet.State) {
	copied := state.Clone()
	r.queueStep(func() { r.state = copied })
}

// PrepareSnapshot returns a function that encodes the state after the entries that are queued now.
func (r *Replica) PrepareSnapshot() (encode func() []byte) {
	var encodeCopy func() []byte
	r.queueStep(func() { encodeCopy = r.state.PrepareSnapshot() })
	return func() []byte {
		r.mutex.Lock()
		r.runQueue()
		r.mutex.Unlock()
		return encodeCopy()
	}
}

// runQueue needs mutex.
func (r *Replica) runQueue() {
	r.queueMutex.Lock()
	steps := r.queue
	r.queue = nil
	r.queueMutex.Unlock()
	for _, step := range steps {
		step()
		r.view = nil
	}
}

// ApplyQueued keeps the queue short while nothing reads. It would otherwise end a view that waiting reads can share.
func (r *Replica) ApplyQueued(context.Context) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readerCount.Load() == 0 && time.Since(r.viewStartedAt) >= ApplyInterval {
		r.runQueue()
	}
	return nil
}

// ReadNow calls read with a new view, which is valid only during the call. It is for work that is never shed.
func (r *Replica) ReadNow(read func(*round.View)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.buildView()
	read(r.view)
}

// buildView needs mutex.
func (r *Replica) buildView() {
	r.viewStartedAt = time.Now()
	r.runQueue()
	r.view = r.copier.CopyView(r.readLive, r.state)
}

// Read calls read with a view that was started after the call, and is valid only during read. Waiting reads share one
// view, and its results of round.Memoize. A new view waits until reads have used at most their part of a core.
func (r *Replica) Read(ctx context.Context, read func(*round.View)) error {
	requestedAt := time.Now()
	defer r.readerCount.Add(-1)
	if r.readerCount.Add(1) > maxReaderCount {
		return ErrOverloaded
	}
	if err := r.readTurn.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for other reads of the whole fleet: %w", err)
	}
	defer r.readTurn.Release(1)
	for !r.tryRead(requestedAt, read) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for the next view of the whole fleet: %w", ctx.Err())
		case <-time.After(time.Until(r.nextBatchAt)):
		}
	}
	return nil
}

// tryRead returns false if read needs a new view before nextBatchAt. The caller holds readTurn.
func (r *Replica) tryRead(requestedAt time.Time, read func(*round.View)) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startedAt := time.Now()
	if r.view == nil || !r.viewStartedAt.After(requestedAt) {
		if startedAt.Before(r.nextBatchAt) {
			return false
		}
		r.buildView()
	}
	read(r.view)
	pause := max(r.nextBatchAt.Sub(startedAt), -pauseCredit) + pauseFactor*time.Since(startedAt)
	r.nextBatchAt = time.Now().Add(min(pause, maxPause))
	return true
}
