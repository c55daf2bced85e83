package placement

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// Silence is counted in ticks and not in time, so a node that was itself paused reports no other as silent.
const (
	silentTickCount = 7
	// busySilentTickCount applies to a node that was busy at its last report.
	// Moving its sites would overload the others.
	busySilentTickCount = 30
	// Each sitesPerSilentTick sites beyond promptTakeoverCount add a tick, up to busySilentTickCount. Their handshakes
	// would delay more renewals than a stall of that length. See journal/late-renewals.md.
	promptTakeoverCount = 5000
	sitesPerSilentTick  = 300
	forgetTickCount     = 300
	// unreachableTickCount exceeds the time in which the voters replace a failed leader.
	unreachableTickCount = 15
)

// computeSilentTickCount returns the age of a node's newest report beyond which a voter lists it as silent.
func computeSilentTickCount(load *Load) int {
	if load.IsBusy {
		return busySilentTickCount
	}
	return min(silentTickCount+max(load.SiteCount-promptTakeoverCount, 0)/sitesPerSilentTick, busySilentTickCount)
}

// receivedReport is the newest report of one node.
type receivedReport struct {
	nodes        []NodeStatus
	receivedAt   units.Instant
	ageTickCount int
}

func (r *receivedReport) getSender() units.NodeID { return r.nodes[0].Node }

// directory holds the reports that a node has received, in the order of their senders.
type directory struct {
	voters, removedVoters []units.NodeID
	reports               []receivedReport
	// listedAtTicks holds the tick at which each of voters became one.
	listedAtTicks map[units.NodeID]int
}

// view is the cluster as one node knows it. Its lists ascend by node.
type view struct {
	// reachable holds the nodes that any voter hears, and this node.
	reachable []NodeStatus
	// lost holds the nodes that a majority of all voters have stopped hearing.
	lost []units.NodeID
	// known holds the newest status of every node, also of one that is silent at present.
	known []NodeStatus
}

func (d *directory) isVoter(node units.NodeID) bool { return slices.Contains(d.voters, node) }

// countMajorityPeers returns the number of other voters that make a majority with node.
func (d *directory) countMajorityPeers(node units.NodeID) int {
	if d.isVoter(node) {
		return len(d.voters) / 2
	}
	return len(d.voters)/2 + 1
}

func (d *directory) storeReport(now units.Instant, nodes []NodeStatus) {
	index, exists := slices.BinarySearchFunc(
		d.reports,
		nodes[0].Node,
		func(report receivedReport, node units.NodeID) int {
			return cmp.Compare(report.getSender(), node)
		},
	)
	if !exists {
		d.reports = slices.Insert(d.reports, index, receivedReport{})
	}
	d.reports[index] = receivedReport{nodes: nodes, receivedAt: now}
}

func (d *directory) ageReports() {
	for index := range d.reports {
		d.reports[index].ageTickCount++
	}
	d.reports = slices.DeleteFunc(d.reports, func(r receivedReport) bool { return r.ageTickCount > forgetTickCount })
}

// listReadyNodes returns the other nodes that this one hears, and that have caught up on both logs.
func (d *directory) listReadyNodes() (nodes []units.NodeID) {
	for _, received := range d.reports {
		status := received.nodes[0]
		if received.ageTickCount <= silentTickCount && status.IsServing && !status.IsCatchingUp {
			nodes = append(nodes, status.Node)
		}
	}
	return nodes
}

// listUnreachableVoters returns the voters that send this node no reports, as of tick. A voter reports
// only to the gateways that it hears, so a gateway notices a cut in either direction.
func (d *directory) listUnreachableVoters(tick int) []units.NodeID {
	return slices.DeleteFunc(slices.Clone(d.voters), func(voter units.NodeID) bool {
		isNew := tick-d.listedAtTicks[voter] <= unreachableTickCount
		return isNew || slices.ContainsFunc(d.reports, func(received receivedReport) bool {
			return received.getSender() == voter && (received.ageTickCount <= unreachableTickCount ||
				received.nodes[0].IsBusy && received.ageTickCount <= busySilentTickCount)
		})
	})
}

// createReport returns the report of the node own, and its receivers.
func (d *directory) createReport(own NodeStatus) (report Report, receivers []units.NodeID) {
	report.Nodes = []NodeStatus{own}
	receivers = slices.DeleteFunc(slices.Clone(d.voters), func(voter units.NodeID) bool { return voter == own.Node })
	if !d.isVoter(own.Node) {
		return report, receivers
	}
	report.Nodes = slices.Grow(report.Nodes, len(d.reports))
	for _, received := range d.reports {
		status := received.nodes[0]
		status.HoldTime = own.SentAt.Sub(received.receivedAt)
		status.IsSilent = received.ageTickCount > computeSilentTickCount(&status.Load)
		report.Nodes = append(report.Nodes, status)
		if !status.IsSilent && !d.isVoter(status.Node) && !slices.Contains(d.removedVoters, status.Node) {
			receivers = append(receivers, status.Node)
		}
	}
	return report, receivers
}

// mergeReports combines this node's own report with the recent ones of voters.
func (d *directory) mergeReports(own Report) (merged view) {
	statuses := make([]*NodeStatus, 0, len(own.Nodes)*(len(d.voters)+1))
	addStatuses := func(nodes []NodeStatus) {
		for index := range nodes {
			statuses = append(statuses, &nodes[index])
		}
	}
	addStatuses(own.Nodes)
	for _, received := range d.reports {
		if d.isVoter(received.getSender()) && received.ageTickCount <= silentTickCount {
			addStatuses(received.nodes)
		}
	}
	slices.SortStableFunc(statuses, func(a, b *NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	merged.reachable, merged.known = make([]NodeStatus, 0, len(own.Nodes)), make([]NodeStatus, 0, len(own.Nodes))
	for len(statuses) > 0 {
		var reachable *NodeStatus
		first, node, silentCount := statuses[0], statuses[0].Node, 0
		for ; len(statuses) > 0 && statuses[0].Node == node; statuses = statuses[1:] {
			if statuses[0].IsSilent {
				silentCount++
			} else if reachable == nil {
				reachable = statuses[0]
			}
		}
		merged.known = append(merged.known, *cmp.Or(reachable, first))
		if silentCount >= len(d.voters)/2+1 {
			merged.lost = append(merged.lost, node)
		} else if reachable != nil {
			merged.reachable = append(merged.reachable, *reachable)
		}
	}
	return merged
}

// isHost reports whether sites may be sent to the node.
func (s *NodeStatus) isHost() bool { return s.IsServing && s.Address != "" }

func listOtherNodes(own *NodeStatus, nodes []NodeStatus) []NodeStatus {
	return slices.DeleteFunc(slices.Clone(nodes), func(node NodeStatus) bool { return node.Node == own.Node })
}

// listHosts returns the hosts among nodes, as gateways and voters.
func listHosts(nodes []NodeStatus) (gateways, voters []NodeStatus) {
	for _, status := range nodes {
		switch {
		case !status.isHost():
		case status.IsGateway:
			gateways = append(gateways, status)
		default:
			voters = append(voters, status)
		}
	}
	return gateways, voters
}
