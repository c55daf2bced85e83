package verify

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// samples holds one interval for each measurement, from the scheduled send time to completion.
type samples []interval

func (a *analysis) measureLatencies(fleet *tracking.Fleet) {
	var deliveries, reserveChanges, reads samples
	var orders []request
	for _, r := range a.requests {
		switch {
		case r.Read != nil && !r.Read.Auxiliary:
			reads = append(reads, interval{r.ScheduledAt, r.repliedAt})
		case r.Reserve != nil:
			reserveChanges = a.appendApplySample(reserveChanges, r, a.sitesByID[r.Reserve.Site])
		case r.Order != nil && r.Outcome != history.Refused:
			orders = append(orders, r)
		}
	}
	var applies, changedApplies sampleGroups
	nextVersions := listNextVersions(orders)
	measurePart := func(part *analysis) applyGroups { return part.measureApplies(orders, nextVersions) }
	for _, groups := range checkParts(a, measurePart) {
		applies, changedApplies = append(applies, groups.all...), append(changedApplies, groups.changed...)
	}
	for _, scope := range fleet.Scopes {
		deliveries = append(deliveries, a.measureDeliveries(fleet, scope, orders)...)
	}
	deliveryGroups, reserveGroups, readGroups := deliveries.group(), reserveChanges.group(), reads.group()
	summarizeWindow := func(window interval) Latencies {
		return Latencies{
			Delivery: deliveryGroups.summarize(window), Apply: applies.summarize(window),
			ChangedApply: changedApplies.summarize(window), ReserveChange: reserveGroups.summarize(window),
			Read: readGroups.summarize(window),
		}
	}
	a.report.Latencies = summarizeWindow(interval{0, endOfTime})
	for _, event := range a.events {
		a.report.Windows = append(a.report.Windows, Window{
			Action: event.Action, StartS: a.getSeconds(event.Start), EndS: a.getSeconds(event.End),
			Latencies: summarizeWindow(getReportWindow(event)),
		})
	}
}

// applyGroups holds one group for each order: of all sites of its scope, and of those whose setpoint it changes.
type applyGroups struct{ all, changed sampleGroups }

// measureApplies takes the result of listNextVersions.
func (a *analysis) measureApplies(orders []request, nextVersions []history.Version) applyGroups {
	all, changed := make(sampleGroups, len(orders)), make(sampleGroups, len(orders))
	for index, r := range orders {
		all[index] = sampleGroup{r.ScheduledAt, make([]time.Duration, 0, len(a.sites))}
		changed[index].start = r.ScheduledAt
	}
	var buffer [1]interval
	for _, s := range a.sites {
		for index, r := range orders {
			if !s.isInScope(r.Order.Region) || r.Order.Start != 0 {
				continue
			}
			for _, sample := range a.appendApplySample(buffer[:0], r, s) {
				all[index].durations = append(all[index].durations, sample.end.Sub(sample.start))
				if s.changesSetpoint(r, nextVersions[index]) {
					changed[index].durations = append(changed[index].durations, sample.end.Sub(sample.start))
				}
			}
		}
	}
	for index := range orders {
		slices.Sort(all[index].durations)
		slices.Sort(changed[index].durations)
	}
	return applyGroups{all, changed}
}

// listNextVersions returns, for each saved order, the version of the next one that shares a site with it.
// It is the highest version if there is none.
func listNextVersions(orders []request) []history.Version {
	versions := slices.Repeat([]history.Version{{math.MaxUint64, math.MaxUint64}}, len(orders))
	var saved []int
	for index, r := range orders {
		if r.Outcome == history.Saved {
			saved = append(saved, index)
		}
	}
	slices.SortFunc(saved, func(x, y int) int { return slices.Compare(orders[x].Version[:], orders[y].Version[:]) })
	for position, index := range saved {
		region := orders[index].Order.Region
		for _, later := range saved[position+1:] {
			next := orders[later].Order.Region
			if tracking.ContainsPath(region, next) || tracking.ContainsPath(next, region) {
				versions[index] = orders[later].Version
				break
			}
		}
	}
	return versions
}

// changesSetpoint reports whether the envelope with which s applied the order r has a new setpoint. One from
// nextVersion on counts for that later order, because the history does not show which of the two moved the site.
func (s *site) changesSetpoint(r request, nextVersion history.Version) bool {
	index, exists := s.findApplyIndex(r.SentAt.Add(-s.clockError), r.Version)
	return exists && index > 0 && s.states[index].Version.Before(nextVersion) &&
		s.states[index].Setpoint != s.states[index-1].Setpoint
}

// schedulingSlack lets a window include a request that was scheduled for the same instant as its event.
const schedulingSlack = 50 * time.Millisecond

func getReportWindow(event *history.Fault) interval {
	return interval{event.Start, event.End.Add(recoveryTime)}.extendBack(schedulingSlack)
}

func (s *site) isInScope(path string) bool { return tracking.ContainsPath(path, s.getPath()) }

func (s *site) getPath() string { return cmp.Or(s.Group, s.Region) }

// appendApplySample appends the time until s applied a saved change, unless a fault of s delayed it.
// It reports a change that s never applied although it had recoveryTime to do so.
func (a *analysis) appendApplySample(set samples, r request, s *site) samples {
	if r.Outcome != history.Saved {
		return set
	}
	sample := interval{r.ScheduledAt, max(r.SentAt, s.findApplyTime(r.SentAt.Add(-s.clockError), r.Version))}
	if sample.end == endOfTime {
		sample.end = max(a.run.SettledAt, r.repliedAt)
		if sample.end.Sub(r.repliedAt) > recoveryTime && !s.mayBeDecommissioned() {
			a.addViolation(
				SavedAndOrdered,
				sample.end,
				"site %s never applied %s, saved at version %v",
				s.id,
				r,
				r.Version,
			)
		}
	}
	if s.isDisturbed(sample, nil) {
		return set
	}
	return append(set, sample)
}

// sampleGroup holds the sorted durations of samples with one start.
type sampleGroup struct {
	start     units.Instant
	durations []time.Duration
}

type sampleGroups []sampleGroup

func (s samples) group() sampleGroups {
	groups := make(sampleGroups, len(s))
	for index, sample := range s {
		groups[index] = sampleGroup{sample.start, []time.Duration{sample.end.Sub(sample.start)}}
	}
	return groups
}

// summarize returns the nearest-rank percentiles of the samples that start in window.
func (g sampleGroups) summarize(window interval) Latency {
	var lists [][]time.Duration
	for _, group := range g {
		if window.contains(interval{group.start, group.start}) {
			lists = append(lists, group.durations)
		}
	}
	return summarizeDurations(lists...)
}

// summarizeDurations returns the nearest-rank percentiles of the union of lists, each of which is sorted. It finds
// each by a binary search over values, so it need not merge the lists.
func summarizeDurations(lists ...[]time.Duration) Latency {
	var count int
	var lowest, highest time.Duration
	for _, list := range lists {
		if len(list) > 0 {
			count, lowest, highest = count+len(list), min(lowest, list[0]), max(highest, list[len(list)-1])
		}
	}
	if count == 0 {
		return Latency{}
	}
	getPercentile := func(percent int) float64 {
		offset := sort.Search(int(highest-lowest), func(offset int) bool {
			return countUpTo(lists, lowest+time.Duration(offset)) >= (count*percent+99)/100
		})
		return convertToMilliseconds(lowest + time.Duration(offset))
	}
	return Latency{Count: count, P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

// countUpTo counts the durations in lists, each of which is sorted, that are at most limit.
func countUpTo(lists [][]time.Duration, limit time.Duration) (count int) {
	for _, list := range lists {
		index, _ := slices.BinarySearch(list, limit+1)
		count += index
	}
	return count
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
