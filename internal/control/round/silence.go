package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/platform/prefetch"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// A region is cut off if nothing has come from it since missedReportCount of its reports became due, although other
	// regions were heard for minRegionSilence longer. In a large region that is known before any site is overdue.
	missedReportCount = 16
	minRegionSilence  = 2 * contact.FlushInterval
)

// regionState holds the sites of one region, with those of its groups.
type regionState struct {
	sites   []units.SiteIndex
	contact regionContact
}

// regionContact is the leader's evidence of a cut of one whole region. See journal/step-lapses.md.
type regionContact struct {
	// lastStatusAt is the arrival time of the newest status of any of its sites.
	lastStatusAt units.Instant
	isCut        bool
	// cutAt was lastStatusAt at the start of the newest cut.
	cutAt units.Instant
	// delivered holds the envelopes whose acknowledgements that cut has lost.
	delivered map[units.SiteIndex]deliveredEnvelope
	downlink  downlinkEvidence
}

// recordArrivals takes the statuses of sites into account, also of those that stay in a backlog. It marks all sites of a
// region as changed when that returns.
func (s *dispatchState) recordArrivals(view *View, sites []units.SiteIndex) {
	for position, index := range sites {
		if ahead := position + 4*prefetchDistance; ahead < len(sites) {
			prefetch.Value(&view.State.Ledger.Rows[sites[ahead]].Region)
			prefetch.Value(&view.Records[sites[ahead]].ReceivedAt)
		}
		region := &s.regions[view.State.Ledger.Rows[index].Region]
		region.contact.downlink.recordEcho(&view.Records[index])
		if receivedAt := view.Records[index].ReceivedAt; receivedAt > region.contact.lastStatusAt {
			if region.contact.isCut {
				s.changed.addAll(region.sites)
			}
			region.contact.lastStatusAt, region.contact.isCut = receivedAt, false
		}
	}
}

// detectRegionCuts marks all sites of a region as changed when that is cut off.
func (l *leader) detectRegionCuts(view *View) {
	state := &l.dispatch
	var fleetLastStatusAt units.Instant
	for index := range state.regions {
		fleetLastStatusAt = max(fleetLastStatusAt, state.regions[index].contact.lastStatusAt)
	}
	for index := range state.regions {
		region := &state.regions[index]
		if !region.contact.isCut && region.hasMissedReports(view, fleetLastStatusAt.Add(-minRegionSilence)) {
			region.contact.recordCut()
			region.contact.delivered = l.findDeliveredEnvelopes(view, region)
			state.changed.addAll(region.sites)
		}
	}
}

// hasMissedReports reports whether missedReportCount reports became due between the region's newest status and until.
// A report is missed only once the records of its site's node have arrived, because other regions may use faster nodes.
func (r *regionState) hasMissedReports(view *View, until units.Instant) bool {
	if silence := until.Sub(r.contact.lastStatusAt); silence <= 0 || silence > lease.ReportInterval {
		return false // After a whole interval, the sites' nodes find each of them overdue.
	}
	count := 0
	for _, index := range r.sites {
		record := &view.Records[index]
		dueAt := record.ReceivedAt.Add(lease.ReportInterval - record.Status.AnchorAge)
		if r.contact.lastStatusAt < dueAt && dueAt <= until &&
			dueAt.Add(contact.FlushInterval) <= view.Watermarks.GetTime(record, view.Now) {
			count++
		}
	}
	return count >= missedReportCount
}

// getReportGap returns the mean time between two reports of the region. A cut follows the last one by half of that.
func (r *regionState) getReportGap() time.Duration {
	return lease.ReportInterval / time.Duration(max(len(r.sites), 1))
}

func (c *regionContact) recordCut() {
	c.isCut = true
	if c.lastStatusAt.Sub(c.cutAt) > lease.ReportInterval { // Otherwise a late status has interrupted the same cut.
		c.cutAt = c.lastStatusAt
	}
}

// discountLostReceipt returns stated, the timetable of a silent site with its origin at delay, without the part of the
// lease that depends on a Receipt which its region's cut has probably lost. The cut is taken to lie in mid-path,
// half the mean gap between the region's reports after the last arrival. It stops the answers to the reports that were
// sent within a round trip of that time.
func (l *leader) discountLostReceipt(
	view *View, index units.SiteIndex, stated lease.Timetable, delay time.Duration,
) lease.Timetable {
	record, region := &view.Records[index], &l.dispatch.regions[scopetree.GetRegion(l.dispatch.inputs[index].Region)]
	cutAt := region.contact.cutAt.Add(region.getReportGap() / 2)
	reportedAt := record.ConvertSiteInstant(record.Status.SampledAt.Add(-record.Status.AnchorAge))
	if cutAt.Sub(reportedAt).Abs() >= record.GetRoundTrip() || view.isRecordOutdated(index) {
		return stated
	}
	end := record.ConvertSiteInstant(record.Status.LeaseEnd).Sub(view.Now) - delay
	discounted, statedEnd := stated, end+lease.ReportInterval+intervalGuard
	discounted.SetPowerFrom(end, stated.GetPower(statedEnd))
	discounted.ReplaceFrom(statedEnd, &stated) // A recharge in fallback needs no lease, and ends as stated.
	return discounted
}
