package capability

import (
	"fmt"
	"slices"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/control/scopetree"
	"zephra.example/zephra/internal/protocol/units"
)

// AdmitAward decides whether the fleet can hold the rest of award with its margin, and at no cost to an earlier claim.
// An accepted verdict has the bases that start too soon to be stated later. It does not set the verdict's Revision.
func (f *Fleet) AdmitAward(award *fleet.Award) fleet.Admission {
	request := Sale{Scope: award.Scope, award: award}
	for _, interval := range award.ListRemaining(f.Position.Time) {
		request.Intervals = append(request.Intervals,
			fleet.ScheduleInterval{Start: interval.Start, End: interval.End, Power: max(interval.Up, interval.Down)})
	}
	admission := f.AdmitSchedule(request)
	if admission.Refusal == nil {
		claims := request.addTo(f.Position).GetPlanned()
		bases := f.solveSafely(claims).listBases()
		admission.Bases, admission.StatedUntil = bases.ByAward[award.ID], GetBaseEnd(f.Position.Time)
	}
	return admission
}

// absorbsNewAward reports whether the sites of f's target cannot even rest, in the scope of an award that only the slot
// after has. No curtailment removes that power, so it would absorb the award's values in both directions.
func (f *shortfall) absorbsNewAward(before, after *slot) bool {
	forced := f.missing - units.LimitAmount(f.missing, f.target.Power)
	if f.target.Optional != 0 || float64(forced.Abs()) <= getTolerance(f.target.Power) {
		return false
	}
	return slices.ContainsFunc(after.claims, func(claim position.Claim) bool {
		isSame := func(old position.Claim) bool { return old.Kind == claim.Kind && old.ID == claim.ID }
		return claim.Kind == position.KindCapacity && scopetree.Contains(claim.Scope, f.target.Region) &&
			!slices.ContainsFunc(before.claims, isSame)
	})
}

// scaleAward returns the interval of s.award that starts with interval, scaled so that its larger side has that power.
func (s Sale) scaleAward(interval fleet.ScheduleInterval) fleet.AwardInterval {
	scaled := s.award.ListRemaining(interval.Start)[0]
	fraction := float64(interval.Power) / float64(max(scaled.Up, scaled.Down, 1))
	scaled.Up, scaled.Down = scalePower(scaled.Up, fraction), scalePower(scaled.Down, fraction)
	return scaled
}

// addAwardTo is addTo for an award. A base that is stated stays, as far as the award still holds that time.
func (s Sale) addAwardTo(claims position.Position) position.Position {
	var intervals []fleet.AwardInterval
	for _, interval := range s.Intervals {
		intervals = append(intervals, s.scaleAward(interval))
	}
	added := s.award.ListCapacityClaims(intervals)
	for _, base := range claims.Claims {
		if base.Kind == position.KindAward && base.ID == uint64(s.award.ID) {
			for _, held := range fleet.ClipAwardIntervals(intervals, base.Start, base.End) {
				base.Start, base.End = held.Start, held.End
				added = append(added, base)
			}
		}
	}
	isReplaced := func(claim position.Claim) bool { return claim.BelongsToAward(uint64(s.award.ID)) }
	return claims.Remove(isReplaced).Add(added...)
}

// describeAwardFit says what an interval of an award asks for, and what would fit in its place.
func (s Sale) describeAwardFit(fit *fleet.ScheduleFit) string {
	fitting := fit.Interval
	fitting.Power = fit.Power
	format := func(interval fleet.AwardInterval) string {
		if fit.Interval.Power < 10*units.Kilowatt {
			return fmt.Sprintf("%d W up and %d W down", interval.Up, interval.Down)
		}
		return fmt.Sprintf(
			"%.3f MW up and %.3f MW down",
			(interval.Up / units.Kilowatt * units.Kilowatt).MW(),
			(interval.Down / units.Kilowatt * units.Kilowatt).MW(),
		)
	}
	return fmt.Sprintf(
		"asks for %s, and %s would fit",
		format(s.scaleAward(fit.Interval)),
		format(s.scaleAward(fitting)),
	)
}
