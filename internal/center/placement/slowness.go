package placement

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// A node is slow if its round trip exceeds its peers' by slowMargin, while theirs is below that. It has recovered at
	// half that excess.
	slowMargin = 200 * time.Millisecond
	// slowDelay lets the peers' reports arrive, in case all nodes have become slow together.
	slowDelay = 2 * time.Second
	// A node stays slow for at least minSlowTime. Its own work may be the cause, so that time doubles whenever it is
	// slow again within maxSlowTime, up to maxSlowTime.
	minSlowTime = 30 * time.Second
	maxSlowTime = 16 * time.Minute
)

// slowness decides whether a node hands its sites and its leadership to faster ones.
type slowness struct {
	isSlow bool
	// suspectedAt is the start of the present excess of a node that is not slow yet, or 0.
	suspectedAt units.Instant
	// changedAt is the time of the last change of isSlow, and holdTime the least time for which it stays set.
	changedAt units.Instant
	holdTime  time.Duration
}

// updateSlowness reports whether own should do no work.
func (s *slowness) updateSlowness(now units.Instant, own *NodeStatus, cluster *view) bool {
	peers := listPeers(own, cluster.known)
	reference := computeMedianRoundTrip(peers)
	excess := own.RoundTrip - reference
	isReplaceable := reference > 0 && canOthersHoldAllSites(own, cluster.reachable)
	switch {
	case s.isSlow:
		if !isReplaceable || excess < slowMargin/2 && now.Sub(s.changedAt) >= s.holdTime {
			s.isSlow, s.changedAt = false, now
		}
	case excess < slowMargin, reference >= slowMargin, !isReplaceable, 2*countSlowNodes(peers) >= len(peers),
		own.IsBusy: // The load of a busy node would make another just as slow.
		s.suspectedAt = 0
	case s.suspectedAt == 0:
		s.suspectedAt = now
	case now.Sub(s.suspectedAt) >= slowDelay:
		*s = slowness{isSlow: true, changedAt: now, holdTime: extendHoldTime(s.holdTime, now.Sub(s.changedAt))}
	}
	return s.isSlow
}

// extendHoldTime returns the successor of a hold time that ended elapsed ago.
func extendHoldTime(previous, elapsed time.Duration) time.Duration {
	if elapsed > maxSlowTime {
		return minSlowTime
	}
	return min(max(2*previous, minSlowTime), maxSlowTime)
}

// listPeers returns the other nodes of the kind of own that know their round trips. Gateways may all be far from the
// voters, so only a gateway without such peers is compared with voters.
func listPeers(own *NodeStatus, known []NodeStatus) []NodeStatus {
	others := slices.DeleteFunc(slices.Clone(known), func(node NodeStatus) bool {
		return node.Node == own.Node || node.RoundTrip == 0
	})
	peers := slices.DeleteFunc(
		slices.Clone(others),
		func(node NodeStatus) bool { return node.IsGateway != own.IsGateway },
	)
	if len(peers) == 0 && own.IsGateway {
		return others
	}
	return peers
}

// computeMedianRoundTrip returns the upper median, or 0 without nodes.
func computeMedianRoundTrip(nodes []NodeStatus) time.Duration {
	if len(nodes) == 0 {
		return 0
	}
	roundTrips := make([]time.Duration, len(nodes))
	for index := range nodes {
		roundTrips[index] = nodes[index].RoundTrip
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

func countSlowNodes(nodes []NodeStatus) (slowCount int) {
	for index := range nodes {
		if nodes[index].IsSlow {
			slowCount++
		}
	}
	return slowCount
}

func canOthersHoldAllSites(own *NodeStatus, reachable []NodeStatus) bool {
	gateways, voters := listHosts(reachable)
	var capacity float64
	for _, host := range slices.Concat(gateways, voters) {
		if host.Node != own.Node && !host.IsSlow {
			capacity += maxFill * float64(host.Capacity)
		}
	}
	return capacity > float64(countSites(reachable))
}
