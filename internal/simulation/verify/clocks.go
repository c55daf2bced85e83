package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// maxClockDrift bounds the rate difference between a machine's monotonic clock and the reference clock.
const maxClockDrift = 500e-6

// offsetBound bounds the reference time less the local time, in nanoseconds, at one local time.
type offsetBound struct {
	time         units.Instant
	lower, upper float64
}

// machineClock is a linear map from one machine's clock to the reference clock. A linear map keeps each
// battery's trajectory piecewise linear, so checks within one site stay exact. The zero value is the identity.
type machineClock struct {
	bounds []offsetBound
	// faultSpans are the faults and marks on this clock, in reference time. Checker.mutex guards it.
	faultSpans intervalSet
	// The estimated offset at t is offset + drift × (t - origin).
	origin        units.Instant
	offset, drift float64
}

func (m *machineClock) addProbe(receivedAt units.Instant, probe *history.Probe) {
	upper := float64(probe.ReferenceTime - probe.SentAt)
	m.bounds = append(
		m.bounds,
		offsetBound{probe.SentAt, upper - (1+maxClockDrift)*float64(receivedAt-probe.SentAt), upper},
	)
}

// fitProbes narrows each bound by all others, and fits the map to the midpoints by least squares.
func (m *machineClock) fitProbes() error {
	slices.SortFunc(m.bounds, func(x, y offsetBound) int { return cmp.Compare(x.time, y.time) })
	for index := 1; index < len(m.bounds); index++ {
		m.bounds[index].narrowBy(m.bounds[index-1])
	}
	for index := len(m.bounds) - 2; index >= 0; index-- {
		m.bounds[index].narrowBy(m.bounds[index+1])
	}
	first, count := m.bounds[0], float64(len(m.bounds))
	var meanX, meanY, meanXX, meanXY float64
	for _, bound := range m.bounds {
		if bound.lower > bound.upper {
			return fmt.Errorf("the probes near t=%d imply a drift above %.0f ppm", bound.time, maxClockDrift*1e6)
		}
		x, y := float64(bound.time-first.time), (bound.lower+bound.upper)/2-first.lower
		meanX, meanY, meanXX, meanXY = meanX+x/count, meanY+y/count, meanXX+x*x/count, meanXY+x*y/count
	}
	m.origin, m.offset = first.time+units.Instant(meanX), first.lower+meanY
	if variance := meanXX - meanX*meanX; variance > 0 {
		m.drift = min(max((meanXY-meanX*meanY)/variance, -maxClockDrift), maxClockDrift)
	}
	return nil
}

func (b *offsetBound) narrowBy(other offsetBound) {
	divergence := maxClockDrift * math.Abs(float64(b.time-other.time))
	b.lower, b.upper = max(b.lower, other.lower-divergence), min(b.upper, other.upper+divergence)
}

func (m *machineClock) estimateOffset(t units.Instant) float64 {
	return m.offset + m.drift*float64(t-m.origin)
}

func (m *machineClock) convertTime(t units.Instant) units.Instant {
	return t + units.Instant(m.offset) + units.Instant(math.Round(m.drift*float64(t-m.origin)))
}

// convertRecord rewrites the times and the rates of record to the reference clock.
func (m *machineClock) convertRecord(record *history.Record) {
	record.Time = m.convertTime(record.Time)
	if battery := record.Battery; battery != nil {
		battery.Until = m.convertTime(battery.Until)
		battery.DrainW /= 1 + m.drift
		battery.IdleDrainW /= 1 + m.drift
	}
	if trace := record.Trace; trace != nil {
		trace.Since = m.convertTime(trace.Since)
		for index, span := range trace.Spans {
			trace.Spans[index].Start, trace.Spans[index].End = m.convertTime(span.Start), m.convertTime(span.End)
		}
	}
	if record.Usage != nil {
		record.Usage.Since = m.convertTime(record.Usage.Since)
	}
	if record.Fault != nil {
		for _, t := range record.Fault.ListTimes() {
			*t = m.convertTime(*t)
		}
	}
}

// getProbeError bounds the error of convertTime, in nanoseconds, at the time of bound.
func (m *machineClock) getProbeError(bound offsetBound) float64 {
	estimate := m.estimateOffset(bound.time)
	return max(bound.upper-estimate, estimate-bound.lower)
}

// computeErrorBound bounds the error of convertTime throughout window. Where no probe was answered,
// as during a cut, the clock may diverge from the map at the largest permitted rate.
func (m *machineClock) computeErrorBound(window interval) time.Duration {
	if len(m.bounds) == 0 {
		return 0
	}
	rate := (maxClockDrift + math.Abs(m.drift)) / (1 - maxClockDrift)
	first, last := m.bounds[0], m.bounds[len(m.bounds)-1]
	var worst float64
	if distance := m.convertTime(first.time) - window.start; distance >= 0 {
		worst = m.getProbeError(first) + rate*float64(distance)
	}
	if distance := window.end - m.convertTime(last.time); distance >= 0 {
		worst = max(worst, m.getProbeError(last)+rate*float64(distance))
	}
	for index, next := range m.bounds[1:] {
		previous := m.bounds[index]
		if window.overlaps(interval{m.convertTime(previous.time), m.convertTime(next.time)}) {
			worst = max(
				worst,
				(m.getProbeError(previous)+m.getProbeError(next)+rate*float64(next.time-previous.time))/2,
			)
		}
	}
	return time.Duration(worst) + time.Microsecond
}

// findCutEnd estimates when a cut that was undone during window ended for this machine: at its last
// unanswered probe, if the cut affected its probes.
func (m *machineClock) findCutEnd(window interval) units.Instant {
	index := sort.Search(
		len(m.bounds),
		func(index int) bool { return m.convertTime(m.bounds[index].time) >= window.start },
	)
	if index == len(m.bounds) {
		return window.start
	}
	return min(max(m.convertTime(m.bounds[index].time).Add(-history.ProbeInterval), window.start), window.end)
}

// fileRecorder passes the records of one file to a Checker, on the reference clock.
type fileRecorder struct {
	checker *Checker
	// clock is nil while the records are on the reference clock.
	clock   *machineClock
	clockID string
	sites   map[string]*fileSite
}

func newFileRecorder(checker *Checker) *fileRecorder {
	return &fileRecorder{checker: checker, sites: map[string]*fileSite{}}
}

// fileSite is a site with the sources that have records in one file.
type fileSite struct {
	site    *site
	sources recordSources
}

func (f *fileRecorder) Append(record history.Record) {
	c := f.checker
	if record.Header != nil {
		f.clock, f.clockID = c.clocks[record.Header.Clock], record.Header.Clock
	}
	switch {
	case f.clock == nil:
	case record.Request != nil || record.Run != nil || record.Stored != nil || record.StoredRun != nil:
		c.setError(fmt.Errorf("the load ran on clock %q, expected the clock that answered the probes", f.clockID))
		return
	case record.Header != nil:
		return
	default:
		f.clock.convertRecord(&record)
		if record.Fault != nil {
			f.addFaultSpan(getOuterInterval(record.Fault))
		} else if record.Mark != nil {
			f.addFaultSpan(interval{record.Time, record.Time})
		}
	}
	if record.Trace != nil {
		c.traces.addTrace(getHostName(f.clockID), &record)
		return
	}
	if record.Boot != nil {
		f.findSite(record.Site).site.setMachine(getHostName(f.clockID))
	}
	if source := getRecordSource(&record); source != 0 && record.Site != "" {
		entry := f.findSite(record.Site)
		if entry.sources&source == 0 && !entry.site.claimSource(source, record.Time) {
			return
		}
		entry.sources |= source
		entry.site.appendRecord(&record, f.clock)
		return
	}
	c.Append(record)
}

func (f *fileRecorder) findSite(id string) *fileSite {
	entry := f.sites[id]
	if entry == nil {
		entry = &fileSite{site: f.checker.getSite(id)}
		f.sites[id] = entry
	}
	return entry
}

func (f *fileRecorder) addFaultSpan(span interval) {
	f.checker.mutex.Lock()
	defer f.checker.mutex.Unlock()
	f.clock.faultSpans = append(f.clock.faultSpans, span)
}

// probeRecorder passes the probes of one file to a Checker.
type probeRecorder struct {
	checker *Checker
	clockID string
}

func (p *probeRecorder) Append(record history.Record) {
	if record.Header != nil {
		p.clockID = record.Header.Clock
	}
	if record.Probe == nil || record.Probe.ReferenceClock == p.clockID {
		return
	}
	c := p.checker
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setReferenceClock(record.Probe.ReferenceClock)
	if c.clocks == nil {
		c.clocks = map[string]*machineClock{}
	}
	if c.clocks[p.clockID] == nil {
		c.clocks[p.clockID] = &machineClock{}
	}
	c.clocks[p.clockID].addProbe(record.Time, record.Probe)
}

// fitClocks must be called after the last probe and before the first other record.
func (c *Checker) fitClocks() error {
	for id, clock := range c.clocks {
		if err := clock.fitProbes(); err != nil {
			return fmt.Errorf("clock %q: %w", id, err)
		}
	}
	return nil
}

// indexClocks sets the error bound of each site, and Report.Clocks. The error of a clock without sites
// matters only at its faults: a replacement machine has no probes for most of the run.
func (a *analysis) indexClocks(clocks map[string]*machineClock) {
	errorBounds := map[*machineClock]time.Duration{}
	var probeErrors []float64
	summary := &a.report.Clocks
	for _, clock := range clocks {
		errorBounds[clock] = clock.computeErrorBound(interval{a.run.Start, a.run.SettledAt})
		for _, span := range mergeIntervals(clock.faultSpans) {
			a.maxClockError = max(a.maxClockError, clock.computeErrorBound(span))
		}
		summary.MaxDriftPPM = max(summary.MaxDriftPPM, math.Round(math.Abs(clock.drift)*1e6))
		for _, bound := range clock.bounds {
			probeErrors = append(probeErrors, clock.getProbeError(bound))
		}
	}
	for _, s := range a.sites {
		s.clockError = errorBounds[s.clock]
		a.maxClockError = max(a.maxClockError, s.clockError)
	}
	summary.Count, summary.MaxErrorMS = len(clocks)+1, convertToMilliseconds(a.maxClockError)
	slices.Sort(probeErrors)
	if len(probeErrors) > 0 {
		summary.MedianErrorMS = convertToMilliseconds(time.Duration(probeErrors[len(probeErrors)/2]))
	}
}
