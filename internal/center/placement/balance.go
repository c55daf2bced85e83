package placement

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// maxFill is the part of a node's capacity to which moves fill it. The rest is for sites that dial it directly.
	maxFill = 0.95
	// A host that is within relativeTolerance of its target, plus absoluteTolerance sites, causes no move.
	relativeTolerance = 0.03
	absoluteTolerance = 16
	// correctionRate is the part of a deficit that moves each second. A move shows in the reports after about a second.
	correctionRate = 0.5
	// maxArrivalRate, in sites per second, costs a node about a fifth of a core in handshakes.
	maxArrivalRate = 300
	// maxSurplus is the number of sites beyond its target from which a node admits further ones slowly. Each needs a
	// second handshake, and in a cold start they would take the voters' time when the leader needs it most.
	maxSurplus = 2000
)

// flow is a movement of sites to address, in sites per second.
type flow struct {
	address string
	rate    float64
}

// divideSites sets the targets of hosts to equal parts of siteCount, within their capacities. It returns the rest.
func divideSites(targets map[units.NodeID]float64, hosts []*NodeStatus, siteCount float64) (restCount float64) {
	slices.SortStableFunc(hosts, func(a, b *NodeStatus) int { return cmp.Compare(a.Capacity, b.Capacity) })
	for index, host := range hosts {
		targets[host.Node] = min(siteCount/float64(len(hosts)-index), maxFill*float64(host.Capacity))
		siteCount -= targets[host.Node]
	}
	return siteCount
}

// computeTargets returns the nodes that take part in the placement, and the number of sites that each should hold.
// Followers keep only the sites for which gateways have no room, and the leader those for which followers have none.
// Without a gateway, the leader takes its part, so that an election moves no site.
func computeTargets(reachable []NodeStatus) (nodes []*NodeStatus, targets map[units.NodeID]float64) {
	nodes, targets = make([]*NodeStatus, 0, len(reachable)), map[units.NodeID]float64{}
	hasGateway := slices.ContainsFunc(reachable, func(node NodeStatus) bool { return node.IsGateway && node.isHost() })
	var gateways, followers, leaders []*NodeStatus
	var siteCount float64
	for index := range reachable {
		node := &reachable[index]
		switch {
		case node.IsServing && node.Address == "": // No site can be sent to it, so it keeps those that have found it.
			continue
		case !node.isHost():
		case node.IsGateway:
			gateways = append(gateways, node)
		case node.IsLeader && hasGateway:
			leaders = append(leaders, node)
		default:
			followers = append(followers, node)
		}
		nodes, siteCount = append(nodes, node), siteCount+float64(node.SiteCount)
	}
	for _, hosts := range [][]*NodeStatus{gateways, followers, leaders} {
		siteCount = divideSites(targets, hosts, siteCount)
	}
	return nodes, targets
}

// hasLargeSurplus reports whether the node self holds over maxSurplus sites that belong on other nodes. For a voter
// that should hold none, one is too many while every gateway is too busy to take it.
func hasLargeSurplus(reachable []NodeStatus, self units.NodeID) bool {
	nodes, targets := computeTargets(reachable)
	limit := targets[self] + maxSurplus
	if targets[self] == 0 && len(planFlows(reachable, self)) == 0 {
		limit = 0
	}
	return slices.ContainsFunc(nodes, func(node *NodeStatus) bool {
		return node.Node == self && float64(node.SiteCount) > limit
	})
}

func isLoadedVoter(own *NodeStatus, known []NodeStatus) bool {
	return !own.IsGateway && own.SiteCount > maxSurplus &&
		slices.ContainsFunc(known, func(node NodeStatus) bool { return node.IsGateway })
}

// planFlows returns the moves away from the node self. Every node computes the same targets, and serves each deficit in
// proportion to its own surplus.
func planFlows(reachable []NodeStatus, self units.NodeID) (flows []flow) {
	nodes, targets := computeTargets(reachable)
	var totalSurplus, ownSurplus float64
	var isUrgent bool
	for _, node := range nodes {
		surplus := max(float64(node.SiteCount)-targets[node.Node], 0)
		totalSurplus += surplus
		if node.Node == self {
			ownSurplus, isUrgent = surplus, !node.IsServing
		}
	}
	for _, node := range nodes {
		deficit := targets[node.Node] - float64(node.SiteCount)
		isUnbalanced := ownSurplus > getTolerance(targets[self]) || deficit > getTolerance(targets[node.Node])
		if isUnbalanced && ownSurplus > 0 && deficit > 0 && (isUrgent || !node.IsBusy) {
			arrivalRate := min(correctionRate*deficit, maxArrivalRate)
			flows = append(flows, flow{node.Address, arrivalRate * ownSurplus / totalSurplus})
		}
	}
	return flows
}

func countSites(nodes []NodeStatus) (siteCount int) {
	for _, node := range nodes {
		siteCount += node.SiteCount
	}
	return siteCount
}

func getTolerance(target float64) float64 {
	if target == 0 {
		return 0
	}
	return relativeTolerance*target + absoluteTolerance
}
