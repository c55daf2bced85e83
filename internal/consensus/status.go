package consensus

import "zephra.example/zephra/internal/units"

// Member is a voter of a Group.
type Member struct {
	ID units.NodeID
	// Address is the HOST:PORT of the voter's peer listener.
	Address string
}

// Status is a node's view of its Group. It is comparable and changes only at elections and faults.
type Status struct {
	// Leader is zero while no leader is known.
	Leader units.NodeID
	Term   uint64
	// IsLeader is true once this node leads Term and has applied an entry of Term.
	IsLeader bool
	// CaughtUp is true once this process has applied an entry that was committed after it started.
	// It is false again from a loss of quorum until the node has applied what it missed.
	CaughtUp bool
	// HasQuorum is true while a leader is known. It stays true during a normal election.
	HasQuorum bool
}

// MemberProgress is the replication state of one voter. Only the leader sets MatchIndex and IsActive.
type MemberProgress struct {
	Member
	// MatchIndex is the last index that the voter is known to have saved.
	MatchIndex uint64
	// IsActive is true if the voter responded within the election timeout.
	IsActive bool
}

// Progress is a node's log position and its view of the voters.
type Progress struct {
	CommitIndex  uint64
	AppliedIndex uint64
	Members      []MemberProgress
}
