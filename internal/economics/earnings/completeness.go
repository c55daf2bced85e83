package earnings

import (
	"fmt"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/economics"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/storage/telemetry"
)

// A site has sufficient readings if they lack at most 1% of the period, or at most the time that they take to be saved.
const (
	maxMissingDivisor = 100
	maxSavingDelay    = 30 * time.Second
)

// readingExtent describes the readings from which a site's month was settled.
type readingExtent struct {
	count int64
	// jitter is the time by which count falls short in the intervals that lack no reading.
	jitter time.Duration
	// firstAt is the latest possible time of the first reading.
	firstAt fleet.UnixMilli
	// firstInterval is the start of the first interval, or 0.
	firstInterval int64
	// checkedAt is the newest time at which no other reading was stored.
	checkedAt fleet.UnixMilli
}

func measureExtent(intervals []telemetry.IntervalUsage, now time.Time) readingExtent {
	extent := readingExtent{checkedAt: fleet.UnixMilli(now.UnixMilli())}
	for _, usage := range intervals {
		extent.count += usage.Load.Count
		if economics.MeasureMissingTime(&usage) == 0 {
			extent.jitter += telemetry.TotalInterval - time.Duration(usage.Load.Count)*lease.ReportInterval
		}
	}
	if len(intervals) > 0 {
		extent.firstInterval = intervals[0].StartUnixMilli
		end := min(intervals[0].StartUnixMilli+telemetry.TotalInterval.Milliseconds(), now.UnixMilli())
		extent.firstAt = fleet.UnixMilli(end - intervals[0].Load.Count*lease.ReportInterval.Milliseconds())
	}
	return extent
}

// applyNewestReading takes the time of the site's newest reading. If that lies in the first interval, it shows how long
// the site has been silent.
func (e *readingExtent) applyNewestReading(newestUnixMilli int64) {
	if offset := newestUnixMilli - e.firstInterval; 0 <= offset && offset < telemetry.TotalInterval.Milliseconds() {
		firstAt := newestUnixMilli - (e.count-1)*lease.ReportInterval.Milliseconds()
		e.firstAt = min(e.firstAt, fleet.UnixMilli(max(firstAt, e.firstInterval)))
	}
}

// Completeness compares the time for which a site has readings with the period of its report.
type Completeness struct {
	Metered, Period time.Duration
}

// IsSufficient reports whether the site's earnings stand for the whole period, at least as an estimate.
func (c Completeness) IsSufficient() bool {
	return c.Metered > 0 && c.Period-c.Metered <= max(c.Period/maxMissingDivisor, maxSavingDelay)
}

// GetUncertainty bounds the energy whose time, use or amount is unknown. isCertain is false too if the building's load is
// unknown for some time. completeness is the site's element of Report.ListCompleteness.
func (e *Earnings) GetUncertainty(completeness Completeness) (_ units.WattHours, isCertain bool) {
	if !e.HasReadings {
		return 0, false
	}
	end, period := min(e.extent.checkedAt, e.monthEnd), completeness.Period
	if e.saved.HasStart && e.saved.FromUnixMilli == e.extent.firstInterval { // The site began after the fleet.
		period = min(period, (end - e.extent.firstAt).GetOffset())
	}
	missing, uncertainty := period-time.Duration(e.extent.count)*lease.ReportInterval-e.extent.jitter, e.uncertainty
	// No register has the energy since the last reading yet.
	if unmetered := min((end - e.meteredUntil).GetOffset(), missing); unmetered > maxSavingDelay && !e.isInactive {
		uncertainty += e.attributes.highestPower.For(unmetered)
	}
	return uncertainty, uncertainty == 0 && missing <= maxSavingDelay
}

// SetFleetUsage takes the whole fleet's usage from before the report's month on. It reveals a gap at the start of
// the month that all of Sites share, as in the report of one site.
func (r *Report) SetFleetUsage(intervals []telemetry.IntervalUsage) {
	if len(intervals) > 0 {
		r.fleetStart = fleet.UnixMilli(intervals[0].StartUnixMilli).Add(telemetry.TotalInterval)
	}
}

// ListCompleteness returns one element for each of Sites. The period is the elapsed part of the month from the fleet's
// first reading, so that only the days before the fleet began do not count as missing.
func (r Report) ListCompleteness() []Completeness {
	firstAt := r.fleetStart
	for index := range r.Sites {
		if extent := r.Sites[index].extent; extent.count > 0 && (firstAt == 0 || extent.firstAt < firstAt) {
			firstAt = extent.firstAt
		}
	}
	list := make([]Completeness, len(r.Sites))
	for index := range r.Sites {
		site := &r.Sites[index]
		start, end := max(firstAt, site.monthStart), min(site.extent.checkedAt, site.monthEnd)
		if site.monthStart < r.discardedUntil { // The fleet began before its first stored reading.
			start = site.monthStart
		}
		period := max(end.Time().Sub(start.Time()), 0)
		metered := time.Duration(site.extent.count) * lease.ReportInterval
		list[index] = Completeness{Period: period, Metered: min(metered, period)}
	}
	return list
}

// DescribeGap names the first readings or price that keep the report of an ended month from being final, or returns "".
func (r Report) DescribeGap() string {
	for index, completeness := range r.ListCompleteness() {
		site := &r.Sites[index]
		switch {
		case site.lacksReadings(completeness), site.monthStart < r.discardedUntil && !completeness.IsSufficient():
			return fmt.Sprintf("the earnings of site %q lack readings", site.SiteID)
		case !site.unpricedAt.IsZero():
			return fmt.Sprintf("the earnings of site %q lack a price at %s",
				site.SiteID, site.unpricedAt.UTC().Format(time.RFC3339))
		}
	}
	return ""
}

// lacksReadings ignores the time before a site's first reading ever, and after the last of an inactive one.
func (e *Earnings) lacksReadings(completeness Completeness) bool {
	saved, monthStart, monthEnd := e.saved, int64(e.monthStart), int64(e.monthEnd)
	// All intervals of a gap determine the month's share of it. Telemetry also marks a drop of power between two
	// successive readings as a gap, so one with no more energy than they can hold is not awaited.
	requiredEnd := monthEnd
	if max(e.gapEnergy, -e.gapEnergy) > e.attributes.highestPower.For(telemetry.MaxMeterGap) {
		if e.extent.checkedAt < e.gapEnd {
			return true
		}
		requiredEnd = max(monthEnd, int64(e.gapEnd))
	}
	hasBacklog := slices.ContainsFunc(saved.Backlogs, func(backlog telemetry.TimeRange) bool {
		return backlog.FromUnixMilli < requiredEnd && backlog.ToUnixMilli > monthStart
	})
	if !e.isInactive && (saved.ToUnixMilli <= requiredEnd || hasBacklog) {
		return true
	}
	start, end := e.monthEnd.Add(-completeness.Period), e.monthEnd
	switch {
	case saved.FromUnixMilli < monthStart: // The fleet's first stored interval is later if totals have expired.
		start = e.monthStart
	case saved.FromUnixMilli < monthEnd && (e.extent.firstInterval == 0 || e.extent.firstInterval > saved.FromUnixMilli):
		return true // The total of the site's first interval has expired.
	case saved.HasStart || e.isInactive:
		start = max(start, fleet.UnixMilli(min(saved.FromUnixMilli, monthEnd)), e.extent.firstAt)
	}
	if e.isInactive {
		end = min(end, fleet.UnixMilli(saved.NewestUnixMilli))
	}
	completeness.Period = (end - start).GetOffset()
	return completeness.Period > maxSavingDelay && !completeness.IsSufficient()
}
