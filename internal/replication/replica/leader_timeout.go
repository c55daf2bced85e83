package replica

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// minLeaderTimeout covers a heartbeat that TCP has to repeat.
	minLeaderTimeout = 350 * time.Millisecond
	// minSlowTakeoverTimeout replaces it if a change of leader is slow. It applies once the leader has led for
	// takeoverDuration, because a new leader is busy, and no follower is yet prepared to succeed it.
	minSlowTakeoverTimeout = 500 * time.Millisecond
	takeoverDuration       = 10 * time.Second
	// gapFactor is the ratio of the timeout to the longest recent gap between a leader's messages.
	gapFactor = 2
	// A gap counts for between one and two gapWindows.
	gapWindow = time.Minute
	// maxTimerDelay is the delay of a timer beyond which this process has stalled, and may have unread messages.
	maxTimerDelay = 50 * time.Millisecond
)

// leaderSilence shortens LeaderTimeout while the leader's messages arrive regularly.
type leaderSilence struct {
	isAdaptive, isTakeoverSlow bool
	// firstHeardAt and heardAt are the times of the first and the newest message of leader.
	leader                units.NodeID
	firstHeardAt, heardAt units.Instant
	// longestGaps holds those of the window that ends at windowEnd, and of the one before it.
	longestGaps [2]time.Duration
	windowEnd   units.Instant
}

// SetAdaptiveTimeout lets a follower give up a leader after as little as minLeaderTimeout. That suits a state machine
// whose change of leader takes less time than the rest of LeaderTimeout.
func (r *Replica) SetAdaptiveTimeout(isAdaptive bool) { r.election.silence.isAdaptive = isAdaptive }

// SetSlowTakeover limits the effect of SetAdaptiveTimeout to minSlowTakeoverTimeout.
func (r *Replica) SetSlowTakeover(isSlow bool) { r.election.silence.isTakeoverSlow = isSlow }

func (s *leaderSilence) recordMessage(leader units.NodeID, now units.Instant) {
	if leader == s.leader {
		s.recordGap(now.Sub(s.heardAt), now)
	} else {
		s.firstHeardAt = now
	}
	s.leader, s.heardAt = leader, now
}

func (s *leaderSilence) recordGap(gap time.Duration, now units.Instant) {
	if now >= s.windowEnd {
		s.longestGaps, s.windowEnd = [2]time.Duration{0, s.longestGaps[0]}, now.Add(gapWindow)
	}
	s.longestGaps[0] = max(s.longestGaps[0], gap)
}

// getDeadline returns the time at which the leader counts as failed.
func (s *leaderSilence) getDeadline() units.Instant {
	minimum := minLeaderTimeout
	switch {
	case !s.isAdaptive || s.isTakeoverSlow && s.heardAt.Sub(s.firstHeardAt) < takeoverDuration:
		minimum = LeaderTimeout
	case s.isTakeoverSlow:
		minimum = minSlowTakeoverTimeout
	}
	return s.heardAt.Add(min(max(gapFactor*max(s.longestGaps[0], s.longestGaps[1]), minimum), LeaderTimeout))
}

// recordOwnStall counts a late timer as a gap, because the follower has not been listening.
func (r *Replica) recordOwnStall() {
	if state := &r.election; state.leader != 0 && !r.isLeading() && r.now.Sub(r.GetDeadline()) > maxTimerDelay {
		state.silence.recordGap(r.now.Sub(r.GetDeadline())+HeartbeatInterval, r.now)
		state.campaignAt = state.silence.getDeadline()
	}
}
