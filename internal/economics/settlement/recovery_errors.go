package settlement

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

// isLostSite reports whether site holds the readings of a site that a recovery has lost, and whose scope is unknown.
func (i *Inputs) isLostSite(site *placement) bool {
	_, isLost := slices.BinarySearch(i.lostSites, units.SiteIndex(site.siteIndex))
	return isLost
}

// hasInnerLine reports whether one of lines is a region's or a group's. The energy of a lost site may then belong to any
// of lines, so none is credited with it (G1).
func hasInnerLine(lines []*Line) bool {
	return slices.ContainsFunc(lines, func(line *Line) bool { return line.Scope != dispatch.FleetRegion })
}

// addRecoveryErrors follows setRanges. It widens the range of each line that depends on a fact that a recovery has lost.
func (m *intervalMeter) addRecoveryErrors() {
	for index := range m.segments {
		segment := &m.segments[index]
		inferred := m.sumInferredEnergy(segment)
		for _, lineIndex := range segment.appliedLines {
			line, lineError := &m.lines[lineIndex], segment.unplaced
			if slices.Contains(segment.sharingLines, lineIndex) {
				maxError := lineError.getMaxError(0)
				lineError = EnergyRange{-maxError, maxError}
			}
			maxError := inferred[segment.dependencies[line.Scope]]
			if lineError = lineError.add(EnergyRange{-maxError, maxError}); lineError != (EnergyRange{}) {
				*line.Range = line.Range.add(lineError)
				line.Uncertainty = line.Range.getMaxError(sumEnergy(line.RegionEnergy))
			}
		}
	}
}

// sumInferredEnergy returns the energy that opposite trades have in segment only because their batteries are taken to
// have been able to run, by the scope on which they depend. It returns nil unless a recovery may have lost the reach
// bounds that say otherwise.
func (m *intervalMeter) sumInferredEnergy(segment *segmentMeter) map[int]units.WattHours {
	if segment.Start >= m.inputs.reachLostUntil && !segment.overlapsAny(m.inputs.lostPeriods) {
		return nil
	}
	var able, stopped []Trade
	var hasSale, hasPurchase bool
	for _, line := range selectLines(m.lines, segment.appliedLines) {
		trade, span := line.Trade, line.selectSpans(segment.Period)[0]
		hasSale, hasPurchase = hasSale || span.Power > 0, hasPurchase || span.Power < 0
		trade.Spans = []Span{span}
		able = append(able, trade)
		span.Reach = position.Reach{IsBounded: true, Physical: position.PhysicalReach{IsBounded: true}}
		trade.Spans = []Span{span}
		stopped = append(stopped, trade)
	}
	if !hasSale || !hasPurchase {
		return nil
	}
	ableMeterings, gains := AttributeEnergy(able, segment.Period, segment.energy), map[int]EnergyRange{}
	for index, metering := range AttributeEnergy(stopped, segment.Period, segment.energy) {
		difference := sumEnergy(ableMeterings[index].RegionEnergy) - sumEnergy(metering.RegionEnergy)
		dependency := segment.dependencies[able[index].Scope]
		gains[dependency] = gains[dependency].add(EnergyRange{}.include(difference))
	}
	inferred := make(map[int]units.WattHours, len(gains))
	for dependency, gain := range gains {
		inferred[dependency] = gain.getMaxError(0)
	}
	return inferred
}
