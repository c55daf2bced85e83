package round

import (
	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
)

// HoldingCause says why the center cannot lower the allowance at which a site counts.
type HoldingCause string

// Values of HoldingCause.
const (
	HoldingNoContact    HoldingCause = "no_contact"
	HoldingOldRelease   HoldingCause = "old_release"
	HoldingNotConfirmed HoldingCause = "not_confirmed"
	HoldingRetired      HoldingCause = "retired"
)

// GetHoldingCause returns "" for a site that takes part in the division of its limits.
func (v *View) GetHoldingCause(row *allowance.Row) HoldingCause {
	switch state := v.getLimitedSiteState(row); {
	case state == allowance.Retired:
		return HoldingRetired
	case state == allowance.Silent:
		return HoldingNoContact
	case state == allowance.Movable:
		return ""
	case !v.Records[row.Site].Status.HasAllowance:
		return HoldingOldRelease
	default:
		return HoldingNotConfirmed
	}
}

// LimitStatus says whether a limit holds.
type LimitStatus struct {
	allowance.Usage
	// Progress is ProgressEnforced without an excess, ProgressSaved if the sites in contact can end the excess, and
	// otherwise ProgressPending.
	Progress Progress
	// Deadline is the time at which the expiry of leases ends the excess of a pending limit, or zero if it does not.
	Deadline fleet.UnixMilli
}

// GetLimitStatus returns the status of the limit at index. counter must be one of v's state and time.
func (v *View) GetLimitStatus(counter *allowance.Counter, index int) LimitStatus {
	status := LimitStatus{Usage: counter.GetUsage(index), Progress: ProgressEnforced}
	if status.Excess == (allowance.Powers{}) {
		return status
	}
	projectExcess := func(editHeld func(*allowance.Row)) bool {
		return counter.ProjectUsage(index, func(row *allowance.Row) {
			if v.GetHoldingCause(row) == "" {
				*row = allowance.Row{}
			} else {
				editHeld(row)
			}
		}).Excess != allowance.Powers{}
	}
	if status.Progress = ProgressSaved; !projectExcess(func(*allowance.Row) {}) {
		return status
	}
	status.Progress = ProgressPending
	deadline := v.getCalendarTime()
	if !projectExcess(func(row *allowance.Row) {
		if state := v.State.Ledger.Rows[row.Site].State; state != escrow.Expired && !v.canTakeEnvelope(row.Site) {
			row.Expire()
			deadline = max(deadline, v.State.Sites[row.Site].AnchorTime.Add(lease.ExpiryWait+lease.RenewalInterval))
		}
	}) {
		status.Deadline = deadline
	}
	return status
}

// getLimitProgress returns the stage of a change that set or removed a limit.
func (v *View) getLimitProgress(result *fleet.Result) Progress {
	book := &v.State.Limits
	index, exists := book.FindLimit(result.Limit)
	switch isRemoval := result.Operation == fleet.OperationRemoveLimit; {
	case isRemoval && !exists:
		return ProgressEnforced
	case isRemoval || !exists || book.Limits[index].Version != result.Version:
		return ProgressSuperseded
	default:
		return v.GetLimitStatus(book.NewCounter(v.getCalendarTime()), index).Progress
	}
}
