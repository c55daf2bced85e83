package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/contact"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/offline"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// offlineEndGuard covers the error of the saved time of an anchor, as the guard of L3 does.
const offlineEndGuard = 5 * time.Second

// canTakeOfflinePart reports whether a new envelope would reach a site.
func (v *View) canTakeOfflinePart(index units.SiteIndex) bool {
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

// getLongestOfflineDuration returns the longest offline duration of the trades that the state keeps, ended or not.
func (v *View) getLongestOfflineDuration() time.Duration {
	type longestDuration time.Duration
	return time.Duration(Memoize(v, func(v *View) longestDuration {
		var longest time.Duration
		for _, schedule := range slices.Concat(v.State.Schedules.Open, v.State.Schedules.Closed) {
			longest = max(longest, schedule.OfflineDuration)
		}
		for index := range v.State.Calls {
			longest = max(longest, v.State.Calls[index].OfflineDuration)
		}
		return longestDuration(longest)
	}))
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
	site := offline.Site{Region: row.Region, IsSilent: !v.canTakeOfflinePart(index), Efficiency: terms.Efficiency}
	timetables := v.listOfflineTimetables(index)
	site.Current, site.Previous = timetables[0], timetables[1]
	if site.IsSilent {
		site.SilentEnd = v.getLatestOfflineEnd(index)
		v.delayOfflineEnd(index, &site.Current)
		v.delayOfflineEnd(index, &site.Previous)
	}
	if site.IsSilent || !status.FollowsOfflineTimetables() || row.Service != escrow.InService || row.IsBlocked ||
		isHeldAtZero(status) {
		return site
	}
	site.Power = lease.PowerRange{Min: -v.getRatedPower(index), Max: v.getDischargePower(index)}
	if terms.Import.IsSet {
		site.Power.Min = site.Power.Clamp(min(status.Load-terms.Import.Power, 0))
	}
	if terms.Export.IsSet {
		site.Power.Max = site.Power.Clamp(max(status.Load+terms.Export.Power, 0))
	}
	// A part takes no charge that an open raise will need, because no later floor may reach the site.
	floor, charge := v.predictRestLevel(index), v.estimateCharge(index)
	if target := v.State.Sites[index].RaiseTarget; target > row.ClientReserve {
		floor = max(floor, v.computeRaisedFloor(index, target))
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

// OfflineSite is a site without contact that may deliver an offline timetable. No request can change that (F1).
type OfflineSite struct {
	Site units.SiteIndex
	// Power covers zero and every setpoint until LatestEnd.
	Power     lease.PowerRange
	LatestEnd fleet.UnixMilli
	// Remaining is the magnitude of what its newest timetable has yet to deliver. Unconfirmed is that since the site's
	// last anchor, which no reading has shown.
	Remaining, Unconfirmed units.WattHours
}

// FindOfflineSite returns false if a site is in contact, or holds no timetable that has yet to end.
func (v *View) FindOfflineSite(index units.SiteIndex) (_ OfflineSite, exists bool) {
	if v.State.Offline.FindPart(index) == nil || v.canTakeOfflinePart(index) {
		return OfflineSite{}, false
	}
	now, end := time.Duration(v.Time.UnixNano()), v.getLatestOfflineEnd(index)
	setpoints := v.getSavedOfflineSetpoints(index, 0)
	return OfflineSite{
		Site: index, Power: v.boundOfflinePower(index, end-now),
		LatestEnd:   fleet.UnixMilli((end + time.Second - 1).Truncate(time.Second).Milliseconds()),
		Remaining:   sumMagnitude(&setpoints, now, end),
		Unconfirmed: sumMagnitude(&setpoints, v.State.Sites[index].AnchorTime.GetOffset(), now),
	}, end != 0
}

// sumMagnitude returns the energy of setpoints, in both directions, from the offset start to end.
func sumMagnitude(setpoints *lease.Timetable, start, end time.Duration) (energy units.WattHours) {
	for at := start; at < end; at = setpoints.GetNextChange(at) {
		energy += setpoints.GetPower(at).Abs().For(min(setpoints.GetNextChange(at), end) - at)
	}
	return energy
}

// ListOfflineSites returns the result of FindOfflineSite for each site that has one.
func (v *View) ListOfflineSites() []OfflineSite {
	return Memoize(v, func(v *View) (sites []OfflineSite) {
		for index := range units.SiteIndex(len(v.State.Offline.Parts)) {
			if site, exists := v.FindOfflineSite(index); exists {
				sites = append(sites, site)
			}
		}
		return sites
	})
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

// describeAcknowledgedPart is describeOfflineSite with the part that the site's newest status shows as its Current.
func (v *View) describeAcknowledgedPart(index units.SiteIndex) offline.Site {
	site, part, applied := v.describeOfflineSite(
		index,
	), v.State.Offline.FindPart(
		index,
	), v.Records[index].Status.Version
	switch {
	case part == nil || v.isRecordOutdated(index):
	case applied.Before(part.Version):
		site.Current = site.Previous
	case applied.Epoch != part.Version.Epoch: // No envelope holds a part from before a recovery.
		site.Current = lease.OfflineTimetable{}
	}
	return site
}

// ComputeOfflineCoverage returns what the sites would deliver of the offline trades, if all lost contact now.
func (v *View) ComputeOfflineCoverage() offline.Coverage {
	if !v.State.HasOfflineTrades() {
		return offline.Coverage{}
	}
	return Memoize(v, func(v *View) offline.Coverage {
		profile := offline.NewProfile(v.State.GetOfflinePosition(fleet.UnixMilli(v.Time.UnixMilli())))
		division := offline.NewDivision(profile, len(v.State.Regions))
		for index := 0; index < len(v.Records) && len(profile.Slots) > 0; index++ {
			division.AddSite(v.describeAcknowledgedPart(units.SiteIndex(index)))
		}
		return division.ComputeCoverage()
	})
}

// SumOfflineEnergy returns the energy that the sites could discharge under offline timetables. With
// includesShares, it adds the reserve that a call can release there.
func (v *View) SumOfflineEnergy(includesShares bool) (energy units.WattHours) {
	for index := range units.SiteIndex(len(v.Records)) {
		site := v.describeOfflineSite(index)
		energy += units.WattHours(float64(site.Free) * site.Efficiency)
		if silent, exists := v.FindOfflineSite(index); exists && silent.Power.Min >= 0 {
			energy += silent.Remaining
		}
		if includesShares && site.Power.Max > 0 {
			energy += v.GetCallableReserve(index)
		}
	}
	return energy
}
