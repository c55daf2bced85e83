package replica

import "zephra.example/zephra/internal/protocol/units"

// Member is a voter or a learner of a group.
type Member struct {
	ID units.NodeID `json:"id"`
	// Address is the HOST:PORT of the voter's peer listener.
	Address string `json:"address"`
	// APIAddress and SiteAddress are those of its other listeners.
	APIAddress  string `json:"api_address,omitempty"`
	SiteAddress string `json:"site_address,omitempty"`
	// IsLearner is true until a new member has caught up. It does not count toward a majority.
	IsLearner bool `json:"is_learner,omitempty"`
	// IsLeaving is true if the leader will remove the member.
	IsLeaving bool `json:"is_leaving,omitempty"`
}

// Status is a node's view of its group. It is comparable and changes only at elections and faults.
type Status struct {
	// Leader is zero while no leader is known.
	Leader units.NodeID
	Term   uint64
	// IsLeader is true once this node leads Term and has applied an entry of Term. It implies CaughtUp.
	IsLeader bool
	// CaughtUp is true once the node has applied everything that was committed before it started
	// or last regained two-way contact with a leader. It implies HasQuorum.
	CaughtUp bool
	// HasQuorum is true within QuorumTimeout of contact with the leader or, on the leader, with a
	// majority. It stays true during a normal election.
	HasQuorum bool
}

// MemberProgress is the replication state of one voter. Only the leader sets MatchIndex and IsActive.
type MemberProgress struct {
	Member
	// MatchIndex is the last index that the voter is known to have saved.
	MatchIndex uint64
	// IsActive is true if the voter responded within LeaderTimeout.
	IsActive bool
}

// Progress is a node's log position and its view of the voters.
type Progress struct {
	CommitIndex  uint64
	AppliedIndex uint64
	Members      []MemberProgress
	// AwaitedVoters is set while the replica cannot vote, because its disk may be old and these have not responded (R2).
	// Without a leader, it is also set while a peer waits in that way.
	AwaitedVoters []units.NodeID
}
