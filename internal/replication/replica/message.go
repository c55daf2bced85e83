package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// Kind is the type of a Message. The values are part of the wire format.
type Kind uint8

// Message kinds. The term exchange is step 1 of R2, and the fence exchange is step 2.
const (
	KindRaft Kind = iota + 1
	KindTermRequest
	KindTermResponse
	KindFenceRequest
	KindFenceResponse
)

// Message is a message between two voters.
type Message struct {
	From, To units.NodeID
	Kind     Kind
	// Raft is set in KindRaft. The remaining fields are set in the other kinds.
	Raft *raftpb.Message
	// Nonce matches a response to its request.
	Nonce uint64
	// Term is the responder's term, or the term that the receiver of a fence request must persist.
	Term uint64
	// Last is the responder's last durable entry. It is zero for an empty disk.
	Last Position
	// IsRecovering is true while the responder's own log may lack entries that it once acknowledged.
	IsRecovering bool
	// VoteFloor is the responder's Disk.VoteFloor.
	VoteFloor Position
	// Memberships holds the responder's newest committed membership, then the later ones in its log.
	// A request holds only the first.
	Memberships []Membership
	// HasWitness is true while the responder is recovering only until its peers confirm its Witness.
	HasWitness bool
	// Fences holds the fence terms that the responder knows of.
	Fences []Fence
	// AwaitedVoters, in a request, holds the voters whose responses the sender lacks.
	AwaitedVoters []units.NodeID
	// MissingVoters, in a request, is the argument of Replica.TrustDisks.
	MissingVoters []units.NodeID
}

// Position identifies a log entry.
type Position struct {
	Term, Index uint64
}

// isBehind reports whether a log that ends at p is less up to date, in Raft's order, than one that ends at other.
func (p Position) isBehind(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// GetSnapshotPosition returns the last entry that snapshot covers, or zero if snapshot is nil.
func GetSnapshotPosition(snapshot *raftpb.Snapshot) Position {
	return Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
}

func getEntryPosition(entry *raftpb.Entry) Position {
	return Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}
