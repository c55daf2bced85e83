package placement

import (
	"cmp"
	"math"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

// A node is late once its Load.Lag has been at least lateLag for lateDelay, which exceeds the recovery from one pause
// and from one fan-out. See journal/starved-gateways.md.
const (
	lateLag   = 300 * time.Millisecond
	lateDelay = time.Second
)

// reliefCountPerTick is the number of sites that a prompt node calls from late ones, which is about as many
// handshakes as half a core completes.
const reliefCountPerTick = 60

// shedding lowers the capacity that a late node reports, so that its sites move as fast as the other nodes admit them,
// and only until it is prompt again. Its lag does not show whether its host or its own sites are the cause.
type shedding struct {
	// laggingSince is the first of the consecutive ticks with a lag, or 0.
	laggingSince units.Instant
	// isActive is set while sites should leave. shedAt is the newest such tick, or 0.
	isActive bool
	shedAt   units.Instant
	// The node keeps at most siteLimit sites for holdTime after shedAt.
	siteLimit int
	holdTime  time.Duration
}

// limitLoad sets the Capacity and IsBusy of own, and reports whether sites should leave.
func (s *shedding) limitLoad(now units.Instant, own *NodeStatus, reachable []NodeStatus) (isActive bool) {
	s.laggingSince = cmp.Or(s.laggingSince, now)
	if own.Lag < lateLag {
		s.laggingSince = 0
	}
	isLate := s.laggingSince != 0 && now.Sub(s.laggingSince) >= lateDelay
	if s.isActive {
		s.siteLimit = own.SiteCount
	}
	if s.isActive = isLate && areMostPeersPrompt(own, reachable); s.isActive {
		if !s.isLimited(now) {
			s.holdTime = extendHoldTime(s.holdTime, now.Sub(s.shedAt.Add(s.holdTime)))
		}
		s.shedAt, s.siteLimit = now, 0
	}
	if s.isLimited(now) {
		siteLimit := max(float64(s.siteLimit), countUnplaceableSites(own, reachable))
		own.Capacity = min(own.Capacity, int(math.Ceil(siteLimit/maxFill)))
	}
	own.IsBusy = own.IsBusy || isLate
	return s.isActive
}

func (s *shedding) isLimited(now units.Instant) bool { return now.Sub(s.shedAt) < s.holdTime }

// areMostPeersPrompt reports whether over half of the other hosts of the kind of own could serve more sites. Otherwise
// the load is too high for all, and handshakes would add to it.
func areMostPeersPrompt(own *NodeStatus, reachable []NodeStatus) bool {
	gateways, peers := listHosts(listOtherNodes(own, reachable))
	if own.IsGateway {
		peers = gateways
	}
	promptCount := 0
	for _, peer := range peers {
		if peer.isPrompt() {
			promptCount++
		}
	}
	return 2*promptCount > len(peers)
}

// mayRelieve reports whether s may get the sites of late. No voter gets a gateway's: its delay would affect every site.
func (s *NodeStatus) mayRelieve(late *NodeStatus) bool {
	return s.Node != late.Node && s.isHost() && (s.IsGateway || !late.IsGateway)
}

// countUnplaceableSites returns the number of sites for which the nodes that may relieve own have no room.
func countUnplaceableSites(own *NodeStatus, reachable []NodeStatus) float64 {
	siteCount := float64(countSites(reachable))
	for _, node := range reachable {
		if node.mayRelieve(own) {
			siteCount -= maxFill * float64(node.Capacity)
		}
	}
	return siteCount
}

// relief is the request that up to siteCount further sites of nodes, which have a watch or a spare connection at this
// node, move to it. It costs the late nodes nothing, whereas their own Moves wait in their queues.
type relief struct {
	nodes     []units.NodeID
	siteCount int
}

func planRelief(own *NodeStatus, reachable []NodeStatus) (planned relief) {
	for _, node := range reachable {
		if own.mayRelieve(&node) && node.IsBusy && node.Lag >= lateLag && node.SiteCount > node.Capacity {
			planned.nodes = append(planned.nodes, node.Node)
		}
	}
	if own.isPrompt() {
		planned.siteCount = min(reliefCountPerTick, int(maxFill*float64(own.Capacity))-own.SiteCount)
	}
	return planned
}

func (s *NodeStatus) isPrompt() bool { return !s.IsBusy && s.Lag < lateLag/2 }
