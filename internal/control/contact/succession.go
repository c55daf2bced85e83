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
	// minSuccessionTime bounds the rate of transfers under a leader that is often late.
	minSuccessionTime = 2 * time.Second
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
	isLeader := func(link *link) bool { return link.isLeading }
	isLiveLeader := func(link *link) bool { return link.isLeading && link.silence < leaderSilenceTimeout }
	if !e.isLeading && slices.Contains(e.voters, e.self) &&
		slices.ContainsFunc(e.links, isLeader) && !slices.ContainsFunc(e.links, isLiveLeader) {
		e.successionEnd = now.Add(minSuccessionTime)
	}
	e.expectsElection = now < e.successionEnd
}

// hasRecentRecords reports whether a new leader holds all records of the node of link, as of about its election.
func (e *Exchange) hasRecentRecords(link *link) bool {
	return link.hasRecords && e.leadingSince.Sub(link.recordsAsOf) < maxInheritedRecordAge
}
