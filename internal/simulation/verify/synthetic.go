package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/tracking"
)

// SyntheticReport marks the report of a run with synthetic sites. It has only the checks and figures that their sums permit.
type SyntheticReport struct {
	// Lag is the delay with which the gateways ran their sites' timers and messages under load. It adds to each latency.
	Lag Latency `json:"lag_ms"`
	// EnforcementMS is the longest time from the request for a limit until it was enforced, or until the run's end.
	EnforcementMS float64 `json:"enforcement_ms,omitempty"`
}

// cohortChange is a history.CohortChange with its time.
type cohortChange struct {
	*history.CohortChange
	time units.Instant
}

// cohort holds the records of a history.Cohort.
type cohort struct {
	history.Cohort
	// member stands for any one of its sites. It has only an ID and faults.
	member *site
	// changes is ordered by time. totals has the sums after each of them.
	changes []cohortChange
	totals  []history.CohortTotals
	// silences are the times at which the run's faults keep new setpoints from the sites.
	silences intervalSet
}

func (c *cohort) findTotals(t units.Instant) history.CohortTotals {
	count := sort.Search(len(c.changes), func(index int) bool { return c.changes[index].time > t })
	if count == 0 {
		return history.CohortTotals{}
	}
	return c.totals[count-1]
}

// getState describes the cohort as one site.
func (c *cohort) getState(t units.Instant) tracking.SiteState {
	totals := c.findTotals(t)
	result := tracking.SiteState{
		Power: totals.Power, Setpoint: totals.Setpoint, IsLeased: totals.LeasedCount > 0,
		Range: tracking.PowerRange{Low: totals.MinPower, High: totals.MaxPower},
	}
	if silence, isSilent := c.silences.findOverlap(interval{t, t}); isSilent {
		result.SilentSince = silence.start
	}
	return result
}

// syntheticAnalysis is an analysis without sites. Its requests are those that name no site.
type syntheticAnalysis struct {
	*analysis
	cohorts     []*cohort
	changes     []cohortChange // by time
	allRequests []request
}

// checkSynthetic is Check for a run with Run.Cohorts.
func (c *Checker) checkSynthetic() (*Report, error) {
	a := &syntheticAnalysis{changes: c.cohortChanges, allRequests: c.requests}
	c.requests = slices.DeleteFunc(slices.Clone(c.requests), func(r request) bool {
		return r.Reserve != nil || r.Limit != nil || r.Read != nil && r.Read.Kind != history.ReadFleet
	})
	var err error
	if a.analysis, err = newAnalysis(c); err == nil {
		err = a.indexCohorts()
	}
	if err != nil {
		return nil, err
	}
	a.report.Synthetic = &SyntheticReport{}
	a.addFailures(c.failures)
	for _, checked := range a.cohorts {
		a.checkCohort(checked)
	}
	a.checkHeldShares()
	a.checkOutcomes()
	a.checkCohortStops()
	a.checkLimitTimes()
	fleet := a.buildCohortFleet()
	a.measureLatencies(fleet)
	a.measureReplies()
	a.measureTiming(a.checkTracking(fleet), a.changes)
	a.measureUsage(c.usages)
	a.measureLag(c)
	a.checkCoverage(SiteFloor, FleetReserve)
	a.sortViolations()
	return a.report, nil
}

func (a *syntheticAnalysis) indexCohorts() error {
	a.report.SiteCount, a.report.MinFloorMarginWh, a.report.Clocks.MinProvenReserveMWh = 0, 0, 0
	for index, described := range a.run.Cohorts {
		added := &cohort{Cohort: described, member: &site{id: fmt.Sprint("of cohort ", index)}}
		added.silences = slices.Clone(a.quorumLosses)
		for _, event := range a.events {
			if event.Action == history.IsolateSites && slices.Contains(event.Cohorts, index) {
				added.member.faults = append(added.member.faults, event)
				added.silences = append(added.silences, getOuterInterval(event))
			}
		}
		added.silences = mergeIntervals(added.silences)
		a.cohorts, a.report.SiteCount = append(a.cohorts, added), a.report.SiteCount+described.SiteCount
	}
	slices.SortStableFunc(a.changes, func(x, y cohortChange) int { return cmp.Compare(x.time, y.time) })
	sums := make([]history.CohortTotals, len(a.cohorts))
	for _, change := range a.changes {
		if change.Cohort < 0 || change.Cohort >= len(a.cohorts) {
			return fmt.Errorf("the record at t=%d has cohort %d, expected 0 to %d",
				change.time, change.Cohort, len(a.cohorts)-1)
		}
		target := a.cohorts[change.Cohort]
		sums[change.Cohort] = sums[change.Cohort].Add(change.CohortTotals)
		target.changes, target.totals = append(target.changes, change), append(target.totals, sums[change.Cohort])
	}
	return nil
}

// checkCohort checks the floors and the renewals of c, and measures its return from each cut.
func (a *syntheticAnalysis) checkCohort(c *cohort) {
	unlistedCount := 0
	for _, change := range c.changes {
		if a.countCheck(SiteFloor, change.BelowFloorCount > 0) {
			a.addViolation(SiteFloor, change.time, "the charge of %d sites %s fell below their active floors",
				change.BelowFloorCount, c.member.id)
		}
		if change.time <= a.run.Start || change.time > a.run.SettledAt {
			continue
		}
		a.report.Checked[Renewal] += change.RenewalCount
		for _, gap := range change.Gaps {
			window := interval{max(change.time.Add(-gap.Duration), a.run.Start), change.time}
			previousCount := a.report.ViolationCounts[Renewal]
			checkedCount := a.report.Checked[Renewal]
			a.checkRenewalGap(c.member, window)
			a.report.Checked[Renewal] = checkedCount               // RenewalCount includes these.
			if a.report.ViolationCounts[Renewal] > previousCount { // One listed violation stands for all of these sites.
				unlistedCount += gap.Count - 1
			}
			a.measureReturn(c, window)
		}
	}
	if unlistedCount > 0 {
		a.report.ViolationCounts[Renewal] += unlistedCount
	}
	end := a.run.SettledAt
	if missingCount := c.SiteCount - c.findTotals(end).LeasedCount; a.countCheck(Convergence, missingCount != 0) {
		a.addViolation(
			Convergence,
			end,
			"%d sites %s have no live lease at the end of the run",
			missingCount,
			c.member.id,
		)
		a.measureReturn(c, interval{a.run.Start, end})
	}
}

// measureReturn updates Reconnect.LeaseMS if a cut ended during gap, in which a site of c was not renewed.
func (a *syntheticAnalysis) measureReturn(c *cohort, gap interval) {
	for _, cut := range c.member.faults {
		if wait := (interval{cut.UndoAt, gap.end}); gap.start < wait.start && !c.member.isDisturbed(wait, cut) {
			a.report.Reconnect.LeaseMS = max(
				a.report.Reconnect.LeaseMS,
				convertToMilliseconds(wait.end.Sub(wait.start)),
			)
		}
	}
}

// checkHeldShares checks that the held shares cover the commitment, which a run with synthetic sites never changes.
func (a *syntheticAnalysis) checkHeldShares() {
	var totals history.CohortTotals
	requiredWh, wasShort := a.addLosses(float64(a.run.Commitment)), false
	for index, change := range a.changes {
		totals = totals.Add(change.CohortTotals)
		if isLast := index+1 == len(a.changes); change.time > a.run.SettledAt ||
			!isLast && a.changes[index+1].time <= a.run.Start {
			continue
		}
		a.report.MinEnforcedReserveMWh = min(a.report.MinEnforcedReserveMWh, totals.Held.MWh())
		a.report.MinLeasedReserveMWh = min(a.report.MinLeasedReserveMWh, totals.LeasedHeld.MWh())
		isShort := float64(totals.Held) < requiredWh-roundingWh
		if a.countCheck(FleetReserve, isShort && !wasShort) {
			a.addViolation(FleetReserve, change.time, "the held shares are %.6f MWh, expected at least %.6f MWh",
				totals.Held.MWh(), convertToMWh(requiredWh))
		}
		wasShort = isShort
	}
}

// checkOutcomes checks the versions of saved changes, and that a fault preceded each refusal for lack of contact.
// The sums do not show whether a reserve fits its site.
func (a *syntheticAnalysis) checkOutcomes() {
	causes := slices.Clone(a.disruptions)
	for _, c := range a.cohorts {
		causes = append(causes, c.silences...)
	}
	causes = extendIntervals(causes, recoveryTime)
	a.checkSavedVersions(a.countOutcomes(a.allRequests, func(r request) bool {
		return causes.overlaps(r.getInterval()) || r.Reserve != nil && strings.Contains(r.Reason, "capacity")
	}))
}

// checkLimitTimes checks that each limit is enforced in time. The sums do not show whether it then holds.
func (a *syntheticAnalysis) checkLimitTimes() {
	for _, r := range a.allRequests {
		if r.Limit == nil || r.Outcome != history.Saved {
			continue
		}
		enforcedAt, due := cmp.Or(r.Limit.EnforcedAt, a.run.End), interval{r.SentAt, r.repliedAt.Add(limitTimeout)}
		worstMS := &a.report.Synthetic.EnforcementMS
		*worstMS = max(*worstMS, convertToMilliseconds(enforcedAt.Sub(r.SentAt)))
		isSilent := func(c *cohort) bool { return c.silences.overlaps(due.extendBack(recoveryTime)) }
		if !a.disruptions.overlaps(due.extendBack(recoveryTime)) && !slices.ContainsFunc(a.cohorts, isSilent) &&
			a.countCheck(Limit, enforcedAt > due.end) {
			a.addViolation(Limit, due.end, "limit %s is not enforced within %s", r.Limit.Name, limitTimeout)
		}
	}
}

// buildCohortFleet is buildFleet with one site for each cohort.
func (a *syntheticAnalysis) buildCohortFleet() *tracking.Fleet {
	fleet := a.buildFleet()
	fleet.GetSpareEnergy, fleet.PrepareSpareEnergy = func(units.Instant) float64 { return math.Inf(1) }, nil
	for _, c := range a.cohorts {
		fleet.Sites = append(fleet.Sites, tracking.Site{Region: c.Region, GetState: c.getState})
	}
	for _, scope := range fleet.Scopes {
		var changes []step
		for _, c := range a.cohorts {
			if !tracking.ContainsPath(scope.Region, c.Region) {
				continue
			}
			scope.RatedPower += c.RatedPower
			for _, change := range c.changes {
				if change.Power != 0 {
					changes = append(changes, step{change.time, float64(change.Power)})
				}
			}
		}
		scope.Power = a.sumPower(scope.Region, changes)
	}
	return fleet
}

// measureReplies measures reads and reserve changes up to their replies. It requires Report.Windows.
func (a *syntheticAnalysis) measureReplies() {
	var reads, reserveChanges samples
	for _, r := range a.allRequests {
		if sample := (interval{r.ScheduledAt, r.repliedAt}); r.Read != nil && !r.Read.Auxiliary {
			reads = append(reads, sample)
		} else if r.Reserve != nil && r.Outcome == history.Saved {
			reserveChanges = append(reserveChanges, sample)
		}
	}
	summarizeWindow := func(latencies *Latencies, window interval) {
		latencies.Read, latencies.ReserveChange = reads.group().summarize(
			window,
		), reserveChanges.group().summarize(
			window,
		)
	}
	summarizeWindow(&a.report.Latencies, interval{0, endOfTime})
	for index, event := range a.events {
		summarizeWindow(&a.report.Windows[index].Latencies, getReportWindow(event))
	}
}

// measureLag sets SyntheticReport.Lag, and gives checker the stalls of each gateway's sites.
func (a *syntheticAnalysis) measureLag(checker *Checker) {
	var lags samples
	for _, change := range a.changes {
		sample := interval{change.time.Add(-change.Lag), change.time}
		if change.Lag > 0 {
			lags = append(lags, sample)
		}
		if change.Lag >= history.MinStall {
			gateway := checker.getSite(fmt.Sprint("gateway ", change.NodeID))
			gateway.stalls = append(gateway.stalls, sample)
		}
	}
	a.report.Synthetic.Lag = lags.group().summarize(interval{a.run.Start, a.run.End})
}
