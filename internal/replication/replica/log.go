package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// catchUpRetentionFactor multiplies Config.RetainedLogBytes for entries that an active follower
	// still needs, beyond those that have arrived during the transfer of its snapshot.
	catchUpRetentionFactor = 64
	// entryOverheadBytes approximates the memory of an entry without its data.
	entryOverheadBytes = 128
)

// durableLog mirrors the disk in memory, so that Raft never waits for a read, and groups writes.
// Memory is ahead of the disk by the pending writes. A replica therefore applies the entries that a majority
// has saved without waiting for its own disk. Only its acknowledgements and votes wait (R1).
type durableLog struct {
	// memory holds a placeholder for every entry, and resident the newest entries themselves.
	memory      *raft.MemoryStorage
	resident    residentEntries
	memberships membershipHistory
	hardState   *raftpb.HardState
	baseIndex   uint64
	// saved is the state of the disk. writing is its state after inFlight, and equals saved if there is none.
	saved, writing DiskState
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
	contents := Write{HardState: disk.HardState, ClearLog: true, Base: disk.Base, Entries: disk.Entries}
	saved := DiskState{}.applyWrite(contents)
	r.log = durableLog{memory: raft.NewMemoryStorage(), hardState: disk.HardState, saved: saved, writing: saved}
	r.log.memberships = membershipHistory{r.membership}
	r.recovery.voteFloor = disk.VoteFloor
	if err := r.log.appendEntries(disk.Base, disk.Entries); err != nil {
		return err
	}
	requireNoError(r.log.memory.SetHardState(disk.HardState))
	r.appliedIndex = max(r.log.baseIndex, min(stateIndex, disk.HardState.GetCommit()))
	r.applying = r.log.getPosition(r.appliedIndex)
	r.activateMembership(r.appliedIndex)
	return nil
}

// ListUnappliedEntries returns the entries that the state machine may lack. They need not be committed.
func (r *Replica) ListUnappliedEntries() []*raftpb.Entry {
	return slices.DeleteFunc(slices.Clone(r.log.resident.entries), func(entry *raftpb.Entry) bool {
		return entry.GetIndex() <= max(r.appliedIndex, r.restoredIndex)
	})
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
	pending.VoteFloor = r.recovery.getUnreachedFloor()
	r.log.inFlight, r.log.queued = pending, nil
	r.log.writing = r.log.saved.applyWrite(pending.Write)
	return pending.Write, true
}

// CompleteWrite reports that the last Write is durable, which releases the acknowledgements that depend on it (R1).
func (r *Replica) CompleteWrite() {
	write := r.log.inFlight
	r.log.inFlight = nil
	r.log.saved = r.log.writing
	r.checkRecoveryComplete()
	r.diskLag.writeTime = r.now.Sub(write.startedAt)
	r.resumeCampaign(r.diskLag.writeTime)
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
	requireNoError(r.log.appendEntries(message.Snapshot, message.Entries))
	if message.Snapshot != nil {
		r.log.ensureQueuedWrite().Write = Write{ClearLog: true, Base: message.Snapshot}
		r.applying = GetSnapshotPosition(message.Snapshot)
		r.appliedIndex = r.applying.Index
		r.activateMembership(r.appliedIndex)
	}
	if len(message.Entries) > 0 {
		write := r.log.ensureQueuedWrite()
		write.Entries = overwriteEntries(write.Entries, message.Entries)
	}
	for _, response := range message.Responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			// It only says that memory has the entries. A leader acknowledges them to itself separately.
			r.routeMessage(response)
		} else {
			r.runWhenDurable(func() { r.routeMessage(response) })
		}
	}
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
	lastIndex := min(checkpointIndex, r.appliedIndex, r.log.getLastSavedIndex())
	if lastIndex <= r.log.baseIndex {
		return
	}
	entries, err := r.log.memory.Entries(r.log.baseIndex+1, lastIndex+1, math.MaxUint64)
	requireNoError(err)
	slowestIndex, retainedBytes := r.getSlowestFollowerIndex(), 0
	r.updateBacklog(entries, slowestIndex)
	for _, entry := range slices.Backward(entries) {
		limit := r.config.RetainedLogBytes
		if entry.GetIndex() > slowestIndex {
			limit = r.GetCatchUpLimit() + r.backlogBytes
		}
		retainedBytes += GetEntrySize(entry)
		if retainedBytes > limit {
			r.log.baseIndex = entry.GetIndex()
			r.log.ensureQueuedWrite().Base = newBase(getEntryPosition(entry), r.log.memberships.getAt(entry.GetIndex()))
			requireNoError(r.log.memory.Compact(r.log.baseIndex))
			r.log.resident.evictEntries(r.log.baseIndex, 0)
			return
		}
	}
}

// GetCatchUpLimit returns the size of the log, in bytes, that is kept for an active follower that had no snapshot.
func (r *Replica) GetCatchUpLimit() int { return r.config.RetainedLogBytes * catchUpRetentionFactor }

// updateBacklog sets backlogBytes to the size of the entries after the oldest snapshot in transfer, which the driver
// must bound. Afterwards it only shrinks, as the follower catches up.
func (r *Replica) updateBacklog(entries []*raftpb.Entry, slowestIndex uint64) {
	index, isTransferring := slowestIndex, len(r.transferIndexes) > 0
	if isTransferring {
		index = slices.Min(slices.Collect(maps.Values(r.transferIndexes)))
	}
	byteCount := 0
	for _, entry := range entries {
		if entry.GetIndex() > index {
			byteCount += GetEntrySize(entry)
		}
	}
	if isTransferring || byteCount < r.backlogBytes {
		r.backlogBytes = byteCount
	}
}

// getSlowestFollowerIndex returns the lowest index that an active follower has. It ignores the library's pending
// snapshot, which after a new term is ahead of the one in transfer.
func (r *Replica) getSlowestFollowerIndex() uint64 {
	index := uint64(math.MaxUint64)
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if r.isLeading() && r.isActive(units.NodeID(id)) {
			index = min(index, progress.Match)
		}
	})
	return index
}

// getLastSavedIndex returns the highest index up to which the disk has the same entries as memory.
func (l *durableLog) getLastSavedIndex() uint64 {
	index := l.saved.Last.Index
	for _, write := range []*pendingWrite{l.inFlight, l.queued} {
		if write != nil && len(write.Entries) > 0 {
			index = min(index, write.Entries[0].GetIndex()-1)
		}
	}
	return index
}

// appendEntries adds to memory an optional base that replaces the log, then entries that overwrite its suffix.
func (l *durableLog) appendEntries(base *raftpb.Snapshot, entries []*raftpb.Entry) error {
	if base != nil {
		requireNoError(l.memory.ApplySnapshot(base))
		l.baseIndex = GetSnapshotPosition(base).Index
		l.resident = residentEntries{}
	}
	requireNoError(l.memory.Append(createPlaceholders(entries)))
	l.resident.appendEntries(entries)
	return l.memberships.recordWrite(base, entries)
}

func (l *durableLog) hasPendingWrite() bool { return l.queued != nil || l.inFlight != nil }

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

// Entries returns placeholders for the evicted entries.
func (s raftStorage) Entries(firstIndex, endIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	placeholders, err := s.MemoryStorage.Entries(firstIndex, endIndex, maxBytes)
	return s.replica.log.resident.replacePlaceholders(placeholders), err
}

// Snapshot describes the state that the state machine will have when it reaches the resulting
// Task.SendSnapshot. That state can be ahead of the commit index, which is saved lazily. It must not
// wait for a commit, because the majority can depend on the follower that needs the snapshot.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	r := s.replica
	if r.log.getLastPosition().Term != r.getTerm() {
		return nil, raft.ErrSnapshotTemporarilyUnavailable // The log may still lack committed entries.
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
