package verify

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/simulation/history"
	"zephra.example/zephra/internal/simulation/tracking"
)

// samples holds one interval for each measurement, from the scheduled send time to completion.
type samples []interval

func (a *analysis) measureLatencies(fleet *tracking.Fleet) {
	var deliveries, applies, reserveChanges, reads samples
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
	for _, s := range a.sites {
		for _, r := range orders {
			if s.isInScope(r.Order.Region) && r.Order.Start == 0 {
				applies = a.appendApplySample(applies, r, s)
			}
		}
	}
	for _, scope := range fleet.Scopes {
		deliveries = append(deliveries, a.measureDeliveries(fleet, scope, orders)...)
	}
	for _, set := range []samples{deliveries, applies, reserveChanges, reads} {
		slices.SortFunc(set, func(x, y interval) int { return cmp.Compare(x.end-x.start, y.end-y.start) })
	}
	summarizeWindow := func(window interval) Latencies {
		return Latencies{deliveries.summarize(window), applies.summarize(window), reserveChanges.summarize(window), reads.summarize(window)}
	}
	a.report.Latencies = summarizeWindow(interval{0, endOfTime})
	for _, event := range a.events {
		a.report.Windows = append(a.report.Windows, Window{
			Action: event.Action, StartS: a.getSeconds(event.Start), EndS: a.getSeconds(event.End),
			Latencies: summarizeWindow(getReportWindow(event)),
		})
	}
}

// schedulingSlack lets a window include a request that was scheduled for the same instant as its event.
const schedulingSlack = 50 * time.Millisecond

func getReportWindow(event *history.Fault) interval {
	return interval{event.Start, event.End.Add(recoveryTime)}.extendBack(schedulingSlack)
}

func (s *site) isInScope(region string) bool { return region == "" || region == s.Region }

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
			a.addViolation(SavedAndOrdered, sample.end, "site %s never applied %s, saved at version %v", s.id, r, r.Version)
		}
	}
	if s.isDisturbed(sample, nil) {
		return set
	}
	return append(set, sample)
}

// summarize returns nearest-rank percentiles of the samples that start in window. s is sorted by duration.
func (s samples) summarize(window interval) Latency {
	var durations []time.Duration
	for _, sample := range s {
		if window.contains(interval{sample.start, sample.start}) {
			durations = append(durations, sample.end.Sub(sample.start))
		}
	}
	return summarizeDurations(durations)
}

// summarizeDurations returns the nearest-rank percentiles of durations, which are sorted.
func summarizeDurations(durations []time.Duration) Latency {
	if len(durations) == 0 {
		return Latency{}
	}
	getPercentile := func(percent int) float64 {
		return convertToMilliseconds(durations[(len(durations)*percent+99)/100-1])
	}
	return Latency{Count: len(durations), P50: getPercentile(50), P99: getPercentile(99), Max: getPercentile(100)}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
