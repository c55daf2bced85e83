package contact

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/protocol/units"
)

const (
	// stallTimeout is the silence from which a node has missed a heartbeat.
	stallTimeout = FlushInterval * 3 / 2
	// maxStallStep bounds the silence that one gap of this node's own input adds, so that its stall counts against no other.
	maxStallStep = stallTimeout - FlushInterval
	// maxExcusedStall adds to nodeTimeout. The sum is below the time after which an unconfirmed step lapses. Until then,
	// a site's envelope is better evidence of its power than a status that may precede that envelope.
	maxExcusedStall = 6 * FlushInterval
)

// StalledNode is a node that still serves, but has missed a heartbeat.
type StalledNode struct {
	Node units.NodeID
	// AppliedIndex is that of its newest batch. It has probably sent no envelope of a later entry.
	AppliedIndex uint64
	// HasCommonCause is set if another node fell silent within stallTimeout of it. Hosts stall independently, so the
	// likelier cause is then a load, such as that of sending a step, and AppliedIndex may be outdated.
	HasCommonCause bool
}

// ExcuseStalledNodes returns the stalled nodes, and keeps their sites responsive for up to maxExcusedStall longer. The
// caller must give those sites no step. It returns none without isEnabled, or if they hold over maxAvoidedPercent of
// the sites, because this node is then the likelier cause.
func (e *Exchange) ExcuseStalledNodes(isEnabled bool) (nodes []StalledNode) {
	isStalled := func(link *link) bool {
		return link.stallTime >= stallTimeout && link.isServing && link.confirmsSteps && e.siteCounts[link.node] > 0
	}
	stalledCount := 0
	for _, link := range e.links {
		if isStalled(link) {
			stalledCount += e.siteCounts[link.node]
		}
	}
	isEnabled = isEnabled && 100*stalledCount <= maxAvoidedPercent*e.siteCount
	for _, link := range e.links {
		if link.isExcused = isEnabled && isStalled(link); link.isExcused {
			nodes = append(nodes, StalledNode{link.node, link.appliedIndex, e.hasCommonCause(link)})
		}
	}
	return nodes
}

// hasCommonCause also considers the nodes that have since resumed.
func (e *Exchange) hasCommonCause(stalled *link) bool {
	return slices.ContainsFunc(e.links, func(other *link) bool {
		return other != stalled && e.siteCounts[other.node] > 0 && other.stalledAt != 0 &&
			other.stalledAt.Sub(stalled.stalledAt).Abs() < stallTimeout
	})
}

// GetNode returns the Node of a site's record, without a read of that record.
func (t *Table) GetNode(site units.SiteIndex) units.NodeID { return t.nodes[site] }

// stallState is what ExcuseStalledNodes needs of one node.
type stallState struct {
	// stallTime is link.silence with steps of at most maxStallStep.
	stallTime time.Duration
	// appliedIndex and confirmsSteps are from the newest batch.
	appliedIndex  uint64
	confirmsSteps bool
	isExcused     bool
}

// pausesLag reports whether the node's silence adds nothing to its lag at present.
func (s *stallState) pausesLag() bool {
	return s.isExcused && s.stallTime < stallTimeout+maxExcusedStall
}
