package settlement

import (
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// boundedEnergy is an estimate, and the range that contains the true energy.
type boundedEnergy struct {
	estimate units.WattHours
	EnergyRange
}

// computeCallLimit returns the most energy that the calls of segment can have received. At each time that is the
// fleet's power up to theirs, or what it exceeds the other trades by. Without this limit, the energy of another trade
// would make up for a time in which the fleet delivered nothing.
func (m *intervalMeter) computeCallLimit(segment *segmentMeter) (limit boundedEnergy) {
	if segment.steps == nil {
		return boundedEnergy{noCallLimit, EnergyRange{noCallLimit, noCallLimit}}
	}
	// Both the limit of a step and the rest of its energy rise with that energy, so each gives a range. The second one
	// starts from the segment's range, in which the errors at the boundaries between steps cancel.
	times, fromRest := m.request.times[segment.firstTime:], segment.fleetRange
	for index, step := range segment.steps {
		period := Period{fleet.UnixMilli(times[index]), fleet.UnixMilli(times[index+1])}
		var called, traded units.WattHours
		for _, lineIndex := range segment.lineIndexes {
			line := &m.lines[lineIndex]
			if energy := line.selectSpans(period)[0].getEnergy(period); line.Kind == KindCall {
				called += energy
			} else {
				traded += max(energy, 0)
			}
		}
		getLimit := func(energy units.WattHours) units.WattHours { return max(min(energy, called), energy-traded, 0) }
		low, high := getLimit(step.Low), getLimit(step.High)
		limit = boundedEnergy{limit.estimate + getLimit(step.estimate), limit.add(EnergyRange{low, high})}
		fromRest = fromRest.add(EnergyRange{high - step.High, low - step.Low})
	}
	limit.EnergyRange = EnergyRange{max(limit.Low, fromRest.Low), min(limit.High, fromRest.High)}
	return limit
}

// listCallLimitErrors returns, for each of segment.lineIndexes, how the line's energy changes within the range of the
// calls' limit. It returns nil for a segment without a limit.
func (m *intervalMeter) listCallLimitErrors(segment *segmentMeter) []EnergyRange {
	if segment.steps == nil {
		return nil
	}
	attributeWithLimit := func(limit units.WattHours) []*Line {
		var lines []*Line
		for _, lineIndex := range segment.lineIndexes {
			line := m.lines[lineIndex]
			line.Metering = Metering{RegionEnergy: make([]units.WattHours, segment.energy.RegionCount)}
			lines = append(lines, &line)
		}
		attributeSegment(lines, segment.Period, segment.energy, limit)
		return lines
	}
	limit := m.computeCallLimit(segment)
	estimated, errors := attributeWithLimit(limit.estimate), make([]EnergyRange, len(segment.lineIndexes))
	for _, bound := range []units.WattHours{limit.Low, limit.High} {
		for position, line := range attributeWithLimit(bound) {
			change := sumEnergy(line.RegionEnergy) - sumEnergy(estimated[position].RegionEnergy)
			errors[position] = errors[position].include(change)
		}
	}
	return errors
}
