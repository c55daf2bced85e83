package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// HeartbeatInterval is the period of heartbeats and of all retransmissions.
	HeartbeatInterval = 100 * time.Millisecond
	// LeaderTimeout is the silence after which a follower considers its leader failed.
	LeaderTimeout = 800 * time.Millisecond
	// QuorumTimeout is the time without quorum contact after which Status.HasQuorum is false.
	QuorumTimeout = 1500 * time.Millisecond

	// checkQuorumTicks is the period of the library's CheckQuorum, in heartbeat intervals.
	checkQuorumTicks = 10
	// campaignStagger separates the first campaigns of a failed leader's followers, to avoid split votes.
	campaignStagger = 40 * time.Millisecond
	// campaignInterval is the minimum time between campaigns. It doubles with each vote that elects
	// no leader, at most maxBackoffExponent times, so that elections also succeed on slow disks.
	campaignInterval   = 150 * time.Millisecond
	maxBackoffExponent = 4
	// rivalDelay is the time in which a preferred pre-candidate's vote request arrives, if it has won its pre-vote too.
	rivalDelay = 2 * campaignInterval
	// maxCandidacyDuration covers a vote that waits for two writes of the slowest disk that still takes part.
	maxCandidacyDuration = 2*diskStallTimeout + LeaderTimeout
)

// electionState holds the election timers. The library's own timer uses an unseeded random source,
// so only a leader ticks the library.
type electionState struct {
	// leader and votedTerm are the values at the last observeElection.
	leader    units.NodeID
	votedTerm uint64
	// yieldedTerm is the last term for which this replica postponed its campaign after a pre-vote request.
	yieldedTerm uint64
	// voteCount is the number of votes cast since a leader was last known.
	voteCount int
	// rivalExpiresAt is LeaderTimeout after the last pre-vote request of a preferred pre-candidate. Until then this
	// replica keeps its own pre-votes in heldPreVotes, and counts them at releaseAt.
	rivalExpiresAt, releaseAt units.Instant
	heldPreVotes              []*raftpb.Message
	// isCampaignDue is true while a campaign waits for a write.
	isCampaignDue bool
	// voteRequests are those of this replica's last candidacy, which it repeats until candidacyEndsAt.
	voteRequests    []Message
	candidacyEndsAt units.Instant

	silence leaderSilence

	tickAt     units.Instant
	campaignAt units.Instant
	// quorumExpiresAt is QuorumTimeout after the last evidence of a connected majority.
	quorumExpiresAt units.Instant
	// lastMessageAt is the time of each peer's last message in the then current term.
	lastMessageAt map[units.NodeID]units.Instant
}

// AdvanceTime sets the replica's monotonic time and runs the timers that are due.
func (r *Replica) AdvanceTime(now units.Instant) {
	r.now = now
	if now < r.GetDeadline() {
		return
	}
	r.recordOwnStall()
	state := &r.election
	switch {
	case r.isLeading():
		if !r.hasQuorum() {
			// The library counts ticks, so it does not notice that this process was paused.
			r.raiseTerm(r.getTerm() + 1)
		}
	case now < state.campaignAt:
	case state.leader != 0:
		r.abandonLeader()
	default:
		r.postponeCampaign(campaignInterval)
		state.isCampaignDue = r.log.hasPendingWrite()
		if r.recovery.isComplete && !state.isCampaignDue {
			requireNoError(r.node.Campaign())
		}
	}
	r.observeElection()
	if now >= state.tickAt {
		state.tickAt = now.Add(HeartbeatInterval)
		r.retryRecovery()
		r.repeatVoteRequests()
		r.releasePreVotes()
		if r.isLeading() && !r.isDiskStalled() {
			r.node.Tick()
			r.advanceMembership()
			r.resignIfDiskLags()
		}
	}
	r.processReady()
}

// GetDeadline returns the time of the next timer. Any input can change it.
func (r *Replica) GetDeadline() units.Instant {
	if r.isLeading() {
		return r.election.tickAt
	}
	return min(r.election.tickAt, r.election.campaignAt)
}

// ReportPeerDown reports that the connection to peer was reset or refused. If peer is the leader, an
// election starts without LeaderTimeout. A false report is harmless: the pre-vote fails.
func (r *Replica) ReportPeerDown(peer units.NodeID) {
	if r.isLeading() {
		r.node.ReportUnreachable(uint64(peer))
	} else if peer == r.election.leader {
		r.abandonLeader()
	}
	r.processReady()
}

// abandonLeader lets this replica vote again, and schedules its campaign by its rank among the followers.
func (r *Replica) abandonLeader() {
	var delay time.Duration
	if r.constraints.IsUnready {
		delay = campaignStagger * time.Duration(len(r.voters))
	}
	for _, member := range r.voters {
		if member.ID < r.config.ID && member.ID != r.election.leader {
			delay += campaignStagger
		}
	}
	requireNoError(r.node.ForgetLeader())
	r.election.leader, r.election.campaignAt = 0, r.now.Add(delay)
}

// postponeCampaign schedules the next campaign after a random delay in [minimum, 2*minimum).
func (r *Replica) postponeCampaign(minimum time.Duration) {
	r.election.campaignAt = r.now.Add(minimum + time.Duration(r.config.Random.Int64N(int64(minimum))))
	r.election.isCampaignDue = false
}

// extendCampaignDelay is postponeCampaign, except that it keeps a later schedule.
func (r *Replica) extendCampaignDelay(minimum time.Duration) {
	previous := r.election.campaignAt
	r.postponeCampaign(minimum)
	r.election.campaignAt = max(r.election.campaignAt, previous)
}

// observeElection updates the timers after the library has changed its leader or cast a vote.
func (r *Replica) observeElection() {
	state, current := &r.election, r.node.BasicStatus()
	previousLeader := state.leader
	state.leader = units.NodeID(current.Lead)
	switch {
	case state.leader != 0:
		if state.leader != previousLeader {
			state.voteCount, state.votedTerm = 0, current.GetTerm()
			state.rivalExpiresAt, state.heldPreVotes = 0, nil
			r.recordLeaderContact()
			r.reads.retryAt = 0
		}
	case current.GetVote() != raft.None && current.GetTerm() > max(state.votedTerm, r.recovery.fenceTerm):
		r.postponeCampaign(campaignInterval << min(state.voteCount, maxBackoffExponent))
		state.votedTerm = current.GetTerm()
		state.voteCount++
		if state.voteCount == 1 && r.hasQuorum() {
			state.quorumExpiresAt = r.now.Add(QuorumTimeout) // A majority granted the pre-vote.
		}
	case previousLeader == r.config.ID:
		// A peer's restart deposed this leader (R2). It has the longest log, so it campaigns first.
		state.campaignAt = r.now
	case previousLeader != 0:
		r.postponeCampaign(campaignInterval)
	}
}

// recordContact updates the timers after the library has processed message.
func (r *Replica) recordContact(from units.NodeID, message *raftpb.Message) {
	r.observeElection()
	state := &r.election
	if message.GetType() == raftpb.MsgPreVote {
		r.yieldToCandidate(from, message)
		return
	}
	if message.GetTerm() != r.getTerm() {
		return
	}
	state.lastMessageAt[from] = r.now
	switch kind := message.GetType(); {
	case state.leader != 0:
	case kind == raftpb.MsgVote && r.node.BasicStatus().GetVote() == uint64(from):
		r.extendCampaignDelay(campaignInterval)
	case kind == raftpb.MsgVote, kind == raftpb.MsgVoteResp && message.GetReject():
		state.candidacyEndsAt = 0 // The vote may be split.
	}
	if from == state.leader {
		r.recordLeaderContact()
	} else if r.isLeading() {
		state.quorumExpiresAt = max(state.quorumExpiresAt, r.getMajorityContactTime(r.voters).Add(QuorumTimeout))
	}
}

func (r *Replica) recordLeaderContact() {
	state := &r.election
	state.silence.recordMessage(state.leader, r.now)
	state.campaignAt, state.quorumExpiresAt = state.silence.getDeadline(), r.now.Add(QuorumTimeout)
}

// getMajorityContactTime returns the latest time since which a majority of voters has been heard.
func (r *Replica) getMajorityContactTime(voters []Member) units.Instant {
	times := make([]units.Instant, len(voters))
	for i, member := range voters {
		times[i] = r.getContactTime(member.ID)
	}
	slices.Sort(times)
	return times[(len(times)-1)/2]
}

func (r *Replica) getContactTime(id units.NodeID) units.Instant {
	if id == r.config.ID {
		return r.now
	}
	return r.election.lastMessageAt[id]
}

func (r *Replica) isActive(id units.NodeID) bool {
	lastMessageAt := r.getContactTime(id)
	return lastMessageAt != 0 && r.now.Sub(lastMessageAt) < LeaderTimeout
}

func (r *Replica) isLeading() bool { return r.election.leader == r.config.ID }

func (r *Replica) hasQuorum() bool {
	return r.now < r.election.quorumExpiresAt || len(r.voters) == 1 && r.isLeading()
}
