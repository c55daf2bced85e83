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
	// supplyAnswerTimeout covers the round trip of a probe with a retransmission.
	supplyAnswerTimeout = time.Second
	// earlyAnswerTimeout covers that round trip without one.
	earlyAnswerTimeout = 200 * time.Millisecond
	// supplyReportTimeout covers the next periodic report, and its way to the leader.
	supplyReportTimeout = lease.ReportInterval + 600*time.Millisecond
	// splitScanIntervalPerSite spaces the passes for a split, which hold the lock, to about a tenth of the time.
	splitScanIntervalPerSite = time.Microsecond
)

// supplyScan is the progress of the contact check of the oldest unadmitted schedule. The leader polls that check under
// the lock, so a poll must not pass over the fleet.
type supplyScan struct {
	// nextSite is the first site that may have yet to answer.
	nextSite    units.SiteIndex
	nextSplitAt units.Instant
	// isEarly is set if confirmSupply has permitted a verdict before its timeout, and isRefusedEarly if that was a refusal.
	isEarly, isRefusedEarly bool
}

// confirmSupply reports whether the oldest unadmitted schedule may get its verdict. It waits until each reachable site
// has answered since its arrival. If the others are too few for a split, it waits only for the answers to one probe,
// because a large fleet always has a new cut. The verdict then leaves them out.
// A schedule that starts during that wait gets one earlier verdict, which stands only if it is an acceptance.
func (l *leader) confirmSupply(view *View) bool {
	state := &l.sales
	for len(state.checks) < len(state.unadmitted) {
		state.checks = append(state.checks, l.startUrgentCheck(view.Now))
	}
	scan := &state.scan
	scan.isEarly = false
	for int(scan.nextSite) < len(view.Records) && !l.isSupplyUnanswered(view, scan.nextSite) {
		scan.nextSite++
	}
	if int(scan.nextSite) == len(view.Records) {
		return true
	}
	timeout := supplyReportTimeout
	if l.canProbeOften() {
		timeout = l.getProbeInterval() + supplyAnswerTimeout
	}
	remaining := timeout - view.Now.Sub(state.checks[0].startedAt)
	scan.isEarly = remaining > 0
	mayBeEarly := l.canProbeOften() && !scan.isRefusedEarly && remaining <= supplyAnswerTimeout-earlyAnswerTimeout &&
		startsBefore(state.unadmitted[0].SetSchedule, view.Time.Add(remaining))
	if scan.isEarly && !mayBeEarly || view.Now < scan.nextSplitAt {
		return false
	}
	scan.nextSplitAt = view.Now.Add(l.scaleBySiteCount(0, splitScanIntervalPerSite))
	split, _ := view.findSplitBy(l.hasConfirmedSupply)
	return split == ""
}

func startsBefore(request *fleet.ScheduleRequest, end time.Time) bool {
	return request != nil && len(request.Intervals) > 0 && request.Intervals[0].Start.Time().Before(end)
}

// repeatAdmission returns a request whose early verdict was a refusal to the front of the queue, with its check.
func (s *salesState) repeatAdmission(task *SalesTask) {
	s.unadmitted = slices.Insert(s.unadmitted, 0, task.request.Change)
	s.checks = slices.Insert(s.checks, 0, *task.earlyCheck)
	s.awaitsEntry, s.scan = false, supplyScan{isRefusedEarly: true}
}

// hasConfirmedSupply reports whether a site has answered the check of the oldest unadmitted schedule. An echo would take
// a fleet without probes two reports. A sale lowers no reserve, so there one that was sent after the request suffices.
func (l *leader) hasConfirmedSupply(record *contact.StatusRecord) bool {
	check := l.sales.checks[0]
	return l.checks.hasEchoed(check, record) || !l.canProbeOften() && record.SampledAt > check.startedAt
}

func (l *leader) isSupplyUnanswered(view *View, site units.SiteIndex) bool {
	record := &view.Records[site]
	return record.IsReachable(view.Now) && !l.hasConfirmedSupply(record)
}

// listUnansweredSites returns the reachable sites that have yet to answer the check of the oldest unadmitted schedule.
func (l *leader) listUnansweredSites(view *View) (sites []units.SiteIndex) {
	for index := range units.SiteIndex(len(view.Records)) {
		if l.isSupplyUnanswered(view, index) {
			sites = append(sites, index)
		}
	}
	return sites
}
