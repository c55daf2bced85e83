package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// boundStatedPower returns each power that a silent site has stated for an instant that may be its present.
func (v *View) boundStatedPower(index units.SiteIndex) lease.PowerRange {
	margin := v.boundStatementTimeError(index)
	delay := -margin
	if !v.Records[index].HasLease(v.Now) {
		// A node that is being cut off may have extended the lease by a report that no leader has seen.
		delay -= lease.ReportInterval
	}
	powers := v.GetStatedPower(index, 0).Range.Join(v.GetStatedPower(index, margin).Range)
	for delay < margin {
		stated := v.GetStatedPower(index, delay)
		powers = powers.Join(stated.Range)
		delay += min(stated.ChangesIn, margin-delay)
	}
	return powers
}

// boundStatementTimeError returns how much earlier or later than GetStatedPower expects a site may change its power.
// The offset of its clock is known to half a round trip, and that clock has drifted since the statement.
func (v *View) boundStatementTimeError(index units.SiteIndex) time.Duration {
	record, age := &v.Records[index], lease.Duration
	if !v.isRecordOutdated(index) {
		age = v.Now.Sub(record.ReceivedAt)
	}
	return intervalGuard + min(record.GetRoundTrip(), contact.Timeout)/2 + lease.BoundDrift(age)
}

// boundStepsOfExtendedLease returns the setpoints that a silent site takes just after the stated end of its lease, if
// an unseen report has extended that lease. Its statement omits them.
func (v *View) boundStepsOfExtendedLease(index units.SiteIndex) (powers lease.PowerRange) {
	record := &v.Records[index]
	margin := v.boundStatementTimeError(index) + lease.BoundDrift(lease.Duration)
	end := time.Duration(v.Time.UnixNano()) + record.ConvertSiteInstant(getStatedLeaseEnd(&record.Status)).Sub(v.Now)
	for _, change := range v.State.Sites[index].Changes {
		if end-margin <= change.Offset && change.Offset <= end+lease.ReportInterval+margin {
			powers = powers.Extend(change.Power)
		}
	}
	return powers
}

// getStatedLeaseEnd returns the end of the lease in a statement, on the site's clock. The statement counts on the
// Receipt of the newest report, which extends the lease by at most one interval.
func getStatedLeaseEnd(status *wire.Status) units.Instant {
	reportedAt := status.SampledAt.Add(-status.AnchorAge)
	return min(reportedAt.Add(lease.ContactDuration), status.LeaseEnd.Add(lease.ReportInterval))
}
