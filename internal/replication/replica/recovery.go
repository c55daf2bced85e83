package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

// recoveryState implements R2. A replica assumes that its disk is old at every start, unless
// a Witness proves otherwise.
type recoveryState struct {
	// hasWitness is true while the disk matches a Witness that the peers have yet to confirm.
	hasWitness bool
	// unknownSender is the last node outside the membership that sent a message. It may have replaced a listed peer.
	unknownSender units.NodeID
	// fenceTerm is at least every term in which an earlier process of this voter can have voted, and
	// above every term in which it can have acknowledged an entry.
	fenceTerm uint64
	// isFenced is true once enough peers have persisted fenceTerm. Raft messages are dropped until then.
	isFenced bool
	// voteFloor is the most advanced log position in the last complete fence round, which an earlier process may
	// have run.
	voteFloor Position
	// isComplete is true once the durable log has reached voteFloor.
	isComplete bool
	statement  diskStatement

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

// getUnreachedFloor returns the value of Disk.VoteFloor.
func (s *recoveryState) getUnreachedFloor() Position {
	if s.isComplete {
		return Position{}
	}
	return s.voteFloor
}

func (r *Replica) startRecovery() {
	r.recovery = recoveryState{voteFloor: r.recovery.getUnreachedFloor()}
	r.startRecoveryRound(KindTermRequest)
}

func (r *Replica) startRecoveryRound(requestKind Kind) {
	r.recovery.requestKind, r.recovery.nonce, r.recovery.responses = requestKind, r.config.Random.Uint64(), nil
}

// retryRecovery repeats the round in progress. Without a leader it also refreshes voteFloor, which
// can name an uncommitted entry that no reachable log holds any longer.
func (r *Replica) retryRecovery() {
	if r.election.leader != 0 {
		return
	}
	if r.recovery.isComplete {
		r.requestMembership()
		return
	}
	if r.recovery.requestKind == 0 {
		r.startRecoveryRound(KindFenceRequest)
	}
	for _, member := range MergeMembers(r.membership.Members, []Member{{ID: r.recovery.unknownSender}}) {
		if member.ID != r.config.ID && member.ID != 0 {
			r.messages = append(r.messages, Message{From: r.config.ID, To: member.ID, Kind: r.recovery.requestKind,
				Nonce: r.recovery.nonce, Term: r.recovery.fenceTerm, Memberships: []Membership{r.membership},
				AwaitedVoters: r.listAwaitedVoters()})
		}
	}
	r.finishRecoveryRound()
}

// requestMembership lets a learner without a leader learn of its removal. A voter learns of it when it campaigns.
func (r *Replica) requestMembership() {
	if self := FindMember(r.membership.Members, r.config.ID); self != nil && self.IsLearner {
		for _, voter := range r.membership.ListVoters() {
			r.messages = append(r.messages, Message{From: r.config.ID, To: voter.ID, Kind: KindTermRequest})
		}
	}
}

func (r *Replica) receiveRecoveryMessage(message Message) {
	state := &r.recovery
	if len(message.Memberships) > 0 {
		r.learnMembership(message.Memberships[0])
		r.commitOwnPromotion(message.From)
	}
	for _, fence := range message.Fences {
		r.fences.recordFence(fence)
	}
	if len(message.AwaitedVoters) > 0 && !slices.Contains(message.AwaitedVoters, r.config.ID) {
		r.peerWait = peerWait{voters: message.AwaitedVoters, expiresAt: r.now.Add(LeaderTimeout)}
	}
	r.acceptDiskStatement(message.MissingVoters)
	switch {
	case message.Kind == KindTermRequest:
		r.sendRecoveryResponse(message, KindTermResponse)
	case message.Kind == KindFenceRequest:
		r.fences.recordFence(Fence{Node: message.From, Term: message.Term})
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
		VoteFloor:   r.recovery.getUnreachedFloor(),
		Memberships: r.listMemberships(), HasWitness: r.recovery.hasWitness, Fences: r.fences.listFences()})
}

// listMemberships returns the value of Message.Memberships.
func (r *Replica) listMemberships() []Membership {
	memberships := r.log.memberships.listFrom(max(r.membership.Index, r.log.hardState.GetCommit()))
	if memberships[0].Index <= r.membership.Index {
		memberships[0] = r.membership
	}
	return memberships
}

// hasEnoughResponses reports whether the round covers the newest committed membership and every later one
// in any responder's log. A committed successor of a covered membership is in one of those logs, so by
// induction the current membership is covered, however old this replica's disk is.
func (r *Replica) hasEnoughResponses(coversMembership func(Membership) bool) bool {
	memberships := r.listMemberships()
	for _, response := range r.recovery.responses {
		memberships = append(memberships, response.Memberships...)
	}
	isUncoveredSuccessor := func(membership Membership) bool {
		return membership.PreviousIndex >= max(r.membership.Index, InitialIndex) && !coversMembership(membership)
	}
	return FindMember(r.membership.Members, r.config.ID) != nil && coversMembership(r.membership) &&
		!slices.ContainsFunc(memberships, isUncoveredSuccessor)
}

// coversVoters reports whether the responders include a copy of every committed entry, provided that only a minority
// of the disks is old. A recovering responder may have lost the same entries as this replica, so it counts only if
// every peer has responded. An even number of voters needs one more response, which covers the preceding membership,
// unless this replica had no vote there.
func (r *Replica) coversVoters(membership Membership) bool {
	voters := membership.ListVoters()
	requiredCount := len(voters)/2 + 1
	if membership.Promoted == r.config.ID {
		requiredCount = (len(voters) + 1) / 2
	}
	return !slices.ContainsFunc(voters, r.isAwaited) || r.isCoveredByStatement(voters) ||
		r.countResponses(voters, func(response Message) bool { return !response.IsRecovering }) >= requiredCount
}

// isAwaited reports whether member is a peer that has not responded in the round in progress.
func (r *Replica) isAwaited(member Member) bool {
	return member.ID != r.config.ID &&
		!slices.ContainsFunc(r.recovery.responses, func(response Message) bool { return response.From == member.ID })
}

func (r *Replica) countResponses(voters []Member, isUsable func(Message) bool) (count int) {
	for _, response := range r.recovery.responses {
		if FindMember(voters, response.From) != nil && isUsable(response) {
			count++
		}
	}
	return count
}

// peerWait holds the voters for which a recovering peer has last reported to wait.
type peerWait struct {
	voters    []units.NodeID
	expiresAt units.Instant
}

// listBlockingVoters returns the value of Progress.AwaitedVoters.
func (r *Replica) listBlockingVoters() []units.NodeID {
	ids := r.listAwaitedVoters()
	if len(ids) == 0 && r.election.leader == 0 && r.now < r.peerWait.expiresAt {
		return slices.Clone(r.peerWait.voters)
	}
	return ids
}

// listAwaitedVoters returns the voters without whose responses this replica cannot vote.
func (r *Replica) listAwaitedVoters() (ids []units.NodeID) {
	for _, voter := range r.membership.ListVoters() {
		if !r.recovery.isFenced && r.isAwaited(voter) {
			ids = append(ids, voter.ID)
		}
	}
	return ids
}

func (r *Replica) finishRecoveryRound() {
	if r.confirmWitness() || !r.hasEnoughResponses(r.coversVoters) {
		return
	}
	state := &r.recovery
	highestTerm := max(r.getTerm(), r.fences.getFenceTerm(r.config.ID))
	for _, response := range state.responses {
		highestTerm = max(highestTerm, response.Term)
	}
	if state.requestKind == KindTermRequest {
		state.fenceTerm, state.hasWitness = highestTerm+1, false
		r.fences.recordFence(Fence{Node: r.config.ID, Term: state.fenceTerm})
		r.raiseTerm(state.fenceTerm)
		r.startRecoveryRound(KindFenceRequest)
		r.retryRecovery()
		return
	}
	state.requestKind, state.isFenced, state.voteFloor = 0, true, r.findMostAdvancedResponse()
	r.postponeCampaign(campaignInterval)
	r.checkRecoveryComplete()
}

// findMostAdvancedResponse returns the most advanced log position that a voter has reported in the round in progress.
func (r *Replica) findMostAdvancedResponse() (mostAdvanced Position) {
	voters := r.membership.ListVoters()
	for _, response := range r.recovery.responses {
		// A learner's log can be ahead of every voter's, and a learner cannot campaign. One that has formed a majority
		// with this replica alone knows of its promotion (see Propose), so its response has made it one of voters.
		if FindMember(voters, response.From) != nil && mostAdvanced.isBehind(response.Last) {
			mostAdvanced = response.Last
		}
	}
	return mostAdvanced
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
