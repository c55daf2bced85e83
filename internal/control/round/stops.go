package round

import (
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// RunningCause says why a site in the scope of a stop may still run.
type RunningCause string

// Values of RunningCause.
const (
	RunningUnacknowledged RunningCause = "unacknowledged"
	RunningNoContact      RunningCause = "no_contact"
	RunningOldRelease     RunningCause = "old_release"
	RunningNotAtRest      RunningCause = "not_at_rest"
	RunningBlackout       RunningCause = "blackout"
	RunningRetired        RunningCause = "retired"
)

// faultsWithoutRest mean that the power is not measured, or that the controller is not alone in setting it.
const faultsWithoutRest = wire.FaultUnreachable | wire.FaultPowerUnknown | wire.FaultUncontrolled |
	wire.FaultConflict | wire.FaultLocalControl

// GetRunningCause returns "" for a blocked site whose newest status shows a rest under its present stops, for one that
// has never had an envelope, and for a retired one whose setpoints have ended (G3).
func (v *View) GetRunningCause(site units.SiteIndex) RunningCause {
	row, record := &v.State.Ledger.Rows[site], &v.Records[site]
	status, hasStop := &record.Status, v.hasAcknowledgedStop(site)
	switch {
	case row.State == escrow.NeverLeased && !row.AwaitsFloors:
		return ""
	case row.State == escrow.Retired:
		// A site confirms no dismissal, so contact.ClosureRevoked does not prove that its setpoints have ended.
		if hasStop || !v.getLatestSetpointEnd(site, v.State.Sites[site].AnchorTime).Time().After(v.Time) {
			return ""
		}
		return RunningRetired
	case !hasStop && record.IsReachable(v.Now) && !record.Disconnected && !record.IsOverdue:
		return RunningUnacknowledged
	case !hasStop:
		return RunningNoContact
	case status.Limit != wire.LimitOperatorStop && !status.HasStop():
		return RunningOldRelease
	case status.Flags&wire.FlagIslanded != 0: // Status.Power omits the supply of the building.
		return RunningBlackout
	case !lease.IsAtRest(status.Power, v.State.Sites[site].RatedPower) || status.Faults&faultsWithoutRest != 0,
		status.MayPredateStart:
		return RunningNotAtRest
	default:
		return ""
	}
}

// hasAcknowledgedStop reports whether the newest status of a site has an envelope of its present stops. That of an
// earlier stop proves nothing, and neither does one from before a recovery, because a resumption may lie between.
func (v *View) hasAcknowledgedStop(site units.SiteIndex) bool {
	applied, stopped := v.Records[site].Status.Version, v.State.Sites[site].RestVersion
	return stopped != lease.Version{} && !applied.Before(stopped) && applied.Epoch == v.State.Version.Epoch
}

// GetLatestTradeEnd returns the time from which a site that has missed stop follows no setpoint.
func (v *View) GetLatestTradeEnd(site units.SiteIndex, stop *fleet.Stop) fleet.UnixMilli {
	return v.getLatestSetpointEnd(site, min(stop.SavedAt, v.State.Sites[site].AnchorTime))
}

// getLatestSetpointEnd returns the end of the offline timetables of a site, and of a lease from anchorTime.
// It ignores evidence that the controller has stopped, because a proxy can close the connection of a running one.
func (v *View) getLatestSetpointEnd(site units.SiteIndex, anchorTime fleet.UnixMilli) fleet.UnixMilli {
	end := max(anchorTime.Add(lease.Duration), v.State.BoundOfflineEnd(site).Add(offlineEndGuard))
	if v.mayHoldLostEnvelope(site) {
		return max(end, v.getLostTimetableEnd())
	}
	return end
}

// getStopProgress returns the stage of a change that started or ended a stop.
func (v *View) getStopProgress(result *fleet.Result) Progress {
	if result.Operation == fleet.OperationResume {
		return v.getResumptionProgress(result.Version)
	}
	stop, progress := v.State.Stops.Find(result.Stop), ProgressEnforced
	if stop == nil {
		return ProgressSuperseded
	}
	for site := range v.State.ListSitesIn(stop.Scope) {
		if cause := v.GetRunningCause(site); cause == RunningUnacknowledged {
			return ProgressSaved
		} else if cause != "" {
			progress = ProgressPending
		}
	}
	return progress
}

// getResumptionProgress waits only for the sites in contact.
func (v *View) getResumptionProgress(version lease.Version) Progress {
	for site := range v.Records {
		record := &v.Records[site]
		if record.Status.Limit == wire.LimitOperatorStop && !v.State.Ledger.Rows[site].IsBlocked &&
			record.Status.Version.Before(version) &&
			record.IsReachable(v.Now) &&
			!record.Disconnected {
			return ProgressSaved
		}
	}
	return ProgressEnforced
}

// extendForUnseenStop extends the powers of a silent site by those of a stop, or of its end, that it may have received.
func (v *View) extendForUnseenStop(site units.SiteIndex, powers lease.PowerRange) lease.PowerRange {
	saved, row := &v.State.Sites[site], &v.State.Ledger.Rows[site]
	if row.IsBlocked {
		return powers.Extend(0)
	}
	hadLease := row.State == escrow.Leased || saved.ChangeIndex <= row.FloorsVersion.Index
	if v.Records[site].Status.Limit == wire.LimitOperatorStop && hadLease {
		return powers.Extend(-saved.RatedPower).Extend(saved.RatedPower)
	}
	return powers
}
