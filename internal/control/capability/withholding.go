package capability

import (
	"cmp"
	"slices"
	"time"

	"zephra.example/zephra/internal/control/fleet"
	"zephra.example/zephra/internal/control/position"
	"zephra.example/zephra/internal/protocol/units"
)

const (
	// withholdingStep is the resolution of the start of a withholding, in milliseconds.
	withholdingStep fleet.UnixMilli = 5000
	// minResumedTime is the least time for which a withheld sale resumes, so that it does not alternate.
	minResumedTime = 2 * time.Minute
	// minBisectionCount is the number of steps that the search for that start takes even beyond maxSearchWork.
	minBisectionCount = 8
	// maxWithholdingWork is the work after which no further call is examined. The nearest calls come first.
	maxWithholdingWork = 2 * maxSearchWork
)

// listWithholdings returns the times in which sales, and then awards, yield to the announced calls (D1). They yield as
// late as possible, and only if that reduces what a call lacks. previous is the result for the previous reservation.
func (f *Fleet) listWithholdings(previous position.Withholdings) (withheld position.Withholdings) {
	if !f.Position.Has(position.KindSchedule, position.KindCapacity) || !f.Position.Has(position.KindCall) {
		return nil
	}
	claims := f.getFirm(f.getServed().RemoveOptional())
	if claims.Has(position.KindSchedule) {
		withheld = f.withholdForCalls(claims, previous, false)
	}
	if claims.Has(position.KindCapacity) {
		withheld = append(withheld, f.withholdForCalls(addNearSignals(claims).Withhold(withheld), previous, true)...)
	}
	return withheld
}

// withholdForCalls is listWithholdings for the sales among claims and, with includesAwards, for the awards. One solution
// shows which calls need a search.
func (f *Fleet) withholdForCalls(
	claims position.Position, previous position.Withholdings, includesAwards bool,
) (withheld position.Withholdings) {
	var shortfalls map[fleet.CallID]units.WattHours
	workLimit := f.work + maxWithholdingWork
	for _, higher := range claims.Claims {
		// An active call suspends the trades itself, but does not foresee the floors that a raise will force.
		if higher.Kind != position.KindCall || higher.Start <= claims.Time && !claims.Has(position.KindRaise) {
			continue
		}
		if shortfalls == nil {
			shortfalls = f.solveClaims(claims, exact).listCallShortfalls()
		}
		search := withholdingSearch{Fleet: f, higher: higher, includesAwards: includesAwards}
		search.hasBegun = slices.ContainsFunc(previous, func(old position.Withholding) bool {
			return old.Kind == higher.Kind && old.ID == higher.ID && old.Start <= claims.Time &&
				(old.AwardID != 0) == includesAwards
		})
		isShort := slices.ContainsFunc(claims.Claims, func(call position.Claim) bool {
			return call.Kind == position.KindCall && call.Start < higher.End && higher.Start < call.End &&
				shortfalls[fleet.CallID(call.ID)] > 0
		})
		if !search.hasBegun && (!isShort || f.work >= workLimit) {
			continue
		}
		search.claims = claims.Withhold(withheld).Edit(func(claim *position.Claim) {
			if claim.Kind.HasPower() && claim.Kind != position.KindCall || claim.Start >= higher.End {
				claim.End = min(claim.End, higher.End)
			}
		})
		withheld = append(withheld, search.findWithholdings()...)
	}
	return withheld
}

// withholdingSearch finds what the sales among claims, and with includesAwards the awards, yield to higher.
type withholdingSearch struct {
	*Fleet
	higher position.Claim
	claims position.Position
	// hasBegun is set if they are yielding to it already.
	includesAwards, hasBegun bool
}

// listCandidates returns a withholding without a start for the sales of each scope, and then one for each award.
func (s *withholdingSearch) listCandidates() (candidates position.Withholdings) {
	for _, claim := range s.claims.Claims {
		candidate := position.Withholding{Scope: claim.Scope, End: s.higher.End, Kind: s.higher.Kind, ID: s.higher.ID}
		if s.includesAwards && claim.Kind == position.KindCapacity {
			candidate.AwardID = claim.ID
		}
		if (claim.IsSale() || candidate.AwardID != 0) && !slices.Contains(candidates, candidate) {
			candidates = append(candidates, candidate)
		}
	}
	slices.SortStableFunc(candidates, func(x, y position.Withholding) int { return cmp.Compare(x.AwardID, y.AwardID) })
	return candidates
}

// sumMissed returns what the calls lack beside withheld.
func (s *withholdingSearch) sumMissed(withheld position.Withholdings, variant assumptions) (energy float64) {
	for _, missed := range s.solveClaims(s.claims.Withhold(withheld), variant).listCallShortfalls() {
		energy += float64(missed)
	}
	return energy
}

// findWithholdings returns none unless higher would fall short without the margin. It then also leaves it that margin.
func (s *withholdingSearch) findWithholdings() position.Withholdings {
	candidates, now := s.listCandidates(), s.claims.Time
	var keepsPurchases bool
	listFrom := func(start fleet.UnixMilli, candidates position.Withholdings) position.Withholdings {
		withheld := slices.Clone(candidates)
		for index := range withheld {
			withheld[index].Start, withheld[index].KeepsPurchases = start, keepsPurchases
		}
		return withheld
	}
	// The claim of a call outlasts its energy, so a smaller gain is none.
	minGain := float64(s.higher.Power.For(2 * fleet.CallOverrunTime))
	if s.includesAwards { // No further claim can yield, so the call tolerates only its overrun.
		minGain /= 2
	}
	findTolerated := func(variant assumptions) (tolerated float64, isExceeded bool) {
		missed := s.sumMissed(nil, variant)
		if missed <= minGain {
			return 0, false
		}
		tolerated = s.sumMissed(listFrom(now, candidates), variant) + minGain
		return tolerated, missed > tolerated
	}
	if len(candidates) == 0 {
		return nil
	}
	if _, isShort := findTolerated(exact); !isShort && !s.hasBegun {
		return nil
	}
	tolerated, isShort := findTolerated(firm)
	if !isShort {
		return nil
	}
	first := now - now%withholdingStep
	start, tooLate, workLimit := first, s.higher.End, s.work+maxSearchWork
	for count := 0; tooLate-start >= 2*withholdingStep && (count < minBisectionCount || s.work < workLimit); count++ {
		middle := start + (tooLate-start)/withholdingStep/2*withholdingStep
		if s.sumMissed(listFrom(middle, candidates), firm) <= tolerated {
			start = middle
		} else {
			tooLate = middle
		}
	}
	workLimit = s.work + maxSearchWork
	for index := len(candidates) - 1; index >= 0 && len(candidates) > 1 && s.work < workLimit; index-- {
		others := slices.Delete(slices.Clone(candidates), index, index+1)
		if s.sumMissed(listFrom(start, others), firm) <= tolerated {
			candidates = others
		}
	}
	if keepsPurchases = true; s.sumMissed(listFrom(start, candidates), firm) > tolerated {
		keepsPurchases = false // They charge more slowly than the call needs.
	}
	if s.hasBegun && start < now.Add(minResumedTime) {
		start = first
	}
	return listFrom(start, candidates)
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
			if sale.IsSale() && withholding.AppliesTo(&sale) {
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

// addWithheldAwardRisks returns risks with the first withheld time of each award, unless it has an earlier risk.
func (f *Fleet) addWithheldAwardRisks(risks AwardRisks, withheld position.Withholdings) AwardRisks {
	for _, withholding := range withheld {
		for _, claim := range f.Position.Claims {
			if claim.Kind != position.KindCapacity || !withholding.AppliesTo(&claim) {
				continue
			}
			id, at := fleet.AwardID(claim.ID), max(claim.Start, withholding.Start, f.Position.Time)
			if risks == nil {
				risks = AwardRisks{}
			}
			if earlier, exists := risks[id]; !exists || at <= earlier.At {
				risks[id] = fleet.AwardRisk{
					At: at, Up: claim.Capacity.Up, Down: claim.Capacity.Down, Call: fleet.CallID(withholding.ID),
				}
			}
		}
	}
	return risks
}
