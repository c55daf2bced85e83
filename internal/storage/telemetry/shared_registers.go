package telemetry

import (
	"cmp"
	"hash/maphash"
	"slices"

	"zephra.example/zephra/internal/protocol/units"
)

var gapHashSeed = maphash.MakeSeed()

// runIndex holds the runs of all sites that have energy, in the order of their first discharge register.
type runIndex struct {
	runs []run
	// appliedIndex and usageGeneration are those of the store when runs was built.
	appliedIndex, usageGeneration uint64
}

// getRunIndex returns runIndex.runs, which the caller must not change.
func (s *store) getRunIndex() []run {
	s.memoryMutex.Lock()
	current := runIndex{appliedIndex: s.appliedIndex, usageGeneration: s.usageGeneration.Load()}
	if cached := s.runIndex; cached.appliedIndex == current.appliedIndex &&
		cached.usageGeneration == current.usageGeneration {
		s.memoryMutex.Unlock()
		return cached.runs
	}
	for _, state := range s.sites.iterateValues() {
		for _, r := range state.runs {
			if r.head.isValid && r.tail.registers.exceeds(r.head.registers) {
				current.runs = append(current.runs, r)
			}
		}
	}
	s.memoryMutex.Unlock()
	slices.SortFunc(current.runs, func(a, b run) int { return compareFirstDischarge(a, b.head.registers.Discharged) })
	s.memoryMutex.Lock()
	defer s.memoryMutex.Unlock()
	s.runIndex = current
	return current.runs
}

func compareFirstDischarge(r run, discharged units.WattHours) int {
	return cmp.Compare(r.head.registers.Discharged, discharged)
}

// listEpochGaps is runList.listEpochGaps, except that the energy of a gap is unknown if it contains a run of another
// site. That site has then read the same registers, and its totals have the energy (P6).
func (s *store) listEpochGaps(validRuns runList) []EpochGap {
	gaps := validRuns.listEpochGaps()
	for index, gap := range gaps {
		if gap.isShared(s.getRunIndex) {
			gaps[index].isRestart = false
		}
	}
	return gaps
}

// hashSharedGaps returns a hash of the gaps of validRuns whose energy listEpochGaps makes unknown, or 0 if there are none.
func hashSharedGaps(validRuns runList, getRuns func() []run) (hash uint64) {
	for _, gap := range validRuns.listEpochGaps() {
		if gap.isShared(getRuns) {
			hash += maphash.Comparable(gapHashSeed, gap)
		}
	}
	return hash
}

// isShared reports whether g is a restart with energy that contains a run. getRuns returns a result of getRunIndex.
func (g EpochGap) isShared(getRuns func() []run) bool {
	return g.isRestart && g.registerChange != (Energy{}) && g.containsRun(getRuns())
}

// containsRun reports whether g contains both the time and the registers of one of runs, which are those of a runIndex.
func (g EpochGap) containsRun(runs []run) bool {
	registersAfter := g.registersBefore.add(g.registerChange)
	first, _ := slices.BinarySearchFunc(runs, g.registersBefore.Discharged, compareFirstDischarge)
	for _, r := range runs[first:] {
		if r.head.registers.Discharged > registersAfter.Discharged {
			break
		}
		if !g.registersBefore.exceeds(r.head.registers) && !r.tail.registers.exceeds(registersAfter) &&
			getIntervalRange(r.head.interval).FromUnixMilli >= g.FromUnixMilli &&
			getIntervalRange(r.tail.interval).ToUnixMilli <= g.ToUnixMilli {
			return true
		}
	}
	return false
}
