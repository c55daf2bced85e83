package capability

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
)

const (
	// withholdingStep is the resolution of the start of a withholding, in milliseconds.
	withholdingStep fleet.UnixMilli = 5000
	// minResumedTime is the least time for which a withheld sale resumes, so that it does not alternate.
	minResumedTime = 2 * time.Minute
	// minBisectionCount is the number of steps that the search for that start takes even beyond maxSearchWork.
	minBisectionCount = 8
)

// listWithholdings returns the times in which sales yield to the announced calls (D1). They yield as late as possible,
// and only if that reduces what a call lacks. previous is the result for the previous reservation.
func (f *Fleet) listWithholdings(previous position.Withholdings) (withheld position.Withholdings) {
	if !f.Position.Has(position.KindSchedule) || !f.Position.Has(position.KindCall) {
		return nil
	}
	claims := f.getFirm(f.getServed().RemoveOptional())
	for _, higher := range claims.Claims {
		// An active call suspends the trades itself, but does not foresee the floors that a raise will force.
		if higher.Kind != position.KindCall || higher.Start <= claims.Time && !claims.Has(position.KindRaise) {
			continue
		}
		hasBegun := slices.ContainsFunc(previous, func(old position.Withholding) bool {
			return old.Kind == higher.Kind && old.ID == higher.ID && old.Start <= claims.Time
		})
		earlier := claims.Withhold(withheld).Edit(func(claim *position.Claim) {
			if claim.Kind.HasPower() && claim.Kind != position.KindCall || claim.Start >= higher.End {
				claim.End = min(claim.End, higher.End)
			}
		})
		withheld = append(withheld, f.withholdFor(higher, earlier, hasBegun)...)
	}
	return withheld
}

// withholdFor returns what the sales among claims yield to higher. They start to yield only if it would fall short
// without the margin, and then also leave it that margin.
func (f *Fleet) withholdFor(higher position.Claim, claims position.Position, hasBegun bool) position.Withholdings {
	var scopes []int
	for _, claim := range claims.Claims {
		if claim.IsSale() && !slices.Contains(scopes, claim.Scope) {
			scopes = append(scopes, claim.Scope)
		}
	}
	var keepsPurchases bool
	listFrom := func(start fleet.UnixMilli, scopes []int) (withheld position.Withholdings) {
		for _, scope := range scopes {
			withheld = append(withheld, position.Withholding{
				Scope: scope, Start: start, End: higher.End, Kind: higher.Kind, ID: higher.ID,
				KeepsPurchases: keepsPurchases,
			})
		}
		return withheld
	}
	sumMissed := func(withheld position.Withholdings, variant assumptions) (energy float64) {
		for _, missed := range f.solveClaims(claims.Withhold(withheld), variant).listCallShortfalls() {
			energy += float64(missed)
		}
		return energy
	}
	// The claim of a call outlasts its energy, so a smaller gain is none.
	minGain := float64(higher.Power.For(2 * fleet.CallOverrunTime))
	findTolerated := func(variant assumptions) (tolerated float64, isExceeded bool) {
		missed := sumMissed(nil, variant)
		if missed <= minGain {
			return 0, false
		}
		tolerated = sumMissed(listFrom(claims.Time, scopes), variant) + minGain
		return tolerated, missed > tolerated
	}
	if len(scopes) == 0 {
		return nil
	}
	if _, isShort := findTolerated(exact); !isShort && !hasBegun {
		return nil
	}
	tolerated, isShort := findTolerated(firm)
	if !isShort {
		return nil
	}
	first := claims.Time - claims.Time%withholdingStep
	start, tooLate, workLimit := first, higher.End, f.work+maxSearchWork
	for count := 0; tooLate-start >= 2*withholdingStep && (count < minBisectionCount || f.work < workLimit); count++ {
		middle := start + (tooLate-start)/withholdingStep/2*withholdingStep
		if sumMissed(listFrom(middle, scopes), firm) <= tolerated {
			start = middle
		} else {
			tooLate = middle
		}
	}
	workLimit = f.work + maxSearchWork
	for index := len(scopes) - 1; index >= 0 && len(scopes) > 1 && f.work < workLimit; index-- {
		others := slices.Delete(slices.Clone(scopes), index, index+1)
		if sumMissed(listFrom(start, others), firm) <= tolerated {
			scopes = others
		}
	}
	if keepsPurchases = true; sumMissed(listFrom(start, scopes), firm) > tolerated {
		keepsPurchases = false // They charge more slowly than the call needs.
	}
	if hasBegun && start < claims.Time.Add(minResumedTime) {
		start = first
	}
	return listFrom(start, scopes)
}

// withhold returns the fleet with the position that dispatch serves.
func (f *Fleet) withhold(withheld position.Withholdings) *Fleet {
	served := *f
	served.Position = f.Position.Withhold(withheld)
	return &served
}

// addWithheldRisks returns risks with the first withheld time of each schedule, unless it has an earlier risk.
func (f *Fleet) addWithheldRisks(risks []fleet.ScheduleRisk, withheld position.Withholdings) []fleet.ScheduleRisk {
	if len(withheld) == 0 {
		return risks
	}
	for _, sale := range f.getServed().Claims {
		for _, withholding := range withheld {
			if withholding.AppliesTo(&sale) {
				risks = append(risks, fleet.ScheduleRisk{
					Schedule: fleet.ScheduleID(sale.ID), At: max(sale.Start, withholding.Start, f.Position.Time),
					Shortfall: sale.Power.Abs(), YieldsTo: withholding.Kind, YieldsToID: withholding.ID,
				})
			}
		}
	}
	slices.SortStableFunc(risks, func(x, y fleet.ScheduleRisk) int {
		return cmp.Or(cmp.Compare(x.Schedule, y.Schedule), cmp.Compare(x.At, y.At))
	})
	return slices.CompactFunc(risks, func(x, y fleet.ScheduleRisk) bool { return x.Schedule == y.Schedule })
}
