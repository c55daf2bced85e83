package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// probeTimeout is the time for which a check waits for answers after its first probe, if probes can be repeated.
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
)

// contactChecks gathers the evidence of E5: a site has echoed a message that was sent after the request. Periodic
// reports give it within reportCycle at no cost. A probe gives it at once, for an answer from every site.
// Probe tokens increase from a random start, so an answer to any later probe of this leader also counts.
type contactChecks struct {
	// token and probedAt describe the newest probe.
	token            uint64
	probedAt         units.Instant
	isProbeRequested bool
	// urgentCheckAt is the start of the newest check of startUrgentCheck.
	urgentCheckAt units.Instant
	// minConfirmed is the Ledger.Confirmed below which a check that passed in a ReserveTask must be repeated.
	minConfirmed units.WattHours
	// lowerings are ordered by the start of their checks.
	lowerings []pendingLowering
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
}

// startCheck starts a check that requests no probe.
func (c *contactChecks) startCheck(now units.Instant) contactCheck {
	return contactCheck{startedAt: now, deadline: now.Add(contact.Timeout), firstToken: c.token + 1}
}

// startUrgentCheck starts a check and requests a probe. A fleet that cannot be probed more often than it
// reports is probed only for an isolated request.
func (l *leader) startUrgentCheck(now units.Instant) contactCheck {
	checks := &l.checks
	isIsolated := now.Sub(checks.urgentCheckAt) >= l.getProbeInterval()
	checks.isProbeRequested = checks.isProbeRequested || isIsolated || l.canProbeOften()
	checks.urgentCheckAt = now
	return checks.startCheck(now)
}

func (l *leader) getProbeInterval() time.Duration {
	return l.scaleBySiteCount(minProbeInterval, probeIntervalPerSite)
}

func (l *leader) canProbeOften() bool { return l.getProbeInterval() < lease.ReportInterval }

func (c *contactChecks) hasAnswered(check contactCheck, record *contact.StatusRecord, now units.Instant) bool {
	// ContactAt is a lower bound, so only the token proves a contact just after the start.
	hasToken := check.firstToken <= record.Status.ProbeToken && record.Status.ProbeToken <= c.token
	return (hasToken || record.ContactAt > check.startedAt) && now.Sub(record.ContactAt) < maxEvidenceAge
}

func (c *contactChecks) findSplit(check contactCheck, view *View) string {
	split, minConfirmed := view.findSplitBy(func(record *contact.StatusRecord) bool {
		return c.hasAnswered(check, record, view.Now)
	})
	c.minConfirmed = max(c.minConfirmed, minConfirmed)
	return split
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
	switch {
	case checks.isProbeRequested && l.allocation.call.id != 0:
		dueAt = checks.probedAt.Add(l.scaleBySiteCount(minProbeInterval, callProbeIntervalPerSite))
	case checks.isProbeRequested:
		dueAt = checks.probedAt.Add(l.getProbeInterval())
	case len(checks.lowerings) > 0 && l.canProbeOften():
		dueAt = checks.probedAt.Add(max(probeRepeatInterval, l.getProbeInterval()))
	default:
		return 0, 0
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
	l.allocation.check.recordProbe(checks.token, view.Now, timeout)
	for index := range checks.lowerings {
		checks.lowerings[index].check.recordProbe(checks.token, view.Now, timeout)
	}
	return checks.token, 0
}

// countPassedLowerings returns the number of leading lowerings whose checks show no split, and the split of the next.
// A later check has no more evidence than an earlier one, so a binary search needs few passes over the fleet.
func (c *contactChecks) countPassedLowerings(view *View) (count int, split string) {
	compareToSplit := func(lowering pendingLowering, view *View) int {
		found := c.findSplit(lowering.check, view)
		if found == "" {
			return -1
		}
		split = found
		return 1
	}
	if compareToSplit(c.lowerings[0], view) < 0 { // Most scans find that the oldest check is still waiting.
		count, _ = slices.BinarySearchFunc(c.lowerings[1:], view, compareToSplit)
		count++
	}
	return count, split
}

// splitVerdict is the result of the split checks of the first count pending lowerings at one time.
type splitVerdict struct {
	at units.Instant
	// passedCount and split are the results of countPassedLowerings, and knownSplit that of View.FindSplit.
	count, passedCount int
	split, knownSplit  string
}

func (c *contactChecks) findVerdict(view *View) splitVerdict {
	verdict := splitVerdict{at: view.Now, count: len(c.lowerings), knownSplit: view.FindSplit()}
	verdict.passedCount, verdict.split = c.countPassedLowerings(view)
	return verdict
}

// restartStalledChecks keeps a stall of this process from looking like a split. It needs a pending lowering.
func (l *leader) restartStalledChecks(now units.Instant) {
	if lowerings := l.checks.lowerings; now.Sub(lowerings[0].check.deadline) > probeTimeout {
		for index := range lowerings {
			lowerings[index].check = l.startUrgentCheck(now)
		}
	}
}

// decideLowerings resubmits each lowering whose check has passed or failed, with its evidence.
func (l *leader) decideLowerings(view *View, verdict splitVerdict) {
	checks := &l.checks
	undecided := checks.lowerings[:0]
	for index, lowering := range checks.lowerings[:verdict.count] {
		evidence := &fleet.Evidence{Term: l.term}
		isComplete := index < verdict.passedCount
		if !isComplete {
			evidence.Split = verdict.split
		}
		for _, site := range lowering.Sites {
			if record := &view.Records[site]; checks.hasAnswered(lowering.check, record, view.Now) {
				evidence.Contacted = append(evidence.Contacted, site)
			} else if record.IsReachable(view.Now) {
				isComplete = false
			}
		}
		switch {
		case verdict.knownSplit != "":
			evidence.Split = verdict.knownSplit
		case !isComplete && verdict.at < lowering.check.deadline:
			undecided = append(undecided, lowering)
			continue
		}
		slices.Sort(evidence.Contacted)
		l.requests = append(l.requests, fleet.Request{Change: lowering.Change, Evidence: evidence})
	}
	checks.lowerings = append(undecided, checks.lowerings[verdict.count:]...)
}
