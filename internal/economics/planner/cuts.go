package planner

import "math"

// maxPivotCount bounds the pivots after one cut, so that a degenerate model cannot cycle.
const maxPivotCount = 200

// cutModel is a lower bound on a convex function over a box: the maximum of its tangent planes (cuts).
// It keeps the model's minimum by the dual simplex method. Vectors have one element for each variable,
// followed by one for the function's value.
type cutModel struct {
	// constraints starts with the lower and upper bound of each variable. The cuts follow.
	constraints []halfSpace
	// vertex is the minimum.
	vertex []float64
	// edges has one element for each constraint that defines vertex.
	edges []edge
	// memory backs all vectors.
	memory []float64
}

// halfSpace requires normal·x >= offset.
type halfSpace struct {
	normal []float64
	offset float64
	// point is where a cut touches the function. It is nil for a bound.
	point []float64
}

// edge is the direction that adds one unit of slack to a constraint and none to those of the other edges.
type edge struct {
	constraint int
	direction  []float64
}

// getWeight returns the constraint's dual value. Those of the cuts sum to 1.
func (e edge) getWeight() float64 { return e.direction[len(e.direction)-1] }

func (m *cutModel) allocateVector(length int) []float64 {
	start := len(m.memory)
	m.memory = append(m.memory, make([]float64, length)...)
	return m.memory[start : start+length]
}

// reset starts a model over the box from lower to upper, with the function's value and gradient at lower.
func (m *cutModel) reset(lower, upper []float64, value float64, gradient []float64) {
	count := len(lower)
	m.constraints, m.edges, m.memory = m.constraints[:0], m.edges[:0], m.memory[:0]
	m.vertex = m.allocateVector(count + 1)
	m.vertex[count] = value
	for index, slope := range gradient {
		for _, bound := range [...]struct{ sign, value float64 }{{1, lower[index]}, {-1, upper[index]}} {
			if (slope >= 0) == (bound.sign > 0) {
				direction := m.allocateVector(count + 1)
				direction[index], direction[count] = bound.sign, bound.sign*slope
				m.edges = append(m.edges, edge{len(m.constraints), direction})
				m.vertex[index] = bound.value
				m.vertex[count] += slope * (bound.value - lower[index])
			}
			normal := m.allocateVector(count + 1)
			normal[index] = bound.sign
			m.constraints = append(m.constraints, halfSpace{normal: normal, offset: bound.sign * bound.value})
		}
	}
	upward := m.allocateVector(count + 1)
	upward[count] = 1
	m.edges = append(m.edges, edge{len(m.constraints), upward})
	m.addCut(lower, value, gradient)
}

// getMinimum returns the model's minimizer, which the next addCut overwrites, and its value.
func (m *cutModel) getMinimum() (point []float64, value float64) {
	last := len(m.vertex) - 1
	return m.vertex[:last], m.vertex[last]
}

// addCut adds the tangent plane at point and moves to the new minimum.
func (m *cutModel) addCut(point []float64, value float64, gradient []float64) {
	cut := halfSpace{
		m.allocateVector(len(point) + 1),
		value - computeDot(gradient, point),
		m.allocateVector(len(point)),
	}
	copy(cut.point, point)
	addScaled(cut.normal, -1, gradient)
	cut.normal[len(point)] = 1
	m.constraints = append(m.constraints, cut)

	for range maxPivotCount {
		worst, worstViolation := -1, 1e-7
		for index, constraint := range m.constraints {
			if violation := constraint.offset - computeDot(constraint.normal, m.vertex); violation > worstViolation {
				worst, worstViolation = index, violation
			}
		}
		if worst < 0 {
			return
		}
		m.enterConstraint(worst, worstViolation)
	}
}

// enterConstraint follows the edge that satisfies the constraint at the least increase of the value.
func (m *cutModel) enterConstraint(constraint int, violation float64) {
	normal := m.constraints[constraint].normal
	var leaving *edge
	leastRatio, leavingRate := math.Inf(1), 0.0
	for index, candidate := range m.edges {
		rate := computeDot(normal, candidate.direction)
		if rate > tolerance && candidate.getWeight()/rate < leastRatio {
			leaving, leastRatio, leavingRate = &m.edges[index], candidate.getWeight()/rate, rate
		}
	}
	if leaving == nil {
		return
	}
	leaving.constraint = constraint
	for index := range leaving.direction {
		leaving.direction[index] /= leavingRate
	}
	addScaled(m.vertex, violation, leaving.direction)
	for index := range m.edges {
		if other := &m.edges[index]; other != leaving {
			addScaled(other.direction, -computeDot(normal, other.direction), leaving.direction)
		}
	}
}

func computeDot(left, right []float64) float64 {
	var sum float64
	for index, value := range left {
		sum += value * right[index]
	}
	return sum
}

func addScaled(target []float64, factor float64, source []float64) {
	for index, value := range source {
		target[index] += factor * value
	}
}
