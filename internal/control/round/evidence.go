package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// checkTimeout is how long a check waits for answers after its first probe.
	checkTimeout = 2 * time.Second
	// maxEvidenceAge is below the 5 s of E5, which leaves time to commit the lowering.
	maxEvidenceAge = 4 * time.Second
	// minProbeInterval and probeIntervalPerSite bound the load of probes on sites and nodes.
	minProbeInterval     = 150 * time.Millisecond
	probeIntervalPerSite = 30 * time.Microsecond
	// operatorProbeIntervalPerSite replaces probeIntervalPerSite while an operator's lowering or rebalance awaits a probe.
	operatorProbeIntervalPerSite = 10 * time.Microsecond
	// probeRepeatInterval is the period of further probes for sites that connect during a check.
	probeRepeatInterval = 500 * time.Millisecond
)

// contactChecks gathers the evidence of E5. A probe carries a token that every site echoes.
// Tokens increase from a random start, so an answer to any later probe of this leader also counts.
type contactChecks struct {
	// token and probedAt describe the newest probe.
	token            uint64
	probedAt         units.Instant
	isProbeRequested bool
	lowerings        []pendingLowering
}

// contactCheck is one request's claim on the probes that follow it.
type contactCheck struct {
	firstToken uint64
	// probedAt is the time of the probe with firstToken, or 0 before it.
	probedAt units.Instant
}

type pendingLowering struct {
	fleet.Lowering
	check contactCheck
}

func (c *contactChecks) startCheck() contactCheck {
	c.isProbeRequested = true
	return contactCheck{firstToken: c.token + 1}
}

func (c *contactChecks) hasAnswered(check contactCheck, record *contact.Record) bool {
	return check.firstToken <= record.Status.ProbeToken && record.Status.ProbeToken <= c.token
}

func (c *contactChecks) findSplit(check contactCheck, view *View) string {
	return view.findSplitBy(func(record *contact.Record) bool { return c.hasAnswered(check, record) })
}

// getAge returns the time since the check's first probe, or 0 before it.
func (c *contactCheck) getAge(now units.Instant) time.Duration {
	if c.probedAt == 0 {
		return 0
	}
	return now.Sub(c.probedAt)
}

func (c *contactCheck) recordProbe(token uint64, now units.Instant) {
	if c.firstToken == token {
		c.probedAt = now
	}
}

// planProbe returns the token of a probe that is due now, or else the time at which one is due, if any.
func (l *leader) planProbe(view *View) (token uint64, dueAt units.Instant) {
	checks := &l.checks
	isForOperator := len(checks.lowerings) > 0 || l.State.Rebalance.Running || l.allocation.call.id != 0
	switch {
	case checks.isProbeRequested && isForOperator:
		dueAt = checks.probedAt.Add(l.scaleBySiteCount(minProbeInterval, operatorProbeIntervalPerSite))
	case checks.isProbeRequested:
		dueAt = checks.probedAt.Add(l.scaleBySiteCount(minProbeInterval, probeIntervalPerSite))
	case len(checks.lowerings) > 0:
		dueAt = checks.probedAt.Add(l.scaleBySiteCount(probeRepeatInterval, probeIntervalPerSite))
	default:
		return 0, 0
	}
	if view.Now < dueAt {
		return 0, dueAt
	}
	checks.token++
	checks.probedAt, checks.isProbeRequested = view.Now, false
	l.allocation.check.recordProbe(checks.token, view.Now)
	for index := range checks.lowerings {
		checks.lowerings[index].check.recordProbe(checks.token, view.Now)
	}
	return checks.token, 0
}

// decideLowerings resubmits each lowering whose check has passed or failed, with its evidence.
func (l *leader) decideLowerings(view *View) {
	checks := &l.checks
	if len(checks.lowerings) == 0 {
		return
	}
	knownSplit := view.FindSplit()
	splits := map[uint64]string{} // Requests with the same first probe share one pass over the fleet.
	undecided := checks.lowerings[:0]
	for _, lowering := range checks.lowerings {
		if lowering.check.getAge(view.Now) > maxEvidenceAge {
			lowering.check = checks.startCheck() // This process was stalled.
		}
		split, exists := splits[lowering.check.firstToken]
		if !exists {
			split = checks.findSplit(lowering.check, view)
			splits[lowering.check.firstToken] = split
		}
		evidence := &fleet.Evidence{Term: l.term, Split: split}
		isComplete := split == ""
		for _, site := range lowering.Sites {
			if record := &view.Records[site]; checks.hasAnswered(lowering.check, record) {
				evidence.Contacted = append(evidence.Contacted, site)
			} else if record.IsReachable(view.Now) {
				isComplete = false
			}
		}
		switch {
		case knownSplit != "":
			evidence.Split = knownSplit
		case !isComplete && lowering.check.getAge(view.Now) < checkTimeout:
			undecided = append(undecided, lowering)
			continue
		}
		slices.Sort(evidence.Contacted)
		l.requests = append(l.requests, fleet.Request{Change: lowering.Change, Evidence: evidence})
	}
	checks.lowerings = undecided
}
