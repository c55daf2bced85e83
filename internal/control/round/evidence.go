package round

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// probeTimeout is the time for which a check waits for answers after its first probe, if probes can be repeated.
	// A site on a slow link has two of its round trips.
	probeTimeout = 2 * time.Second
	// reportCycle is the time in which a site gets a Receipt, and echoes it in its next report.
	reportCycle = 2 * lease.ReportInterval
	// maxEvidenceAge is below the 5 s of E5, which leaves time to commit the lowering.
	maxEvidenceAge = reportCycle + 250*time.Millisecond
	// minProbeInterval and probeIntervalPerSite bound the load of probes on sites and nodes.
	minProbeInterval     = 150 * time.Millisecond
	probeIntervalPerSite = 30 * time.Microsecond
	// callProbeIntervalPerSite replaces probeIntervalPerSite during a standby call.
	callProbeIntervalPerSite = 10 * time.Microsecond
	// minDecisionInterval is the least time between two verdicts on the pending lowerings.
	minDecisionInterval = 10 * time.Millisecond
	// probeRepeatInterval is the period of further probes for sites that connect during a check.
	probeRepeatInterval = 500 * time.Millisecond
	// Before minReportWait, periodic reports have answered for at most 70% of the sites, so a verdict skips the check.
	minReportWait = reportCycle - 600*time.Millisecond
	// reportTimeout is the time after which periodic reports have failed to decide a check. They need reportCycle, a round
	// trip and a verdict, and a probe before that would double the statuses of a fleet with continual lowerings.
	reportTimeout = reportCycle + 1500*time.Millisecond
	// After staleEvidenceTimeout, a site also fails a check if its contact is too old to be evidence.
	staleEvidenceTimeout = 2 * reportCycle
	// After partialTimeout, a change of reserves that shows no split is decided for the sites that have answered, if
	// there are any. Among thousands of sites, there is always one whose silence is too short to fail the check.
	partialTimeout = 5 * time.Second
	// abandonTimeout ends a check that the center's own delay keeps undecided, before the API's timeout does.
	abandonTimeout = staleEvidenceTimeout + 1500*time.Millisecond
)

// contactChecks gathers the evidence of E5: a site has echoed a message that was sent after the request. Periodic
// reports give it within reportCycle at no cost. A probe gives it at once, for an answer from every site.
// A check passes on evidence that is recent now, and fails only on silence at the watermark of a site's node. While the
// center is slow it may do neither, so overload is never reported as a split.
// Probe tokens increase from a random start, so an answer to any later probe of this leader also counts.
type contactChecks struct {
	// token and probedAt describe the newest probe.
	token            uint64
	probedAt         units.Instant
	isProbeRequested bool
	// sitesProbedAt is the time of the newest pass of planSiteProbes.
	sitesProbedAt units.Instant
	// minConfirmed is the Ledger.Confirmed below which a check that passed in a ReserveTask must be repeated.
	minConfirmed units.WattHours
	// lowerings are ordered by the start of their checks.
	lowerings []pendingLowering
	// abandoned holds the changes for Engine.TakeAbandonedChanges.
	abandoned []AbandonedChange
}

// contactCheck is one request's claim on the contact that follows it.
type contactCheck struct {
	startedAt, deadline units.Instant
	firstToken          uint64
	// probedAt is the time of the probe with firstToken, or 0 before it.
	probedAt units.Instant
}

type pendingLowering struct {
	fleet.Lowering
	check contactCheck
	// hasPassed is set if the newest verdict found no split, so that the lowering waits only for its own sites.
	hasPassed bool
}

// startCheck starts a check that requests no probe.
func (c *contactChecks) startCheck(now units.Instant) contactCheck {
	return contactCheck{startedAt: now, deadline: now.Add(contact.Timeout), firstToken: c.token + 1}
}

// startUrgentCheck starts a check, and requests a probe if the fleet can be probed more often than it reports. The
// answers of a larger fleet would delay orders.
func (l *leader) startUrgentCheck(now units.Instant) contactCheck {
	l.checks.isProbeRequested = l.checks.isProbeRequested || l.canProbeOften()
	return l.checks.startCheck(now)
}

func (l *leader) getProbeInterval() time.Duration {
	return l.scaleBySiteCount(max(minProbeInterval, l.MinProbeInterval), probeIntervalPerSite)
}

func (l *leader) canProbeOften() bool { return l.getProbeInterval() < lease.ReportInterval }

// hasEchoed reports whether the site has echoed a message that was sent after the start of check.
func (c *contactChecks) hasEchoed(check contactCheck, record *contact.StatusRecord) bool {
	// ContactAt is a lower bound, so only the token proves a contact just after the start.
	hasToken := check.firstToken <= record.Status.ProbeToken && record.Status.ProbeToken <= c.token
	return hasToken || record.ContactAt > check.startedAt
}

func (c *contactChecks) hasAnswered(check contactCheck, record *contact.StatusRecord, now units.Instant) bool {
	return c.hasEchoed(check, record) && now.Sub(record.ContactAt) < maxEvidenceAge
}

// hasFailed reports whether the site has failed check although its node has given it the time to answer.
func (c *contactChecks) hasFailed(check contactCheck, record *contact.StatusRecord, view *View) bool {
	isOutOfContact := view.Watermarks.IsSurelyOutOfContact(record, view.Now)
	if isOutOfContact || !record.IsKnown() {
		return isOutOfContact
	}
	if view.Watermarks.WasLateSince(record, check.startedAt.Add(-lease.ReportInterval)) {
		return false // The probe or the Receipt that the site would echo may have been late too.
	}
	watermark := view.Watermarks.GetTime(record, view.Now)
	if watermark.Sub(check.startedAt) >= staleEvidenceTimeout {
		return !c.hasAnswered(check, record, watermark)
	}
	slowLinkMargin := max(2*record.GetRoundTrip()-probeTimeout, 0)
	return watermark >= check.deadline.Add(slowLinkMargin) && !c.hasEchoed(check, record)
}

// findSplit describes the split among the sites that have yet to answer check. Only "" permits a lowering.
func (c *contactChecks) findSplit(check contactCheck, view *View) string {
	split, minConfirmed := view.findSplitBy(func(record *contact.StatusRecord) bool {
		return c.hasAnswered(check, record, view.Now)
	})
	c.requireConfirmed(minConfirmed)
	return split
}

func (c *contactChecks) requireConfirmed(minConfirmed units.WattHours) {
	c.minConfirmed = max(c.minConfirmed, minConfirmed)
}

// getProbeAge returns the time since the check's first probe, or 0 before it.
func (c *contactCheck) getProbeAge(now units.Instant) time.Duration {
	if c.probedAt == 0 {
		return 0
	}
	return now.Sub(c.probedAt)
}

func (c *contactCheck) recordProbe(token uint64, now units.Instant, timeout time.Duration) {
	if c.firstToken == token {
		c.probedAt, c.deadline = now, min(c.deadline, now.Add(timeout))
	}
}

// planProbe returns the token of a probe that is due now, or else the time at which one is due, if any.
func (l *leader) planProbe(view *View) (token uint64, dueAt units.Instant) {
	checks := &l.checks
	waiting := slices.IndexFunc(checks.lowerings, func(lowering pendingLowering) bool { return !lowering.hasPassed })
	switch {
	case checks.isProbeRequested && l.allocation.call.id != 0:
		dueAt = checks.probedAt.Add(l.scaleBySiteCount(minProbeInterval, callProbeIntervalPerSite))
	case checks.isProbeRequested:
		dueAt = checks.probedAt.Add(l.getProbeInterval())
	case len(checks.lowerings) > 0 && l.canProbeOften():
		dueAt = checks.probedAt.Add(max(probeRepeatInterval, l.getProbeInterval()))
	case waiting >= 0:
		// Reports that reach the leader late are too old to be evidence, but the answers to a probe are not.
		dueAt = max(checks.probedAt, checks.lowerings[waiting].check.startedAt).Add(reportTimeout)
	default:
		return 0, 0
	}
	if l.allocation.call.id == 0 && view.Watermarks.AreMostNodesLate(view.Now) {
		dueAt = max(dueAt, checks.probedAt.Add(maxEvidenceAge)) // The answers would delay renewals further.
	}
	if view.Now < dueAt {
		return 0, dueAt
	}
	checks.token++
	checks.probedAt, checks.isProbeRequested = view.Now, false
	timeout := contact.Timeout // Periodic reports make up for the lost answers to a single probe.
	if l.canProbeOften() {
		timeout = probeTimeout
	}
	// This check refuses nothing at its deadline. It starts again, and then ignores the answers that are on their way.
	l.allocation.check.recordProbe(checks.token, view.Now, contact.Timeout)
	for index := range checks.lowerings {
		checks.lowerings[index].check.recordProbe(checks.token, view.Now, timeout)
	}
	return checks.token, 0
}

// countPassedLowerings returns the number of leading lowerings whose checks show no split. A later check has no more
// evidence than an earlier one, so one pass over the fleet finds the first check that each site has yet to answer.
// The evidence must still be recent after margin.
func (c *contactChecks) countPassedLowerings(view *View, margin time.Duration) int {
	if len(c.lowerings) == 0 {
		return 0
	}
	compareToAnswers := func(check contactCheck, record *contact.StatusRecord) int {
		if c.hasAnswered(check, record, view.Now.Add(margin)) {
			return -1
		}
		return 1
	}
	checks := make([]contactCheck, len(c.lowerings))
	for index := range checks {
		checks[index] = c.lowerings[index].check
	}
	// Each part is indexed like c.lowerings. It holds the sites that have answered the earlier checks only.
	parts := MapSites(view, func(firstSite, end units.SiteIndex) []siteTally {
		added := make([]siteTally, len(checks))
		for site := firstSite; site < end; site++ {
			if record := &view.Records[site]; compareToAnswers(checks[len(checks)-1], record) > 0 {
				first, _ := slices.BinarySearchFunc(checks, record, compareToAnswers)
				if added[first].regionCounts == nil {
					added[first] = newSiteTally(view)
				}
				added[first].addSite(view, site)
			}
		}
		return added
	})
	total, silent := view.sumExpectedSites(), newSiteTally(view)
	for index := range checks {
		for _, added := range parts {
			silent.addTally(&added[index])
		}
		split, minConfirmed := view.judgeSplit(&silent, total)
		if split != "" {
			return index
		}
		c.requireConfirmed(minConfirmed)
	}
	return len(checks)
}

// splitVerdict is the result of the split checks of the first count pending lowerings at one time.
type splitVerdict struct {
	at units.Instant
	// passedCount is the result of countPassedLowerings, and knownSplit that of View.FindSplit.
	count, passedCount int
	// split is that among the sites that have failed the oldest check that has not passed, once it is due.
	split, knownSplit string
}

func (l *leader) findVerdict(view *View, margin time.Duration) splitVerdict {
	c, candidates := &l.checks, l.checks
	if count := slices.IndexFunc(c.lowerings, func(lowering pendingLowering) bool {
		return lowering.check.probedAt == 0 && view.Now.Sub(lowering.check.startedAt) < minReportWait
	}); count >= 0 && !l.canProbeOften() {
		candidates.lowerings = c.lowerings[:count]
	}
	verdict := splitVerdict{at: view.Now, count: len(c.lowerings), knownSplit: view.FindSplit()}
	verdict.passedCount = candidates.countPassedLowerings(view, margin)
	c.requireConfirmed(candidates.minConfirmed)
	if waiting := c.lowerings[verdict.passedCount:]; len(waiting) > 0 && view.Now >= waiting[0].check.deadline {
		verdict.split, _ = view.findSplitBy(func(record *contact.StatusRecord) bool {
			return !c.hasFailed(waiting[0].check, record, view)
		})
	}
	return verdict
}

// startRaiseEndChecks moves each new request that ends a running raise to the pending lowerings (E5). Replicas apply
// such a request whatever its evidence, so the leader keeps it out of the log in a split.
func (l *leader) startRaiseEndChecks(now units.Instant) {
	l.requests = slices.DeleteFunc(l.requests, func(request fleet.Request) bool {
		raise := l.State.Raises.Find(request.Change.EndRaise)
		if raise == nil || raise.HasEnded || request.Evidence != nil || l.State.FindResult(&request.Change) != nil {
			return false
		}
		lowering := pendingLowering{Lowering: fleet.Lowering{Change: request.Change}, check: l.startUrgentCheck(now)}
		l.checks.lowerings = append(l.checks.lowerings, lowering)
		return true
	})
}

// listContactedSites returns the sites of lowering that have answered, and whether it waits for no other.
func (c *contactChecks) listContactedSites(
	lowering *pendingLowering, view *View,
) (contacted []units.SiteIndex, isComplete bool) {
	isComplete = true
	for _, site := range lowering.Sites {
		if record := &view.Records[site]; c.hasAnswered(lowering.check, record, view.Now) {
			contacted = append(contacted, site)
		} else if !c.hasFailed(lowering.check, record, view) {
			isComplete = false
		}
	}
	canBePartial := len(lowering.Change.SetReserves) > 0 && len(contacted) > 0
	return contacted, isComplete || canBePartial && view.Now.Sub(lowering.check.startedAt) >= partialTimeout
}

// decideLowerings resubmits each lowering whose check has passed or failed, with its evidence.
func (l *leader) decideLowerings(view *View, verdict splitVerdict) {
	checks := &l.checks
	undecided := checks.lowerings[:0]
	for index, lowering := range checks.lowerings[:verdict.count] {
		evidence := &fleet.Evidence{Term: l.term, Split: verdict.knownSplit}
		hasPassed, isDue := index < verdict.passedCount, verdict.at >= lowering.check.deadline
		if !hasPassed && isDue {
			evidence.Split = cmp.Or(evidence.Split, verdict.split)
		}
		isComplete := false
		if hasPassed || evidence.Split != "" {
			evidence.Contacted, isComplete = checks.listContactedSites(&lowering, view)
		}
		switch {
		case evidence.Split != "" && lowering.Change.EndRaise != 0:
			checks.abandoned = append(checks.abandoned, AbandonedChange{Change: lowering.Change, Split: evidence.Split})
		case isComplete || evidence.Split != "":
			slices.Sort(evidence.Contacted)
			l.requests = append(l.requests, fleet.Request{Change: lowering.Change, Evidence: evidence})
		case verdict.at.Sub(lowering.check.startedAt) >= abandonTimeout:
			checks.abandoned = append(checks.abandoned, AbandonedChange{Change: lowering.Change})
		default:
			lowering.hasPassed = hasPassed
			undecided = append(undecided, lowering)
		}
	}
	checks.lowerings = append(undecided, checks.lowerings[verdict.count:]...)
}
