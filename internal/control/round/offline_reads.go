package round

import (
	"time"

	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/offline"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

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
	if v.State.Offline.FindPart(index) == nil || v.canTakeEnvelope(index) {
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

// getRecoveryTime returns a time after every envelope of the epochs before the present one.
func (v *View) getRecoveryTime() fleet.UnixMilli {
	if v.State.AwaitsTradeCancellation {
		return fleet.UnixMilli(v.Time.UnixMilli())
	}
	return v.State.RecoveredAt
}

// mayHoldLostEnvelope reports whether the newest envelope of a site may be that of an entry that a recovery has lost.
func (v *View) mayHoldLostEnvelope(index units.SiteIndex) bool {
	row, site := &v.State.Ledger.Rows[index], &v.State.Sites[index]
	// A cut can lose the envelope that follows the adoption.
	appliedEpoch := max(v.Records[index].Status.Version.Epoch, row.Acknowledged.Version.Epoch, lease.FirstEpoch)
	isUnreached := row.AwaitsFloors || appliedEpoch < v.State.Version.Epoch
	return isUnreached && v.State.MayHavePower(index) &&
		(row.State != escrow.Retired || site.RetiredAt >= v.getRecoveryTime())
}

// getLostTimetableEnd returns the latest end of the setpoints of such an envelope, which may have any offline duration.
func (v *View) getLostTimetableEnd() fleet.UnixMilli {
	return v.getRecoveryTime().Add(lease.MaxOfflineDuration)
}

// MayHaveLostTimetables reports whether a timetable that a recovery has lost can still run. It reads no records.
func (v *View) MayHaveLostTimetables() bool { return v.getLostTimetableEnd().Time().After(v.Time) }

// ListUnknownTimetables returns the sites that may follow an offline timetable that a recovery has lost, and the
// latest end of those.
func (v *View) ListUnknownTimetables() (sites []units.SiteIndex, latestEnd fleet.UnixMilli) {
	if !v.MayHaveLostTimetables() {
		return nil, 0
	}
	for index := range units.SiteIndex(len(v.Records)) {
		if v.mayHoldLostEnvelope(index) {
			sites = append(sites, index)
		}
	}
	return sites, v.getLostTimetableEnd()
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

// awaitOfflineParts keeps a change that ends a trade, or a part of one, from being enforced while a site in contact may
// still hold that power for a loss of contact.
func (v *View) awaitOfflineParts(result *fleet.Result, progress Progress) Progress {
	mayLower := result.Operation == fleet.OperationAmendSchedule ||
		result.Operation == fleet.OperationWithdrawSchedule ||
		result.Operation == fleet.OperationEndCall
	if progress != ProgressEnforced || !mayLower || v.State.Offline.SiteCount == 0 {
		return progress
	}
	type excess bool
	hasExcess := Memoize(v, func(v *View) excess {
		profile := offline.NewProfile(v.State.GetOfflinePosition(fleet.UnixMilli(v.Time.UnixMilli())))
		division := offline.NewDivision(profile, len(v.State.Regions))
		for index := range units.SiteIndex(len(v.State.Offline.Parts)) {
			if site := v.describeOfflineSite(index); !site.IsSilent {
				if site.OutlastsProfile(&profile, time.Duration(v.Time.UnixNano())) {
					return true
				}
				division.AddSite(site)
			}
		}
		return excess(division.HasExcess())
	})
	if hasExcess {
		return ProgressSaved
	}
	return progress
}
