package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// yieldToCandidate handles a pre-vote request. Of simultaneous pre-candidates, the preferred one has the most advanced
// log, and then the lowest ID.
func (r *Replica) yieldToCandidate(from units.NodeID, request *raftpb.Message) {
	state, term := &r.election, request.GetTerm()
	candidate, own := Position{Term: request.GetLogTerm(), Index: request.GetIndex()}, r.log.getLastPosition()
	if state.leader != 0 || term <= r.getTerm() || candidate.isBehind(own) {
		return
	}
	// Yielding only once in a term keeps a candidate that cannot win from delaying the others forever.
	if term > state.yieldedTerm {
		state.yieldedTerm = term
		r.postponeCampaign(campaignInterval)
	}
	if own.isBehind(candidate) || from < r.config.ID {
		state.rivalExpiresAt = r.now.Add(LeaderTimeout)
	}
}

// holdPreVote delays a granted pre-vote while a preferred pre-candidate may be winning, which would split the vote.
func (r *Replica) holdPreVote(message *raftpb.Message) (isHeld bool) {
	state := &r.election
	if message.GetType() != raftpb.MsgPreVoteResp || message.GetReject() || r.now >= state.rivalExpiresAt {
		return false
	}
	if len(state.heldPreVotes) == 0 {
		state.releaseAt = r.now.Add(rivalDelay)
	}
	state.heldPreVotes = append(state.heldPreVotes, message)
	return true
}

func (r *Replica) releasePreVotes() {
	state := &r.election
	if r.now < state.releaseAt {
		return
	}
	for _, message := range state.heldPreVotes {
		if message.GetTerm() == r.getTerm()+1 {
			_ = r.node.Step(message) // The sender may have been removed meanwhile.
		}
	}
	state.heldPreVotes = nil
}

// resumeCampaign follows a write that took duration. A slow write releases this replica's responses to other
// candidates, so a campaign at the same moment would split the vote.
func (r *Replica) resumeCampaign(duration time.Duration) {
	switch state := &r.election; {
	case state.leader != 0:
	case duration >= campaignInterval:
		r.extendCampaignDelay(campaignInterval)
	case state.isCampaignDue:
		state.campaignAt = r.now
	}
}

func (r *Replica) recordVoteRequest(message Message) {
	if message.Raft.GetType() != raftpb.MsgVote {
		return
	}
	state := &r.election
	if len(state.voteRequests) == 0 || state.voteRequests[0].Raft.GetTerm() != message.Raft.GetTerm() {
		state.voteRequests, state.candidacyEndsAt = nil, r.now.Add(maxCandidacyDuration)
	}
	state.voteRequests = append(state.voteRequests, message)
}

// repeatVoteRequests keeps an uncontested candidate, and those that voted for it, in its term. A new campaign would
// discard the votes that a slow disk or network still delays.
func (r *Replica) repeatVoteRequests() {
	state := &r.election
	if r.now < state.candidacyEndsAt && r.node.BasicStatus().RaftState == raft.StateCandidate && !r.isDiskStalled() {
		r.messages = append(r.messages, state.voteRequests...)
		r.extendCampaignDelay(campaignInterval)
	}
}
