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
	RunningLost           RunningCause = "lost"
)

// GetRunningCause returns "" for a site whose newest status shows a rest under its present stops, and for one that
// cannot have power (G3).
func (v *View) GetRunningCause(site units.SiteIndex) RunningCause {
	row, record := &v.State.Ledger.Rows[site], &v.Records[site]
	status, hasStop := &record.Status, v.hasAcknowledgedStop(site)
	switch {
	case !v.State.MayHavePower(site), row.State == escrow.Retired && hasStop:
		return ""
	case v.State.Sites[site].IsLost:
		return RunningLost
	case row.State == escrow.Retired: // It shaves peaks and recharges, also after its dismissal.
		return RunningRetired
	case !hasStop && record.IsReachable(v.Now) && !record.Disconnected && !record.IsOverdue:
		return RunningUnacknowledged
	case !hasStop:
		return RunningNoContact
	case status.Limit != wire.LimitOperatorStop && !status.HasStop():
		return RunningOldRelease
	case status.Flags&wire.FlagIslanded != 0: // Status.Power omits the supply of the building.
		return RunningBlackout
	case !lease.IsAtRest(status.Power, v.State.Sites[site].RatedPower) || status.Faults&wire.FaultsWithoutRest != 0,
		status.MayPredateStart:
		return RunningNotAtRest
	default:
		return ""
	}
}

// hasAcknowledgedStop reports whether the newest status of a site has an envelope of its present stops. That of an
// earlier stop proves nothing, and neither does one from before a recovery, because a resumption may lie between.
func (v *View) hasAcknowledgedStop(site units.SiteIndex) bool {
	stopped := v.State.Sites[site].RestVersion
	return stopped != lease.Version{} && v.hasAppliedInEpoch(site, stopped)
}

// GetLatestTradeEnd returns the time from which a site that has missed its stops follows no setpoint.
// It ignores evidence that the controller has stopped, because a proxy can close the connection of a running one.
func (v *View) GetLatestTradeEnd(site units.SiteIndex) fleet.UnixMilli {
	end, calendar := v.State.BoundSetpointEnd(site), &v.State.Calendar
	if v.mayHoldLostEnvelope(site) {
		end = max(end, v.getLostTimetableEnd())
	}
	return end.Add(calendar.AcceptedSteps - calendar.Steps.Accepted)
}

// getStopProgress returns the stage of a change that started or ended a stop. One without sites is not in effect.
func (v *View) getStopProgress(result *fleet.Result) Progress {
	if result.Operation == fleet.OperationResume {
		return v.getFreeingProgress(result)
	}
	stop, hasSites, hasRunningSites := v.State.Stops.Find(result.Stop), false, false
	if stop == nil {
		return ProgressSuperseded
	}
	for site := range v.State.ListPossibleSites(stop.Scope) {
		cause := v.GetRunningCause(site)
		if cause == RunningUnacknowledged {
			return ProgressSaved
		}
		hasSites = hasSites || v.State.Ledger.Rows[site].IsBlocked && v.State.Ledger.Rows[site].State != escrow.Retired
		hasRunningSites = hasRunningSites || cause != ""
	}
	if hasRunningSites || !hasSites {
		return ProgressPending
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
