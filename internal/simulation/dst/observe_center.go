package dst

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// failoverTime is how long after its end a fault still explains a missing leader or a missing connection.
const failoverTime = 10 * time.Second

// centerObserver finds whether the faults let a new setpoint leave the center.
type centerObserver struct {
	sim *simulation
	// leader is nil unless an unimpaired node leads a majority of unimpaired nodes.
	// A new leader first has one round trip in which to gather the statuses.
	leader    *node
	term      uint64
	electedAt units.Instant
	// faultAt is the newest time at which a fault affected a node or a link between nodes.
	faultAt units.Instant
	// newestVoter has applied the most entries. calendarOffset is the Unix time of true time zero on the newest leader.
	newestVoter    *node
	calendarOffset time.Duration
}

func (s *simulation) isLinkIntact(first, second *host) bool {
	return !s.isCut(first, second) && !s.isCut(second, first) && s.findDegradation(first, second) == nil
}

// canReplicate reports whether both nodes run at full speed and reach each other.
func (s *simulation) canReplicate(first, second *node) bool {
	return first.isRunning() && second.isRunning() && s.now >= max(first.slowUntil, second.slowUntil) &&
		s.isLinkIntact(&first.host, &second.host)
}

// isFollowing reports whether the entries of leader reach n without delay. A leader follows itself.
func (s *simulation) isFollowing(n, leader *node) bool {
	if n.isGateway {
		source := n.gateway.source
		return n.status.CaughtUp && s.canReplicate(n, leader) && s.canReplicate(n, source) &&
			s.isFollowing(source, leader)
	}
	// An operation that began while the node was slow may outlast that time.
	isDelayed := s.now < n.delayedUntil
	return s.canReplicate(leader, n) && !isDelayed && n.status.CaughtUp && n.status.Term == leader.status.Term &&
		n.status.Leader == leader.id
}

func (o *centerObserver) takeSample() {
	s := o.sim
	leader, followerCount := s.findLeader(), 0
	if leader != nil {
		o.calendarOffset = leader.readCalendarOffset()
	}
	for index, v := range s.voters {
		if o.newestVoter == nil || o.newestVoter.control.State.Version.Before(v.node.control.State.Version) {
			o.newestVoter = v.node
		}
		for _, other := range s.voters[:index] {
			if !s.canReplicate(v.node, other.node) {
				o.faultAt = s.now
			}
		}
		for _, gateway := range s.gateways {
			if !s.canReplicate(v.node, gateway.node) {
				o.faultAt = s.now
			}
		}
		if leader != nil && s.isFollowing(v.node, leader) {
			followerCount++
		}
	}
	o.leader = nil
	if leader != nil && leader.status.Term != o.term {
		o.term, o.electedAt = leader.status.Term, s.now
	}
	if followerCount > len(s.voters)/2 && s.isFollowing(leader, leader) && s.now.Sub(o.electedAt) >= roundTrip {
		o.leader = leader
	}
}

func (o *centerObserver) hasRecentFault() bool {
	return o.sim.now.Sub(o.faultAt) < failoverTime || o.sim.now < o.sim.electionDelayedUntil
}

func (o *centerObserver) lacksQuorum() bool { return o.leader == nil && o.hasRecentFault() }

// needsCharge reports whether the batteries hold less than the commitment, the contingency or a raise asks for.
func (o *centerObserver) needsCharge() bool {
	s, state := o.sim, o.newestVoter.control.State
	return len(state.Sites) < len(s.registered) || len(state.Raises.Open) > 0 ||
		s.sumReserve(state).compareBounds(state.Ledger.Policy) != nil
}

// getOwedCommitment returns the commitment less what calls have spent or may yet spend. What an ended call has left
// unused belongs to the commitment again, even while another call delays its return (D5).
func (o *centerObserver) getOwedCommitment() units.WattHours {
	policy := &o.sim.reserve.published.Policy
	owed := policy.GetCommitment()
	for _, call := range o.newestVoter.control.State.Calls.ListPredecessors() {
		owed += max(min(call.Released, call.GetEnergy())-call.Run.GetEnergy(), 0)
	}
	return min(owed, policy.Commitment)
}

// getCallDuration returns the longer of the active and the saved call duration.
func (o *centerObserver) getCallDuration() time.Duration {
	contract := &o.newestVoter.control.State.Standby
	return max(contract.ActiveCallDuration, contract.GetCallDuration())
}

// canReach reports whether a new envelope would reach the controller, even if no answer can return.
func (o *centerObserver) canReach(c *siteProcess) bool {
	s, link := o.sim, c.getSession()
	return o.leader != nil && c.isRunning() && link != nil && link.isAdmitted && !link.isClosedAtNode &&
		s.isFollowing(link.node, o.leader) && !s.isCut(&link.node.host, &c.host)
}

// canCommand reports whether a new setpoint would reach the controller, and its status the leader, without delay.
func (o *centerObserver) canCommand(c *siteProcess) bool {
	s, link := o.sim, c.getSession()
	return o.canReach(c) && s.isLinkIntact(&c.host, &link.node.host) &&
		max(link.toNode.lastArrival, link.toSite.lastArrival) < s.now.Add(responseTime)
}
