package energyplan

import "math"

const (
	// minCycleLoss is the least fraction of an amount that a cycle must absorb.
	minCycleLoss = 0.004
	// minPassProgress is the part of the remainder that a pass must absorb for another to follow.
	minPassProgress = 0.1
)

// cycleSearch absorbs an excess or a deficit that no path takes to the grid. Batteries of unequal efficiency form cycles
// that do so: the better one stores the energy of a purchase for a sale in place of the other, or the reverse.
//
// It is a depth-first Bellman-Ford search, in which an edge that lowers the label of a node on the path closes a cycle.
type cycleSearch struct {
	*network
	isDeficit int32
	// remainder is the amount at the source that has yet to be absorbed.
	remainder, tolerance float64
	// labels holds the amount at each node for one unit at the source, or zero. depths holds its index in path plus one.
	labels  []float64
	depths  []int32
	labeled []int32
	path    []int32
	// validLength is the length of the longest prefix of path that has no saturated edge.
	validLength int
}

// absorbAmount returns the part of amount at source that cycles have absorbed.
func (s *cycleSearch) absorbAmount(source, isDeficit int32, amount, tolerance float64) float64 {
	if s.labels == nil {
		s.labels, s.depths = make([]float64, len(s.distances)), make([]int32, len(s.distances))
	}
	s.isDeficit, s.remainder, s.tolerance = isDeficit, amount, tolerance
	for previous := math.Inf(1); s.isSearching() && s.remainder < previous*(1-minPassProgress); {
		previous, s.labels[source], s.labeled = s.remainder, 1, append(s.labeled, source)
		s.visitNode(source)
		for _, node := range s.labeled {
			s.labels[node] = 0
		}
		s.labeled = s.labeled[:0]
	}
	return amount - s.remainder
}

func (s *cycleSearch) isSearching() bool { return s.remainder > s.tolerance && s.cycleBudget > 0 }

func (s *cycleSearch) visitNode(node int32) {
	depth, edges := len(s.path), s.edges[s.offsets[node]:s.offsets[node+1]]
	s.depths[node], s.validLength = int32(depth+1), depth
	for _, edge := range edges {
		s.cycleBudget--
		neighbor, residual := s.followEdge(edge, s.isDeficit)
		if residual <= minResidual || neighbor == gridNode {
			continue
		}
		ownScale, otherScale := s.getScales(edge)
		label, previous := s.labels[node]*otherScale/ownScale, s.labels[neighbor]
		if previous != 0 && label > previous*(1-minCycleLoss) {
			continue
		}
		s.path = append(s.path, edge)
		if s.depths[neighbor] != 0 {
			s.cancelCycle(int(s.depths[neighbor]-1), 1-label/previous)
		} else {
			if s.labels[neighbor] = label; previous == 0 {
				s.labeled = append(s.labeled, neighbor)
			}
			s.visitNode(neighbor)
		}
		if s.path = s.path[:depth]; s.validLength < depth || !s.isSearching() {
			s.labels[node] = 0
			break
		}
	}
	s.depths[node] = 0
}

// cancelCycle moves as much as it can along path, whose edges from the index first form a cycle that absorbs loss.
func (s *cycleSearch) cancelCycle(first int, loss float64) {
	getChange := func(index int) float64 { // It is that of the edge's flow for one unit at the source.
		edge := s.path[index]
		ownScale, _ := s.getScales(edge)
		change := s.labels[s.arcs[edge>>1].nodes[edge&1]] / ownScale
		if index >= first {
			return change / loss
		}
		return change
	}
	amount := s.remainder
	for index, edge := range s.path {
		if _, residual := s.followEdge(edge, s.isDeficit); residual < amount*getChange(index) {
			amount, s.validLength = residual/getChange(index), index
		}
	}
	for index, edge := range s.path {
		s.pushEdge(edge, s.isDeficit, amount*getChange(index))
	}
	s.remainder -= amount
	s.cycleBudget -= len(s.path)
}
