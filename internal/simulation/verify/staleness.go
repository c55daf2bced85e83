package verify

import (
	"cmp"
	"sync"
	"time"

	"zephra.example/zephra/internal/history"
	"zephra.example/zephra/internal/protocol/units"
)

// stalenessResolution is the unit in which the API shows staleness.
const stalenessResolution = time.Millisecond

// checkStaleness checks P5. The center computed each staleness after the request was sent, so the
// reading's age at that instant is a lower bound.
func (a *analysis) checkStaleness() {
	a.calendarStart = a.findCalendarStart()
	groups := a.groupSitesByFaults()
	for _, r := range a.requests {
		if r.Read == nil || r.Outcome != history.Answered {
			continue
		}
		getLog := sync.OnceValue(func() *readingLog { return a.sitesByID[r.Read.Site].readings.unpack() })
		for _, shown := range r.Read.Shown {
			a.checkShownReading(r, shown, groups, getLog)
		}
	}
}

// faultGroup is a number of sites that have the same faults and region as example.
type faultGroup struct {
	example   *site
	siteCount int
}

func (a *analysis) groupSitesByFaults() (groups []faultGroup) {
	// Each distinct list of faults has an ID, which follows from that of its prefix and from its last fault.
	type faultList struct {
		prefixID int
		last     *history.Fault
	}
	type groupKey struct {
		listID int
		region string
	}
	listIDs, groupIndexes := map[faultList]int{}, map[groupKey]int{}
	for _, s := range a.sites {
		listID := 0
		for _, fault := range s.faults {
			list := faultList{listID, fault}
			listID = cmp.Or(listIDs[list], len(listIDs)+1)
			listIDs[list] = listID
		}
		key := groupKey{listID, s.Region}
		if _, exists := groupIndexes[key]; !exists {
			groupIndexes[key], groups = len(groups), append(groups, faultGroup{example: s})
		}
		groups[groupIndexes[key]].siteCount++
	}
	return groups
}

// checkShownReading calls getLog for the readings of the site that r reads.
func (a *analysis) checkShownReading(
	r request, shown history.ShownReading, groups []faultGroup, getLog func() *readingLog,
) {
	if a.countCheck(Staleness, shown.UnixMilli <= 0 || shown.Staleness < 0) {
		a.addViolation(
			Staleness,
			r.repliedAt,
			"a %s read (site %q) showed timestamp %d ms and staleness %s",
			r.Read.Kind,
			r.Read.Site,
			shown.UnixMilli,
			shown.Staleness,
		)
		return
	}
	sampled := interval{r.SentAt.Add(-shown.Staleness), r.repliedAt}
	if r.Read.Kind == history.ReadFleet {
		a.checkTimestamp(r, shown, nil, sampled)
		a.checkShownAggregate(r, shown, groups)
		return
	}
	s := a.sitesByID[r.Read.Site]
	sampledBefore := s.getNewestVisibleTime(r.repliedAt)
	if shown.Sequence != 0 {
		produced := getLog().findReading(shown.BootID, shown.Sequence)
		if produced == nil {
			a.addViolation(
				Staleness,
				r.repliedAt,
				"site %s: a read showed reading %d of boot %d, which was never produced",
				s.id,
				shown.Sequence,
				shown.BootID,
			)
			return
		}
		sampledBefore = produced.producedAt.Add(s.clockError)
		sampled = s.getSampleTimes(produced)
	}
	a.checkTimestamp(r, shown, s, sampled)
	if age := r.SentAt.Sub(sampledBefore); shown.Staleness < age-stalenessResolution {
		a.addViolation(
			Staleness,
			r.repliedAt,
			"site %s: a %s read showed staleness %s for a reading at least %s old",
			s.id,
			r.Read.Kind,
			shown.Staleness,
			age,
		)
	}
}

// checkShownAggregate requires that as many sites as an aggregate counts can have had a status within its staleness.
// The reply does not name them, so the check assumes the newest ones.
func (a *analysis) checkShownAggregate(r request, shown history.ShownReading, groups []faultGroup) {
	freshCount := 0
	for _, group := range groups {
		age := r.SentAt.Sub(group.example.getNewestVisibleTime(r.repliedAt))
		if group.example.isInScope(shown.Region) && age <= shown.Staleness+stalenessResolution {
			freshCount += group.siteCount
		}
	}
	if freshCount < shown.ReportingCount {
		a.addViolation(
			Staleness,
			r.repliedAt,
			"a fleet read showed staleness %s for %d sites (region %q), but at most %d had a status that recent",
			shown.Staleness,
			shown.ReportingCount,
			shown.Region,
			freshCount,
		)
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
