package verify

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// timestampTolerance bounds the error of a skew-corrected timestamp on a network without delay.
const timestampTolerance = time.Second

// findCalendarStart returns what the center's wall clocks showed at Run.Start. If the history does not say, it is the
// median that the shown readings imply, so that they must at least agree with each other.
func (a *analysis) findCalendarStart() time.Time {
	if a.run.StartUnixMilli != 0 {
		return time.UnixMilli(a.run.StartUnixMilli)
	}
	starts := []time.Time{{}}
	for _, r := range a.requests {
		if r.Read != nil && len(r.Read.Shown) > 0 {
			shown := r.Read.Shown[0]
			starts = append(starts, time.UnixMilli(shown.UnixMilli).Add(shown.Staleness-r.repliedAt.Sub(a.run.Start)))
		}
	}
	slices.SortFunc(starts, time.Time.Compare)
	return starts[len(starts)/2]
}

// checkTimestamp requires that shown is dated within sampled, the times at which it can have been sampled. s is nil
// for an aggregate.
func (a *analysis) checkTimestamp(r request, shown history.ShownReading, s *site, sampled interval) {
	timestamp := time.UnixMilli(shown.UnixMilli)
	convertTime := func(t units.Instant) time.Time { return a.calendarStart.Add(t.Sub(a.run.Start)) }
	distance := max(convertTime(sampled.start).Sub(timestamp), timestamp.Sub(convertTime(sampled.end)))
	if distance > timestampTolerance && distance > a.getTimestampError(s, interval{sampled.start, r.repliedAt}) {
		a.addViolation(Staleness, r.repliedAt, "a %s read (site %q) showed timestamp %s, %s from that of reading %d",
			r.Read.Kind, r.Read.Site, timestamp.UTC().Format(time.RFC3339Nano), distance, shown.Sequence)
	}
}

// getTimestampError bounds the error that the run's delays and clock steps in window can give a timestamp of s.
func (a *analysis) getTimestampError(s *site, window interval) time.Duration {
	bound := timestampTolerance + a.run.RoundTrip + a.maxClockError
	for _, fault := range a.events {
		faultError := fault.Delay + fault.Offset.Abs()
		if fault.Action == history.StepClock && fault.Offset == 0 {
			faultError = unrecordedClockStep
		}
		if faultError > 0 && getOuterInterval(fault).overlaps(window.extendBack(recoveryTime+fault.Delay)) &&
			(s == nil || len(fault.Sites) == 0 || slices.Contains(fault.Sites, s.id)) {
			bound += faultError
		}
	}
	return bound
}

// unrecordedClockStep stands in for the offset of a clock step in a history that predates Fault.Offset.
const unrecordedClockStep = 24 * time.Hour

// getSampleTimes bounds the time of a reading's sample. A slow step or a pause may lie between it and its record.
func (s *site) getSampleTimes(r *reading) interval {
	sampled := interval{r.producedAt, r.producedAt}.extendBack(time.Duration(r.StepMillis) * time.Millisecond)
	if stop, exists := s.stops.findOverlap(sampled.extendBack(reconnectTime)); exists {
		sampled.start = min(sampled.start, stop.start)
	}
	return sampled
}
