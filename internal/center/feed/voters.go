package feed

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/replication/replica"
)

const (
	// returnDelay is the time for which a preferred voter must be available, in one term, before a gateway moves to it.
	returnDelay = 10 * time.Second
	// termDelay is the time in which a voter that is not cut off learns of a new leader.
	termDelay = 2 * replica.HeartbeatInterval
)

// voterState holds the first and the newest of a voter's uninterrupted answers. Both are zero while it is unavailable.
type voterState struct {
	id                        units.NodeID
	availableAt, lastAnswerAt units.Instant
	// leaderTerm is the newest term in which the voter knew a leader, and leaderTermAt the first answer that said so.
	leaderTerm   uint64
	leaderTermAt units.Instant
	isLeader     bool
	// slowUntil is returnDelay after the voter last reported that it is much slower than its peers.
	slowUntil units.Instant
}

func (v *voterState) isAvailable(now units.Instant) bool {
	return v.lastAnswerAt != 0 && now.Sub(v.lastAnswerAt) <= replica.LeaderTimeout
}

// voterSelector spreads gateways with consecutive IDs evenly over the followers. The leader is the busiest voter, and
// its gateways would have to move at a failover, so it is the last choice for the current subscription.
// See journal/where-the-time-goes.md.
type voterSelector struct {
	self    units.NodeID
	members []replica.Member
	// voters is in the order of preference.
	voters []voterState
}

func (s *voterSelector) setMembers(members []replica.Member) {
	if slices.Equal(members, s.members) {
		return
	}
	count := units.NodeID(len(members))
	voters := make([]voterState, count)
	for rank := range count {
		position := s.self % count
		if rank > 0 {
			position = (position + 1 + (s.self/count+rank-1)%(count-1)) % count
		}
		voters[rank].id = members[position].ID
		if known := s.findVoter(voters[rank].id); known != nil {
			voters[rank] = *known
		}
	}
	s.members, s.voters = members, voters
}

func (s *voterSelector) findVoter(id units.NodeID) *voterState {
	if index := slices.IndexFunc(s.voters, func(voter voterState) bool { return voter.id == id }); index >= 0 {
		return &s.voters[index]
	}
	return nil
}

func (s *voterSelector) markAvailable(id units.NodeID, status replica.Status, now units.Instant) {
	if voter := s.findVoter(id); voter != nil {
		if !voter.isAvailable(now) {
			voter.availableAt = now
		}
		voter.lastAnswerAt, voter.isLeader = now, status.Leader == id
		if status.Leader != 0 && status.Term != voter.leaderTerm {
			voter.leaderTerm, voter.leaderTermAt = status.Term, now
		}
	}
}

func (s *voterSelector) markUnavailable(id units.NodeID) {
	if voter := s.findVoter(id); voter != nil {
		*voter = voterState{id: id, slowUntil: voter.slowUntil}
	}
}

// isOutdated reports whether another voter has a newer leader. A voter in a minority claims a quorum for up to 3 s.
func (s *voterSelector) isOutdated(voter *voterState, now units.Instant) bool {
	return slices.ContainsFunc(s.voters, func(other voterState) bool {
		return other.leaderTerm > voter.leaderTerm && other.isAvailable(now) &&
			now.Sub(min(other.leaderTermAt, voter.lastAnswerAt)) >= termDelay
	})
}

// hasBetterAlternative reports whether voter is outdated, or is slow while one that is not is available.
func (s *voterSelector) hasBetterAlternative(voter *voterState, now units.Instant) bool {
	return s.isOutdated(voter, now) ||
		now < voter.slowUntil && slices.ContainsFunc(s.voters, func(other voterState) bool {
			return now >= other.slowUntil && other.isAvailable(now) && !s.isOutdated(&other, now)
		})
}

// isStable reports whether voter has been available for returnDelay, and no election was held in that time. An optional
// move would add to the load of a failover.
func (s *voterSelector) isStable(voter *voterState, now units.Instant) bool {
	return voter.isAvailable(now) && now.Sub(max(voter.availableAt, voter.leaderTermAt)) >= returnDelay &&
		!slices.ContainsFunc(s.voters, func(other voterState) bool {
			return other.isLeader && now.Sub(other.leaderTermAt) < returnDelay
		})
}

// selectVoter returns the voter to follow instead of current, which is 0 if there is none.
func (s *voterSelector) selectVoter(now units.Instant, current units.NodeID) units.NodeID {
	followed := s.findVoter(current)
	mustMove := followed == nil || s.hasBetterAlternative(followed, now)
	return cmp.Or(s.findPreferredVoter(now, func(voter *voterState) bool {
		return voter.id == current || mustMove && voter.isAvailable(now) || s.isStable(voter, now)
	}), current)
}

// selectBackup returns the voter for the second subscription instead of backup, which is 0 if there is none. It prefers
// the leader, which applies an entry half a round trip before any follower. See journal/slow-gateways.md.
func (s *voterSelector) selectBackup(now units.Instant, current, backup units.NodeID) units.NodeID {
	isEligible := func(voter *voterState) bool {
		return voter.id != current && (voter.id == backup || s.isStable(voter, now))
	}
	leader := s.findPreferredVoter(now, func(voter *voterState) bool { return voter.isLeader && isEligible(voter) })
	return cmp.Or(leader, s.findPreferredVoter(now, isEligible), backup)
}

// findPreferredVoter returns the first follower that isEligible accepts, or else such a leader, or 0.
func (s *voterSelector) findPreferredVoter(now units.Instant, isEligible func(*voterState) bool) (leader units.NodeID) {
	for index := range s.voters {
		switch voter := &s.voters[index]; {
		case !isEligible(voter) || s.hasBetterAlternative(voter, now):
		case !voter.isLeader:
			return voter.id
		default:
			leader = voter.id
		}
	}
	return leader
}
