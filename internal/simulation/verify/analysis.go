package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/parallel"
	"zephra.example/zephra/internal/simulation/tracking"
)

// maxListedViolations bounds the violations that a report lists for each violationKind. All are counted.
const maxListedViolations = 100

// violationKind separates the violations of a promise that a stall can cause from the others, which thousands of late
// fallbacks would otherwise keep out of a report.
type violationKind struct {
	promise         Promise
	canStallCauseIt bool
}

// analysis is the indexed history and the report under construction.
type analysis struct {
	run          *history.Run
	sites        []*site // by ID
	sitesByID    map[string]*site
	regions      []string
	requests     []request // by ScheduledAt
	calls        []call
	limits       []*limit
	getCutOnsets func() cutOnsets
	// faultTimes are the outer intervals of the faults, churn included.
	faultTimes []tracking.Interval
	// events are the scenario's events by start time, without churn.
	events     []*history.Fault
	commitment register
	nodeFaults
	tradeRecords
	// possibleSplits is the result of findPossibleSplits.
	possibleSplits intervalSet
	freeCharges    *freeCharges
	// maxClockError bounds the error of every time in the run. It is zero with one clock.
	maxClockError time.Duration
	// calendarStart is the wall time of the center at Run.Start.
	calendarStart time.Time
	traces        *traceRecords
	report        *Report
	// listedCounts counts the elements of report.Violations.
	listedCounts map[violationKind]int
}

func newAnalysis(c *Checker) (*analysis, error) {
	switch run := c.run; {
	case c.err != nil:
		return nil, c.err
	case run == nil:
		return nil, errors.New("the history has no run record; the run did not finish")
	case run.Start <= 0 || run.End <= run.Start || run.DrainedAt < run.End || run.SettledAt < run.DrainedAt:
		return nil, fmt.Errorf(
			"run record: expected 0 < start < end <= drained_at <= settled_at, actual %d, %d, %d, %d",
			run.Start,
			run.End,
			run.DrainedAt,
			run.SettledAt,
		)
	}
	a := &analysis{run: c.run, sitesByID: map[string]*site{}, commitment: register{initial: c.run.Commitment}}
	a.tradeRecords, a.traces, a.getCutOnsets = c.tradeRecords, &c.traces, sync.OnceValue(a.findCutOnsets)
	for _, value := range c.sites.Range {
		s, _ := value.(*site)
		a.sites, a.sitesByID[s.id] = append(a.sites, s), s
	}
	slices.SortFunc(a.sites, func(x, y *site) int { return cmp.Compare(x.id, y.id) })
	a.freeCharges = &freeCharges{Items: a.sites, AddItem: (*freeCharge).addSite, AddSum: (*freeCharge).add}
	a.report = newReport(c.run, len(a.sites))
	if err := cmp.Or(parallel.MapParts(a.sites, indexSites)...); err != nil {
		return nil, err
	}
	for _, s := range a.sites {
		s.confirmedSince, s.maxShareWh = c.run.Start, a.computeMaxShare(s)
		s.region = slices.Index(a.regions, s.Region)
		if s.region < 0 {
			s.region, a.regions = len(a.regions), append(a.regions, s.Region)
		}
	}
	a.indexClocks(c.clocks)
	markedFaults, err := assembleFaults(c.marks)
	decommissions, decommissionError := a.indexDecommissions(c.requests)
	faultError := a.indexFaults(slices.Concat(c.faults, markedFaults, decommissions))
	return a, errors.Join(err, decommissionError, faultError, a.indexRequests(c.requests))
}

func indexSites(sites []*site) error {
	for _, s := range sites {
		if err := s.buildIndexes(); err != nil {
			return fmt.Errorf("site %s: %w", s.id, err)
		}
	}
	return nil
}

func (a *analysis) findSite(id string) (*site, error) {
	if s := a.sitesByID[id]; s != nil {
		return s, nil
	}
	return nil, fmt.Errorf("site %q has no member record", id)
}

// indexRequests assigns each request to the registers that it writes or reads.
func (a *analysis) indexRequests(requests []request) error {
	slices.SortStableFunc(requests, func(x, y request) int { return cmp.Compare(x.ScheduledAt, y.ScheduledAt) })
	a.requests = requests
	if err := a.indexLimits(); err != nil {
		return err
	}
	for _, r := range requests {
		switch {
		case r.repliedAt < r.SentAt:
			return fmt.Errorf("request record: t=%d precedes sent_at=%d", r.repliedAt, r.SentAt)
		case r.Call != nil && r.Outcome != history.Refused:
			a.calls = append(a.calls, call{r})
		case r.Stop != nil && r.Outcome != history.Refused:
			a.indexStop(r)
		case r.Raise != nil || r.Service != nil:
			err := a.indexMaintenance(r)
			if err != nil {
				return err
			}
		case r.Commitment != nil:
			a.commitment.addWrite(r, *r.Commitment)
		case r.Reserve != nil:
			s, err := a.findSite(r.Reserve.Site)
			if err != nil {
				return err
			}
			s.clientReserve.addWrite(r, r.Reserve.ClientReserve)
		case r.Read != nil && r.Read.Kind == history.ReadFleet:
			a.commitment.addRead(r, r.Read.Commitment)
		case r.Read != nil:
			s, err := a.findSite(r.Read.Site)
			if err != nil {
				return err
			}
			s.clientReserve.addRead(r, r.Read.ClientReserve)
		}
	}
	return nil
}

// getSeconds returns the time from the start of the run to t.
func (a *analysis) getSeconds(t units.Instant) float64 { return t.Sub(a.run.Start).Seconds() }

// countCheck counts one observation of promise and returns isViolated.
func (a *analysis) countCheck(promise Promise, isViolated bool) bool {
	a.report.Checked[promise]++
	return isViolated
}

func (a *analysis) addViolation(promise Promise, t units.Instant, format string, arguments ...any) {
	a.recordViolation(Violation{Promise: promise, Time: a.getSeconds(t), Detail: fmt.Sprintf(format, arguments...)})
}

func (a *analysis) addFailures(failures []history.Record) {
	for _, record := range failures {
		a.addViolation(Promise(record.Failure.Promise), record.Time, "%s", record.Failure.Detail)
	}
}

func (a *analysis) recordViolation(violation Violation) {
	a.report.ViolationCounts[violation.Promise]++
	kind := violationKind{promise: violation.Promise}
	_, kind.canStallCauseIt = findStallWindow(violation, interval{})
	if a.listedCounts == nil {
		a.listedCounts = map[violationKind]int{}
	}
	if a.listedCounts[kind] < maxListedViolations {
		a.listedCounts[kind]++
		a.report.Violations = append(a.report.Violations, violation)
	}
}

func (a *analysis) sortViolations() {
	slices.SortStableFunc(a.report.Violations, func(x, y Violation) int { return cmp.Compare(x.Time, y.Time) })
}

// checkCoverage reports each of promises that the run exercised but that had no observation, and missing events.
func (a *analysis) checkCoverage(promises ...Promise) {
	if len(a.events) < a.run.EventCount {
		a.addViolation(
			Event,
			a.run.End,
			"the history has %d of the scenario's %d events",
			len(a.events),
			a.run.EventCount,
		)
	}
	hasReads := slices.ContainsFunc(a.requests, func(r request) bool { return r.Read != nil && !r.Read.Auxiliary })
	if len(a.listClaims()) > 0 && a.report.Checked[Tracking] == 0 {
		a.addViolation(Tracking, a.run.SettledAt, "the history has no observation of this promise")
	}
	for _, promise := range promises {
		if a.report.Checked[promise] == 0 && (promise != Staleness || hasReads) {
			a.addViolation(promise, a.run.SettledAt, "the history has no observation of this promise")
		}
	}
}
