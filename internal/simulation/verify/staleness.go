package verify

import (
	"time"

	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/simulation/history"
)

// stalenessResolution is the unit in which the API shows staleness.
const stalenessResolution = time.Millisecond

// checkStaleness checks P5. The center computed each staleness after the request was sent, so the
// reading's age at that instant is a lower bound.
func (a *analysis) checkStaleness() {
	a.calendarStart = a.findCalendarStart()
	for _, r := range a.requests {
		if r.Read != nil && r.Outcome == history.Answered {
			for _, shown := range r.Read.Shown {
				a.checkShownReading(r, shown)
			}
		}
	}
}

func (a *analysis) checkShownReading(r request, shown history.ShownReading) {
	if a.countCheck(Staleness, shown.UnixMilli <= 0 || shown.Staleness < 0) {
		a.addViolation(Staleness, r.repliedAt, "a %s read (site %q) showed timestamp %d ms and staleness %s", r.Read.Kind, r.Read.Site, shown.UnixMilli, shown.Staleness)
		return
	}
	sampled := interval{r.SentAt.Add(-shown.Staleness), r.repliedAt}
	if r.Read.Kind == history.ReadFleet {
		a.checkTimestamp(r, shown, nil, sampled)
		a.checkShownAggregate(r, shown)
		return
	}
	s := a.sitesByID[r.Read.Site]
	sampledBefore := s.getNewestVisibleTime(r.repliedAt)
	if shown.Sequence != 0 {
		produced := s.findReading(shown.BootID, shown.Sequence)
		if produced == nil {
			a.addViolation(Staleness, r.repliedAt, "site %s: a read showed reading %d of boot %d, which was never produced", s.id, shown.Sequence, shown.BootID)
			return
		}
		sampledBefore = produced.producedAt.Add(s.clockError)
		sampled = s.getSampleTimes(produced.producedAt)
	}
	a.checkTimestamp(r, shown, s, sampled)
	if age := r.SentAt.Sub(sampledBefore); shown.Staleness < age-stalenessResolution {
		a.addViolation(Staleness, r.repliedAt, "site %s: a %s read showed staleness %s for a reading at least %s old", s.id, r.Read.Kind, shown.Staleness, age)
	}
}

// checkShownAggregate requires that as many sites as an aggregate counts can have had a status within its staleness.
// The reply does not name them, so the check assumes the newest ones.
func (a *analysis) checkShownAggregate(r request, shown history.ShownReading) {
	freshCount := 0
	for _, s := range a.sites {
		if r.SentAt.Sub(s.getNewestVisibleTime(r.repliedAt)) <= shown.Staleness+stalenessResolution {
			freshCount++
		}
	}
	if freshCount < shown.ReportingCount {
		a.addViolation(Staleness, r.repliedAt, "a fleet read showed staleness %s for %d sites, but at most %d had a status that recent",
			shown.Staleness, shown.ReportingCount, freshCount)
	}
}

// getNewestVisibleTime bounds the sample time of any status that reached the center by t.
func (s *site) getNewestVisibleTime(t units.Instant) units.Instant {
	newest := t
	for _, fault := range s.faults {
		switch {
		case !getInnerInterval(fault).contains(interval{t, t}):
		case fault.Action == history.DelaySites:
			newest = min(newest, max(fault.AppliedAt, t.Add(-fault.Delay)))
		case stopsSites(fault) || fault.Action == history.IsolateSites && fault.Direction != "downlink":
			newest = min(newest, fault.AppliedAt)
		}
	}
	return newest
}
