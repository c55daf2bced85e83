package settlement

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/protocol/units"
)

// soleRun is a sequence of segments in which one line takes all energy of its scope. The errors at the boundaries
// between those segments cancel each other, so the run is measured as one period.
type soleRun struct {
	lineIndex, firstSegment, lastSegment int
	// periodIndex is that of the run in the meterRequest.
	periodIndex int
	EnergyRange
}

// planRuns sets the appliedLines and sharingLines of the segments, and adds the runs of all other lines to the request.
func (m *intervalMeter) planRuns() {
	lines, newestRuns := clearMetering(m.lines, 0), map[int]int{}
	for index := range lines {
		lines[index].previouslyApplied = m.lines[index].previouslyApplied
	}
	for index := range m.segments {
		segment := &m.segments[index]
		selectClaims(selectLines(lines, segment.lineIndexes), segment.Period)
		segment.appliedLines = slices.DeleteFunc(slices.Clone(segment.lineIndexes), func(lineIndex int) bool {
			applied := lines[lineIndex].Applied
			return len(applied) == 0 || applied[len(applied)-1].End != segment.End
		})
		lineCounts := map[int]int{} // By the scope on which they depend.
		for _, lineIndex := range segment.appliedLines {
			lineCounts[segment.dependencies[lines[lineIndex].Scope]]++
		}
		for _, lineIndex := range segment.appliedLines {
			line := &lines[lineIndex]
			dependency := segment.dependencies[line.Scope]
			isSole := len(segment.appliedLines) == 1 ||
				dependency != dispatch.FleetRegion && lineCounts[dependency] == 1
			switch runIndex, exists := newestRuns[lineIndex]; {
			case !isSole:
				segment.sharingLines = append(segment.sharingLines, lineIndex)
			case exists && m.runs[runIndex].lastSegment == index-1 && line.Kind != KindCall:
				m.runs[runIndex].lastSegment = index
			default:
				newestRuns[lineIndex] = len(m.runs)
				m.runs = append(m.runs, soleRun{lineIndex: lineIndex, firstSegment: index, lastSegment: index})
			}
		}
	}
	for index := range m.runs {
		run := &m.runs[index]
		if run.periodIndex = run.firstSegment; run.lastSegment > run.firstSegment {
			run.periodIndex = len(m.request.periods)
			m.request.periods = append(m.request.periods,
				[2]int{m.segments[run.firstSegment].firstTime, m.segments[run.lastSegment].lastTime})
		}
	}
}

func selectLines(lines []Line, indexes []int) []*Line {
	selected := make([]*Line, len(indexes))
	for position, index := range indexes {
		selected[position] = &lines[index]
	}
	return selected
}

// setRanges sets the Range and the Uncertainty of each line, after its energy. A line that shares a segment gets the
// whole error of the sites on which it depends, in both directions, and its part of the error of the calls' limit.
func (m *intervalMeter) setRanges() {
	errors := make([]EnergyRange, len(m.lines))
	for _, run := range m.runs {
		line := &m.lines[run.lineIndex]
		var energy units.WattHours
		for index := run.firstSegment; index <= run.lastSegment; index++ {
			energy += m.segments[index].energy.Sum(line.Scope)
		}
		if line.Kind == KindCall { // A call takes no charge.
			energy, run.EnergyRange = max(energy, 0), EnergyRange{max(run.Low, 0), max(run.High, 0)}
		}
		errors[run.lineIndex] = errors[run.lineIndex].add(run.shift(-energy).include(0))
	}
	for index := range m.segments {
		segment := &m.segments[index]
		for _, lineIndex := range segment.sharingLines {
			maxError := segment.maxError.Sum(segment.dependencies[m.lines[lineIndex].Scope])
			errors[lineIndex] = errors[lineIndex].add(EnergyRange{-maxError, maxError})
		}
		for position, limitError := range m.listCallLimitErrors(segment) {
			lineIndex := segment.lineIndexes[position]
			errors[lineIndex] = errors[lineIndex].add(limitError)
		}
	}
	for index := range m.lines {
		line := &m.lines[index]
		line.Range = new(errors[index].shift(sumEnergy(line.RegionEnergy)))
		if m.counted[index].isInexact {
			line.Uncertainty = max(errors[index].getMaxError(0), 1) // Its sign is the line's status.
		}
	}
}
