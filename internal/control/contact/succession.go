package contact

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// See journal/succession.md.
const (
	// leaderSilenceTimeout leaves 500 ms for the transfer before a follower starts an election.
	leaderSilenceTimeout = 3 * FlushInterval
	// minSuspicionInterval bounds the rate of transfers under a leader that is often late, and so already overloaded.
	// Within that interval, a transfer needs a silence of repeatedSilenceTimeout, which nearly always ends in an election.
	minSuspicionInterval   = time.Minute
	repeatedSilenceTimeout = 6 * FlushInterval
	// reelectionTimeout is the time for which a deposed leader keeps its streams. A voter that restarts without its
	// witness forces an election, which the same leader usually wins.
	reelectionTimeout = 5 * FlushInterval
	// maxInheritedRecordAge covers a flush of each of two nodes and their round trip.
	maxInheritedRecordAge = 5 * FlushInterval
)

// IsNodeRunning reports whether node has been heard, and is not lost. A backlog of this node does not change that.
func (e *Exchange) IsNodeRunning(node units.NodeID) bool {
	link := e.findLink(node)
	return link != nil && link.incarnation != 0 && !link.isLost()
}

// updateSuccession must be called with each flush. A voter whose leader is silent may be the next one, so it asks for all
// records while the election runs. It uses input time, so a backlog of this node starts no transfer. Nor does a reset,
// because the election then ends before a transfer could, and the loser's would only compete with the winner's.
func (e *Exchange) updateSuccession(now units.Instant) {
	e.updateStandby(now)
	if e.isLeading {
		e.ledAt = now
	}
	var leader *link
	for _, link := range e.links {
		if link.isLeading && (leader == nil || link.silence < leader.silence) {
			leader = link
		}
	}
	switch {
	case !e.isLeading && now.Sub(e.ledAt) < reelectionTimeout && e.ledAt != 0 &&
		(leader == nil || leader.silence >= leaderSilenceTimeout):
		e.expectsElection = true
	case e.isLeading || leader == nil || leader.silence < leaderSilenceTimeout || !slices.Contains(e.voters, e.self):
		e.expectsElection = false
	case leader.node != e.suspectedLeader || now.Sub(e.suspectedAt) >= minSuspicionInterval:
		e.expectsElection, e.suspectedLeader, e.suspectedAt = true, leader.node, now
	case leader.silence >= repeatedSilenceTimeout:
		e.expectsElection = true
	}
}

// hasRecentRecords reports whether a new leader holds all records of the node of link, as of about its election.
func (e *Exchange) hasRecentRecords(link *link) bool {
	return link.hasRecords && e.leadingSince.Sub(link.recordsAsOf) < maxInheritedRecordAge
}
