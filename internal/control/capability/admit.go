package capability

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/energyplan"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// maxTimelineLength bounds the future changes of target, and so the time of every computation.
const maxTimelineLength = 4_096

// requestedID is the ID of the claims of a schedule that has yet to be accepted.
const requestedID = math.MaxUint64

// Sale is a requested schedule, or the new remainder of the one with ID.
type Sale struct {
	ID fleet.ScheduleID
	// Scope is a scope index.
	Scope     int
	Intervals []fleet.ScheduleInterval

	// award is set if the request is for that award. Each power of Intervals then stands for the larger of its sides.
	award *fleet.Award
}

// addTo returns claims after the sale.
func (s Sale) addTo(claims position.Position) position.Position {
	if s.award != nil {
		return s.addAwardTo(claims)
	}
	schedule := fleet.Schedule{ID: cmp.Or(s.ID, requestedID), Scope: s.Scope}
	isReplaced := func(claim position.Claim) bool { return claim.IsSale() && claim.ID == uint64(s.ID) }
	return claims.Remove(isReplaced).Add(schedule.ListClaims(s.Intervals)...)
}

// AdmitSchedule decides whether the fleet can deliver request with its margin, and at no cost to an earlier claim.
// It does not set the verdict's Revision.
func (f *Fleet) AdmitSchedule(request Sale) (admission fleet.Admission) {
	f.includeScopes(request.Scope)
	// Orders can take the timeline past the limit, so only a request that lengthens it is refused.
	length := len(request.addTo(f.Position).ListIntervals())
	if length > maxTimelineLength && length > len(f.Position.ListIntervals()) {
		reason := fmt.Sprintf("the open schedules and orders would have %d distinct intervals, and the limit is %d",
			length, maxTimelineLength)
		admission.Refusal = &fleet.Refusal{Code: fleet.RefusedCapacity, Reason: reason}
		return admission
	}
	startWork := f.work
	if failure := f.findFailure(request, firm); failure != nil {
		admission.Refusal = f.explainFailure(request, failure, f.work-startWork)
		return admission
	}
	if admission.Refusal = f.checkNetworkCoverage(request); admission.Refusal != nil {
		return admission
	}
	if slices.ContainsFunc(f.cohorts, func(sum cohort) bool { return sum.Outlook != nil }) {
		variant := peakSafe
		variant.sparesDischarges = true
		if failure := f.findFailure(request, variant); failure != nil {
			warning := "delivery from " + failure.at.FormatRFC3339() + " on may raise the demand peaks of clients"
			admission.Warnings = append(admission.Warnings, warning)
		}
	}
	return admission
}

// checkNetworkCoverage refuses a request that harms an accepted claim beyond energyplan.CoverLimit, or for which the
// network must grow to reach one. findFailure accepts both, because its baseline has the same shortfall there.
func (f *Fleet) checkNetworkCoverage(request Sale) *fleet.Refusal {
	before := f.Position.GetPlanned().RemoveOptional()
	after, slotLimit := request.addTo(before), energyplan.GetNetworkSlotLimit(len(f.batteries))
	slotCount := len(f.listBoundaries([]position.Position{after})) - 1
	if slotCount <= slotLimit {
		return nil
	}
	solved := f.solveClaims(after, firm)
	missed, coveredCount := solved.sumMissedPromises(), solved.plan.NetworkSlotCount
	if missed == 0 && coveredCount <= slotLimit {
		return nil
	}
	baseline := f.solveClaims(before, firm)
	if missed <= addSearchTolerance(baseline.sumMissedPromises()) &&
		coveredCount <= max(slotLimit, baseline.plan.NetworkSlotCount) {
		return nil
	}
	reason := fmt.Sprintf("the energy plan would have %d time slots and optimizes only the first %d, so an accepted "+
		"trade would fall short; use fewer intervals, or submit the schedule later", slotCount, slotLimit)
	return &fleet.Refusal{Code: fleet.RefusedCapacity, Reason: reason}
}

// findFailure returns the first shortfall that request causes or worsens, or nil. An order can be cancelled and a
// signal can end, so the schedules must also fit without them.
func (f *Fleet) findFailure(request Sale, variant assumptions) *shortfall {
	if len(request.Intervals) == 0 {
		return nil
	}
	if failure := f.findUnreachableInterval(request); failure != nil {
		return failure
	}
	variant.coverage = max(variant.coverage, energyplan.CoverLimit)
	before := f.Position.GetPlanned()
	after := request.addTo(before)
	failures := []*shortfall{f.findNewShortfall(before, after, variant)}
	if f.hasRisingFloors(after) {
		adverse := variant
		adverse.defersRaises, adverse.isAdverse = true, true
		failures = append(
			failures,
			f.findNewShortfall(removePurchaseMargin(before), removePurchaseMargin(after), adverse),
			f.findRechargeBeyondBase(request, before, after, variant),
		)
	}
	if after.Has(position.KindCall) && after.HasSoldCharge() {
		// A call can end early, and dispatch may take it from other sites, so no purchase counts on the room that it makes.
		isCall := func(claim position.Claim) bool { return claim.Kind == position.KindCall }
		failures = append(failures, f.findNewShortfall(before.Remove(isCall), after.Remove(isCall), variant))
	}
	if isOpposed := after.SelectOpposedOuter(request.Scope); isOpposed != nil {
		failures = append(failures, f.findNewShortfall(before.Remove(isOpposed), after.Remove(isOpposed), variant))
	}
	if after.Has(position.KindOrder, position.KindSignal) || len(after.ListDisplacements()) > 0 {
		before, after = before.Remove(isOrderOrSignal), after.Remove(isOrderOrSignal)
		failures = append(failures, f.findNewShortfall(before, after, variant), findNewDisplacement(before, after))
	}
	failures = slices.DeleteFunc(failures, func(failure *shortfall) bool { return failure == nil })
	if len(failures) == 0 {
		return nil
	}
	return slices.MinFunc(failures, func(x, y *shortfall) int { return cmp.Compare(x.at, y.at) })
}

// findUnreachableInterval returns the first power of a new schedule as a shortfall, if no site of its scope can run.
// It may reduce the shortfall of opposite schedules, but settlement would credit none of it (G1).
func (f *Fleet) findUnreachableInterval(request Sale) *shortfall {
	hasPower := func(interval fleet.ScheduleInterval) bool { return interval.Power != 0 }
	index := slices.IndexFunc(request.Intervals, hasPower)
	canRun := func(sum cohort) bool { return !sum.OnlyRecharges && scopetree.Contains(request.Scope, sum.Region) }
	isInScope := func(scope int) bool { return scopetree.Contains(request.Scope, scope) }
	if request.ID != 0 || request.award != nil || index < 0 || slices.ContainsFunc(f.cohorts, canRun) ||
		slices.ContainsFunc(f.SilentScopes, isInScope) {
		return nil
	}
	return &shortfall{at: request.Intervals[index].Start, missing: request.Intervals[index].Power}
}

// hasRisingFloors reports whether a raise, the unplaced reserve or a site below its floor takes charge before claims end.
func (f *Fleet) hasRisingFloors(claims position.Position) bool {
	return claims.Has(position.KindRaise) || f.reserve.Pending > 0 || f.sumUncoveredShares(claims.Time) > 0 ||
		claims.Has(position.KindCall)
}

// removePurchaseMargin returns claims whose purchases have their true power under marginFactor. A rising floor would take
// only the true charge, and leave the margin of a purchase to a later sale.
func removePurchaseMargin(claims position.Position) position.Position {
	return claims.Edit(func(claim *position.Claim) {
		if claim.Power < 0 {
			claim.Power = scalePower(claim.Power, 1/marginFactor)
		}
	})
}

// findNewDisplacement returns the first displaced part of after as a shortfall, if after has more of them than before.
func findNewDisplacement(before, after position.Position) *shortfall {
	var increase units.WattHours
	for _, displacement := range before.ListDisplacements() {
		increase -= displacement.Energy
	}
	for _, displacement := range after.ListDisplacements() {
		increase += displacement.Energy
		if increase > 0 {
			return &shortfall{at: displacement.Start}
		}
	}
	return nil
}

// findNewShortfall returns the first shortfall of after that is larger than in before, or nil. A sale may join a target
// that falls short only if it moves that target toward what the sites can hold.
func (f *Fleet) findNewShortfall(before, after position.Position, variant assumptions) (found *shortfall) {
	boundaries := f.listBoundaries([]position.Position{before, after})
	newSlots := f.buildSlots(after, boundaries)
	var oldSlots []slot
	var baseline *solution
	getOldSlots := func() []slot {
		if oldSlots == nil {
			oldSlots = f.buildSlots(before, boundaries)
		}
		return oldSlots
	}
	getBaseline := func() *solution {
		if baseline == nil {
			baseline = f.solveSlots(getOldSlots(), variant, nil)
		}
		return baseline
	}
	solved := f.solveSlots(newSlots, variant, func(added shortfall) bool {
		hasNewSale := slices.ContainsFunc(newSlots[added.slot].claims, func(claim position.Claim) bool {
			return claim.ID == requestedID && claim.Scope == added.target.Region
		})
		isAsLarge := func(old shortfall) bool {
			change := added.target.Power - old.target.Power
			isNoFurther := change == 0 && !hasNewSale || change != 0 && (change > 0) != (old.missing > 0)
			return old.slot == added.slot && old.target.Region == added.target.Region &&
				(old.missing > 0) == (added.missing > 0) && isNoFurther &&
				float64(added.missing.Abs()-old.missing.Abs()) <= getTolerance(added.target.Power)
		}
		// A baseline without a network would excuse a shortfall that the network removes.
		hadTarget := variant.coverage != energyplan.CoverNone &&
			dispatch.FindTarget(getOldSlots()[added.slot].targets, added.target.Region) != nil
		if !hadTarget || !slices.ContainsFunc(getBaseline().shortfalls, isAsLarge) ||
			added.absorbsNewAward(&getOldSlots()[added.slot], &newSlots[added.slot]) {
			found = &added
		}
		return found != nil
	})
	if found == nil {
		return solved.findNewAwardShortfall(getBaseline)
	}
	return found
}

// explainFailure returns a refusal that names the first interval of request that does not fit, and what would.
// failureWork is what it took to find failure.
func (f *Fleet) explainFailure(request Sale, failure *shortfall, failureWork int) *fleet.Refusal {
	intervals, search := request.Intervals, fitSearch{Fleet: f, request: request, workLimit: f.work + maxSearchWork}
	index := findFailingInterval(intervals, failure.at, func(count int) bool {
		return search.canDeliver(intervals[:count])
	})
	failing := intervals[index]
	estimate := 1 - float64(failure.missing.Abs())/float64(max(failing.Power.Abs(), 1))
	intervalFraction := search.findFraction(estimate, intervals[:index], intervals[index:index+1])
	if search.workLimit = f.work; failureWork*minExactProbeCount < maxSearchWork {
		search.workLimit += maxSearchWork
	}
	scheduleFraction := search.findLaterFraction(search.findFraction(intervalFraction, nil, intervals), intervals)
	fit := &fleet.ScheduleFit{
		Interval: failing, Power: scalePower(failing.Power, intervalFraction),
		Percent: math.Floor(1000*scheduleFraction) / 10,
	}
	reason := fmt.Sprintf("interval %d, from %s to %s, ",
		index+1, failing.Start.FormatRFC3339(), failing.End.FormatRFC3339())
	noun := "schedule"
	switch {
	case request.award != nil:
		noun, reason = "award", reason+request.describeAwardFit(fit)
	case failing.Power == 0:
		reason += "holds the scope at rest, which does not fit"
	case failing.Power.Abs() < 10*units.Kilowatt || (failing.Power-fit.Power).Abs() < units.Kilowatt:
		reason += fmt.Sprintf("asks for %d W, and %d W would fit", failing.Power, fit.Power)
	default:
		reason += fmt.Sprintf("asks for %.3f MW, and %.3f MW would fit",
			failing.Power.MW(), (fit.Power / units.Kilowatt * units.Kilowatt).MW())
	}
	for _, claim := range f.Position.Claims {
		if claim.Kind == position.KindCall && claim.Start <= failure.at && failure.at < claim.End {
			reason += fmt.Sprintf(" beside standby call %d", claim.ID)
		}
		if claim.Kind == position.KindCapacity && claim.Start <= failure.at && failure.at < claim.End &&
			claim.Concerns(request.Scope) && (request.award == nil || claim.ID != uint64(request.award.ID)) {
			reason += fmt.Sprintf(" beside award %d", claim.ID)
		}
	}
	if failure.at >= failing.End {
		reason += ", because the rest is needed at " + failure.at.FormatRFC3339()
	}
	reason += fmt.Sprintf("; the whole %s would fit at %.1f%% of its power", noun, fit.Percent)
	if search.isLowerBound {
		reason += "; the search reached its work limit, so more may fit"
	}
	return &fleet.Refusal{Code: fleet.RefusedCapacity, Reason: reason, Fit: fit}
}

// findFailingInterval returns the index of an interval that does not fit although those before it do. It can end long
// before failedAt, if it takes the energy of a later claim.
func findFailingInterval(
	intervals []fleet.ScheduleInterval, failedAt fleet.UnixMilli, canDeliverFirst func(count int) bool,
) int {
	fittingCount, failingCount := 0, 1
	for failingCount < len(intervals) && intervals[failingCount].Start <= failedAt {
		failingCount++
	}
	// Later intervals change how the earlier ones are divided among the sites, so they can cause an earlier failure.
	if failingCount < len(intervals) && canDeliverFirst(failingCount) {
		fittingCount, failingCount = failingCount, len(intervals)
	}
	for count := failingCount - 1; count > fittingCount; count = (fittingCount + failingCount) / 2 {
		if canDeliverFirst(count) {
			fittingCount = count
		} else {
			failingCount = count
		}
	}
	return fittingCount
}

func scalePower(power units.Watts, fraction float64) units.Watts {
	return units.Watts(float64(power) * fraction)
}

func scaleIntervals(intervals []fleet.ScheduleInterval, fraction float64) []fleet.ScheduleInterval {
	scaled := slices.Clone(intervals)
	for index := range scaled {
		scaled[index].Power = scalePower(scaled[index].Power, fraction)
	}
	return scaled
}
