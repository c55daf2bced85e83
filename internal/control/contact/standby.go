package contact

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// The standby is the follower that campaigns first when the leader fails. In a large fleet it receives all records
// continuously, so that it can plan as soon as it is elected. See journal/leader-takeover.md.
const (
	// minStandbySiteCount is the fleet size from which a transfer of all records takes longer than an election.
	minStandbySiteCount = 20_000
	// standbyDelay separates the first transfer to a standby from the failover that gave it that role.
	standbyDelay = 3 * time.Second
	// standbyHandoverDuration is the time for which a standby stays one while its successor gets the records.
	standbyHandoverDuration = standbyDelay + 2*time.Second
)

type standbyState struct {
	isCaughtUp, isActive bool
	// selectedAt is the time since which this node has been the first to campaign, or 0.
	selectedAt units.Instant
	// confirmedAt is the newest time at which it was the first.
	confirmedAt units.Instant
}

// SetCaughtUp sets whether this node has caught up on the control log. Only such a node can be the standby.
func (e *Exchange) SetCaughtUp(isCaughtUp bool) { e.standby.isCaughtUp = isCaughtUp }

// updateStandby must be called with each flush.
func (e *Exchange) updateStandby(now units.Instant) {
	state := &e.standby
	precedesSelf := func(voter units.NodeID) bool { // A voter that replays its log does not serve, and campaigns last.
		return voter < e.self && e.isNodeServing(voter) && !e.findLink(voter).isLeading
	}
	isSmall := e.siteCount < minStandbySiteCount && !e.ForcesLargeFleetRules
	switch {
	case isSmall || e.isLeading || !state.isCaughtUp || !slices.Contains(e.voters, e.self):
		state.selectedAt, state.isActive = 0, false
	case slices.ContainsFunc(e.voters, precedesSelf):
		state.selectedAt, state.isActive = 0, state.isActive && now.Sub(state.confirmedAt) < standbyHandoverDuration
	default:
		state.selectedAt, state.confirmedAt = cmp.Or(state.selectedAt, now), now
		state.isActive = state.isActive || now.Sub(state.selectedAt) >= standbyDelay
	}
}
