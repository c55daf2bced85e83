package energyplan

import "math"

const (
	// gridNode is the only node that does not conserve flow.
	gridNode  = 0
	unvisited = -1
	// minResidual is the energy below which an arc is saturated.
	minResidual = 1e-7
	// minSearchSize is the number of nodes that the first search for a claim labels, if it can reach that many.
	minSearchSize = 64
	// Each further search labels more nodes, by one factor for each nodesPerGrowthFactor of the network. Doubling alone
	// repeats many searches in a large one.
	nodesPerGrowthFactor = 2048
)

// arc takes flow from nodes[0], and brings gain*flow to nodes[1]. A negative flow has the same gain.
type arc struct {
	nodes      [2]int32
	flow, gain float64
	bounds     Range
}

// network is a flow with gains. Every method conserves the flow at each node but gridNode.
//
// An edge is an arc as seen from one of its nodes: edge 2a from nodes[0] of arc a, and edge 2a+1 from nodes[1].
type network struct {
	arcs      []arc
	nodeCount int32
	// edges[offsets[node]:offsets[node+1]] are the edges of a node.
	edges, offsets []int32
	// neighbors is indexed like edges. A search skips most edges for their other node, and so never reads their arcs.
	neighbors []int32
	// distances, cursors and queue are the working memory of Dinic's algorithm.
	distances, cursors, queue []int32
	// isClosed marks, for an excess and for a deficit, the nodes from which no path leads to gridNode. No later path
	// enters such a set of nodes, so it stays closed.
	isClosed [2][]bool
	// stepBudget and cycleBudget are the numbers of edges that the searches for paths and for cycles may still visit.
	stepBudget, cycleBudget int
	// maxAbsorbed is the amount beyond which no search for cycles is worth its time.
	maxAbsorbed float64
	cycles      cycleSearch
}

func (n *network) addNode() int32 {
	n.nodeCount++
	return n.nodeCount
}

// addArc returns the index of a new arc, whose bounds it extends to include flow.
func (n *network) addArc(tail, head int32, flow, gain float64, bounds Range) int32 {
	n.arcs = append(n.arcs, arc{[2]int32{tail, head}, flow, gain, bounds.extend(flow)})
	return int32(len(n.arcs) - 1)
}

// indexEdges must follow the last addArc.
func (n *network) indexEdges() {
	count := n.nodeCount + 1
	n.offsets, n.edges = make([]int32, count+1), make([]int32, 2*len(n.arcs))
	n.neighbors = make([]int32, len(n.edges))
	n.distances, n.cursors = make([]int32, count), make([]int32, count)
	n.isClosed = [2][]bool{make([]bool, count), make([]bool, count)}
	for index := range n.arcs {
		n.offsets[n.arcs[index].nodes[0]+1]++
		n.offsets[n.arcs[index].nodes[1]+1]++
	}
	for node := range count {
		n.offsets[node+1] += n.offsets[node]
		n.distances[node], n.cursors[node] = unvisited, n.offsets[node]
	}
	for edge := range int32(len(n.edges)) {
		node := n.arcs[edge>>1].nodes[edge&1]
		n.edges[n.cursors[node]], n.neighbors[n.cursors[node]] = edge, n.arcs[edge>>1].nodes[1-edge&1]
		n.cursors[node]++
	}
}

// followEdge returns the other node of an edge, and the change of flow that can move an excess there, or a deficit.
func (n *network) followEdge(edge int32, isDeficit int32) (neighbor int32, residual float64) {
	a := &n.arcs[edge>>1]
	if edge&1 == isDeficit {
		return a.nodes[1-edge&1], a.bounds.High - a.flow
	}
	return a.nodes[1-edge&1], a.flow - a.bounds.Low
}

// getScales returns what a change of an edge's flow counts at its own node, and at the other.
func (n *network) getScales(edge int32) (own, other float64) {
	if edge&1 == 0 {
		return 1, n.arcs[edge>>1].gain
	}
	return n.arcs[edge>>1].gain, 1
}

// pushEdge uses change of the residual that followEdge returns.
func (n *network) pushEdge(edge, isDeficit int32, change float64) {
	if edge&1 != isDeficit {
		change = -change
	}
	n.arcs[edge>>1].flow += change
}

// moveFlow moves the flow of an arc to gridNode toward target, until it is within tolerance or the bounds of the other
// arcs allow no more. It ignores the bounds of that arc.
func (n *network) moveFlow(index int32, target, tolerance float64) {
	moved := &n.arcs[index]
	bounds, source, isDeficit := moved.bounds, moved.nodes[0], int32(0)
	if target > moved.flow {
		isDeficit = 1
	}
	growth := max(2, len(n.distances)/nodesPerGrowthFactor)
	for size := minSearchSize; math.Abs(target-moved.flow) > tolerance; size = min(growth*size, len(n.distances)) {
		moved.bounds = Range{moved.flow, moved.flow}
		if n.stepBudget <= 0 || !n.labelNodes(source, isDeficit, size) {
			break
		}
		missing := target - moved.flow
		moved.flow += math.Copysign(n.pushBlockingFlow(source, isDeficit, math.Abs(missing)), missing)
	}
	if missing := target - moved.flow; tolerance < math.Abs(missing) && math.Abs(missing) < n.maxAbsorbed {
		n.cycles.network = n
		absorbed := n.cycles.absorbAmount(source, isDeficit, math.Abs(missing), tolerance)
		moved.flow, n.maxAbsorbed = moved.flow+math.Copysign(absorbed, missing), n.maxAbsorbed-absorbed
	}
	moved.bounds = bounds.extend(moved.flow)
}

// labelNodes sets the distances from source, for at least minSize nodes and until one of them has an edge to gridNode.
func (n *network) labelNodes(source, isDeficit int32, minSize int) (reachesGrid bool) {
	for _, node := range n.queue {
		n.distances[node] = unvisited
	}
	isClosed := n.isClosed[isDeficit]
	n.queue, n.distances[source], n.cursors[source] = append(n.queue[:0], source), 0, n.offsets[source]
	for index := 0; index < len(n.queue) && (!reachesGrid || index < minSize); index++ {
		node := n.queue[index]
		first, end := n.offsets[node], n.offsets[node+1]
		n.stepBudget -= int(end - first)
		for offset, neighbor := range n.neighbors[first:end] {
			if n.distances[neighbor] != unvisited || isClosed[neighbor] {
				continue
			}
			switch _, residual := n.followEdge(n.edges[int(first)+offset], isDeficit); {
			case residual <= minResidual:
			case neighbor == gridNode:
				reachesGrid = true
			default:
				n.distances[neighbor], n.cursors[neighbor] = n.distances[node]+1, n.offsets[neighbor]
				n.queue = append(n.queue, neighbor)
			}
		}
	}
	for index := 0; !reachesGrid && index < len(n.queue); index++ {
		isClosed[n.queue[index]] = true
	}
	return reachesGrid
}

// pushBlockingFlow moves an excess or a deficit of up to limit from node to gridNode, and returns the amount moved.
func (n *network) pushBlockingFlow(node, isDeficit int32, limit float64) (sum float64) {
	for ; n.cursors[node] < n.offsets[node+1]; n.cursors[node]++ {
		edge, neighbor := n.edges[n.cursors[node]], n.neighbors[n.cursors[node]]
		if neighbor != gridNode && n.distances[neighbor] != n.distances[node]+1 {
			continue
		}
		_, residual := n.followEdge(edge, isDeficit)
		if residual <= minResidual {
			continue
		}
		ownScale, otherScale := n.getScales(edge)
		change := Clamp((limit-sum)/ownScale, 0, residual)
		if neighbor != gridNode {
			n.stepBudget--
			change = n.pushBlockingFlow(neighbor, isDeficit, change*otherScale) / otherScale
		}
		n.pushEdge(edge, isDeficit, change)
		if sum += change * ownScale; limit-sum <= minResidual {
			break
		}
	}
	return sum
}
