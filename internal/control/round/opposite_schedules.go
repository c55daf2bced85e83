package round

import (
	"slices"

	"zephra.example/zephra/internal/control/allowance"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/lease"
	"zephra.example/zephra/internal/protocol/units"
)

func getMaxMagnitude(powers lease.PowerRange) units.Watts { return max(powers.Max, -powers.Min) }

// computeMaxScheduled returns the position.PhysicalReach.MaxScheduled of scope, whose schedules in claims have the sums
// scheduled and exceed reach. Admission has accepted them by their sum, so they lose only what the limits and the stops
// have taken since the newest of them was saved.
func (l *leader) computeMaxScheduled(
	scope int, scheduled lease.PowerRange, reach units.Watts, claims []position.Claim, command *fleet.Command,
) units.Watts {
	var admittedAt fleet.UnixMilli
	for index := range claims {
		if claim := &claims[index]; claim.Kind == position.KindSchedule && claim.Scope == scope {
			schedule := l.State.Schedules.Find(fleet.ScheduleID(claim.ID))
			if schedule == nil { // This round saves it.
				return 0
			}
			admittedAt = max(admittedAt, schedule.SavedAt)
		}
	}
	path, rated := l.State.GetScopePath(scope), l.dispatch.sumRatedPower(scope)
	admitted := allowance.Powers{rated, rated}
	present, hasInnerLimit := admitted, false
	for index := range l.State.Limits.Limits {
		switch limit := &l.State.Limits.Limits[index]; {
		case !limit.Scope.ContainsPath(path):
			hasInnerLimit = hasInnerLimit || limit.GetLoweredAt() > admittedAt
		case limit.GetLoweredAt() <= admittedAt:
			admitted = admitted.Min(limit.GetPower(command.Time))
		default:
			present = present.Min(limit.GetPower(command.Time))
		}
	}
	isLaterLimit := func(limit blockingLimit) bool {
		return limit.savedAt > admittedAt && !limit.scope.ContainsPath(path) &&
			scopetree.Contains(scope, limit.siteScope)
	}
	isLaterStop := func(stop fleet.Stop) bool { return stop.SavedAt > admittedAt && l.State.Overlaps(stop.Scope, path) }
	if present.Min(admitted) == admitted && !slices.ContainsFunc(l.State.Stops.Open, isLaterStop) &&
		(!hasInnerLimit || !slices.ContainsFunc(l.listBlockingLimits(command), isLaterLimit)) {
		return 0
	}
	return reach + max(getMaxMagnitude(scheduled)-getMaxMagnitude(admitted.GetRange()), 0)
}

// computeUncreditedPower returns the magnitude of claim, if it is a served schedule, that settlement does not credit even
// while an opposite trade keeps its scope on target. scheduled holds the sums of that scope's schedules.
func computeUncreditedPower(active []position.Claim, claim *position.Claim, scheduled lease.PowerRange) units.Watts {
	physical := claim.Reach.Physical
	switch {
	case !physical.IsBounded || !claim.IsSale() || claim.Power == 0 || position.FindDisplacer(active, claim) != nil:
		return 0
	case physical.PowerRange == lease.PowerRange{}:
		return claim.Power.Abs()
	}
	uncanceled := physical.ComputeUncanceled(scheduled)
	if uncanceled == 0 {
		return 0
	}
	return units.Watts(float64(uncanceled) * float64(claim.Power) / float64(*getLimit(&scheduled, claim.Power)))
}
