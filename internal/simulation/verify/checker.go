// Package verify checks a recorded history against the promises P1 to P6 and computes the figures of
// report.json. It imports no protocol logic and reads nothing from the center's ledger, so it restates
// the few constants that it needs. docs/history.md defines each check.
package verify

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// leaseDuration is the longest time from an anchor to fallback (P4).
	leaseDuration = 30 * time.Second
	// recoveryTime is how long after its end a fault still explains a refusal or a delay.
	recoveryTime = 10 * time.Second
	// reconnectTime is the time that a site has to reconnect after a cut.
	reconnectTime = time.Second
	// electionTime is the time that a majority has to elect a leader once it can communicate.
	electionTime = 2 * time.Second
	// roundingWh covers the rounding of integer watt-hours and of floating-point sums.
	roundingWh = 1.0
)

// Checker collects the records of one run. The zero value is ready for use.
type Checker struct {
	sites sync.Map // site ID to *site

	mutex         sync.Mutex               // guards the fields below
	clock         string                   // the reference clock
	clocks        map[string]*machineClock // the others; constant after fitClocks
	marks, usages []history.Record
	run           *history.Run
	requests      []request
	faults        []*history.Fault
	failures      []history.Record
	cohortChanges []cohortChange
	traces        traceRecords
	tradeRecords
	err error
}

// tradeRecords holds what the center has shown of the trades. It is zero for a history that lacks those records.
type tradeRecords struct {
	alarms       []*history.Alarms
	settlement   *history.Settlement
	awardReports []*history.AwardReport
}

// request is an operator request with the time of its reply.
type request struct {
	*history.Request
	repliedAt units.Instant
}

func (r request) getInterval() interval { return interval{r.SentAt, r.repliedAt} }

// Append adds one record. It is safe for concurrent use.
func (c *Checker) Append(record history.Record) {
	if record.Site != "" {
		c.getSite(record.Site).appendRecord(&record, nil)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case record.Header != nil:
		c.setReferenceClock(record.Header.Clock)
	case record.CohortChange != nil:
		c.cohortChanges = append(c.cohortChanges, cohortChange{record.CohortChange, record.Time})
	case record.Mark != nil:
		c.marks = append(c.marks, record)
	case record.Usage != nil:
		c.usages = append(c.usages, record)
	case record.Request != nil:
		c.requests = append(c.requests, request{record.Request, record.Time})
	case record.Fault != nil:
		c.faults = append(c.faults, record.Fault)
	case record.Alarms != nil:
		c.alarms = append(c.alarms, record.Alarms)
	case record.Settlement != nil:
		c.settlement = record.Settlement
	case record.AwardReport != nil:
		c.awardReports = append(c.awardReports, record.AwardReport)
	case record.Failure != nil:
		c.failures = append(c.failures, record)
	case record.Run != nil:
		if c.run != nil {
			c.err = errors.New("the history has more than one run record")
		}
		c.run = record.Run
	default:
		c.err = fmt.Errorf("the record at t=%d has no site and no known type", record.Time)
	}
}

// setReferenceClock requires that the caller holds mutex.
func (c *Checker) setReferenceClock(id string) {
	if c.clock != "" && c.clock != id {
		c.err = fmt.Errorf(
			"the history has the clocks %q and %q, expected one host clock or probes that relate them",
			c.clock,
			id,
		)
	}
	c.clock = id
}

func (c *Checker) setError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = err
}

func (c *Checker) getSite(id string) *site {
	value, exists := c.sites.Load(id)
	if !exists {
		value, _ = c.sites.LoadOrStore(id, newSite(id))
	}
	found, _ := value.(*site)
	return found
}

// Check runs every check. Call it once, after the last Append. It returns an error only for a history
// that is too incomplete to check. The report does not depend on the order in which files were read.
func (c *Checker) Check() (*Report, error) {
	if c.run != nil && len(c.run.Cohorts) > 0 {
		return c.checkSynthetic()
	}
	a, err := newAnalysis(c)
	if err != nil {
		return nil, err
	}
	a.addFailures(c.failures)
	a.possibleSplits = a.findPossibleSplits()
	changes := slices.Concat(checkParts(a, (*analysis).checkSites)...)
	a.checkLinearizability("the commitment", &a.commitment)
	a.checkReserve(changes)
	a.checkAllocation()
	a.checkRequests()
	a.checkMaintenance()
	a.checkStops()
	a.checkLimits()
	a.checkStaleness()
	a.checkOfflineDelivery()
	fleet := a.buildFleet()
	a.checkCalls(fleet)
	a.measureLatencies(fleet)
	a.checkSettlement(fleet)
	a.measureTiming(a.checkTracking(fleet), nil)
	a.checkChosenCharging(fleet)
	a.measureReconnects()
	a.measureUsage(c.usages)
	a.checkCoverage(SiteFloor, FleetReserve, SavedAndOrdered, Fallback, Staleness, NoDoubleCount)
	a.sortViolations()
	return a.report, nil
}

// checkSites runs the checks that concern one site at a time, and returns the changes of the sites' held shares.
func (a *analysis) checkSites() (changes []reserveChange) {
	for _, s := range a.sites {
		changes = s.appendUncertainty(a.checkFloors(s, changes), len(changes))
		a.checkEnvelopes(s)
		a.checkFallback(s)
		a.checkCommands(s)
		a.checkRenewals(s)
		a.checkAuthority(s)
		a.checkTelemetry(s)
		s.stored = nil
		a.checkLinearizability("the client reserve of site "+s.id, &s.clientReserve)
	}
	return changes
}
