package capability

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"zephra.example/zephra/internal/control/dispatch"
	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/protocol/units"
)

// maxTimelineLength bounds the future changes of target, and so the time of every computation.
const maxTimelineLength = 4_096

// AdmitSchedule decides whether the fleet can deliver request with its margin, and at no cost to an earlier claim.
func (f *Fleet) AdmitSchedule(request fleet.ScheduleRequest) fleet.Admission {
	admission := fleet.Admission{Revision: f.Claims.GetSchedules().Revision}
	claims, refusal := f.Claims.AddSchedule(request)
	if refusal != nil {
		admission.Refusal = refusal
		return admission
	}
	if length := len(claims.ListIntervals()); length > maxTimelineLength {
		reason := fmt.Sprintf("the open schedules and orders would have %d distinct intervals, and the limit is %d",
			length, maxTimelineLength)
		admission.Refusal = &fleet.Refusal{Code: fleet.RefusedCapacity, Reason: reason}
		return admission
	}
	if failure := f.findFailure(request, firm); failure != nil {
		admission.Refusal = f.explainFailure(request, failure)
		return admission
	}
	if slices.ContainsFunc(f.Sites, func(site Site) bool { return site.Outlook != nil }) {
		if failure := f.findFailure(request, peakSafe); failure != nil {
			warning := "delivery from " + failure.at.FormatRFC3339() + " on may raise the demand peaks of clients"
			admission.Warnings = append(admission.Warnings, warning)
		}
	}
	return admission
}

// findFailure returns the first shortfall that request causes or worsens, or nil. An order hides the schedules of its
// scope and can be cancelled, so they must also fit without any order.
func (f *Fleet) findFailure(request fleet.ScheduleRequest, variant assumptions) *shortfall {
	if len(request.Intervals) == 0 {
		return nil
	}
	claims, _ := f.Claims.AddSchedule(request) // A request that has ended changes no claim.
	var failure *shortfall
	if hasHiddenSchedule(claims) {
		failure = f.findNewShortfall(f.Claims.ReplaceOrders(nil), claims.ReplaceOrders(nil), variant)
	}
	if other := f.findNewShortfall(f.Claims, claims, variant); failure == nil || other != nil && other.at < failure.at {
		return other
	}
	return failure
}

func hasHiddenSchedule(claims fleet.Claims) bool {
	for _, order := range claims.ListOrders() {
		for _, schedule := range claims.GetSchedules().Open {
			remaining := schedule.ListRemaining(max(order.Start, claims.Time))
			if order.Scope == schedule.Scope && len(remaining) > 0 && remaining[0].Start < order.GetEnd() {
				return true
			}
		}
	}
	return false
}

// findNewShortfall returns the first shortfall of after that is larger than in before, or nil.
func (f *Fleet) findNewShortfall(before, after fleet.Claims, variant assumptions) (found *shortfall) {
	oldTimeline, newTimeline := before.ListIntervals(), after.ListIntervals()
	boundaries := listBoundaries([][]fleet.TargetInterval{oldTimeline, newTimeline})
	var baseline *solution
	f.solveSlots(buildSlots(newTimeline, boundaries, after.CountRegions()), variant, func(added shortfall) bool {
		isAsLarge := func(old shortfall) bool {
			return old.slot == added.slot && old.target.Region == added.target.Region &&
				(old.missing > 0) == (added.missing > 0) &&
				float64(added.missing.Abs()-old.missing.Abs()) <= getTolerance(added.target.Power)
		}
		hadTarget := dispatch.FindTarget(findTargets(oldTimeline, boundaries[added.slot]), added.target.Region) != nil
		if hadTarget && baseline == nil {
			baseline = f.solveBaseline(buildSlots(oldTimeline, boundaries, before.CountRegions()), variant)
		}
		if !hadTarget || !slices.ContainsFunc(baseline.shortfalls, isAsLarge) {
			found = &added
		}
		return found != nil
	})
	return found
}

// solveBaseline is solveSlots with checkpoints of its own, because a search alternates between the two.
func (f *Fleet) solveBaseline(slots []slot, variant assumptions) *solution {
	candidate := f.newest
	f.newest = cmp.Or(f.newestBaseline, candidate)
	f.newestBaseline = f.solveSlots(slots, variant, nil)
	f.newest = candidate
	return f.newestBaseline
}

// explainFailure returns a refusal that names the first interval of request that does not fit, and what would.
func (f *Fleet) explainFailure(request fleet.ScheduleRequest, failure *shortfall) *fleet.Refusal {
	intervals := request.Intervals
	canDeliver := func(sites *Fleet, candidate []fleet.ScheduleInterval) bool {
		request.Intervals = candidate
		return sites.findFailure(request, firm) == nil
	}
	index := findFailingInterval(intervals, failure.at, func(count int) bool {
		return canDeliver(f, intervals[:count])
	})
	failing := intervals[index]
	estimate := 1 - float64(failure.missing.Abs())/float64(max(failing.Power.Abs(), 1))
	intervalFraction := f.searchFraction(estimate, func(sites *Fleet, fraction float64) bool {
		return canDeliver(sites, slices.Concat(intervals[:index], scaleIntervals(intervals[index:index+1], fraction)))
	})
	scheduleFraction := f.searchFraction(intervalFraction, func(sites *Fleet, fraction float64) bool {
		return canDeliver(sites, scaleIntervals(intervals, fraction))
	})
	fit := &fleet.ScheduleFit{
		Interval: failing, Power: scalePower(failing.Power, intervalFraction),
		Percent: math.Floor(1000*scheduleFraction) / 10,
	}
	reason := fmt.Sprintf("interval %d, from %s to %s, asks for %.3f MW, and %.3f MW would fit",
		index+1, failing.Start.FormatRFC3339(), failing.End.FormatRFC3339(), failing.Power.MW(),
		(fit.Power / units.Kilowatt * units.Kilowatt).MW())
	if failure.at >= failing.End {
		reason += ", because the rest is needed at " + failure.at.FormatRFC3339()
	}
	reason += fmt.Sprintf("; the whole schedule would fit at %.1f%% of its power", fit.Percent)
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
