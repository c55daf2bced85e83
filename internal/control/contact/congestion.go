package contact

import (
	"time"

	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// See journal/overload-recovery.md.
const (
	// minCongestedSiteCount is the size below which an envelope for every site overloads no node.
	minCongestedSiteCount = 8_000
	// minLateDuration exceeds the delays of an election, and of the largest order.
	minLateDuration = 3 * time.Second
	// A congestion starts when over half of delaySampleCount sites are delayed, or have a watermark that is Timeout old.
	// It ends congestionHoldTime after the last sample in which over 1/congestionEndDivisor are delayed, or have one that
	// is congestionEndAge old.
	delaySampleCount     = 128
	congestionEndDivisor = 16
	congestionEndAge     = 4 * time.Second
	congestionHoldTime   = 5 * time.Second
	// maxDelayedContactAge leaves time to deliver a renewal before the lease that it grants has ended.
	maxDelayedContactAge = lease.ContactDuration - Timeout
)

// detectCongestion sets congestedUntil on a leader.
func (e *Exchange) detectCongestion(now units.Instant) {
	if !e.isLeading || len(e.Records) < minCongestedSiteCount {
		return
	}
	watermarks := e.GetWatermarks(now)
	if watermarks.withheldCount > 0 ||
		e.areMostSitesOnLateNodes(&watermarks, now) && e.areManySitesDelayed(&watermarks, now) {
		e.congestedUntil = now.Add(congestionHoldTime)
	}
}

// areManySitesDelayed takes a site for delayed if it keeps reporting, and is not responsive.
func (e *Exchange) areManySitesDelayed(watermarks *Watermarks, now units.Instant) bool {
	delayedCount, divisor, maxAge := 0, 2, Timeout
	if watermarks.isCongested {
		divisor, maxAge = congestionEndDivisor, congestionEndAge
	}
	for sample := range delaySampleCount {
		site := units.SiteIndex(sample * len(e.Records) / delaySampleCount)
		if record := &e.Records[site]; now.Sub(watermarks.GetTime(record, now)) >= maxAge ||
			!e.IsResponsive(site, now) && watermarks.keepsReporting(record, now) {
			delayedCount++
		}
	}
	return divisor*delayedCount > delaySampleCount
}

// areMostSitesOnLateNodes counts the nodes that are late, and have been for minLateDuration.
func (e *Exchange) areMostSitesOnLateNodes(watermarks *Watermarks, now units.Instant) bool {
	var siteCount, lateCount int
	for _, watermark := range watermarks.nodes {
		siteCount += e.siteCounts[watermark.node]
		late := watermark.late
		if late.endsAfter(now.Add(-lease.ReportInterval)) && late.end.Sub(late.start) >= minLateDuration {
			lateCount += e.siteCounts[watermark.node]
		}
	}
	return 2*lateCount > siteCount
}

// keepsReporting reports whether no report of the site was missing at its node's watermark.
func (w *Watermarks) keepsReporting(record *StatusRecord, now units.Instant) bool {
	at := w.GetTime(record, now)
	return record.IsReachable(at) && !record.Disconnected && now.Sub(record.ContactAt) < maxDelayedContactAge &&
		at.Sub(record.ReceivedAt) < lease.ReportInterval+record.GetAnswerTimeout()
}

// IsCongested reports whether the center has recently been so late that most sites were not responsive.
func (w *Watermarks) IsCongested() bool { return w.isCongested }

// IsReportingInCongestion reports whether the center is congested, and the site keeps reporting. Its acknowledgements
// may be overdue, and its status old. To restate it and move its power would take envelopes that add to the congestion,
// so it counts as responsive, and is renewed. That is no evidence of contact (E5).
func (w *Watermarks) IsReportingInCongestion(record *StatusRecord, now units.Instant) bool {
	return w.isCongested && w.keepsReporting(record, now)
}

// CountWithheldSites returns the number of sites whose records the nodes do not send, because the leader is too slow.
func (w *Watermarks) CountWithheldSites() uint64 { return w.withheldCount }
