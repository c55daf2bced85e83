package round

import (
	"iter"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
	"zephra.example/zephra/internal/protocol/wire"
)

// HoldingCause says why the center cannot lower the allowance at which a site counts.
type HoldingCause string

// Values of HoldingCause.
const (
	HoldingNoContact    HoldingCause = "no_contact"
	HoldingOldRelease   HoldingCause = "old_release"
	HoldingNotConfirmed HoldingCause = "not_confirmed"
	HoldingRetired      HoldingCause = "retired"
	HoldingArriving     HoldingCause = "arriving"
	HoldingLost         HoldingCause = "lost"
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
	// otherwise ProgressPending. It is ProgressPending while a lost site may be in the scope.
	Progress Progress
	// Deadline is the time at which the expiry of leases ends the excess of a pending limit, or zero if it does not.
	Deadline fleet.UnixMilli
}

// GetLimitStatus returns the status of the limit at index. counter must be one of v's state and time.
func (v *View) GetLimitStatus(counter *allowance.Counter, index int) LimitStatus {
	status := LimitStatus{Usage: counter.GetUsage(index), Progress: ProgressEnforced}
	if len(v.listLostSites(index)) > 0 {
		status.Progress = ProgressPending
		return status
	}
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

// listLostSites returns the sites that may be under the limit at index, and whose power is unknown.
func (v *View) listLostSites(index int) []units.SiteIndex {
	return slices.DeleteFunc(v.State.ListLostSites(), func(site units.SiteIndex) bool {
		return v.State.GetPresence(site, v.State.Limits.Limits[index].Scope) == fleet.PresenceNone
	})
}

// getLimitProgress returns the stage of a change that set or removed a limit.
func (v *View) getLimitProgress(result *fleet.Result) Progress {
	book := &v.State.Limits
	index, exists := book.FindLimit(result.Limit)
	switch isRemoval := result.Operation == fleet.OperationRemoveLimit; {
	case isRemoval && !exists:
		return v.getFreeingProgress(result)
	case isRemoval || !exists || book.Limits[index].Version != result.Version:
		return ProgressSuperseded
	default:
		return v.GetLimitStatus(book.NewCounter(v.getCalendarTime()), index).Progress
	}
}

// HeldSite is a site whose allowance the center cannot move.
type HeldSite struct {
	Site  units.SiteIndex
	Cause HoldingCause
	// Counted is the most that the site may use now, and Fallback after its lease. HoldingLost has neither.
	Counted, Fallback allowance.Powers
}

// ListHeldSites returns the held sites that the limit at index counts. It omits a retired one that counts at no power.
func (v *View) ListHeldSites(counter *allowance.Counter, index int) iter.Seq[HeldSite] {
	return func(visit func(HeldSite) bool) {
		for _, position := range v.State.Limits.ListCountedPositions(index) {
			row := &v.State.Limits.Rows[position]
			held := HeldSite{Site: row.Site, Cause: v.GetHoldingCause(row)}
			if held.Cause == "" || v.State.Sites[row.Site].IsLost {
				continue
			}
			held.Counted, held.Fallback = counter.GetCounted(position)
			if (held.Cause != HoldingRetired || held.Counted != allowance.Powers{}) && !visit(held) {
				return
			}
		}
		for _, site := range v.State.Limits.ListArrivingSites(index) {
			held := HeldSite{Site: site, Cause: HoldingArriving}
			held.Counted, held.Fallback = counter.GetArrivingPowers(site, v.State.Sites[site].RatedPower)
			if !visit(held) {
				return
			}
		}
		for _, site := range v.listLostSites(index) {
			if !visit(HeldSite{Site: site, Cause: HoldingLost}) {
				return
			}
		}
	}
}

// MeasureLimitedPower returns the summed power of the sites in contact under the limit at index.
func (v *View) MeasureLimitedPower(index int) (power units.Watts) {
	for _, position := range v.State.Limits.ListPositions(index) {
		if record := &v.Records[v.State.Limits.Rows[position].Site]; record.IsReachable(v.Now) {
			power += record.Status.Power
		}
	}
	return power
}

// CountUnmeasuredSites returns the number of sites that may run under the limit at index, and have no present
// measurement. lastContact is the oldest of theirs, or zero if one has had none.
func (v *View) CountUnmeasuredSites(index int) (siteCount int, lastContact time.Time) {
	book, oldest := &v.State.Limits, v.Now
	siteCount = len(v.listLostSites(index))
	areKnown := siteCount == 0
	for _, position := range book.ListPositions(index) {
		site := book.Rows[position].Site
		record := &v.Records[site]
		isMeasured := record.IsReachable(v.Now) &&
			record.Status.Faults&(wire.FaultUnreachable|wire.FaultPowerUnknown) == 0
		if !isMeasured && v.State.MayHavePower(site) && !v.State.Sites[site].IsLost {
			siteCount, oldest, areKnown = siteCount+1, min(oldest, record.ContactAt), areKnown && record.IsKnown()
		}
	}
	if siteCount > 0 && areKnown {
		lastContact = v.Time.Add(oldest.Sub(v.Now)).Truncate(time.Millisecond).UTC()
	}
	return siteCount, lastContact
}

// MeasureLimitExcess returns the amount by which MeasureLimitedPower, or an import that it bounds, exceeds the limit at
// index, unless that counts as rest for the limit's sites.
func (v *View) MeasureLimitExcess(index int) allowance.Powers {
	book := &v.State.Limits
	excess := allowance.ConvertRange(lease.PowerRange{}.Extend(v.MeasureLimitedPower(index))).
		Subtract(book.Limits[index].GetPower(v.getCalendarTime()))
	if bound := &v.State.Economics.ImportBound; bound.LimitName == book.Limits[index].Name {
		importLimit := book.Limits[index].GetPower(v.getCalendarTime())[allowance.Charge]
		excess[allowance.Charge] = max(excess[allowance.Charge], v.measureImport(bound.Site)-importLimit)
	}
	if lease.IsAtRest(max(excess[allowance.Discharge], excess[allowance.Charge]), book.GetRatedPower(index)) {
		return allowance.Powers{}
	}
	return excess
}

// measureImport returns the metered import of a site, or zero without a present reading of its meter.
func (v *View) measureImport(site units.SiteIndex) units.Watts {
	record := &v.Records[site]
	if !record.IsReachable(v.Now) || record.Status.Flags&(wire.FlagLoadUnknown|wire.FlagIslanded) != 0 {
		return 0
	}
	return max(record.Status.Load-record.Status.Power, 0)
}

// IsRechargeLimited reports whether a site in contact is below its floor, and its allowance bounds its recharge.
func (v *View) IsRechargeLimited(index units.SiteIndex) bool {
	row, status, rated := v.State.Limits.FindRow(index), &v.Records[index].Status, v.State.Sites[index].RatedPower
	if row == nil || status.RestLevel-status.Charge <= v.getRestMargin(index) {
		return false
	}
	allowed := row.Current.GetUsable(v.getCalendarTime())[allowance.Charge]
	return allowed < -v.getMeteredRange(index).Min &&
		(allowed <= -status.Power || lease.IsAtRest(allowed+status.Power, rated))
}
