package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// allPeersTimeout is how long a starting replica waits for all peers before it relies on responses
// from peers that are themselves recovering.
const allPeersTimeout = time.Second

// recoveryState implements R2. A replica assumes that its disk is old at every start, unless
// a Witness proves otherwise.
type recoveryState struct {
	startedAt units.Instant
	// fenceTerm is at least every term in which an earlier process of this voter can have voted, and
	// above every term in which it can have acknowledged an entry.
	fenceTerm uint64
	// isFenced is true once enough peers have persisted fenceTerm. Raft messages are dropped until then.
	isFenced bool
	// voteFloor is the most advanced log position in the last complete fence round.
	voteFloor Position
	// isComplete is true once the durable log has reached voteFloor.
	isComplete bool

	// The round in progress. requestKind is zero between rounds.
	requestKind Kind
	nonce       uint64
	responses   []Message
}

func (s *recoveryState) allowsMessage(message *raftpb.Message) bool {
	kind := message.GetType()
	if kind == raftpb.MsgVote || kind == raftpb.MsgPreVote {
		candidate := Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return s.isFenced && message.GetTerm() > s.fenceTerm && (s.isComplete || !candidate.isBehind(s.voteFloor))
	}
	if kind == raftpb.MsgTimeoutNow {
		return s.isComplete
	}
	return s.isFenced
}

func (r *Replica) startRecovery() {
	r.recovery = recoveryState{startedAt: r.now}
	r.startRecoveryRound(KindTermRequest)
}

func (r *Replica) startRecoveryRound(requestKind Kind) {
	r.recovery.requestKind, r.recovery.nonce, r.recovery.responses = requestKind, r.config.Random.Uint64(), nil
}

// retryRecovery repeats the round in progress. Without a leader it also refreshes voteFloor, which
// can name an uncommitted entry that no reachable log holds any longer.
func (r *Replica) retryRecovery() {
	if r.recovery.isComplete || r.election.leader != 0 {
		return
	}
	if r.recovery.requestKind == 0 {
		r.startRecoveryRound(KindFenceRequest)
	}
	for _, member := range r.membership.Members {
		if member.ID != r.config.ID {
			r.messages = append(r.messages, Message{From: r.config.ID, To: member.ID,
				Kind: r.recovery.requestKind, Nonce: r.recovery.nonce, Term: r.recovery.fenceTerm})
		}
	}
	r.finishRecoveryRound()
}

func (r *Replica) receiveRecoveryMessage(message Message) {
	state := &r.recovery
	if len(message.Memberships) > 0 {
		r.learnMembership(message.Memberships[0])
	}
	switch {
	case message.Kind == KindTermRequest:
		r.sendRecoveryResponse(message, KindTermResponse)
	case message.Kind == KindFenceRequest:
		r.raiseTerm(message.Term)
		r.processReady() // Queues the write of the term, which the response must follow.
		r.runWhenDurable(func() { r.sendRecoveryResponse(message, KindFenceResponse) })
	case state.requestKind != 0 && message.Nonce == state.nonce:
		state.responses = slices.DeleteFunc(
			state.responses,
			func(earlier Message) bool { return earlier.From == message.From },
		)
		state.responses = append(state.responses, message)
		r.finishRecoveryRound()
	}
}

func (r *Replica) sendRecoveryResponse(request Message, kind Kind) {
	r.messages = append(r.messages, Message{From: r.config.ID, To: request.From, Kind: kind, Nonce: request.Nonce,
		Term: r.getTerm(), Last: r.log.saved.Last, IsRecovering: !r.recovery.isComplete,
		Memberships: r.listMemberships()})
}

// listMemberships returns the value of Message.Memberships.
func (r *Replica) listMemberships() []Membership {
	memberships := r.log.memberships.listFrom(r.membership.Index)
	memberships[0] = r.membership
	return memberships
}

// hasEnoughResponses reports whether the round covers the newest committed membership and every later one
// in any responder's log. A committed successor of a covered membership is in one of those logs, so by
// induction the current membership is covered, however old this replica's disk is.
func (r *Replica) hasEnoughResponses() bool {
	memberships := r.listMemberships()
	for _, response := range r.recovery.responses {
		memberships = append(memberships, response.Memberships...)
	}
	isUncoveredSuccessor := func(membership Membership) bool {
		return membership.PreviousIndex >= max(r.membership.Index, InitialIndex) &&
			!r.coversVoters(membership.ListVoters())
	}
	return FindMember(r.membership.Members, r.config.ID) != nil && r.coversVoters(r.membership.ListVoters()) &&
		!slices.ContainsFunc(memberships, isUncoveredSuccessor)
}

// coversVoters reports whether the responders intersect every majority in a voter other than
// this one. A recovering responder may have lost the same entries as this replica, so it counts only
// after allPeersTimeout, and never if its disk is empty, unless there is no other peer to ask.
// An even number of voters needs one more response, which also covers the preceding membership.
func (r *Replica) coversVoters(voters []Member) bool {
	timedOut := r.now.Sub(r.recovery.startedAt) >= allPeersTimeout
	usableCount, missingCount := 0, len(voters)
	if FindMember(voters, r.config.ID) != nil {
		missingCount--
	}
	for _, response := range r.recovery.responses {
		if FindMember(voters, response.From) == nil {
			continue
		}
		missingCount--
		if !response.IsRecovering || timedOut && response.Last.Index > 0 {
			usableCount++
		}
	}
	return missingCount == 0 || usableCount > len(voters)/2
}

// setsVoteFloor reports whether the log of peer bounds this replica's votes. A learner's normally must not,
// because it can be ahead of every voter's and the learner cannot campaign. The exception is a learner
// that may have been promoted beside two voters, where it forms a majority with this replica alone.
func (r *Replica) setsVoteFloor(peer units.NodeID) bool {
	voters := r.membership.ListVoters()
	return FindMember(voters, peer) != nil ||
		len(voters) == 2 && slices.ContainsFunc(r.recovery.responses, func(response Message) bool {
			return FindMember(voters, response.From) != nil &&
				slices.ContainsFunc(response.Memberships, func(membership Membership) bool {
					return FindMember(membership.ListVoters(), peer) != nil
				})
		})
}

func (r *Replica) finishRecoveryRound() {
	if !r.hasEnoughResponses() {
		return
	}
	state := &r.recovery
	highestTerm, mostAdvanced := r.getTerm(), Position{}
	for _, response := range state.responses {
		highestTerm = max(highestTerm, response.Term)
		if r.setsVoteFloor(response.From) && mostAdvanced.isBehind(response.Last) {
			mostAdvanced = response.Last
		}
	}
	if state.requestKind == KindTermRequest {
		state.fenceTerm = highestTerm + 1
		r.raiseTerm(state.fenceTerm)
		r.startRecoveryRound(KindFenceRequest)
		r.retryRecovery()
		return
	}
	state.requestKind, state.isFenced, state.voteFloor = 0, true, mostAdvanced
	r.postponeCampaign(campaignInterval)
	r.checkRecoveryComplete()
}

// checkRecoveryComplete ends recovery once the log has reached voteFloor. An empty log never does,
// so unformatted voters cannot form a cluster.
func (r *Replica) checkRecoveryComplete() {
	if last := r.log.saved.Last; r.recovery.isFenced && last.Index > 0 && !last.isBehind(r.recovery.voteFloor) {
		r.recovery.isComplete, r.recovery.requestKind = true, 0
	}
}

// raiseTerm makes the replica a follower in term, unless its own term is already as high. The library
// adopts the higher term of any message, and MsgForgetLeader has no other effect.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.getTerm() {
		requireNoError(r.node.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term}))
	}
}

func (r *Replica) getTerm() uint64 { return r.node.BasicStatus().GetTerm() }
