package consensus

import "io"

// Entry is a committed log entry. Data is empty in the entry that starts a leader's term, and in a membership change.
// Data may be retained but not modified.
type Entry struct {
	Index uint64
	Term  uint64
	Data  []byte
	// HasSuccessor is set if the next call of the state machine is Apply, without a wait. The state machine may then
	// defer this entry to that call.
	HasSuccessor bool
}

// StateMachine is the replicated state of a Group. The Group never calls two of its methods
// concurrently. An error from Load, Apply or a checkpoint stops the Group.
type StateMachine interface {
	// Load reads the durable state and returns the index of the last entry in it, or 0 if there
	// is none. It is called once, before any other method.
	Load() (index uint64, err error)
	// Apply is called for every entry after the loaded or restored index, in order, empty entries
	// included. The first entry of a new cluster has index 2. Its effect need not be durable.
	Apply(entry Entry) error
	// PrepareCheckpoint returns a function that makes all entries applied so far durable, after
	// which the log is compacted. That function runs concurrently with Apply and OpenSnapshot,
	// but never with Restore or another checkpoint.
	PrepareCheckpoint() (writeCheckpoint func() error)
	// OpenSnapshot returns a view of exactly the entries applied so far.
	OpenSnapshot() (Snapshot, error)
	// Restore durably replaces the state with a Snapshot that was opened at index. source returns
	// io.EOF only after the whole snapshot. After an error or a crash the state must be the
	// previous one; the Group then requests another snapshot.
	Restore(index uint64, source io.Reader) error
}

// Snapshot is a point-in-time view of a StateMachine. Its methods run concurrently with Apply.
// The Group closes every Snapshot before it calls Restore and before Group.Close returns.
type Snapshot interface {
	io.WriterTo
	io.Closer
}

// MemoryState is replicated state whose snapshot fits in memory.
// Its methods are never called concurrently.
type MemoryState interface {
	// Apply is as in StateMachine.
	Apply(entry Entry) error
	// PrepareSnapshot returns a function that serializes the entries applied so far into a new buffer. That function
	// is called at most once, and concurrently with every method.
	PrepareSnapshot() (encode func() []byte)
	// RestoreState replaces the state with a snapshot that was prepared at index.
	// After an error the state must be unchanged.
	RestoreState(index uint64, data []byte) error
}
