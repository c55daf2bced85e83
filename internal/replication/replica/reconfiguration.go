package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// maxLearnerLag is the number of committed entries that a learner may lack at its promotion.
const maxLearnerLag = 256

// Constraints lets a driver with several logs change their memberships in step. Its slices are never modified.
type Constraints struct {
	// Ready lists the learners that a leader may promote.
	Ready []units.NodeID
	// Successors lists the voters that are ready to lead, and would not resign at once.
	Successors []units.NodeID
	// Removable lists the members that a leader may remove once they are leaving.
	Removable []units.NodeID
	// IsUnready makes this replica campaign after the other followers of a failed leader, because it would resign.
	IsUnready bool
}

// SetConstraints has an effect only with Config.HasConstraints.
func (r *Replica) SetConstraints(constraints Constraints) { r.constraints = constraints }

func (r *Replica) isReady(id units.NodeID) bool {
	return !r.config.HasConstraints || slices.Contains(r.constraints.Ready, id)
}

// GetMembership returns the newest membership that this replica knows to be committed. Peers can
// report one that is ahead of its log.
func (r *Replica) GetMembership() Membership { return r.membership }

// ChangeMembers proposes target as the future voters, if this replica leads term. The entry adds the
// first missing node as a learner and marks the surplus members as leaving. Any leader completes the
// change from there. Nothing is proposed if target is already saved.
func (r *Replica) ChangeMembers(term uint64, target []Member) error {
	if !r.canPropose(term) || r.applying.Term != term {
		return ErrNotLeader
	}
	change, members := &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}, slices.Clone(r.membership.Members)
	for i := range members {
		members[i].IsLeaving = FindMember(target, members[i].ID) == nil
	}
	for _, member := range target {
		if r.membership.IsRemoved(member.ID) {
			return fmt.Errorf("node ID %d was removed and cannot be used again", member.ID)
		}
		if FindMember(members, member.ID) == nil && change.NodeId == nil {
			member.IsLearner = true
			members = append(members, member)
			change.Type, change.NodeId = raftpb.ConfChangeAddLearnerNode.Enum(), new(uint64(member.ID))
		}
	}
	if slices.Equal(members, r.membership.Members) {
		return nil
	}
	defer r.processReady()
	return r.proposeMembers(change, members)
}

// RemoveNonMember proposes to add id, which is no member, to Membership.Removed, if this replica leads term.
func (r *Replica) RemoveNonMember(term uint64, id units.NodeID) error {
	switch {
	case !r.canPropose(term) || r.applying.Term != term:
		return ErrNotLeader
	case FindMember(r.membership.Members, id) != nil:
		return fmt.Errorf("node %d is a member", id)
	case r.membership.IsRemoved(id):
		return nil
	}
	defer r.processReady()
	return r.proposeMembers(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum()}, r.membership.Members, id)
}

// proposeMembers allows one unapplied change at a time. Each changes at most one voter, so the
// majorities before and after it intersect.
func (r *Replica) proposeMembers(change *raftpb.ConfChange, members []Member, removed ...units.NodeID) error {
	if r.reconfiguringTerm == r.getTerm() || r.appliedIndex < r.reconfigurationBarrier {
		return ErrOverloaded
	}
	next := Membership{Members: members, Removed: slices.Concat(r.membership.Removed, removed)}
	change.Context = next.encodeJSON()
	if r.node.ProposeConfChange(change) != nil {
		return ErrOverloaded
	}
	r.reconfiguringTerm = r.getTerm()
	return nil
}

// advanceMembership is the leader's next step of a change. No voter leaves before every learner has caught up.
// An inactive voter leaves before the promotion and an active one after it, so the majority stays reachable.
// A refused proposal is repeated at the next heartbeat.
func (r *Replica) advanceMembership() {
	if !r.canPropose(r.applying.Term) {
		return
	}
	var learner, leaving Member
	for _, member := range r.membership.Members {
		if member.IsLearner && !learner.IsLeaving {
			learner = member
		}
		if member.IsLeaving && (leaving.ID == 0 || !r.isActive(member.ID)) {
			leaving = member
		}
	}
	switch {
	case learner.IsLeaving:
		r.removeMember(learner.ID)
	case learner.ID != 0 && (!r.isLearnerCaughtUp(learner.ID) || !r.isReady(learner.ID)):
	case leaving.ID != 0 && (learner.ID == 0 || !r.isActive(leaving.ID)):
		r.removeMember(leaving.ID)
	case learner.ID != 0:
		members := slices.Clone(r.membership.Members)
		FindMember(members, learner.ID).IsLearner = false
		_ = r.proposeMembers(
			&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(learner.ID))},
			members,
		)
	}
}

func (r *Replica) isLearnerCaughtUp(id units.NodeID) bool {
	state := r.node.Status()
	matchIndex := state.Progress[uint64(id)].Match
	return r.isActive(id) && matchIndex >= r.membership.Index && matchIndex+maxLearnerLag >= state.GetCommit()
}

func (r *Replica) removeMember(id units.NodeID) {
	if r.config.HasConstraints && !slices.Contains(r.constraints.Removable, id) {
		return
	}
	if id == r.config.ID {
		r.transferTo(r.SelectSuccessor())
		return
	}
	members := slices.DeleteFunc(
		slices.Clone(r.membership.Members),
		func(member Member) bool { return member.ID == id },
	)
	contactAt := r.getMajorityContactTime(Membership{Members: members}.ListVoters())
	if r.now.Sub(contactAt) < LeaderTimeout {
		_ = r.proposeMembers(
			&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(id))},
			members,
			id,
		)
	}
}

// applyConfChanges activates the memberships in committed entries, which follow an entry of previousTerm.
func (r *Replica) applyConfChanges(entries []*raftpb.Entry, previousTerm uint64) {
	for _, entry := range entries {
		if entry.GetTerm() != previousTerm {
			r.reconfigurationBarrier, previousTerm = entry.GetIndex(), entry.GetTerm()
		}
		if entry.GetType() == raftpb.EntryConfChange {
			change, err := decodeConfChange(entry)
			requireNoError(err)
			r.node.ApplyConfChange(change)
			r.activateMembership(entry.GetIndex())
		}
	}
}

func (r *Replica) activateMembership(index uint64) {
	membership := r.log.memberships.getAt(index)
	r.voters, r.reconfiguringTerm, r.reconfigurationBarrier = membership.ListVoters(), 0, index
	r.learnMembership(membership)
}

func (r *Replica) learnMembership(committed Membership) {
	if committed.Index > r.membership.Index {
		r.membership = committed
	}
}

// commitOwnPromotion lets a learner apply its promotion without a leader, once sender has reported that entry as
// committed. The learner's log can be the only one that a recovering voter may elect.
func (r *Replica) commitOwnPromotion(sender units.NodeID) {
	committed, state := r.membership, r.node.BasicStatus()
	if !r.recovery.isFenced || state.Lead != raft.None || state.GetCommit() >= committed.Index ||
		FindMember(r.voters, r.config.ID) != nil {
		return
	}
	if term, err := r.log.memory.Term(committed.Index); err == nil && term == committed.Term {
		// Only a leader's message can raise the library's commit index.
		requireNoError(r.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(sender)),
			Term: new(state.GetTerm()), Commit: &committed.Index}))
		requireNoError(r.node.ForgetLeader())
	}
}
