package placement

import (
	"maps"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

// spareRefusalTickCount exceeds the time in which a site tries each of its other nodes for a spare connection.
const spareRefusalTickCount = 600

// spareRefusal is a site's spare connection beside its session at the node primary.
type spareRefusal struct {
	site    units.SiteIndex
	primary units.NodeID
}

// spareRefusals holds the tick of each recent refusal.
type spareRefusals map[spareRefusal]int

func (n *NodeStatus) sharesZone(other *NodeStatus) bool { return n.Zone != "" && n.Zone == other.Zone }

// preferOtherZones returns those of hosts that are outside the zone of own, or all if there is none.
func preferOtherZones(own *NodeStatus, hosts []NodeStatus) []NodeStatus {
	others := slices.DeleteFunc(slices.Clone(hosts), func(host NodeStatus) bool { return own.sharesZone(&host) })
	if len(others) == 0 {
		return hosts
	}
	return others
}

// listZoneNeighbors returns the other nodes of the zone of own, unless no node outside that zone admits sites.
func listZoneNeighbors(own *NodeStatus, reachable []NodeStatus) (neighbors []units.NodeID) {
	hasAlternative := false
	for index := range reachable {
		if node := &reachable[index]; !own.sharesZone(node) {
			hasAlternative = hasAlternative || node.IsServing
		} else if node.Node != own.Node {
			neighbors = append(neighbors, node.Node)
		}
	}
	if !hasAlternative {
		return nil
	}
	return neighbors
}

// decideRefusal reports whether the loss of one zone would end a spare connection together with its session. A refused
// site tries its next node. One that comes back has found no other, and keeps this one until the refusal expires.
func (r spareRefusals) decideRefusal(spare spareRefusal, neighbors []units.NodeID, tick int) bool {
	if _, isRepeated := r[spare]; isRepeated || !slices.Contains(neighbors, spare.primary) {
		return false
	}
	r[spare] = tick
	return true
}

func (r spareRefusals) removeExpired(tick int) {
	maps.DeleteFunc(
		r,
		func(_ spareRefusal, refusedAtTick int) bool { return tick-refusedAtTick > spareRefusalTickCount },
	)
}

func (b *Balancer) refuseSparesInZone(own *NodeStatus) {
	b.spareRefusals.removeExpired(b.tick)
	if neighbors := listZoneNeighbors(own, b.view.reachable); len(neighbors) > 0 {
		b.config.Sessions.RefuseSpares(func(site units.SiteIndex, primary units.NodeID) bool {
			return b.spareRefusals.decideRefusal(spareRefusal{site, primary}, neighbors, b.tick)
		})
	}
}
