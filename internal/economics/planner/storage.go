package planner

import (
	"math"
	"slices"
	"sort"
)

// tieBreakPerKWhHour breaks ties toward early charge and late discharge, which leaves the most
// energy for a load above the forecast.
const tieBreakPerKWhHour = 1e-7

// segment is a linear part of one slot's cost as a function of the energy stored in that slot.
type segment struct {
	costPerKWh, lengthKWh float64
	slot                  int
}

// storageSolver finds the cheapest plan for fixed demand limits, by dynamic programming.
//
// The least cost of reaching a charge is convex and piecewise linear in that charge, so it is a list of
// segments in order of slope. A slot starts at full discharge and adds its segments. The floor then
// accepts the cheapest segments, and the capacity rejects the most expensive.
type storageSolver struct {
	// segments is a window of segmentBuffer, in which it can grow at either end.
	segments, segmentBuffer []segment
	// acceptedCosts and rejectedCosts hold each slot's highest accepted and lowest rejected slope.
	acceptedCosts, rejectedCosts []float64

	// limitsKW are the demand limits of the solution.
	limitsKW []float64
	// storedKWh is the change of charge in each slot.
	storedKWh []float64
	// energyValues holds the dual value of a stored kWh in each slot, and after the last.
	energyValues []float64
}

// solve computes storedKWh and energyValues. It returns the cost, demand charges included, and writes
// a subgradient with respect to limitsKW into gradient.
func (s *storageSolver) solve(p *problem, limitsKW, gradient []float64) float64 {
	slotCount := len(p.slots)
	s.acceptedCosts, s.rejectedCosts = resize(s.acceptedCosts, slotCount), resize(s.rejectedCosts, slotCount)
	s.storedKWh, s.energyValues = resize(s.storedKWh, slotCount), resize(s.energyValues, slotCount+1)
	maxSegmentCount := 2 * len(slotCost{}.pieces) * slotCount
	s.segmentBuffer = resize(s.segmentBuffer, 2*maxSegmentCount)
	s.segments, s.limitsKW = s.segmentBuffer[maxSegmentCount:maxSegmentCount], append(s.limitsKW[:0], limitsKW...)

	lowestKWh, highestKWh := p.battery.ChargeKWh, p.battery.ChargeKWh
	for index := range p.slots {
		slot := &p.slots[index]
		s.storedKWh[index] = p.convertToStored(slot.minDrawKW)
		lowestKWh += s.storedKWh[index]
		highestKWh += p.convertToStored(slot.getHighestDraw())
		s.addSegments(p, index, limitsKW)
		s.acceptedCosts[index] = s.acceptCheapest(slot.floorKWh - lowestKWh)
		s.rejectedCosts[index] = s.rejectMostExpensive(highestKWh - p.battery.CapacityKWh)
		lowestKWh, highestKWh = max(lowestKWh, slot.floorKWh), min(highestKWh, p.battery.CapacityKWh)
	}
	for _, remaining := range s.segments {
		if remaining.costPerKWh < p.finalValuePerKWh {
			s.storedKWh[remaining.slot] += remaining.lengthKWh
		}
	}
	s.energyValues[slotCount] = p.finalValuePerKWh
	for index := slotCount - 1; index >= 0; index-- {
		s.energyValues[index] = min(max(s.energyValues[index+1], s.acceptedCosts[index]), s.rejectedCosts[index])
	}
	return s.computeCost(p, limitsKW, gradient)
}

func (s *storageSolver) addSegments(p *problem, index int, limitsKW []float64) {
	slot := &p.slots[index]
	maxDrawKW, _ := slot.getDrawLimit(limitsKW)
	offset := p.getHoldingOffset(index)
	startKW := slot.minDrawKW
	for _, piece := range slot.getPieces() {
		splitKW := min(max(maxDrawKW, startKW), piece.endKW)
		s.insertSegment(
			segment{piece.costPerKW/piece.storedPerKW + offset, (splitKW - startKW) * piece.storedPerKW, index},
		)
		s.insertSegment(
			segment{
				(piece.costPerKW+slot.penaltyPerKW)/piece.storedPerKW + offset,
				(piece.endKW - splitKW) * piece.storedPerKW,
				index,
			},
		)
		startKW = piece.endKW
	}
}

func (s *storageSolver) insertSegment(added segment) {
	if added.lengthKWh <= 0 {
		return
	}
	sorted := s.segments
	if len(sorted) == 0 || sorted[len(sorted)-1].costPerKWh <= added.costPerKWh {
		s.segments = append(sorted, added)
		return
	}
	position := sort.Search(len(sorted), func(index int) bool { return sorted[index].costPerKWh > added.costPerKWh })
	if start := cap(s.segmentBuffer) - cap(sorted); position < len(sorted)/2 {
		s.segments = s.segmentBuffer[start-1 : start+len(sorted)]
		copy(s.segments, sorted[:position])
	} else {
		s.segments = sorted[:len(sorted)+1]
		copy(s.segments[position+1:], sorted[position:])
	}
	s.segments[position] = added
}

// acceptCheapest stores the cheapest amountKWh, and returns the highest slope among them.
func (s *storageSolver) acceptCheapest(amountKWh float64) float64 {
	costPerKWh, count := math.Inf(-1), 0
	for amountKWh > tolerance && count < len(s.segments) {
		first := &s.segments[count]
		takenKWh := min(amountKWh, first.lengthKWh)
		s.storedKWh[first.slot] += takenKWh
		costPerKWh, amountKWh = first.costPerKWh, amountKWh-takenKWh
		first.lengthKWh -= takenKWh
		if first.lengthKWh == 0 {
			count++
		}
	}
	s.segments = s.segments[count:]
	return costPerKWh
}

// rejectMostExpensive discards the most expensive amountKWh, and returns the lowest slope among them.
func (s *storageSolver) rejectMostExpensive(amountKWh float64) float64 {
	costPerKWh := math.Inf(1)
	for amountKWh > tolerance && len(s.segments) > 0 {
		last := &s.segments[len(s.segments)-1]
		takenKWh := min(amountKWh, last.lengthKWh)
		costPerKWh, amountKWh = last.costPerKWh, amountKWh-takenKWh
		last.lengthKWh -= takenKWh
		if last.lengthKWh == 0 {
			s.segments = s.segments[:len(s.segments)-1]
		}
	}
	return costPerKWh
}

func (s *storageSolver) computeCost(p *problem, limitsKW, gradient []float64) float64 {
	var cost float64
	for index, charge := range p.charges {
		cost += charge.ratePerKW * (limitsKW[index] - charge.peakKW)
		gradient[index] = charge.ratePerKW
	}
	for index := range p.slots {
		slot, drawKW := &p.slots[index], p.convertToDraw(s.storedKWh[index])
		cost += slot.computeCost(drawKW) + (p.getHoldingOffset(index)-p.finalValuePerKWh)*s.storedKWh[index]
		maxDrawKW, charge := slot.getDrawLimit(limitsKW)
		cost += slot.penaltyPerKW * max(drawKW-maxDrawKW, 0)
		switch {
		case charge == noCharge || maxDrawKW >= p.battery.PowerKW:
		case maxDrawKW < slot.minDrawKW-tolerance:
			gradient[charge] -= slot.penaltyPerKW
		default:
			piece, value := slot.getPieceAbove(maxDrawKW), s.energyValues[index]-p.getHoldingOffset(index)
			gradient[charge] -= min(max(value*piece.storedPerKW-piece.costPerKW, 0), slot.penaltyPerKW)
		}
	}
	return cost
}

// resize returns a slice of the given length that reuses the memory of values. Its contents are unspecified.
func resize[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }
