package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// statementSaveDelay is the silence after which a site's statement is saved: its next report is overdue.
const statementSaveDelay = lease.ReportInterval + time.Second

// GetStatedPower returns the power, after delay, of a site that takes no new envelope (D3).
func (v *View) GetStatedPower(index units.SiteIndex, delay time.Duration) contact.StatedPower {
	site, record := &v.State.Sites[index], &v.Records[index]
	origin := time.Duration(v.Time.UnixNano()) + delay
	// A site has left the fleet once it is dismissed, or retired without a lease or an offline part. It may still recharge.
	if record.Closure == contact.ClosureRevoked ||
		v.State.Ledger.Rows[index].State == escrow.Retired && origin > site.AnchorTime.GetOffset()+lease.Duration &&
			v.State.Offline.FindPart(index) == nil {
		return contact.StatedPower{ChangesIn: lease.Never}
	}
	if !v.isRecordOutdated(index) {
		// A proxy may have closed the spare connection, and the part would then run for hours (F1).
		if v.State.Offline.FindPart(index) != nil {
			record = record.WithoutSpareClosure()
		}
		return record.GetStatedPower(v.Now.Add(delay))
	}
	var timetable lease.Timetable
	if saved := site.Statement; saved != nil {
		timetable = lease.NewTimetable(saved.Power, saved.Changes, origin)
	} else if site.Lapse.Kind != fleet.LapseUnlessProlonged {
		// The statement was lost before it was saved. The site is taken to follow its envelope for a lease from its
		// last report, unless that lapses to zero.
		timetable = lease.NewTimetable(site.Setpoint, site.Changes, origin)
		timetable.ReplaceFrom(
			v.estimateLastReport(site)+lease.ContactDuration-origin, new(v.getSavedOfflineSetpoints(index, origin)))
	}
	power := timetable.Initial
	return contact.StatedPower{
		Expected: power, Range: lease.PowerRange{Min: min(power, 0), Max: max(power, 0)},
		ChangesIn: timetable.GetNextChange(0),
	}
}

// estimateLastReport returns the time, from the Unix epoch, of the last answered report of a site whose statement is
// lost. If a term ended before the site's next renewal was due, the site has reported until then.
func (v *View) estimateLastReport(site *fleet.Site) time.Duration {
	elapsed := lease.RenewalInterval / 2
	if v.leader != nil {
		untilTermEnd := (v.leader.previousTermEnd - site.AnchorTime).GetOffset()
		if 0 <= untilTermEnd && untilTermEnd <= lease.RenewalInterval+lease.ReportInterval {
			elapsed = untilTermEnd.Truncate(lease.ReportInterval)
		}
	}
	return site.AnchorTime.GetOffset() + elapsed
}

// getStatedTimetable returns the power that GetStatedPower expects from delay on, with its origin at delay.
// On the leader, it includes an envelope whose acknowledgement a regional cut has lost.
func (v *View) getStatedTimetable(index units.SiteIndex, delay time.Duration) lease.Timetable {
	return v.getStatedTimetableWithin(index, delay, v.getStatementHorizon(index))
}

// getStatedTimetableWithin is getStatedTimetable without the changes from horizon on.
func (v *View) getStatedTimetableWithin(
	index units.SiteIndex, delay, horizon time.Duration,
) (timetable lease.Timetable) {
	for offset := time.Duration(0); offset < horizon; {
		stated := v.GetStatedPower(index, delay+offset)
		timetable.SetPowerFrom(offset.Round(time.Millisecond), stated.Expected)
		offset += stated.ChangesIn
	}
	if v.leader == nil {
		return timetable
	}
	return v.leader.applyDeliveredEnvelope(v, index, timetable, delay)
}

// isRecordOutdated reports whether the log knows more about a site than this node's record of it.
func (v *View) isRecordOutdated(index units.SiteIndex) bool {
	site, record := &v.State.Sites[index], &v.Records[index]
	status, saved := &record.Status, site.Statement
	switch {
	case !record.IsKnown():
		return true
	case record.IsReachable(v.Now):
		return false
	case saved != nil && saved.BootID == status.Anchor.BootID:
		return status.Sequence < saved.Sequence || status.Sequence == saved.Sequence && saved.IsClosed
	case status.Anchor.BootID != site.Anchor.BootID:
		return status.Mode != wire.ModeHold // A boot that has had an envelope precedes that of the newest envelope.
	}
	return status.Anchor.Sequence < site.Anchor.Sequence
}

// awaitsDelayedStatus reports whether a site seems silent for statementSaveDelay only because its node's records are
// late. A saved statement makes the next renewal due at once, so saving all of them would add to that delay.
func (v *View) awaitsDelayedStatus(index units.SiteIndex) bool {
	record := &v.Records[index]
	return v.Now.Sub(record.ReceivedAt) >= statementSaveDelay && (v.Watermarks.IsReportingInCongestion(record, v.Now) ||
		!record.IsOverdue && !record.Disconnected &&
			v.Watermarks.GetTime(record, v.Now).Sub(record.ReceivedAt) < statementSaveDelay)
}

// saveStatement adds the statement of a silent site to command, unless the log already has it.
func (v *View) saveStatement(index units.SiteIndex, command *fleet.Command) {
	record := &v.Records[index]
	if v.Now.Sub(record.ReceivedAt) < statementSaveDelay || v.awaitsDelayedStatus(index) || v.isRecordOutdated(index) {
		return
	}
	saved := v.State.Sites[index].Statement
	if saved == nil || saved.BootID != record.Status.Anchor.BootID || saved.Sequence < record.Status.Sequence ||
		!saved.IsClosed && record.Closure != contact.ClosureInconclusive {
		v.addStatement(index, command)
	}
}

// addStatement adds the statement in a site's newest status to command.
func (v *View) addStatement(index units.SiteIndex, command *fleet.Command) {
	record := &v.Records[index]
	statement := fleet.SavedStatement{
		BootID: record.Status.Anchor.BootID, Sequence: record.Status.Sequence,
		IsClosed: record.Closure != contact.ClosureInconclusive,
	}
	timetable := v.getStatedTimetableWithin(index, 0, lease.Never/2)
	timetable = timetable.MoveOrigin(-command.Time.GetOffset())
	timetable.LimitChanges(v.getMaxChangeCount())
	statement.Power, statement.Changes = timetable.Initial, timetable.Changes
	command.Statements.Add(index, statement)
}
