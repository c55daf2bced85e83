package replica

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"zephra.example/zephra/internal/protocol/units"
)

// Membership is the configuration of a group from one log entry on. Its slices are never modified.
type Membership struct {
	// Index is that of the entry. It is zero for the list in Config.Members.
	Index uint64 `json:"index"`
	// PreviousIndex is the Index of the membership that this one changes.
	PreviousIndex uint64   `json:"previous_index"`
	Members       []Member `json:"members"`
	// Removed lists the former members. Their IDs are never used again.
	Removed []units.NodeID `json:"removed,omitempty"`
	// Term is that of the entry, and Promoted the learner that it makes a voter. Each is zero if unknown.
	Term     uint64       `json:"term,omitempty"`
	Promoted units.NodeID `json:"promoted,omitempty"`
}

// FindMember returns the element of members with the given ID, or nil.
func FindMember(members []Member, id units.NodeID) *Member {
	if index := slices.IndexFunc(members, func(member Member) bool { return member.ID == id }); index >= 0 {
		return &members[index]
	}
	return nil
}

// MergeMembers returns first, followed by the members of second that have other IDs.
func MergeMembers(first, second []Member) []Member {
	return slices.Concat(
		first,
		slices.DeleteFunc(
			slices.Clone(second),
			func(member Member) bool { return FindMember(first, member.ID) != nil },
		),
	)
}

// ListIDs returns the IDs of members.
func ListIDs(members []Member) (ids []units.NodeID) {
	for _, member := range members {
		ids = append(ids, member.ID)
	}
	return ids
}

// IsRemoved reports whether id is a former member.
func (m Membership) IsRemoved(id units.NodeID) bool { return slices.Contains(m.Removed, id) }

// ListVoters returns the members that count toward a majority.
func (m Membership) ListVoters() []Member {
	return slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.IsLearner })
}

// ListTargetVoters returns the voters after the change in progress, if any.
func (m Membership) ListTargetVoters() (voters []Member) {
	for _, member := range m.Members {
		member.IsLearner = false
		if !member.IsLeaving {
			voters = append(voters, member)
		}
	}
	return voters
}

func (m Membership) buildConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range m.Members {
		if member.IsLearner {
			state.Learners = append(state.Learners, uint64(member.ID))
		} else {
			state.Voters = append(state.Voters, uint64(member.ID))
		}
	}
	return state
}

func (m Membership) encodeJSON() []byte {
	data, err := json.Marshal(m)
	requireNoError(err)
	return data
}

// membershipHistory holds the membership at the base of the log and at each later change, committed or not.
type membershipHistory []Membership

// recordWrite follows a change of the log: an optional base that replaces it, then entries that overwrite its suffix.
func (h *membershipHistory) recordWrite(base *raftpb.Snapshot, entries []*raftpb.Entry) error {
	if base != nil {
		*h = membershipHistory{{}}
		if err := json.Unmarshal(base.Data, &(*h)[0]); err != nil {
			return fmt.Errorf("decode the membership at the base of the log: %w", err)
		}
	}
	for _, entry := range entries {
		for (*h)[len(*h)-1].Index >= entry.GetIndex() {
			*h = (*h)[:len(*h)-1]
		}
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var membership Membership
		change, err := decodeConfChange(entry)
		if err == nil {
			err = json.Unmarshal(change.Context, &membership)
		}
		if err != nil {
			return fmt.Errorf("decode the membership in entry %d: %w", entry.GetIndex(), err)
		}
		membership.Index, membership.PreviousIndex = entry.GetIndex(), (*h)[len(*h)-1].Index
		membership.Term = entry.GetTerm()
		if change.GetType() == raftpb.ConfChangeAddNode {
			membership.Promoted = units.NodeID(change.GetNodeId())
		}
		*h = append(*h, membership)
	}
	return nil
}

// listFrom returns a copy of the membership in effect at index and of all later ones.
func (h *membershipHistory) listFrom(index uint64) []Membership {
	memberships := *h
	for len(memberships) > 1 && memberships[1].Index <= index {
		memberships = memberships[1:]
	}
	return slices.Clone(memberships)
}

func (h *membershipHistory) getAt(index uint64) Membership { return h.listFrom(index)[0] }

func decodeConfChange(entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	change := &raftpb.ConfChange{}
	return change, proto.Unmarshal(entry.Data, change)
}
