package round

import (
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/offline"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// offlineEndGuard follows the end of each timetable.
const offlineEndGuard = lease.AnchorTimeGuard

// canTakeEnvelope reports whether a new envelope would reach a site.
func (v *View) canTakeEnvelope(index units.SiteIndex) bool {
	record := &v.Records[index]
	return v.State.Ledger.Rows[index].State == escrow.Leased && v.staysInContact(index) && !record.Disconnected &&
		!record.IsOverdue && record.Status.Mode == wire.ModeLeased &&
		record.Status.Anchor.BootID == v.State.Sites[index].Anchor.BootID
}

// hasControllerEnded reports whether there is evidence that the boot of a site's envelopes has stopped, or was dismissed.
func (v *View) hasControllerEnded(index units.SiteIndex) bool {
	record, site := &v.Records[index], &v.State.Sites[index]
	if saved := site.Statement; v.isRecordOutdated(index) && record.Closure != contact.ClosureRevoked {
		return saved != nil && saved.IsClosed && saved.BootID == site.Anchor.BootID
	}
	return record.Closure == contact.ClosureRevoked ||
		record.Closure == contact.ClosureStopped && record.Status.Anchor.BootID == site.Anchor.BootID
}

// listOfflineTimetables returns the saved timetables that a site may hold, or get with its next renewal.
func (v *View) listOfflineTimetables(index units.SiteIndex) (timetables [2]lease.OfflineTimetable) {
	if part := v.State.Offline.FindPart(index); part != nil {
		timetables[0] = part.Current
		if v.Records[index].Status.Version.Before(part.Version) {
			timetables[1] = part.Previous
		}
	}
	return timetables
}

// getOfflineMargin returns the most by which a site without contact can be early or late for the offset at (L3).
func (v *View) getOfflineMargin(index units.SiteIndex, at time.Duration) time.Duration {
	return lease.BoundDrift(at-v.State.Sites[index].AnchorTime.GetOffset()) + offlineEndGuard
}

// getLatestOfflineEnd returns the offset at which every offline timetable of a site without contact has surely ended.
// It returns zero from then on.
func (v *View) getLatestOfflineEnd(index units.SiteIndex) time.Duration {
	var end time.Duration
	for _, timetable := range v.listOfflineTimetables(index) {
		setpoints := timetable.LimitSetpoints(v.State.Sites[index].AnchorTime.GetOffset())
		end = max(end, setpoints.GetLastChange())
	}
	if latest := end + v.getOfflineMargin(
		index,
		end,
	); latest > time.Duration(v.Time.UnixNano()) &&
		!v.hasControllerEnded(index) {
		return latest
	}
	return 0
}

// delayOfflineEnd keeps the last power of timetable until a silent site has surely ended it.
func (v *View) delayOfflineEnd(index units.SiteIndex, timetable *lease.OfflineTimetable) {
	if setpoints := &timetable.Setpoints; len(setpoints.Changes) > 0 {
		end := setpoints.GetLastChange()
		setpoints.SetPowerFrom(end, setpoints.GetPower(end-1))
		setpoints.SetPowerFrom(end+v.getOfflineMargin(index, end), 0)
	}
}

func (v *View) describeOfflineSite(index units.SiteIndex) offline.Site {
	row, status, terms := &v.State.Ledger.Rows[index], &v.Records[index].Status, v.State.Economics.GetTerms(index)
	site := offline.Site{
		Region:     v.State.GetSiteScope(index),
		IsSilent:   !v.canTakeEnvelope(index),
		Efficiency: terms.Efficiency,
	}
	timetables := v.listOfflineTimetables(index)
	site.Current, site.Previous = timetables[0], timetables[1]
	if site.IsSilent {
		site.SilentEnd = v.getLatestOfflineEnd(index)
		v.delayOfflineEnd(index, &site.Current)
		v.delayOfflineEnd(index, &site.Previous)
	}
	if site.IsSilent || !status.FollowsOfflineTimetables() || row.Service != escrow.InService || row.IsBlocked ||
		isHeldAtZero(status) || v.State.Sites[index].IsChangingGroup() {
		return site
	}
	site.Power = v.getMeteredRange(index)
	if limited := v.State.Limits.FindRow(index); limited != nil {
		site.Power = limited.Current.Fallback.GetRange().ClampRange(site.Power)
	}
	// A part takes no charge that an open raise will need, because no later floor may reach the site.
	floor, charge := v.predictRestLevel(index), v.estimateCharge(index)
	if target := v.State.Sites[index].RaiseTarget; target > row.ClientReserve {
		floor = max(floor, v.computeRaisedFloor(index, target)+v.GetErrorMargin(index))
	}
	site.Free, site.Room = max(charge-floor, 0), max(v.GetCapacity(index)-charge, 0)
	return site
}

// getSavedOfflineSetpoints returns what a site follows after the lease of its newest envelope, with the origin at the
// offset origin.
func (v *View) getSavedOfflineSetpoints(index units.SiteIndex, origin time.Duration) lease.Timetable {
	part := v.State.Offline.FindPart(index)
	if part == nil {
		return lease.Timetable{}
	}
	setpoints := part.Current.LimitSetpoints(v.State.Sites[index].AnchorTime.GetOffset())
	return setpoints.MoveOrigin(origin)
}

// describeOfflineSource counts a silent site at all that it has stated to discharge before calls end.
func (v *View) describeOfflineSource(
	index units.SiteIndex, calls fleet.CallLog, now fleet.UnixMilli,
) (source callSource) {
	var duration time.Duration
	for position := range calls {
		duration = max(duration, calls[position].GetRemainingTime(now))
	}
	for offset := time.Duration(0); offset < duration; {
		stated := v.GetStatedPower(index, offset)
		source.free += max(stated.Expected, 0).For(min(stated.ChangesIn, duration-offset))
		offset, source.power = offset+stated.ChangesIn, max(source.power, stated.Expected)
	}
	return source
}

// boundOfflinePower returns the setpoints that a silent site may take from its offline timetables within duration.
func (v *View) boundOfflinePower(index units.SiteIndex, duration time.Duration) (powers lease.PowerRange) {
	if v.getLatestOfflineEnd(index) == 0 {
		return powers
	}
	now := time.Duration(v.Time.UnixNano())
	start, end := now-v.getOfflineMargin(index, now), now+duration+v.getOfflineMargin(index, now)
	for _, timetable := range v.listOfflineTimetables(index) {
		setpoints := timetable.LimitSetpoints(v.State.Sites[index].AnchorTime.GetOffset())
		powers = powers.Join(setpoints.GetRangeWithin(start, end))
	}
	return powers
}
