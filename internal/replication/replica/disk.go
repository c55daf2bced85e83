package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// InitialIndex is the base of a new cluster's log. It stands for the empty state machine.
const InitialIndex = 1

// Disk is the durable state of a replica. The zero value is an empty disk.
type Disk struct {
	HardState *raftpb.HardState
	// VoteFloor is set while the log is being refilled. Until a log has reached it, that log may lack entries that the
	// replica acknowledged on an earlier disk.
	VoteFloor Position
	// Base describes the entry that precedes Entries. Its Data is the Membership at that entry, as
	// JSON; the state machine's contents are stored elsewhere.
	Base    *raftpb.Snapshot
	Entries []*raftpb.Entry
}

// Write is an atomic change of a Disk. Its fields take effect in the order of their declaration.
type Write struct {
	HardState *raftpb.HardState
	VoteFloor Position
	// ClearLog deletes all entries.
	ClearLog bool
	// Base, if set, replaces the base and deletes the entries up to its index.
	Base *raftpb.Snapshot
	// Entries replace all entries from the index of the first one.
	Entries []*raftpb.Entry
}

// NewInitialWrite returns the Write that makes an empty disk a voter of a new cluster.
func NewInitialWrite(members []Member) (Write, error) {
	return NewInitialWriteAt(Membership{Index: InitialIndex, Members: members})
}

// NewInitialWriteAt is NewInitialWrite for a state machine that already contains membership.Index.
func NewInitialWriteAt(membership Membership) (Write, error) {
	base, members := newBase(Position{Term: 1, Index: membership.Index}, membership), membership.Members
	ids := slices.Compact(slices.Sorted(slices.Values(base.Metadata.ConfState.Voters)))
	if len(ids) == 0 || len(ids) != len(members) || ids[0] == 0 {
		return Write{}, fmt.Errorf("members %v must be a non-empty list with distinct, positive IDs", members)
	}
	return Write{HardState: &raftpb.HardState{Term: base.Metadata.Term, Commit: base.Metadata.Index}, Base: base}, nil
}

// CanReplayFrom reports whether the log has no gap after a state machine that contains stateIndex.
func (d Disk) CanReplayFrom(stateIndex uint64) bool {
	return GetSnapshotPosition(d.Base).Index <= max(stateIndex, InitialIndex)
}

// ApplyWrite returns the disk after write, and leaves d unchanged. It is the in-memory reference for log stores.
func (d Disk) ApplyWrite(write Write) Disk {
	d.HardState, d.VoteFloor = write.HardState, write.VoteFloor
	if write.ClearLog {
		d.Entries = nil
	}
	if write.Base != nil {
		d.Base = write.Base
		for len(d.Entries) > 0 && d.Entries[0].GetIndex() <= GetSnapshotPosition(d.Base).Index {
			d.Entries = d.Entries[1:]
		}
	}
	d.Entries = overwriteEntries(slices.Clone(d.Entries), write.Entries)
	return d
}

// overwriteEntries replaces the suffix of entries from the first index in replacement.
func overwriteEntries(entries, replacement []*raftpb.Entry) []*raftpb.Entry {
	for len(replacement) > 0 && len(entries) > 0 && entries[len(entries)-1].GetIndex() >= replacement[0].GetIndex() {
		entries = entries[:len(entries)-1]
	}
	return append(entries, replacement...)
}

func newBase(position Position, membership Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: membership.encodeJSON(), Metadata: &raftpb.SnapshotMetadata{
		Index: &position.Index, Term: &position.Term, ConfState: membership.buildConfState()}}
}
