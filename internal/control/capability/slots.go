package capability

import (
	"cmp"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
)

// noTarget is the element of slot.targetByRegion for a region whose sites follow their own plans.
const noTarget = -1

// slot is a time in which no target and no forecast changes.
type slot struct {
	start, end  fleet.UnixMilli
	hours       float64
	outlookSlot int
	// targets ends with the fleet's, if there is one.
	targets []dispatch.Target
	// targetByRegion holds the index of the target that steers each region's sites, or noTarget.
	targetByRegion []int
	// precedesDischarge is true if a discharge target follows without a slot in which all sites are free to charge.
	precedesDischarge bool
}

// listBoundaries returns the starts of the intervals of all timelines, the extra times, and the quarter hours between
// them. It leaves out the time after fleet.ScheduleHorizon, in which only orders can lie.
func listBoundaries(timelines [][]fleet.TargetInterval, extra ...fleet.UnixMilli) []fleet.UnixMilli {
	times := slices.Clone(extra)
	for _, interval := range slices.Concat(timelines...) {
		times = append(times, interval.Start)
	}
	now, step := timelines[0][0].Start, fleet.UnixMilli(OutlookStep.Milliseconds())
	end := min(slices.Max(times), now.Add(fleet.ScheduleHorizon))
	for quarter := now - now%step + step; quarter < end; quarter += step {
		times = append(times, quarter)
	}
	for index := range times {
		times[index] = min(max(times[index], now), end)
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// buildSlots divides timeline at boundaries, which include the starts of its intervals.
func buildSlots(timeline []fleet.TargetInterval, boundaries []fleet.UnixMilli, regionCount int) []slot {
	slots := make([]slot, len(boundaries)-1)
	for index := range slots {
		start, end := boundaries[index], boundaries[index+1]
		targets := slices.Clone(findTargets(timeline, start))
		slices.SortFunc(targets, func(x, y dispatch.Target) int { return cmp.Compare(y.Region, x.Region) })
		targetByRegion := slices.Repeat([]int{noTarget}, regionCount)
		for position, target := range slices.Backward(targets) {
			if target.Region == dispatch.FleetRegion {
				targetByRegion = slices.Repeat([]int{position}, regionCount)
			} else {
				targetByRegion[target.Region] = position
			}
		}
		slots[index] = slot{
			start: start, end: end, hours: (end - start).GetOffset().Hours(), outlookSlot: FindOutlookSlot(start),
			targets: targets, targetByRegion: targetByRegion,
		}
	}
	for index := len(slots) - 1; index > 0; index-- {
		next := &slots[index]
		slots[index-1].precedesDischarge = slices.ContainsFunc(next.targets, func(target dispatch.Target) bool {
			return target.Power > 0 || next.precedesDischarge
		})
	}
	return slots
}

// isSolvedLike reports whether s and other, which start at the same time, give the same result from the same state.
func (s *slot) isSolvedLike(other *slot) bool {
	return s.end == other.end && slices.Equal(s.targets, other.targets) &&
		(s.precedesDischarge == other.precedesDischarge || len(s.targets) == 0)
}

// findTargets returns the targets at a time that is not before the start of timeline.
func findTargets(timeline []fleet.TargetInterval, at fleet.UnixMilli) []dispatch.Target {
	next, _ := slices.BinarySearchFunc(timeline, at+1, func(interval fleet.TargetInterval, start fleet.UnixMilli) int {
		return cmp.Compare(interval.Start, start)
	})
	return timeline[next-1].Targets
}
