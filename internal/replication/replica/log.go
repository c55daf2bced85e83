package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// diskStallTimeout is the duration of a Write after which the replica stops taking part, so that
	// the others elect a new leader and its own clients move.
	diskStallTimeout = 5 * time.Second
	// catchUpRetentionFactor multiplies Config.RetainedLogBytes for entries that an active follower
	// still needs. Otherwise the log could be compacted past a large snapshot during its transfer.
	catchUpRetentionFactor = 64
	// entryOverheadBytes approximates the memory of an entry without its data.
	entryOverheadBytes = 128
)

// durableLog mirrors the disk in memory, so that Raft never waits for a read, and groups writes.
type durableLog struct {
	// memory and memberships hold only what is durable.
	memory      *raft.MemoryStorage
	memberships membershipHistory
	// hardState and baseIndex include the writes that are not yet durable.
	hardState *raftpb.HardState
	baseIndex uint64
	// queued accumulates changes while inFlight is being written. Each can be nil.
	queued, inFlight *pendingWrite
}

type pendingWrite struct {
	Write
	startedAt units.Instant
	// callbacks run in order once the write is durable.
	callbacks []func()
}

// GetEntrySize returns the size of entry for the purposes of checkpoints and compaction.
func GetEntrySize(entry *raftpb.Entry) int { return len(entry.Data) + entryOverheadBytes }

func (r *Replica) loadDisk(disk Disk, stateIndex uint64) error {
	r.log = durableLog{memory: raft.NewMemoryStorage(), hardState: disk.HardState, baseIndex: GetSnapshotPosition(disk.Base).Index}
	r.log.memberships = membershipHistory{r.membership}
	if err := r.log.memberships.recordWrite(disk.Base, disk.Entries); err != nil {
		return err
	}
	if disk.Base != nil {
		requireNoError(r.log.memory.ApplySnapshot(disk.Base))
	}
	requireNoError(r.log.memory.Append(disk.Entries))
	requireNoError(r.log.memory.SetHardState(disk.HardState))
	r.appliedIndex = max(r.log.baseIndex, min(stateIndex, disk.HardState.GetCommit()))
	r.applying = r.log.getPosition(r.appliedIndex)
	r.activateMembership(r.appliedIndex)
	return nil
}

// HasWrite reports whether TakeWrite would return a write.
func (r *Replica) HasWrite() bool { return r.log.queued != nil && r.log.inFlight == nil }

// TakeWrite returns all queued disk changes as one Write. The driver makes it durable and then calls
// CompleteWrite; until then there is no further Write.
func (r *Replica) TakeWrite() (write Write, exists bool) {
	if !r.HasWrite() {
		return Write{}, false
	}
	pending := r.log.queued
	pending.HardState, pending.startedAt = r.log.hardState, r.now
	r.log.inFlight, r.log.queued = pending, nil
	return pending.Write, true
}

// CompleteWrite reports that the last Write is durable, which releases the acknowledgements that depend on it (R1).
func (r *Replica) CompleteWrite() {
	write := r.log.inFlight
	r.log.inFlight = nil
	if write.ClearLog {
		requireNoError(r.log.memory.ApplySnapshot(write.Base))
		r.applying = GetSnapshotPosition(write.Base)
		r.appliedIndex = r.applying.Index
		requireNoError(r.log.memberships.recordWrite(write.Base, nil))
		r.activateMembership(r.appliedIndex)
	}
	requireNoError(r.log.memberships.recordWrite(nil, write.Entries))
	requireNoError(r.log.memory.Append(write.Entries))
	r.checkRecoveryComplete()
	for _, callback := range write.callbacks {
		callback()
	}
	r.processReady()
}

// queueAppend merges a MsgStorageAppend into the queued write. A change of the commit index alone
// causes no write: it is saved with the next one.
func (r *Replica) queueAppend(message *raftpb.Message) {
	if message.Term != nil {
		if message.GetTerm() != r.log.hardState.GetTerm() || message.GetVote() != r.log.hardState.GetVote() {
			r.log.ensureQueuedWrite()
		}
		r.log.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	if message.Snapshot != nil {
		r.log.ensureQueuedWrite().Write = Write{ClearLog: true, Base: message.Snapshot}
		r.log.baseIndex = GetSnapshotPosition(message.Snapshot).Index
	}
	if len(message.Entries) > 0 {
		write := r.log.ensureQueuedWrite()
		write.Entries = overwriteEntries(write.Entries, message.Entries)
	}
	r.runWhenDurable(func() {
		for _, response := range message.Responses {
			r.routeMessage(response)
		}
	})
}

// runWhenDurable runs callback once all changes queued so far are durable.
func (r *Replica) runWhenDurable(callback func()) {
	if write := cmp.Or(r.log.queued, r.log.inFlight); write != nil {
		write.callbacks = append(write.callbacks, callback)
	} else {
		callback()
	}
}

// CompactLog reports that the state machine is durable up to checkpointIndex, and deletes the entries
// up to that index that are outside the retention limits.
func (r *Replica) CompactLog(checkpointIndex uint64) {
	lastIndex := min(checkpointIndex, r.appliedIndex)
	if lastIndex <= r.log.baseIndex {
		return
	}
	entries, err := r.log.memory.Entries(r.log.baseIndex+1, lastIndex+1, math.MaxUint64)
	requireNoError(err)
	slowestIndex, retainedBytes := r.getSlowestFollowerIndex(), 0
	for _, entry := range slices.Backward(entries) {
		limit := r.config.RetainedLogBytes
		if entry.GetIndex() > slowestIndex {
			limit *= catchUpRetentionFactor
		}
		if retainedBytes += GetEntrySize(entry); retainedBytes > limit {
			r.log.baseIndex = entry.GetIndex()
			r.log.ensureQueuedWrite().Base = newBase(getEntryPosition(entry), r.log.memberships.getAt(entry.GetIndex()))
			requireNoError(r.log.memory.Compact(r.log.baseIndex))
			return
		}
	}
}

// getSlowestFollowerIndex returns the lowest index that an active follower has or is receiving a snapshot of.
func (r *Replica) getSlowestFollowerIndex() uint64 {
	index := uint64(math.MaxUint64)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.isLeading() && r.isActive(units.NodeID(id)) {
			index = min(index, max(progress.Match, progress.PendingSnapshot))
		}
	})
	return index
}

// HasLocalDiskStall reports whether the disk is stalled while another voter leads. It is false if
// all disks are stalled, when moving clients to another node would not help them.
func (r *Replica) HasLocalDiskStall() bool {
	return r.isDiskStalled() && r.now.Sub(r.heartbeatAt) < QuorumTimeout
}

// IsDiskSlowerThanMajority reports whether a write has lasted LeaderTimeout and the others have committed without it.
// A replica in that state applies nothing, so it serves no client.
func (r *Replica) IsDiskSlowerThanMajority() bool {
	return r.hasWriteOlderThan(LeaderTimeout) && r.node.BasicStatus().GetCommit() > r.log.getLastPosition().Index
}

func (r *Replica) isDiskStalled() bool { return r.hasWriteOlderThan(diskStallTimeout) }

func (r *Replica) hasWriteOlderThan(age time.Duration) bool {
	return r.log.inFlight != nil && r.now.Sub(r.log.inFlight.startedAt) >= age
}

func (l *durableLog) ensureQueuedWrite() *pendingWrite {
	if l.queued == nil {
		l.queued = &pendingWrite{}
	}
	return l.queued
}

func (l *durableLog) getPosition(index uint64) Position {
	term, err := l.memory.Term(index)
	requireNoError(err)
	return Position{Term: term, Index: index}
}

func (l *durableLog) getLastPosition() Position {
	index, err := l.memory.LastIndex()
	requireNoError(err)
	return l.getPosition(index)
}

// raftStorage is the library's view of the log.
type raftStorage struct {
	*raft.MemoryStorage
	replica *Replica
}

// Snapshot describes the state that the state machine will have when it reaches the resulting
// Task.SendSnapshot. That state can be ahead of the commit index, which is saved lazily. It must not
// wait for a commit, because the majority can depend on the follower that needs the snapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	r := s.replica
	if r.log.getLastPosition().Term != r.getTerm() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable // The durable log may still lack committed entries.
	}
	index := max(r.applying.Index, r.restoredIndex)
	return newBase(r.log.getPosition(index), r.log.memberships.getAt(index)), nil
}

// InitialState returns the membership at the applied index, because the library does not apply earlier entries again.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState, confState, err := s.MemoryStorage.InitialState()
	if r := s.replica; r.appliedIndex > 0 {
		confState = raftpb.EnsureConfState(r.membership.buildConfState())
	}
	return hardState, confState, err
}
