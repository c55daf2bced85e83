package replica

import (
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// SelectSuccessor is SelectReadySuccessor for a leader that cannot go on. It returns another voter only if no ready
// one is active. Just after an election, a distant ready voter has voted but has yet to acknowledge an entry.
func (r *Replica) SelectSuccessor() units.NodeID {
	if ready := r.listReadyFollowers(); len(ready) > 0 {
		return selectLongestLog(ready)
	}
	return selectLongestLog(r.listActiveFollowers())
}

// SelectReadySuccessor returns, on the leader, the active and remaining one of Constraints.Successors with the longest
// log, or zero.
func (r *Replica) SelectReadySuccessor() units.NodeID {
	return selectLongestLog(r.listReadyFollowers())
}

func (r *Replica) listActiveFollowers() []MemberProgress {
	return slices.DeleteFunc(r.GetProgress().Members, func(member MemberProgress) bool {
		return member.ID == r.config.ID || !member.IsActive || member.IsLearner || member.IsLeaving
	})
}

func (r *Replica) listReadyFollowers() []MemberProgress {
	return slices.DeleteFunc(r.listActiveFollowers(), func(member MemberProgress) bool {
		return r.config.HasConstraints && !slices.Contains(r.constraints.Successors, member.ID)
	})
}

// selectLongestLog returns zero if none of followers has acknowledged an entry.
func selectLongestLog(followers []MemberProgress) units.NodeID {
	var best MemberProgress
	for _, follower := range followers {
		if follower.MatchIndex > best.MatchIndex {
			best = follower
		}
	}
	return best.ID
}

// transferTo starts a leadership transfer, unless successor is zero.
func (r *Replica) transferTo(successor units.NodeID) {
	if successor != 0 {
		r.node.TransferLeader(uint64(successor))
	}
}
