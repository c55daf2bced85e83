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
	leader *node
	// faultAt is the newest time at which a fault affected a node or a link between nodes.
	faultAt units.Instant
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
	isDelayed := n.slowUntil != 0 && s.now.Sub(n.slowUntil) < max(n.maxWriteDelay, n.maxApplyDelay)
	return s.canReplicate(leader, n) && !isDelayed && n.status.CaughtUp && n.status.Term == leader.status.Term &&
		n.status.Leader == leader.id
}

func (o *centerObserver) takeSample() {
	s := o.sim
	leader, followerCount := s.findLeader(), 0
	for index, v := range s.voters {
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
	if followerCount > len(s.voters)/2 && s.isFollowing(leader, leader) {
		o.leader = leader
	}
}

func (o *centerObserver) hasRecentFault() bool { return o.sim.now.Sub(o.faultAt) < failoverTime }

func (o *centerObserver) lacksQuorum() bool { return o.leader == nil && o.hasRecentFault() }

// canCommand reports whether a new setpoint would reach the controller, and its status the leader, without delay.
func (o *centerObserver) canCommand(c *siteProcess) bool {
	s, link := o.sim, c.getSession()
	return o.leader != nil && c.isRunning() && link != nil && link.isAdmitted && !link.isClosedAtNode &&
		s.isFollowing(link.node, o.leader) && s.isLinkIntact(&c.host, &link.node.host) &&
		max(link.toNode.lastArrival, link.toSite.lastArrival) < s.now.Add(responseTime)
}
