package round

import (
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// Progress is the stage of a saved change.
type Progress string

// Values of Progress.
const (
	// ProgressSaved means that a site that the change concerns has yet to apply it.
	ProgressSaved Progress = "saved"
	// ProgressPending means that batteries must still charge, or shares must still move (E7).
	ProgressPending Progress = "pending"
	// ProgressEnforced means that the change is in effect.
	ProgressEnforced Progress = "enforced"
	// ProgressPartlySuperseded means that later changes overwrote some of its values, and the others are in effect.
	ProgressPartlySuperseded Progress = "partly_superseded"
	// ProgressSuperseded means that later changes overwrote all of its values, or replaced its order.
	ProgressSuperseded Progress = "superseded"
	// ProgressCancelled and ProgressCompleted are the other ends of a placed order.
	ProgressCancelled Progress = "cancelled"
	ProgressCompleted Progress = "completed"
)

// progressByOrderState holds the stage of a change whose order is not active.
var progressByOrderState = map[fleet.OrderState]Progress{
	fleet.OrderScheduled: ProgressSaved, fleet.OrderReplaced: ProgressSuperseded,
	fleet.OrderCancelled: ProgressCancelled, fleet.OrderCompleted: ProgressCompleted,
}

// GetSiteProgress returns the stage, at one site, of the floors saved at version.
func (v *View) GetSiteProgress(site units.SiteIndex, version lease.Version) Progress {
	row := &v.State.Ledger.Rows[site]
	switch {
	case v.Records[site].Status.Version.Before(version) && row.Acknowledged.Version.Before(version):
		return ProgressSaved
	case row.HasPendingBase() || row.Acknowledged.Held < row.GetBase() || v.Records[site].Status.KeepsFloors:
		return ProgressPending
	default:
		return ProgressEnforced
	}
}

// hasAppliedInEpoch reports whether the newest status of a site has an envelope from version on, of the present recovery
// epoch.
func (v *View) hasAppliedInEpoch(site units.SiteIndex, version lease.Version) bool {
	applied := v.Records[site].Status.Version
	return !applied.Before(version) && applied.Epoch == v.State.Version.Epoch
}

// awaitsEnvelope reports whether a site may still keep to a stop or an allowance that ended at version.
func (v *View) awaitsEnvelope(site units.SiteIndex, version lease.Version) bool {
	newestChange := lease.Version{Epoch: v.State.Version.Epoch, Index: v.State.Sites[site].ChangeIndex}
	return v.State.MayHavePower(site) && v.State.Ledger.Rows[site].State != escrow.Retired &&
		v.GetSiteProgress(site, version) == ProgressSaved &&
		(!v.canTakeEnvelope(site) || !v.hasAppliedInEpoch(site, newestChange))
}

// getFreeingProgress returns the stage of a change that ended a stop or a limit. It concerns no site with another stop.
func (v *View) getFreeingProgress(result *fleet.Result) Progress {
	for site := range v.State.ListFreedSites(result) {
		if v.State.Sites[site].GetStopKind() == lease.StopNone && v.awaitsEnvelope(site, result.Version) {
			return ProgressSaved
		}
	}
	return ProgressEnforced
}

// GetProgress returns the stage of a saved change.
func (v *View) GetProgress(result *fleet.Result) Progress {
	if result.Order != 0 {
		return v.getOrderProgress(result)
	}
	if result.Call != 0 {
		return v.awaitOfflineParts(result, v.getCallProgress(result))
	}
	if result.Stop != 0 {
		return v.getStopProgress(result)
	}
	if result.Limit != "" {
		return v.getLimitProgress(result)
	}
	if result.Raise != 0 {
		return v.getRaiseProgress(result)
	}
	if result.Award != 0 {
		return v.getAwardProgress(result)
	}
	if result.Schedule != 0 {
		return v.awaitOfflineParts(result, v.getScheduleProgress(result))
	}
	if result.Operation == fleet.OperationStartSignal { // GetSignalProgress applies to the newest value.
		return ProgressSuperseded
	}
	overwrite := v.State.Results.FindOverwrite(result)
	switch progress := v.getValueProgress(result, &overwrite); {
	case overwrite.OverwrittenCount > 0 && overwrite.OverwrittenCount == overwrite.ValueCount:
		return ProgressSuperseded
	case overwrite.OverwrittenCount > 0 && progress == ProgressEnforced:
		return ProgressPartlySuperseded
	default:
		return progress
	}
}

// getValueProgress returns the least advanced stage among the values of a change. An overwritten one is not pending.
func (v *View) getValueProgress(result *fleet.Result, overwrite *fleet.Overwrite) Progress {
	ledger := &v.State.Ledger
	var isPending bool
	switch result.Operation {
	case fleet.OperationSetSettings:
		isPending = ledger.ActiveCommitment < ledger.Policy.Commitment ||
			ledger.ActiveAccounting != ledger.Policy.Accounting ||
			v.State.Standby.CallDuration != 0 && v.State.Standby.HasPendingCallDuration()
	case fleet.OperationSetService:
		if result.Refusal != nil {
			break
		}
		service := v.GetService(result.Sites[0])
		if service == escrow.InService && v.awaitsEnvelope(result.Sites[0], result.Version) {
			return ProgressSaved
		}
		isPending = service == escrow.Draining
	case fleet.OperationRebalance:
		isPending = v.State.Rebalance.Running && !v.State.Rebalance.IsResumed
	case fleet.OperationSetGroups:
		isPending = slices.ContainsFunc(result.Sites, func(site units.SiteIndex) bool {
			return v.State.Sites[site].IsChangingGroup() && !overwrite.CoversItem(uint32(site))
		})
	default:
		isPending = result.Operation == fleet.OperationEditSite && len(result.Sites) > 0 &&
			v.State.Sites[result.Sites[0]].IsChangingGroup()
		for _, site := range result.Sites {
			progress := v.GetSiteProgress(site, result.Version)
			if progress == ProgressSaved {
				return ProgressSaved
			}
			isPending = isPending || progress == ProgressPending && !overwrite.CoversItem(uint32(site))
		}
	}
	if isPending {
		return ProgressPending
	}
	return ProgressEnforced
}

// getOrderProgress returns the stage of a change that placed or cancelled an order. The reachable sites make up for
// the others, so it is enforced once they have it, provided that some site of its scope has confirmed it.
func (v *View) getOrderProgress(result *fleet.Result) Progress {
	order, isCancellation := v.State.Orders.Find(result.Order), result.Operation == fleet.OperationCancelOrder
	switch {
	case order == nil && isCancellation:
		return ProgressEnforced
	case order == nil: // The book drops an order only after thousands of later ones have ended.
		return ProgressSuperseded
	case order.State != fleet.OrderActive && !isCancellation:
		return progressByOrderState[order.GetReportedState()]
	}
	return v.getTargetProgress(order.Scope, result.Version, isCancellation)
}

// getTargetProgress returns the stage of a target of scope that was saved, or cancelled, at version.
func (v *View) getTargetProgress(scope int, version lease.Version, isCancellation bool) Progress {
	isConfirmed, hasLease := false, false
	for index := range v.State.ListScopeSites(scope) {
		if int(index) >= len(v.Records) {
			break
		}
		record := &v.Records[index]
		hasApplied := !record.Status.Version.Before(version)
		hasNewEnvelope := v.State.Sites[index].HasChangedSince(version)
		if hasNewEnvelope && !hasApplied && record.IsReachable(v.Now) && !record.Disconnected {
			return ProgressSaved
		}
		isConfirmed = isConfirmed || hasApplied && (isCancellation || record.IsReachable(v.Now))
		hasLease = hasLease || record.HasLease(v.Now)
	}
	// A site without a lease follows no order, so a cancellation need not reach it.
	if isConfirmed || isCancellation && !hasLease {
		return ProgressEnforced
	}
	return ProgressSaved
}

// getCallProgress returns the stage of a change that placed or ended a standby call.
func (v *View) getCallProgress(result *fleet.Result) Progress {
	switch call := v.State.Calls.Find(result.Call); {
	case result.Operation == fleet.OperationEndCall:
		return v.getTargetProgress(dispatch.FleetRegion, result.Version, true)
	case call == nil || call.State == fleet.CallCompleted:
		return ProgressCompleted
	case call.State == fleet.CallScheduled:
		return ProgressSaved
	case call.State != fleet.CallActive:
		return ProgressCancelled
	case !call.HasSpent:
		return ProgressPending
	default:
		return v.getTargetProgress(dispatch.FleetRegion, result.Version, false)
	}
}

// GetSignalProgress returns the stage of a signal's newest value.
func (v *View) GetSignalProgress(signal *fleet.Signal) Progress {
	if signal.IsExpired || !v.Time.Before(signal.GetExpiry().Time()) {
		return ProgressCompleted
	}
	return v.getTargetProgress(signal.Scope, signal.Version, false)
}

// getScheduleProgress returns the stage of a change of a schedule. One that has yet to start is in effect once it is
// saved, because its energy is then escrowed.
func (v *View) getScheduleProgress(result *fleet.Result) Progress {
	switch schedule := v.State.Schedules.Find(result.Schedule); {
	case schedule == nil:
		return ProgressCompleted
	case schedule.Version != result.Version && schedule.IsWithdrawn:
		return ProgressCancelled
	case schedule.Version != result.Version:
		return ProgressSuperseded
	case !schedule.IsWithdrawn && !v.State.Schedules.IsOpen(schedule.ID):
		return ProgressCompleted
	case len(schedule.Intervals) == 0 || schedule.Intervals[0].Start.Time().After(v.Time):
		return ProgressEnforced
	default:
		return v.getTargetProgress(schedule.Scope, result.Version, schedule.IsWithdrawn)
	}
}
