package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allocator"
	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// sweepPeriod is the time in which a site's input follows the passing of time and the results of the other planners.
	// A fleet above 400,000 sites, or a busy leader, takes longer.
	sweepPeriod       = time.Second
	minSweepSiteCount = 64
)

// sweepState marks those sites as changed in turn whose inputs can change without a status or an entry. In a large fleet
// that only follows orders, those are the silent and the recharging sites. See journal/leader-lock.md.
type sweepState struct {
	nextSite      int
	sweptAt       units.Instant
	timeDependent siteSet
	// remainingCount is the number of further sites that the sweep marks even if they are not in timeDependent.
	remainingCount int
	// minRoundTrip is the shortest round trip of any responsive site since the start of the previous report interval,
	// and sweepRoundTrip that since intervalStart.
	minRoundTrip, sweepRoundTrip time.Duration
	intervalStart                units.Instant
}

// advance marks the due sites, and at most about limit. includesAll lasts for one more pass, in which the inputs lose
// its cause.
func (s *sweepState) advance(now units.Instant, siteCount, limit int, includesAll bool, changed *siteSet) {
	if s.sweptAt == 0 {
		s.sweepRoundTrip = lease.Duration
	}
	if s.sweptAt == 0 || now.Sub(s.intervalStart) >= lease.ReportInterval {
		s.minRoundTrip, s.sweepRoundTrip, s.intervalStart = s.sweepRoundTrip, lease.Duration, now
	}
	count := int(time.Duration(siteCount) * min(now.Sub(s.sweptAt), sweepPeriod) / sweepPeriod)
	s.sweptAt = now
	for count = min(max(min(count, limit), minSweepSiteCount), siteCount); count > 0; {
		first := s.nextSite % siteCount
		s.nextSite = min(first+count, siteCount)
		count -= s.nextSite - first
		if s.remainingCount > 0 || includesAll {
			s.remainingCount -= s.nextSite - first
			changed.addRange(first, s.nextSite)
			continue
		}
		for site := range s.timeDependent.listBetween(first, s.nextSite) {
			changed.add(site)
		}
	}
	if includesAll {
		s.remainingCount = siteCount
	}
}

// isContactEnding reports whether a site can become unreachable before its next report is overdue.
func isContactEnding(record *contact.StatusRecord, now units.Instant) bool {
	return !record.IsReachable(now.Add(statementSaveDelay))
}

// hasPlannerResults reports whether describeSite reads a result of allocation, raises, sales or site plans.
func (l *leader) hasPlannerResults() bool {
	charging, policy := &l.allocation.charging, l.dispatch.policy
	return policy.hasCall || policy.hasPlans || l.dispatch.allowances.reservation != nil ||
		len(l.State.Raises.Open) > 0 ||
		charging.keepsCharge ||
		charging.overridesSince != 0 ||
		slices.ContainsFunc(
			charging.effects,
			func(effect allocator.ChargeEffect) bool { return effect != allocator.NoEffect },
		)
}
