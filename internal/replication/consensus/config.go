// Package consensus replicates a state machine with Raft. A Group is a voter: it drives the
// deterministic core in package replica with a clock, a log store and the peer transport.
// See docs/replication.md.
package consensus

import (
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/peer"
	"zephra.example/zephra/internal/replication/replica"
)

type (
	// Member is a voter of a Group.
	Member = replica.Member
	// Membership is the configuration of a Group.
	Membership = replica.Membership
	// Status is a node's view of the leader and of its own ability to serve.
	Status = replica.Status
	// Progress is a voter's log position and its view of the other voters.
	Progress = replica.Progress
	// MemberProgress is the replication state of one voter.
	MemberProgress = replica.MemberProgress
)

// MaxEntrySize is the largest proposal in bytes.
const MaxEntrySize = replica.MaxEntrySize

const (
	defaultCheckpointInterval = 10 * time.Minute
	defaultCheckpointBytes    = 16 << 20
	// maxRetainedLogBytes limits the log that is kept before a checkpoint, so that a follower needs
	// no snapshot after a short outage.
	maxRetainedLogBytes = 32 << 20
	// maxResidentLogBytes limits the applied entries in memory. A lagging follower gets older ones from the disk.
	maxResidentLogBytes = 16 << 20
)

// Errors of Group.Propose. After each of them the proposal is certain not to be applied.
var (
	ErrNotLeader  = replica.ErrNotLeader
	ErrOverloaded = replica.ErrOverloaded
	ErrStopped    = errors.New("replication has stopped on this node")
)

// Config holds the parameters of a Group.
type Config struct {
	ID units.NodeID
	// Directory holds the log in its subdirectory "log". The state machine may use other names in it.
	Directory string
	// WitnessPath is a result of witness.GetPath. If it is empty, every start needs a recovery from the peers (R2).
	WitnessPath string
	// Members are the voters to recover from if the log is empty. Otherwise the log's list is used.
	Members   []Member
	Transport *peer.Transport
	// Channel carries the Group's messages and streams, and nothing else.
	Channel      peer.Channel
	StateMachine StateMachine
	// A checkpoint starts after CheckpointInterval (default 10 minutes) or CheckpointBytes of applied
	// entries (default 16 MiB), whichever comes first.
	CheckpointInterval time.Duration
	CheckpointBytes    int
	// TracesWrites records a history.SpanSync for each write of entries, if the process is traced.
	TracesWrites bool
	// IsCheckpointDue, if set, starts a checkpoint earlier. It is called between calls of StateMachine.Apply.
	IsCheckpointDue func() bool
	// OnStatus, if set, is called after each change of the Status, between calls of StateMachine.Apply.
	// Both may call any method of the Group that does not block.
	OnStatus func(Status)
	Logger   *slog.Logger

	// fileSystem, if set, replaces the log's file system in tests.
	fileSystem vfs.FS
}
