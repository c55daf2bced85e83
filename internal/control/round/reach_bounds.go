package round

import (
	"slices"
	"time"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/escrow"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

// minReachBoundAge is the time before which a saved bound is not replaced, so that their number stays small.
const minReachBoundAge = 500 * time.Millisecond

// planReachBounds ends a dispatch round. It saves the reach of each scope that cannot deliver its target beside a
// claim around it, or a trade that its other trades may cancel, so that no reader takes that shortfall for
// carried power (G1). filter may be nil.
func (l *leader) planReachBounds(filter *claimFilter, command *fleet.Command) {
	bounds, served := &l.State.ReachBounds, l.dispatch.intervals[0].Targets
	if !l.State.SavesReachBounds() || len(bounds.Open)+len(served) == 0 && filter == nil {
		return
	}
	claims, targets := l.State.ListActiveClaims(command.Time), served
	if filter != nil {
		claims, targets = filter.saved, position.ComputeTargets(filter.saved)
	}
	for _, open := range bounds.Open {
		if dispatch.FindTarget(targets, open.Scope) == nil {
			command.ReachUpdates = append(command.ReachUpdates, fleet.ReachUpdate{Scope: open.Scope})
		}
	}
	lowerPowersByScope := position.ListLowerLayerPowers(claims)
	scheduleSums := position.SumSchedulePowers(claims)
	reaches := l.newTargetReaches(targets, claims)
	for index := range targets {
		target := &targets[index]
		open, mayCarry := bounds.FindOpen(target.Region), reaches.affectsOuterClaim(index)
		lowerPowers := lowerPowersByScope[target.Region]
		scheduled := scheduleSums[target.Region]
		canceled := min(scheduled.Max, -scheduled.Min)
		if open == nil && !mayCarry && len(lowerPowers) == 0 && canceled == 0 ||
			open != nil && (command.Time-open.Start).GetOffset().Abs() < minReachBoundAge {
			continue
		}
		reach := reaches.getReach(index)
		tolerance := units.Watts(dispatch.ComputeTolerance(target.Power, l.dispatch.sumRatedPower(target.Region)))
		saved := bounds.GetReach(target.Region)
		var physical position.PhysicalReach
		if len(lowerPowers) > 0 || canceled > 0 {
			physical.PowerRange = l.computePhysicalReach(target.Region, command)
		}
		if maxPower := getMaxMagnitude(physical.PowerRange); canceled > 0 && maxPower <= tolerance {
			physical.PowerRange, lowerPowers = lease.PowerRange{}, append(lowerPowers, canceled, -canceled)
		} else if canceled > 0 && getMaxMagnitude(scheduled) > maxPower+tolerance {
			physical.MaxScheduled = l.computeMaxScheduled(target.Region, scheduled, maxPower, claims, command)
		}
		physical.IsBounded = physical.MaxScheduled != 0 ||
			slices.ContainsFunc(lowerPowers, func(power units.Watts) bool {
				return (power - physical.Clamp(power)).Abs() > tolerance
			})
		if !physical.IsBounded {
			physical = position.PhysicalReach{}
		}
		isPhysicalSaved := saved.Physical.IsBounded == physical.IsBounded &&
			(saved.Physical.ComputeUncanceled(scheduled)-physical.ComputeUncanceled(scheduled)).Abs() <= tolerance &&
			!slices.ContainsFunc(lowerPowers, func(power units.Watts) bool {
				return (saved.Physical.LimitPower(power) - physical.LimitPower(power)).Abs() > tolerance
			})
		if isPhysicalSaved && (open == nil && !mayCarry ||
			(saved.LimitPower(reach.due)-reach.getBase()).Abs() <= tolerance) {
			continue
		}
		update := fleet.ReachUpdate{Scope: target.Region}
		if physical.IsBounded || mayCarry && (reach.due-reach.getBase()).Abs() > tolerance {
			update.Reach = position.Reach{PowerRange: reach.PowerRange, IsBounded: true, Physical: physical}
		}
		command.ReachUpdates = append(command.ReachUpdates, update)
	}
}

// computePhysicalReach returns what the sites of scope could deliver. A silent site counts with its SilentHeadroom. The
// limits replace the allowances, which follow only the net target.
func (l *leader) computePhysicalReach(scope int, command *fleet.Command) (reach lease.PowerRange) {
	for _, zone := range l.dispatch.zones {
		if scopetree.Contains(scope, zone.scope) {
			reach = reach.Add(zone.reach).Add(zone.silentHeadroom).Add(zone.allowanceHeadroom)
		}
	}
	path, outer, hasOtherLimit := l.State.GetScopePath(scope), allowance.UnlimitedPowers, false
	for index := range l.State.Limits.Limits {
		if limit := &l.State.Limits.Limits[index]; limit.Scope.ContainsPath(path) {
			outer = outer.Min(limit.GetPower(command.Time))
		} else {
			hasOtherLimit = true
		}
	}
	if hasOtherLimit {
		for _, limit := range l.listBlockingLimits(command) {
			if !limit.scope.ContainsPath(path) && scopetree.Contains(scope, limit.siteScope) {
				blocked := limit.blocked.GetRange()
				reach.Min, reach.Max = min(reach.Min-blocked.Min, 0), max(reach.Max-blocked.Max, 0)
			}
		}
	}
	return outer.GetRange().ClampRange(reach).Extend(0)
}

// computeSilentHeadroom returns the dispatch.Site.SilentHeadroom of an unresponsive site with the given stated power.
// After its lease, a site carries only a part of an offline schedule of the fleet.
func (l *leader) computeSilentHeadroom(view *View, index units.SiteIndex, power units.Watts) lease.PowerRange {
	row, record, rated := &l.State.Ledger.Rows[index], &view.Records[index], l.State.Sites[index].RatedPower
	hasLease := record.HasLease(view.Now) || !record.IsKnown() && row.State == escrow.Leased && power != 0
	carriesOffline := l.dispatch.policy.hasOfflineFleetSchedule && view.getLatestOfflineEnd(index) != 0
	isStopped := row.State == escrow.Retired || row.Service == escrow.OutOfService || row.IsBlocked
	if isStopped || !hasLease && !carriesOffline {
		return lease.PowerRange{}
	}
	site := dispatch.Site{Available: lease.PowerRange{Min: -rated, Max: rated}}
	if record.IsKnown() {
		site.Available = site.Available.ClampRange(record.Status.Available)
	}
	l.restrictLimitedSite(index, &site)
	return lease.PowerRange{Min: min(site.Available.Min-power, 0), Max: max(site.Available.Max-power, 0)}
}
