package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

const (
	// renewalCycle leaves time for a commit within lease.LargeFleetRenewalInterval.
	renewalCycle = lease.LargeFleetRenewalInterval - renewalSliceInterval
	// renewalStep is the time between two ranges of the sweep.
	renewalStep = 100 * time.Millisecond
	// A round takes at most maxRenewalSpan of the cycle, unless the sweep would then lag by over maxRenewalLag.
	maxRenewalSpan = renewalCycle / renewalSliceCount
	maxRenewalLag  = time.Second + renewalSliceInterval
)

// renewalSweep renews a large fleet in the order of the site indexes, so that planning, applying and publishing a renewal
// read memory sequentially. A site that it reaches too late has a timer, as in a small fleet. See journal/million-sites.md.
type renewalSweep struct {
	// cycleStart is the time at which site 0 was due, or zero without a sweep. nextSite was due at sweptUntil.
	cycleStart, sweptUntil units.Instant
	nextSite, siteCount    int
	// due holds the sites that it has reached, until their next renewal.
	due siteSet
	// renewed holds the sites of the newest lease round that need no further round before their next status or turn.
	renewed siteSet
	// resting holds those of them whose newest status dispatch need not examine.
	resting siteSet
}

// advance adds the sites whose turn has come to due and to changed, and returns their number. A first call takes the
// position from calendar time, so that a new leader continues the cycle of its predecessor.
func (s *renewalSweep) advance(view *View, changed *siteSet) (count int) {
	s.siteCount = len(view.Records)
	if s.cycleStart == 0 {
		s.cycleStart, s.sweptUntil = view.Now.Add(-time.Duration(view.Time.UnixNano())%renewalCycle), view.Now
		s.nextSite = s.findSite(view.Now)
	}
	if view.Now.Sub(s.sweptUntil) < renewalStep {
		return 0
	}
	s.sweptUntil = min(view.Now, max(s.sweptUntil.Add(maxRenewalSpan), view.Now.Add(-maxRenewalLag)))
	markUntil := func(end int) {
		s.due.addRange(s.nextSite, end)
		changed.addRange(s.nextSite, end)
		count, s.nextSite = count+max(end-s.nextSite, 0), max(s.nextSite, end)
	}
	if cycleCount := s.sweptUntil.Sub(s.cycleStart) / renewalCycle; cycleCount > 0 {
		if cycleCount > 1 {
			s.nextSite = 0
		}
		markUntil(s.siteCount)
		s.cycleStart, s.nextSite = s.cycleStart.Add(cycleCount*renewalCycle), 0
	}
	markUntil(s.findSite(s.sweptUntil))
	return count
}

// findSite returns the number of sites that the present cycle has reached at the given time.
func (s *renewalSweep) findSite(at units.Instant) int {
	return int(at.Sub(s.cycleStart) * time.Duration(s.siteCount) / renewalCycle)
}

// isInTime reports whether the sweep has reached site, or is to reach it within the renewal interval of appliedAt.
func (s *renewalSweep) isInTime(site units.SiteIndex, appliedAt units.Instant) bool {
	if s.cycleStart == 0 {
		return false
	}
	dueAt := s.cycleStart.Add(renewalCycle * time.Duration(site+1) / time.Duration(s.siteCount))
	if int(site) < s.nextSite {
		dueAt = dueAt.Add(renewalCycle)
	}
	return s.due.contains(site) || dueAt.Sub(appliedAt) <= lease.LargeFleetRenewalInterval
}

// recordRenewal notes a renewal of the present lease round. isRoutine is false if that ends a silence or a statement.
func (l *leader) recordRenewal(view *View, site units.SiteIndex, isRoutine bool) {
	sweep := &l.leases.sweep
	if isRoutine && sweep.due.contains(site) {
		sweep.renewed.add(site)
		sweep.resting.setMember(site, l.dispatch.isRestingAsCounted(site, &view.Records[site].Status))
	}
	sweep.due.remove(site)
}

// isRestingAsCounted reports whether a site is idle, and status shows the powers of its input. Its charge then stays too.
func (s *dispatchState) isRestingAsCounted(site units.SiteIndex, status *wire.Status) bool {
	if !s.isResponsive(site) || s.idle[site][0] == busyHeadroom {
		return false
	}
	input := &s.inputs[site]
	return contact.IsRoutineChange(status, status.Power) && contact.IsRoutineChange(status, input.power) &&
		contact.IsRoutineChange(status, status.Available.Min-input.Available.Min) &&
		contact.IsRoutineChange(status, status.Available.Max-input.Available.Max)
}
