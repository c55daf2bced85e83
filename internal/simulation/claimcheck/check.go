// Package claimcheck checks the center's energy planning over simulated hours, with every kind of claim: accepted sales
// are delivered, forecasts equal outcomes, and no rank of D1 is inverted. Its evidence is the batteries' true state and
// the answers that the API shows, so it holds no model of the planner. docs/simulation.md defines each failure.
package claimcheck

import (
	"fmt"
	"strings"
	"time"
)

// Failure is one broken rule. Kind names the rule.
type Failure struct{ Kind, Detail string }

// Verdict is the outcome of one seed.
type Verdict struct {
	Failures []Failure
	// CheckCounts holds, by kind of failure, how often the run met the preconditions of that check.
	CheckCounts map[string]int
	// SoldWh is the magnitude of all accepted schedules. The others are what the batteries delivered for each rank.
	SoldWh, DeliveredSaleWh, DeliveredCallWh, DeliveredOrderWh float64
	// Trace is empty unless CheckSeed got a tracePeriod.
	Trace string
}

// checker judges one run.
type checker struct {
	*run
	Verdict
}

// CheckSeed runs and judges the workload of seed. If tracePeriod is positive, it describes the state at that period.
func CheckSeed(seed uint64, tracePeriod time.Duration) Verdict {
	return CheckSizedSeed(seed, 0, tracePeriod)
}

// CheckSizedSeed is CheckSeed for siteCount very unequal sites, unless that is zero. From 256 sites on dispatch uses
// pools, and above 500 the energy plan sums similar sites.
func CheckSizedSeed(seed uint64, siteCount int, tracePeriod time.Duration) Verdict {
	c := checkWorkload(drawWorkload(seed, siteCount), runLength)
	if tracePeriod > 0 {
		c.Trace = c.formatTrace(tracePeriod)
	}
	return c.Verdict
}

// checkWorkload runs w for length, within which all of its claims must end, and judges it.
func checkWorkload(w *workload, length time.Duration) *checker {
	c := &checker{run: executeActions(w, w.actions, countSteps(length))}
	c.CheckCounts = map[string]int{}
	for _, submitted := range c.requests {
		c.checkAnswer(submitted)
	}
	for _, accepted := range c.listAccepted() {
		switch change := &accepted.change; {
		case change.SetSchedule != nil:
			c.checkSale(accepted)
		case change.PlaceCall != nil:
			c.checkCall(accepted)
			c.checkRefill(accepted)
		case change.PlaceOrder != nil:
			c.checkOrder(accepted)
		case change.StartRaise != nil:
			c.checkRaise(accepted)
		}
	}
	c.DeliveredOrderWh = c.sumOrderEnergy()
	c.checkUnusedEnergy()
	c.checkDemandLimits()
	return c
}

// assertRule counts one check of kind, and records a failure unless holds.
func (c *checker) assertRule(kind string, holds bool, format string, arguments ...any) {
	c.CheckCounts[kind]++
	if !holds {
		c.Failures = append(c.Failures, Failure{kind, fmt.Sprintf(format, arguments...)})
	}
}

func (c *checker) checkAnswer(submitted *request) {
	result, schedule := submitted.result, submitted.change.SetSchedule
	c.assertRule("request_unanswered", result != nil && (submitted.step >= setupStepCount || result.Refusal == nil),
		"the request at %s has the result %+v", formatStep(submitted.step), result)
	if result != nil && schedule != nil && isPromisedToFit(schedule) {
		c.assertRule("offer_refused", result.Refusal == nil, "%s", strings.TrimSpace(submitted.formatLine()))
	}
}
